package dev.attest.execution;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.api.Partitioner;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which partitioners agree with all keys of one partition so far, and whether that can be chance. It is stored in a task
 * attribute: the partition count, the candidates, and the hashes of the keys or {@code *} if there are enough, as in
 * {@code 16;CRC32;*}.
 */
final class PartitionerEvidence {
    /** A wrong partitioner agrees with the required number of keys once in this many partitions. */
    private static final double REQUIRED_ODDS = 0x1p40;

    private static final int MAX_KEY_COUNT = 256;
    private static final String SUFFICIENT = "*";

    private final String attributeName;
    private final int partition;
    private final int partitionCount;
    private final List<Partitioner> candidates = new ArrayList<>(Partitioner.HASHES);

    /** The first distinct keys, while there is no partitioner. */
    private final Set<Long> keyHashes = new LinkedHashSet<>();

    private boolean isSufficient;

    /** {@code partitionCount} is at least 2. */
    PartitionerEvidence(String attributeName, int partition, int partitionCount) {
        this.attributeName = attributeName;
        this.partition = partition;
        this.partitionCount = partitionCount;
    }

    /** Adds {@code key} and returns true, unless it contradicts a candidate. */
    boolean tryAddKey(byte[] key) {
        for (int index = 0; index < candidates.size(); index++) {
            if (candidates.get(index).selectPartition(key, partitionCount) != partition) {
                return false;
            }
        }
        countKey(key);
        return true;
    }

    /** Returns the candidates that put {@code key} in another partition. */
    List<Partitioner> listContradicted(byte[] key) {
        return candidates.stream()
                .filter(candidate -> candidate.selectPartition(key, partitionCount) != partition)
                .toList();
    }

    void addKey(byte[] key) {
        if (!tryAddKey(key)) {
            candidates.removeAll(listContradicted(key));
            countKey(key);
        }
    }

    private void countKey(byte[] key) {
        if (getPartitioner() == null && !isFull()) {
            keyHashes.add(Hashing.xxh3_64().hashBytesToLong(key));
            isSufficient = Math.pow(partitionCount, keyHashes.size()) >= REQUIRED_ODDS;
        }
    }

    /** Returns the partitioner that enough keys, and all keys, agree with, or null. */
    @Nullable
    Partitioner getPartitioner() {
        return isSufficient && !isRefuted() ? candidates.get(0) : null;
    }

    /** Returns the hashes that agree with all keys so far. The list changes with later keys. */
    List<Partitioner> getCandidates() {
        return candidates;
    }

    /** Returns whether no further key can lead to a partitioner. */
    boolean isRefuted() {
        return candidates.isEmpty();
    }

    boolean isFull() {
        return keyHashes.size() >= MAX_KEY_COUNT;
    }

    /** Returns whether the partitioner puts {@code key} in this partition, or else whether it was among the first keys. */
    boolean isExpected(byte[] key) {
        Partitioner partitioner = getPartitioner();
        return partitioner != null
                ? partitioner.selectPartition(key, partitionCount) == partition
                : keyHashes.contains(Hashing.xxh3_64().hashBytesToLong(key));
    }

    void saveAttribute(Map<String, String> attributes) {
        StringJoiner names = new StringJoiner(",");
        candidates.forEach(candidate -> names.add(candidate.name()));
        String keys = isSufficient || isRefuted()
                ? SUFFICIENT
                : keyHashes.stream().map(Long::toHexString).collect(Collectors.joining(","));
        attributes.put(attributeName, partitionCount + ";" + names + ";" + keys);
    }

    static List<String> parseCandidateNames(String attribute) {
        return List.of(attribute.split(";", -1)[1].split(",", -1));
    }

    /** Returns false if the attribute is absent, or is for another partition count. */
    boolean loadAttribute(Map<String, String> attributes) {
        String[] fields = attributes.getOrDefault(attributeName, "0").split(";", -1);
        if (Integer.parseInt(fields[0]) != partitionCount) {
            return false;
        }
        List<String> names = parseCandidateNames(String.join(";", fields));
        candidates.removeIf(candidate -> !names.contains(candidate.name()));
        isSufficient = fields[2].equals(SUFFICIENT);
        if (!isSufficient && !fields[2].isEmpty()) {
            Stream.of(fields[2].split(",", -1)).forEach(hash -> keyHashes.add(Long.parseUnsignedLong(hash, 16)));
        }
        return true;
    }
}
