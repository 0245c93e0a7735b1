package dev.attest.recovery;

import dev.attest.control.ControlRecord;
import dev.attest.execution.TaskTime;
import dev.attest.log.InputNames;
import dev.attest.log.OffsetRange;
import dev.attest.objectstore.ObjectStore;
import dev.attest.plan.Loss;
import dev.attest.program.Erasure;
import dev.attest.snapshot.StoredErasure;
import dev.attest.store.InputProgress;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Gives one task's tombstones their positions on a mirror. A tombstone and a mirrored result both name offsets of the other
 * cluster, which orders them exactly. An {@link ErasureSearch} locates those that follow all results. It refers to no connection.
 */
final class MirroredErasures {
    /** @param importIndex the number of imported results that precede it, or {@link Long#MAX_VALUE} for all */
    private record Located(StoredErasure source, Map<TopicPartition, Long> offsets, long importIndex) {}

    private final int task;
    private final InputProgress snapshotProgress;

    /** In the order in which the other cluster has applied them. */
    private final Deque<StoredErasure> unlocated = new ArrayDeque<>();

    private final List<Located> located = new ArrayList<>();

    /** On this cluster, the offset after the replayed results so far. The task's own partition of a topic comes first. */
    private final Map<TopicPartition, Long> offsets = new LinkedHashMap<>();

    /** On the other cluster, the position after the results so far. */
    private final Map<TopicPartition, Erasure.Position> sourcePositions = new HashMap<>();

    /** By {@link Located#importIndex}, the offset of that import. */
    private final Map<Long, Long> importOffsets = new HashMap<>();

    /** Of the erasures that are stored with the positions of several clusters. */
    private final Set<UUID> repeatedIds;

    /** Whether the offsets in the results so far have gone back, as after an earlier failover. */
    private boolean hasLaterCluster;

    /**
     * Ignores those {@code erasures} that precede the snapshot.
     *
     * @param inputRanges the offsets after the snapshot in each mirrored input partition of {@code task}
     */
    MirroredErasures(
            int task,
            List<StoredErasure> erasures,
            InputProgress snapshotProgress,
            Map<TopicPartition, OffsetRange> inputRanges) {
        this.task = task;
        this.snapshotProgress = snapshotProgress;
        repeatedIds = erasures.stream()
                .filter(erasure -> erasure.partition() == task)
                .collect(Collectors.groupingBy(
                        erasure -> erasure.tombstone().id(),
                        Collectors.mapping(erasure -> erasure.tombstone().positions(), Collectors.toSet())))
                .entrySet()
                .stream()
                .filter(entry -> entry.getValue().size() > 1)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        inputRanges.forEach((input, range) -> {
            offsets.put(input, range.start());
            sourcePositions.put(
                    input,
                    new Erasure.Position(
                            getSnapshotTopicId(input),
                            FormerPositions.getOffset(snapshotProgress, InputNames.formatName(input, task))));
        });
        StoredErasure.selectDistinct(
                        erasures.stream()
                                .filter(erasure -> erasure.partition() == task)
                                .toList(),
                        this::hasSnapshotTopics)
                .stream()
                .filter(erasure -> followsSnapshot(erasure.tombstone()))
                .sorted(Comparator.comparing((StoredErasure erasure) -> !hasSnapshotTopics(erasure.tombstone()))
                        .thenComparingLong(erasure -> erasure.tombstone().streamTimeMs())
                        .thenComparingLong(erasure -> offsets.keySet().stream()
                                .mapToLong(input ->
                                        getPosition(erasure.tombstone(), input).offset())
                                .sum()))
                .forEach(unlocated::add);
    }

    private UUID getSnapshotTopicId(TopicPartition input) {
        return snapshotProgress.topicIds().getOrDefault(input.topic(), new UUID(0, 0));
    }

    private boolean hasSnapshotTopics(Erasure tombstone) {
        return offsets.keySet().stream()
                .filter(input -> snapshotProgress.topicIds().containsKey(input.topic()))
                .allMatch(input -> getPosition(tombstone, input).topicId().equals(getSnapshotTopicId(input)));
    }

    private boolean followsSnapshot(Erasure tombstone) {
        return hasSnapshotTopics(tombstone)
                ? offsets.keySet().stream().allMatch(input -> getDistance(tombstone, input) >= 0)
                : tombstone.streamTimeMs() >= snapshotProgress.streamTimeMs();
    }

    private Erasure.Position getPosition(Erasure tombstone, TopicPartition input) {
        return tombstone
                .positions()
                .getOrDefault(InputNames.formatName(input, task), new Erasure.Position(getSnapshotTopicId(input), 0));
    }

    private long getDistance(Erasure tombstone, TopicPartition input) {
        return getPosition(tombstone, input).offset()
                - Objects.requireNonNull(sourcePositions.get(input)).offset();
    }

    /** Locates the tombstones that precede a result in {@code output} from {@code startOffset} on. Blocks. */
    void visitResults(
            DamagedLog log,
            ResultFormat format,
            TopicPartition output,
            long startOffset,
            MirroredResults.Pairing pairing) {
        var own = offsets.entrySet().iterator().next();
        try (RecordScanner results = new RecordScanner(
                        log, output, startOffset, pairing.importedRange().end());
                RecordScanner inputs =
                        new RecordScanner(log, own.getKey(), own.getValue(), pairing.replayEndOffset())) {
            long importIndex = 0;
            long maxTimestampMs = log.getEnvironment().getClock().getEpochMs() + TaskTime.MAX_LEAD_MS;
            long streamTimeMs = snapshotProgress.streamTimeMs();
            while (!unlocated.isEmpty() && results.advance()) {
                RecordSummary result = TaskResults.parseResult(format, results.copyRecord());
                if (result == null) {
                    continue;
                }
                TopicPartition input = new TopicPartition(own.getKey().topic(), result.inputPartition());
                if (result.timestampMs() <= maxTimestampMs) {
                    streamTimeMs = Math.max(streamTimeMs, result.timestampMs());
                }
                if (results.getOffset() >= pairing.importedRange().start()) {
                    visitResult(input, result.inputOffset(), streamTimeMs, importIndex++);
                } else if (inputs.advance()) {
                    visitResult(input, result.inputOffset(), streamTimeMs, importIndex);
                    own.setValue(inputs.getOffset() + 1);
                }
            }
        }
    }

    /**
     * Returns whether a result, after which the task has {@code streamTimeMs}, follows {@code tombstone}. One of a later cluster than
     * the snapshot's has offsets that only some results share, so those decide only at its own stream time.
     */
    private boolean followsTombstone(Erasure tombstone, TopicPartition input, long inputOffset, long streamTimeMs) {
        boolean hasLaterOffset = inputOffset >= getPosition(tombstone, input).offset();
        boolean hasLaterTime = streamTimeMs > tombstone.streamTimeMs();
        return hasSnapshotTopics(tombstone)
                ? hasLaterOffset || (hasLaterTime && hasLaterCluster)
                : hasLaterTime || (hasLaterOffset && streamTimeMs == tombstone.streamTimeMs());
    }

    private void visitResult(TopicPartition input, long inputOffset, long streamTimeMs, long importIndex) {
        Erasure.Position previous = sourcePositions.get(input);
        hasLaterCluster |= previous != null && inputOffset < previous.offset();
        while (!unlocated.isEmpty()
                && followsTombstone(unlocated.element().tombstone(), input, inputOffset, streamTimeMs)) {
            located.add(new Located(unlocated.remove(), Map.copyOf(offsets), importIndex));
            importOffsets.put(importIndex, -1L);
        }
        sourcePositions.put(input, new Erasure.Position(getSnapshotTopicId(input), inputOffset + 1));
    }

    /**
     * Locates the other tombstones, which lie among the records without a result, and returns the losses. Blocks.
     *
     * @param skippedRanges the records whose results are imported
     */
    List<Loss> locateRemaining(
            DamagedLog log, InputWriters writers, Map<TopicPartition, List<OffsetRange>> skippedRanges) {
        if (unlocated.isEmpty()) {
            return List.of();
        }
        Map<TopicPartition, ErasureSearch> searches = new LinkedHashMap<>();
        offsets.forEach((input, offset) -> searches.put(
                input,
                new ErasureSearch(
                        log,
                        input,
                        offset,
                        snapshotProgress.streamTimeMs(),
                        writers.listMirrorIds(input, offset),
                        skippedRanges.getOrDefault(input, List.of()))));
        searches.values().forEach(search -> search.setRepeatedIds(repeatedIds));
        while (!unlocated.isEmpty()) {
            StoredErasure erasure = unlocated.remove();
            Map<TopicPartition, Long> found = new HashMap<>();
            searches.forEach((input, search) -> found.put(input, findOffset(search, erasure, input)));
            located.add(new Located(erasure, found, Long.MAX_VALUE));
        }
        return searches.values().stream()
                .flatMap(search -> search.findLoss().stream())
                .toList();
    }

    private long findOffset(ErasureSearch search, StoredErasure erasure, TopicPartition input) {
        Erasure.Position position = getPosition(erasure.tombstone(), input);
        Erasure.Position previous = Objects.requireNonNull(sourcePositions.put(input, position));
        return search.findOffset(
                position.topicId().equals(previous.topicId()) || previous.offset() == 0
                        ? Math.max(0, position.offset() - previous.offset())
                        : ErasureSearch.UNKNOWN,
                erasure.tombstone(),
                erasure.findTail(input));
    }

    /** Returns whether an erasure directly precedes the imported result {@code importIndex}. */
    boolean precedesImport(long importIndex) {
        return importOffsets.containsKey(importIndex);
    }

    void setImportOffset(long importIndex, long offset) {
        importOffsets.put(importIndex, offset);
    }

    /**
     * Writes the tombstones with this cluster's positions to {@code store} and the control topic. The task can take a snapshot before it repeats them. Blocks.
     *
     * @param start the task's progress on this cluster, which applies to an input that is not mirrored
     * @param imports null unless the task compares its results
     */
    void writeTombstones(
            DamagedLog log,
            ObjectStore store,
            InputProgress start,
            @Nullable TopicPartition imports,
            long importEndOffset) {
        located.stream()
                .map(erasure -> {
                    SortedMap<String, Erasure.Position> positions = new TreeMap<>();
                    erasure.source.tombstone().positions().keySet().stream()
                            .filter(name ->
                                    !log.isRemoved(name) && start.positions().containsKey(name))
                            .forEach(name -> positions.put(
                                    name,
                                    new Erasure.Position(
                                            log.getTopicId(name), FormerPositions.getOffset(start, name))));
                    erasure.offsets.forEach((input, offset) -> positions.put(
                            log.getName(input), new Erasure.Position(log.getTopicId(input.topic()), offset)));
                    if (imports != null) {
                        long offset = importOffsets.getOrDefault(erasure.importIndex, -1L);
                        positions.put(
                                log.getName(imports),
                                new Erasure.Position(
                                        log.getTopicId(imports.topic()), offset < 0 ? importEndOffset : offset));
                    }
                    Erasure tombstone = erasure.source.tombstone().withPositions(positions);
                    storeTombstone(log, store, tombstone, erasure.source);
                    return log.getControlWriter().append(new ControlRecord.CommittedErasure(task, tombstone));
                })
                .toList()
                .forEach(log::readBack);
    }

    /** The task stores it again, so a store that this command may not write is no obstacle. */
    private void storeTombstone(DamagedLog log, ObjectStore store, Erasure tombstone, StoredErasure source) {
        try {
            new StoredErasure(
                            task,
                            tombstone,
                            log.getTopicId(log.getTopics().getChangelog()),
                            log.getControl().getReplacedChangelogs().stream()
                                    .sorted()
                                    .toList(),
                            source.tails())
                    .writeTo(store, log.getTopics().applicationId());
        } catch (IOException e) {
            log.printLine("Cannot store the erasure " + tombstone.id() + ": " + e.getMessage());
        }
    }
}
