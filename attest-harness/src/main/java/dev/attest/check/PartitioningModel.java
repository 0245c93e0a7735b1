package dev.attest.check;

import java.util.List;
import java.util.zip.CRC32;
import org.apache.kafka.common.utils.Utils;

/** The contract's rules for misrouted merchants, for one partition. Shares no code with the processor. */
public final class PartitioningModel {
    public static final String LEARNED = "learned";
    public static final String ANY = "any";
    private static final List<String> HASHES = List.of("murmur2", "crc32", "fnv1a");

    private final String partitioner;
    private final int partition;
    private final int partitionCount;
    private List<String> candidates;

    /** {@code partitioner} is a value of {@code --partitioner}. */
    public PartitioningModel(String partitioner, int partition, int partitionCount) {
        this.partitioner = partitioner;
        this.partition = partition;
        this.partitionCount = partitionCount;
        // A peer that does not know the partition count passes 1.
        candidates = partitionCount == 1 ? List.of() : listCandidates(partitioner);
    }

    /** Returns the hashes that the value {@code partitioner} of {@code --partitioner} admits before the first merchant. */
    public static List<String> listCandidates(String partitioner) {
        if (!HASHES.contains(partitioner) && !List.of(LEARNED, ANY).contains(partitioner)) {
            throw new IllegalArgumentException(
                    "partitioner is " + partitioner + "; expected learned, any or one of " + HASHES);
        }
        return HASHES.stream()
                .filter(name -> partitioner.equals(LEARNED) || name.equals(partitioner))
                .toList();
    }

    /** Returns those of {@code hashes} that put {@code merchant} in {@code partition}. */
    public static List<String> filterCandidates(
            List<String> hashes, byte[] merchant, int partition, int partitionCount) {
        return hashes.stream()
                .filter(name -> selectPartition(name, merchant, partitionCount) == partition)
                .toList();
    }

    /** Returns whether a misrouted record halts its task, instead of being rejected. */
    public boolean isLearned() {
        return partitioner.equals(LEARNED);
    }

    /** Under one setting of the partitioner, no such merchant can have been accepted before. */
    public boolean isMisrouted(byte[] merchant) {
        return !candidates.isEmpty()
                && filterCandidates(candidates, merchant, partition, partitionCount)
                        .isEmpty();
    }

    /** Returns the partition of a misrouted merchant. */
    public int getExpectedPartition(byte[] merchant) {
        return selectPartition(candidates.get(0), merchant, partitionCount);
    }

    /** Notes an accepted payment, and returns whether its merchant has removed a candidate. */
    public boolean addMerchant(byte[] merchant) {
        int previousCount = candidates.size();
        if (previousCount > 1) {
            candidates = filterCandidates(candidates, merchant, partition, partitionCount);
        }
        return candidates.size() < previousCount;
    }

    private static int selectPartition(String name, byte[] key, int partitionCount) {
        if (name.equals("murmur2")) {
            return Utils.toPositive(Utils.murmur2(key)) % partitionCount;
        }
        if (name.equals("crc32")) {
            CRC32 checksum = new CRC32();
            checksum.update(key);
            return (int) (checksum.getValue() % partitionCount);
        }
        int hash = (int) 2_166_136_261L;
        for (byte value : key) {
            hash = 16_777_619 * (hash ^ Byte.toUnsignedInt(value));
        }
        return Math.abs(hash % partitionCount);
    }
}
