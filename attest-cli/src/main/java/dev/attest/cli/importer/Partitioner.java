package dev.attest.cli.importer;

import java.util.Locale;
import java.util.zip.CRC32;
import org.apache.kafka.common.utils.Utils;

/** The default key partitioners of the common Kafka clients. */
enum Partitioner {
    /** The Java client and kafka-python. */
    MURMUR2,
    /** librdkafka, and so kcat and the confluent-kafka clients. */
    CRC32,
    /** Sarama. */
    FNV1A;

    int selectPartition(byte[] key, int partitionCount) {
        return switch (this) {
            case MURMUR2 -> Utils.toPositive(Utils.murmur2(key)) % partitionCount;
            case CRC32 -> (int) (computeCrc32(key) % partitionCount);
            case FNV1A -> Math.abs(computeFnv1a(key) % partitionCount);
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }

    private static long computeCrc32(byte[] key) {
        CRC32 checksum = new CRC32();
        checksum.update(key);
        return checksum.getValue();
    }

    private static int computeFnv1a(byte[] key) {
        int hash = 0x811c9dc5;
        for (byte value : key) {
            hash = (hash ^ (value & 0xff)) * 0x01000193;
        }
        return hash;
    }
}
