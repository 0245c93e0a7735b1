package dev.attest.migration;

import dev.attest.config.ConfigurationException;
import dev.attest.log.OffsetRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Finds the positions of a backup in a topic with another ID. A copy, such as a mirror, has the records of the {@link InputFingerprint}s. */
final class InputCopy {
    private final TopicView input;
    private final List<RestoreState.SourceTask> sourceTasks;

    /** By partition, the hash of the last record that the backup reflects. */
    private final Map<Integer, String> hashes = new HashMap<>();

    InputCopy(TopicView input, RestoreState restore) {
        this.input = input;
        sourceTasks = restore.listTasks();
        sourceTasks.forEach(task -> InputFingerprint.findHash(task.inputFingerprint())
                .ifPresent(hash -> hashes.put(task.partition(), hash)));
    }

    /** Returns {@code positions}, or if they have another topic ID, the same positions in the application's input. */
    static List<SnapshotPosition> translatePositions(
            List<SnapshotPosition> positions, RestoreState imported, TaskPhases phases) {
        String topicId = phases.input().id().toString();
        if (positions.stream()
                .allMatch(position ->
                        position.topicId().isEmpty() || position.topicId().equals(topicId))) {
            return positions;
        }
        RestoreState restore = new RestoreState(imported.getProperties());
        restore.checkCutover(positions, topicId);
        InputCopy copy = new InputCopy(phases.input(), restore);
        return positions.stream()
                .map(position -> {
                    long startOffset = phases.getHandover(position.partition()).startOffset();
                    long offset = startOffset >= 0 && position.content() != null
                            ? startOffset
                            : copy.translateOffset(position);
                    return new SnapshotPosition(position.partition(), offset, position.streamTimeMs(), "", null);
                })
                .toList();
    }

    private long translateOffset(SnapshotPosition position) {
        int task = position.partition();
        if (position.topicId().isEmpty()
                || (position.content() != null && position.nextOffset() == 0)
                || followsFingerprint(task, position.nextOffset())) {
            return position.nextOffset();
        }
        String hash = hashes.get(task);
        List<Long> offsets = hash == null ? List.of() : findOffsets(task, Set.of(hash));
        if (offsets.size() != 1) {
            throw new ConfigurationException("The positions refer to topic ID " + position.topicId() + ", but topic "
                    + input.name() + " has ID " + input.id() + ", and "
                    + (hash == null
                            ? "they identify no record of " + input.getPartition(task)
                            : input.getPartition(task) + " has " + offsets.size()
                                    + " copies of the backup's last payment")
                    + ". If the topic is a mirror that ends before the backup, restore an earlier backup. For any other mirror, pass"
                    + " --positions with a CSV file of each partition and its next_offset, the first payment there that the backup"
                    + " does not reflect. If the backup reflects no payment of the topic, pass --from-beginning");
        }
        return offsets.get(0) + 1;
    }

    /** Returns whether the fingerprints show that {@code startOffsets} continue the backup in a copy. */
    boolean isCopy(long[] startOffsets) {
        return streamPartitions().anyMatch(partition -> followsFingerprint(partition, startOffsets[partition]));
    }

    /** Returns whether only the operator's {@code startOffsets}, which skip retained records, declare the input a copy. */
    boolean isDeclaredCopy(long[] startOffsets) {
        return lacksFingerprints()
                && streamPartitions()
                        .anyMatch(partition -> startOffsets[partition]
                                > input.fetchRange(partition).start());
    }

    boolean hasFingerprints() {
        return !hashes.isEmpty();
    }

    /** Describes a record of the input that the backup reflects last, unless {@code startOffsets} directly follow it. */
    Optional<String> describeWrongStart(long[] startOffsets) {
        // A copy can have another partition count.
        Set<String> allHashes = Set.copyOf(hashes.values());
        return streamPartitions()
                .filter(partition -> hasFingerprints() && !followsFingerprint(partition, startOffsets[partition]))
                .flatMap(partition -> findOffsets(partition, allHashes).stream()
                        .map(offset -> input.getPartition(partition) + " has the backup's last payment at offset "
                                + offset + ", so a start at offset " + startOffsets[partition]
                                + (offset < startOffsets[partition]
                                        ? " would skip payments"
                                        : " would process payments twice")))
                .findFirst();
    }

    /** Without fingerprints, only a timestamp after the backup's {@code streamTimeMs} shows that it does not reflect a record. */
    Optional<String> describeEarlierRecord(long[] startOffsets, long streamTimeMs) {
        if (!lacksFingerprints()) {
            return Optional.empty();
        }
        return streamPartitions()
                .filter(partition -> input.hasRecord(
                        partition,
                        startOffsets[partition],
                        input.fetchRange(partition).end(),
                        record -> record.timestamp() <= streamTimeMs))
                .findFirst()
                .map(partition -> "The backup does not identify its last payment, and " + input.getPartition(partition)
                        + " has a record that is no later than its stream time of " + streamTimeMs
                        + " ms, so payments could be processed twice");
    }

    /** Describes a partition of the copy in which the backup's last payment has another offset than in the original. */
    Optional<String> describeOtherOffset(long[] startOffsets) {
        return sourceTasks.stream()
                .filter(task -> hashes.containsKey(task.partition()))
                .filter(task -> task.partition() >= startOffsets.length
                        || findRecordBefore(task.partition(), startOffsets[task.partition()])
                                .map(InputFingerprint::formatFingerprint)
                                .filter(task.inputFingerprint()::equals)
                                .isEmpty())
                .findFirst()
                .map(task -> "partition " + task.partition()
                        + " does not have the backup's last payment at its original offset");
    }

    /** Returns whether the backup reflects records of another topic and identifies none of them, like one of 0.2.0. */
    private boolean lacksFingerprints() {
        return hashes.isEmpty()
                && sourceTasks.stream()
                        .anyMatch(
                                task -> task.nextOffset() > 0 && !task.topicId().isEmpty());
    }

    /** Returns whether the last record of {@code partition} below {@code offset} is the last one that the backup reflects. */
    private boolean followsFingerprint(int partition, long offset) {
        String hash = hashes.get(partition);
        return hash != null
                && offset > 0
                && findRecordBefore(partition, offset)
                        .map(InputFingerprint::computeHash)
                        .filter(hash::equals)
                        .isPresent();
    }

    private Optional<ConsumerRecord<byte[], byte[]>> findRecordBefore(int partition, long offset) {
        OffsetRange range = input.fetchRange(partition);
        return offset <= range.end() ? input.findLastRecord(partition, range.start(), offset) : Optional.empty();
    }

    /** Reads all of {@code partition}, and returns the offsets of the records with one of {@code expectedHashes}. */
    private List<Long> findOffsets(int partition, Set<String> expectedHashes) {
        List<Long> offsets = new ArrayList<>();
        input.readPartition(partition, record -> {
            if (expectedHashes.contains(InputFingerprint.computeHash(record))) {
                offsets.add(record.offset());
            }
        });
        return offsets;
    }

    private Stream<Integer> streamPartitions() {
        return IntStream.range(0, input.partitionCount()).boxed();
    }
}
