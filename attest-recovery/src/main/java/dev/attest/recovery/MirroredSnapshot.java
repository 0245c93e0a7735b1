package dev.attest.recovery;

import dev.attest.control.Agreement;
import dev.attest.control.ControlAttributes;
import dev.attest.control.Definition;
import dev.attest.execution.InputPhase;
import dev.attest.log.InputNames;
import dev.attest.log.OffsetRange;
import dev.attest.plan.RefusalException;
import dev.attest.snapshot.RecordTail;
import dev.attest.snapshot.StoredSnapshot;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One snapshot of another changelog, and what follows it in this cluster's topics. */
final class MirroredSnapshot {
    private static final long OPEN_TRANSACTION_NOTICE_MS = 3_000;
    private static final RecordTail EMPTY_PARTITION = new RecordTail(List.of(), 0, 0, RecordTail.NO_TIMESTAMP, false);

    private final DamagedLog log;
    private final StoredSnapshot snapshot;
    private final Agreement agreement;
    private final int task;
    private final InputWriters writers;
    private final Map<TopicPartition, Optional<OffsetRange>> laterRanges = new HashMap<>();
    private final Map<TopicPartition, OffsetRange> initialGaps = new LinkedHashMap<>();

    MirroredSnapshot(DamagedLog log, StoredSnapshot snapshot, InputWriters writers) {
        this.writers = writers;
        this.log = log;
        this.snapshot = snapshot;
        task = snapshot.task().partition();
        agreement = Optional.ofNullable(log.getControl().getAgreement())
                .orElseThrow(() -> new RefusalException("no worker has defined the application on this cluster"));
    }

    /** Throws {@link RefusalException} unless this cluster has the topics of the snapshot. {@link StateContext} compares the stores. */
    void requireRestorable() {
        SnapshotCopies.requireRestorable(log, snapshot);
        List<Definition> definitions = ControlAttributes.parseDefinitions(snapshot.getCommit());
        Set<String> topics = DamagedLog.listTopics(getProgress());
        if (!definitions.isEmpty()) {
            topics.retainAll(definitions.get(definitions.size() - 1).topics().keySet());
            // What a deployment has added can be rolled back, and StateContext prints that loss.
            topics.removeIf(topic -> !definitions.get(0).topics().containsKey(topic)
                    && !agreement.getDefinition().topics().containsKey(topic));
        }
        agreement.getDefinition().retirements().droppedTopics().forEach(topics::remove);
        String source = "the snapshots in " + snapshot.task().objects().prefix();
        for (String topic : topics) {
            if (!agreement.getDefinition().topics().containsKey(topic)) {
                throw new RefusalException(source + " use the topic " + topic + ", but the workers use "
                        + agreement.getDefinition().topics().keySet() + ". Mirror each topic under its own name");
            }
        }
        for (String name : getProgress().positions().keySet()) {
            TopicPartition input = InputNames.parseName(name, task);
            if (topics.contains(input.topic()) && input.partition() >= log.getPartitionCount(input.topic())) {
                throw new RefusalException(source + " have read " + input + ", which this cluster lacks");
            }
        }
    }

    StoredSnapshot getSnapshot() {
        return snapshot;
    }

    InputProgress getProgress() {
        return snapshot.getCommit().progress();
    }

    /** Returns whether the task had ended any cut-over. Before that, the results in the output are another system's. */
    boolean isLive() {
        return listInputs().stream()
                .allMatch(input -> InputPhase.fromProgress(getProgress(), log.getName(input))
                                .kind()
                        == InputPhase.Kind.LIVE);
    }

    /** Returns the task's partitions of the inputs that a mirror copies. */
    List<TopicPartition> listInputs() {
        return listTopics(Definition.TopicRole.INPUT).stream()
                .filter(topic -> !isManaged(topic))
                .flatMap(topic -> log.listPartitions(topic, task).stream())
                .toList();
    }

    List<TopicPartition> listManagedInputs() {
        return listTopics(Definition.TopicRole.INPUT).stream()
                .filter(this::isManaged)
                .map(topic -> new TopicPartition(topic, task))
                .toList();
    }

    private boolean isManaged(String topic) {
        return snapshot.manifest().managedInputs().contains(topic);
    }

    List<String> listOutputs() {
        return listTopics(Definition.TopicRole.OUTPUT);
    }

    private List<String> listTopics(Definition.TopicRole role) {
        return agreement.getDefinition().topics().entrySet().stream()
                .filter(topic -> topic.getValue() == role)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns the output partitions that only this task writes, as far as the snapshot has their tails. */
    List<TopicPartition> listOwnOutputs() {
        return listOutputs().stream()
                .map(topic -> new TopicPartition(topic, task))
                .filter(output -> snapshot.manifest().tails().containsKey(output.toString()))
                .toList();
    }

    /** Returns whether {@link #findLaterRange} finds each of {@code partitions}. */
    boolean isLocated(List<TopicPartition> partitions) {
        return partitions.stream()
                .allMatch(partition -> findLaterRange(partition).isPresent());
    }

    /** Returns the present offsets of {@code partition} after the snapshot, or nothing if the mirror does not show them. Blocks. */
    Optional<OffsetRange> findLaterRange(TopicPartition partition) {
        return laterRanges.computeIfAbsent(partition, this::searchTail);
    }

    /**
     * A snapshot without a record in any tail fits the start of every mirror. Makes its inputs count as not located if the mirror
     * can have begun after records that a later snapshot has read. Blocks.
     *
     * @param later the task's newer snapshots
     */
    void checkMirrorStart(List<MirroredSnapshot> later) {
        if (Stream.concat(listInputs().stream(), listOwnOutputs().stream()).anyMatch(this::hasTailRecords)
                || !isLocated(listInputs())) {
            return;
        }
        for (TopicPartition input : listInputs()) {
            List<MirroredSnapshot> ahead = later.stream()
                    .filter(other -> other.hasTailRecords(input) && other.getOffset(input) > getOffset(input))
                    .toList();
            Optional<Long> resultOffset = findFirstResult(input).map(RecordSummary::inputOffset);
            if (ahead.isEmpty()) {
                resultOffset
                        .filter(offset -> hasGapBefore(input, offset))
                        .ifPresent(offset -> initialGaps.put(input, new OffsetRange(getOffset(input), offset)));
            } else if (mayLackFirstRecords(input, resultOffset, ahead)) {
                log.printLine("Task " + task + ": snapshot " + snapshot.entry().number()
                        + " does not fit, because the mirror of " + input + " can lack the first records after offset "
                        + getOffset(input));
                laterRanges.put(input, Optional.empty());
            }
        }
    }

    /**
     * Returns the other cluster's offsets between this snapshot and the first mirrored result, where {@link #checkMirrorStart} has
     * found many, and no later snapshot has their records. Those are aborted, or else the mirror has skipped them.
     */
    Map<TopicPartition, OffsetRange> getInitialGaps() {
        return initialGaps;
    }

    private boolean mayLackFirstRecords(
            TopicPartition input, Optional<Long> resultOffset, List<MirroredSnapshot> ahead) {
        if (resultOffset.isPresent()
                && ahead.stream().anyMatch(other -> other.getOffset(input) <= resultOffset.get())) {
            return true;
        }
        boolean isSuspect = resultOffset
                .map(offset -> hasGapBefore(input, offset))
                .orElseGet(() -> precedesFirstRecord(input, ahead));
        return isSuspect && ahead.stream().noneMatch(other -> other.matchesPartitionStart(input));
    }

    private boolean hasGapBefore(TopicPartition input, long resultOffset) {
        return resultOffset - getOffset(input) > MirroredResults.MAX_USUAL_GAP;
    }

    /** A snapshot of {@code ahead} does not reflect a record whose timestamp exceeds its stream time. */
    private boolean precedesFirstRecord(TopicPartition input, List<MirroredSnapshot> ahead) {
        long timestampMs = findFirstRecord(
                        input, record -> new RecordSummary(record.offset(), 0, null, record.timestamp(), false))
                .map(RecordSummary::timestampMs)
                .orElse(Long.MAX_VALUE);
        return ahead.stream().anyMatch(other -> other.getProgress().streamTimeMs() < timestampMs);
    }

    private boolean matchesPartitionStart(TopicPartition input) {
        RecordTail tail = snapshot.manifest().tails().get(input.toString());
        return tail != null
                && new TailSearch(log, input, InputProbe.getOffsets(log, input), tail).matchesPartitionStart();
    }

    private Optional<RecordSummary> findFirstResult(TopicPartition input) {
        ResultFormat format = TaskResults.findFormat(log);
        return format == null
                ? Optional.empty()
                : listOwnOutputs().stream()
                        .flatMap(output ->
                                findFirstRecord(
                                        output, record -> TaskResults.parseResult(format, record, input.partition()))
                                        .stream())
                        .findFirst();
    }

    private Optional<RecordSummary> findFirstRecord(
            TopicPartition partition, Function<ConsumerRecord<byte[], byte[]>, @Nullable RecordSummary> parser) {
        return findLaterRange(partition)
                .flatMap(range -> new SummaryReader(log, partition, parser)
                        .readRecords(range.start(), range.end(), 1).stream().findFirst());
    }

    private boolean hasTailRecords(TopicPartition partition) {
        RecordTail tail = snapshot.manifest().tails().get(partition.toString());
        return tail != null && !tail.hashes().isEmpty();
    }

    private long getOffset(TopicPartition input) {
        return FormerPositions.getOffset(getProgress(), log.getName(input));
    }

    /**
     * Returns whether the mirror can have deleted records of {@code partition} that follow the snapshot. Without a record of the
     * tail, the log start is taken for its end, which holds only while the snapshot is younger than the retention. Blocks.
     */
    boolean mayLackLaterRecords(TopicPartition partition) {
        RecordTail tail = snapshot.manifest().tails().get(partition.toString());
        long startOffset = findLaterRange(partition).map(OffsetRange::start).orElse(Long.MAX_VALUE);
        return tail != null
                && (tail.isExpired() || (tail.hashes().isEmpty() && !tail.isWholePartition()))
                && startOffset <= InputProbe.getOffsets(log, partition).start()
                && log.getEnvironment().getClock().getEpochMs()
                                - snapshot.entry().timeMs()
                        > log.getEnvironment().fetchRetentionMs(partition.topic());
    }

    Map<TopicPartition, OffsetRange> listInputRanges() {
        Map<TopicPartition, OffsetRange> ranges = new LinkedHashMap<>();
        listInputs().forEach(input -> findLaterRange(input).ifPresent(range -> ranges.put(input, range)));
        return ranges;
    }

    InputWriters getWriters() {
        return writers;
    }

    private Optional<OffsetRange> searchTail(TopicPartition partition) {
        InputPosition position = getProgress().positions().get(log.getName(partition));
        boolean isUnread =
                agreement.getDefinition().isInput(partition.topic()) && (position == null || position.offset() <= 0);
        RecordTail tail =
                isUnread ? EMPTY_PARTITION : snapshot.manifest().tails().get(partition.toString());
        if (tail == null || partition.partition() >= log.getPartitionCount(partition.topic())) {
            return Optional.empty();
        }
        OffsetRange retained = InputProbe.getOffsets(log, partition);
        long noticeMs = log.getScheduling().getNowMs() + OPEN_TRANSACTION_NOTICE_MS;
        log.waitUntil("the end of the open transactions in " + partition, () -> {
            if (log.getScheduling().getNowMs() > noticeMs) {
                log.printLine("Waiting for an open transaction in " + partition
                        + ". That of a killed mirror ends at its transaction.timeout.ms");
            }
            return log.fetchStableOffset(partition) >= retained.end();
        });
        OptionalLong offset = new TailSearch(log, partition, retained, tail).findEndOffset();
        if (offset.isPresent()
                && agreement.getDefinition().isInput(partition.topic())
                && writers.hasOtherWriterBefore(partition, offset.getAsLong())) {
            log.printLine("Task " + task + ": snapshot " + snapshot.entry().number() + " does not fit, because "
                    + partition + " has records of two producers before offset " + offset.getAsLong()
                    + (writers.isMirrorFirst()
                            ? ", despite --mirror-first"
                            : ". If both were the mirror, pass --mirror-first"));
            return Optional.empty();
        }
        return offset.stream()
                .mapToObj(start -> new OffsetRange(start, retained.end()))
                .findFirst();
    }
}
