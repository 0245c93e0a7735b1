package dev.attest.recovery;

import dev.attest.log.OffsetRange;
import dev.attest.program.Erasure;
import dev.attest.store.InputProgress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;

/**
 * Gives one task's tombstones their positions on a mirror. A tombstone and a mirrored result both name offsets of the other
 * cluster, which orders them exactly. The caller passes the results in their order: the replayed ones, and then the imported ones.
 */
final class MirroredErasures {
    private final DamagedLog log;
    private final InputProgress snapshotProgress;
    private final Map<TopicPartition, OffsetRange> inputRanges;
    private final TopicPartition ownInput;
    private final TopicPartition imports;

    /** In the order in which the other cluster has applied them. */
    private final Deque<Erasure> unlocated = new ArrayDeque<>();

    private final List<Erasure> located = new ArrayList<>();

    /** On this cluster, the offset after the replayed results so far. */
    private final Map<TopicPartition, Long> offsets = new HashMap<>();

    /** On the other cluster, the offset after the results so far. */
    private final Map<TopicPartition, Long> sourceOffsets = new HashMap<>();

    /** By ID, the offsets on this cluster of the tombstones that follow all results. */
    private final Map<UUID, Map<TopicPartition, Long>> tailOffsets = new HashMap<>();

    /**
     * Ignores those {@code tombstones} that precede the snapshot, or are of other topics than it.
     *
     * @param inputRanges the offsets after the snapshot in each partition of the task's one mirrored input, its own one first
     */
    MirroredErasures(
            DamagedLog log,
            Collection<Erasure> tombstones,
            InputProgress snapshotProgress,
            Map<TopicPartition, OffsetRange> inputRanges,
            TopicPartition imports) {
        this.log = log;
        this.snapshotProgress = snapshotProgress;
        this.inputRanges = inputRanges;
        this.imports = imports;
        ownInput = inputRanges.keySet().iterator().next();
        inputRanges.forEach((input, range) -> {
            offsets.put(input, range.start());
            sourceOffsets.put(input, FormerPositions.getOffset(snapshotProgress, log.getName(input)));
        });
        tombstones.stream()
                .filter(this::followsSnapshot)
                .sorted(Comparator.comparingLong(tombstone -> inputRanges.keySet().stream()
                        .mapToLong(input -> getSourceOffset(tombstone, input))
                        .sum()))
                .forEach(unlocated::add);
    }

    private boolean followsSnapshot(Erasure tombstone) {
        Erasure.Position own = tombstone.positions().get(log.getName(ownInput));
        return own != null
                && own.topicId().equals(snapshotProgress.topicIds().get(ownInput.topic()))
                && sourceOffsets.entrySet().stream()
                        .allMatch(start -> getSourceOffset(tombstone, start.getKey()) >= start.getValue());
    }

    private long getSourceOffset(Erasure tombstone, TopicPartition input) {
        Erasure.Position position = tombstone.positions().get(log.getName(input));
        return position == null ? 0 : position.offset();
    }

    /** Pairs the results in {@code range} of {@code output} with the first records of the input, as the replay will. Blocks. */
    void visitReplay(
            ResultFormat format, TopicPartition output, OffsetRange range, long replayEndOffset, long importOffset) {
        if (unlocated.isEmpty()) {
            return;
        }
        try (RecordScanner results = new RecordScanner(log, output, range.start(), range.end());
                RecordScanner inputs =
                        new RecordScanner(log, ownInput, offsets.getOrDefault(ownInput, 0L), replayEndOffset)) {
            while (!unlocated.isEmpty() && results.advance()) {
                RecordSummary result = TaskResults.parseResult(format, results.copyRecord());
                if (result != null && inputs.advance()) {
                    visitResult(result, () -> importOffset);
                    offsets.put(ownInput, inputs.getOffset() + 1);
                }
            }
        }
    }

    /** {@code importOffset} gives the offset of the first import that does not precede {@code result}. */
    void visitResult(RecordSummary result, LongSupplier importOffset) {
        TopicPartition input = new TopicPartition(ownInput.topic(), result.inputPartition());
        while (!unlocated.isEmpty() && result.inputOffset() >= getSourceOffset(unlocated.element(), input)) {
            located.add(createTombstone(unlocated.remove(), offsets, importOffset.getAsLong()));
        }
        sourceOffsets.put(input, result.inputOffset() + 1);
    }

    /**
     * Returns the tombstones with this cluster's positions. Those that follow all results lie among the records without a result.
     * Blocks.
     *
     * @param skippedRanges the records whose results are imported
     */
    List<Erasure> listTombstones(Map<TopicPartition, List<OffsetRange>> skippedRanges, long importEndOffset) {
        for (TopicPartition input : inputRanges.keySet()) {
            locateInTail(input, skippedRanges.getOrDefault(input, List.of()));
        }
        unlocated.forEach(tombstone -> located.add(
                createTombstone(tombstone, tailOffsets.getOrDefault(tombstone.id(), Map.of()), importEndOffset)));
        unlocated.clear();
        return located;
    }

    /**
     * The other cluster's offsets limit the number of records before a tombstone. Transaction markers also take offsets there, so
     * the first record after its stream time is a second limit.
     */
    private void locateInTail(TopicPartition input, List<OffsetRange> skipped) {
        if (unlocated.isEmpty()) {
            return;
        }
        long endOffset = Objects.requireNonNull(inputRanges.get(input)).end();
        long sourceOffset = sourceOffsets.getOrDefault(input, 0L);
        Deque<OffsetRange> ranges = new ArrayDeque<>(skipped);
        Deque<Erasure> remaining = new ArrayDeque<>(unlocated);
        try (RecordScanner records = new RecordScanner(log, input, offsets.getOrDefault(input, 0L), endOffset)) {
            while (!remaining.isEmpty() && records.advance()) {
                long offset = records.getOffset();
                while (!ranges.isEmpty() && ranges.element().end() <= offset) {
                    ranges.remove();
                }
                if (!ranges.isEmpty() && ranges.element().start() <= offset) {
                    continue;
                }
                long timestampMs = records.copyRecord().timestamp();
                while (!remaining.isEmpty()
                        && (sourceOffset >= getSourceOffset(remaining.element(), input)
                                || timestampMs > remaining.element().streamTimeMs())) {
                    setTailOffset(remaining.remove(), input, offset);
                }
                sourceOffset++;
            }
        }
        remaining.forEach(tombstone -> setTailOffset(tombstone, input, endOffset));
    }

    private void setTailOffset(Erasure tombstone, TopicPartition input, long offset) {
        tailOffsets.computeIfAbsent(tombstone.id(), absent -> new HashMap<>()).put(input, offset);
    }

    private Erasure createTombstone(Erasure source, Map<TopicPartition, Long> inputOffsets, long importOffset) {
        SortedMap<String, Erasure.Position> positions = new TreeMap<>();
        inputOffsets.forEach((input, offset) ->
                positions.put(log.getName(input), new Erasure.Position(log.getTopicId(input.topic()), offset)));
        positions.put(log.getName(imports), new Erasure.Position(log.getTopicId(imports.topic()), importOffset));
        return new Erasure(source.id(), source.subjectHash(), positions, source.streamTimeMs());
    }
}
