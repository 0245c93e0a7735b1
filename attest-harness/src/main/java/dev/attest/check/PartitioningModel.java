package dev.attest.check;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
    private final List<String> candidates = new ArrayList<>(HASHES);
    private final Set<ByteBuffer> firstMerchants = new HashSet<>();

    /** {@code partitioner} is a value of {@code --partitioner}. */
    public PartitioningModel(String partitioner, int partition, int partitionCount) {
        if (!HASHES.contains(partitioner) && !List.of(LEARNED, ANY).contains(partitioner)) {
            throw new IllegalArgumentException(
                    "partitioner is " + partitioner + "; expected learned, any or one of " + HASHES);
        }
        this.partitioner = partitioner;
        this.partition = partition;
        this.partitionCount = partitionCount;
        candidates.removeIf(name -> partitionCount == 1 || !(isLearned() || name.equals(partitioner)));
    }

    /** Returns whether a misrouted record halts its task, instead of being rejected. */
    public boolean isLearned() {
        return partitioner.equals(LEARNED);
    }

    /** Under one setting of the partitioner, no such merchant can have been accepted before. */
    public boolean isMisrouted(byte[] merchant) {
        return !candidates.isEmpty() && !isLearning() && getExpectedPartition(merchant) != partition;
    }

    /** Returns the partition of a misrouted merchant. */
    public int getExpectedPartition(byte[] merchant) {
        return selectPartition(candidates.get(0), merchant);
    }

    /** Notes an accepted payment, and returns whether its merchant is one that the partitioner is learned from. */
    public boolean addMerchant(byte[] merchant) {
        if (!isLearning() || !firstMerchants.add(ByteBuffer.wrap(merchant))) {
            return false;
        }
        candidates.removeIf(name -> selectPartition(name, merchant) != partition);
        return true;
    }

    private boolean isLearning() {
        return isLearned() && !candidates.isEmpty() && Math.pow(partitionCount, firstMerchants.size()) < 0x1p40;
    }

    private int selectPartition(String name, byte[] key) {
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
