package dev.attest.api;

import java.util.List;
import java.util.Locale;
import java.util.zip.CRC32;
import org.apache.kafka.common.utils.Utils;

/** How the producers of an input choose a key's partition. */
public enum Partitioner {
    /** The application finds out which of the {@linkplain #HASHES hashes} all its keys agree with. A key that would leave none halts its task. */
    LEARNED,
    /** The default of the Java client and kafka-python. */
    MURMUR2,
    /** The default of librdkafka, and so of kcat and the confluent-kafka clients. */
    CRC32,
    /** The default of Sarama. */
    FNV1A,
    /** Any key may be in any partition. */
    ANY;

    /** The partitioners that have {@link #selectPartition}. */
    public static final List<Partitioner> HASHES = List.of(MURMUR2, CRC32, FNV1A);

    /**
     * Returns the partition of a serialized key.
     *
     * @throws UnsupportedOperationException unless this is one of {@link #HASHES}
     */
    public int selectPartition(byte[] key, int partitionCount) {
        return switch (this) {
            case MURMUR2 -> Utils.toPositive(Utils.murmur2(key)) % partitionCount;
            case CRC32 -> (int) (computeCrc32(key) % partitionCount);
            case FNV1A -> Math.abs(computeFnv1a(key) % partitionCount);
            case LEARNED, ANY -> throw new UnsupportedOperationException("partitioner " + this + " is not a hash");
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
