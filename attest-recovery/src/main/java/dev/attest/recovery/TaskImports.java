package dev.attest.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.execution.HandoverState;
import dev.attest.execution.ReplayExpectation.PriorityOrder;
import dev.attest.execution.ReplayExpectation.TimeBounds;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.engine.KeyValueReplay;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One task's partition of the import topic, as seen from {@code progress}. */
record TaskImports(DamagedLog log, ImportFormat format, TopicPartition partition, InputProgress progress) {
    /** Returns null for a job without a {@link ResultFormat}. */
    static @Nullable TaskImports findImports(DamagedLog log, int partition, InputProgress progress) {
        ResultFormat format = TaskResults.findFormat(log);
        if (format == null) {
            return null;
        }
        String topic = format.auxiliaryInput().resolveName(log.getTopics().applicationId());
        return new TaskImports(log, format.imports(), new TopicPartition(topic, partition), progress);
    }

    /** Returns the cause and the remedy if an unread handover would start a held input at an offset of its former topic. */
    static @Nullable String describeStaleHandover(
            DamagedLog log, int partition, InputProgress progress, Map<String, UUID> formerIds) {
        for (var former : formerIds.entrySet()) {
            String input = former.getKey();
            if (!HandoverState.fromProgress(progress, input).equals(HandoverState.HELD)
                    || former.getValue().equals(log.getTopicId(input))) {
                continue;
            }
            TaskImports imports = findImports(log, partition, progress);
            if (imports != null && imports.hasUnreadValue(imports.format.handoverTest())) {
                return "an unread handover in " + imports.partition + " has offsets of the former topic " + input
                        + ". Reset the application and repeat the cut-over, or move that partition to its end with"
                        + " 'move-input --skip-results', resume the task and run 'attest cutover'";
            }
        }
        return null;
    }

    /** Returns whether a lost commit can have made the unfinished handover of {@code input} final. */
    boolean mayHaveTakenOver(String input) {
        return lacksUnreadRecords()
                || hasUnreadTakeover()
                || (log.findLaterPublishedOffsets(partition.partition(), progress)
                                .containsKey(input)
                        && !hasUnreadValue(format.handoverTest()));
    }

    /** Returns whether a lost commit can have read a takeover that the task will not read again. */
    boolean mayHaveLostTakeover() {
        return !hasUnreadTakeover()
                && (lacksUnreadRecords() || InputProbe.hasElectionFrom(log, partition, getOffset()));
    }

    private boolean lacksUnreadRecords() {
        return isFormer() || getOffset() < InputProbe.getOffsets(log, partition).start();
    }

    private boolean hasUnreadTakeover() {
        return hasUnreadValue(value ->
                !format.takeoverParser().apply(value, partition.partition()).isEmpty());
    }

    /** Returns whether an unread record has rows. */
    boolean hasUnreadRows() {
        return hasUnreadValue(format.rowsTest());
    }

    /**
     * Orders the unread records and a replay of {@code results}, which are newest first. A record precedes the replay
     * if it can explain a duplicate. So do rows that advance stream time, which can explain a recurring ID, unless they
     * could expire the ID of a replayed duplicate.
     */
    PriorityOrder planOrder(Stream<RecordSummary> results, TimeBounds timeBounds) {
        long endOffset = InputProbe.getOffsets(log, partition).end();
        if (!hasUnreadRows()) {
            return new PriorityOrder(0, endOffset, /* comparesValues= */ true, timeBounds);
        }
        Map<Map.Entry<Integer, String>, RecordSummary> firstResults = new HashMap<>();
        AtomicBoolean hasDuplicate = new AtomicBoolean();
        results.filter(result -> result.id() != null).forEachOrdered(result -> {
            firstResults.put(Map.entry(result.keyHash(), Objects.requireNonNull(result.id())), result);
            hasDuplicate.compareAndSet(false, result.isDuplicate());
        });
        boolean advancesTimeFirst = !firstResults.isEmpty() && !hasDuplicate.get();
        AtomicLong offsetBeforeReplay = new AtomicLong();
        AtomicLong firstAccepted = new AtomicLong(endOffset);
        var unused = hasUnreadRecord(record -> {
            if (advancesTimeFirst
                    && record.timestamp() > progress.streamTimeMs()
                    && format.rowsTest().test(record.value())) {
                offsetBeforeReplay.set(record.offset() + 1);
            }
            format.idReader().accept(record.value(), (key, id) -> {
                RecordSummary result = firstResults.remove(Map.entry(Arrays.hashCode(key), new String(id, UTF_8)));
                if (result != null && result.isDuplicate()) {
                    offsetBeforeReplay.set(record.offset() + 1);
                } else if (result != null) {
                    firstAccepted.set(record.offset());
                }
            });
            return firstAccepted.get() < endOffset || firstResults.isEmpty();
        });
        return new PriorityOrder(
                Math.min(offsetBeforeReplay.get(), firstAccepted.get()),
                endOffset,
                !hasUnreadValue(format.totalsTest()),
                timeBounds);
    }

    /** Returns the latest timestamp of the unread records, or 0. */
    long findLatestTimestampMs() {
        AtomicLong timestampMs = new AtomicLong();
        var unused = hasUnreadRecord(record -> {
            timestampMs.accumulateAndGet(record.timestamp(), Math::max);
            return false;
        });
        return timestampMs.get();
    }

    /**
     * Returns whether {@code offset} of a mirror is certain to be the position. Either the last opening marker that
     * the state at {@code last} has processed has its former distance from it, or the mirror has no record with an effect.
     *
     * @param keepsOffsets whether the operator states that the offsets are unchanged, which only a contradiction overrules
     */
    boolean matchesMirrorOffset(long offset, CommitHeader last, boolean keepsOffsets) {
        Map.Entry<Long, byte[]> opening = findLastOpening(last);
        if (opening != null && opening.getKey() < getOffset()) {
            long expectedOffset = offset - (getOffset() - opening.getKey());
            List<RecordSummary> copies = createReader(record -> Arrays.equals(record.key(), opening.getValue()))
                    .readRecords(0, Long.MAX_VALUE, Integer.MAX_VALUE);
            if (!copies.isEmpty()
                    || expectedOffset >= InputProbe.getOffsets(log, partition).start()) {
                return copies.stream().anyMatch(copy -> copy.inputOffset() == expectedOffset);
            }
        }
        Predicate<byte[]> hasEffect = format.rowsTest().or(format.handoverTest());
        return keepsOffsets
                || createReader(record ->
                                record.key() != null || (record.value() != null && hasEffect.test(record.value())))
                        .readRecords(0, Long.MAX_VALUE, 1)
                        .isEmpty();
    }

    private Map.@Nullable Entry<Long, byte[]> findLastOpening(CommitHeader last) {
        AtomicReference<Map.@Nullable Entry<Long, byte[]>> opening = new AtomicReference<>();
        log.getSource()
                .readCommits(
                        partition.partition(),
                        log.getSource().findFirstCommitOffset(partition.partition(), last),
                        0,
                        ChangelogSource.UnreadableRecords.SKIP,
                        commit -> Optional.ofNullable(format.openingReader()
                                        .apply((store, key) -> KeyValueReplay.findWrittenValue(commit, store, key)))
                                .filter(found -> commit.record().getHeader().sequence() <= last.sequence())
                                .ifPresent(opening::set));
        return opening.get();
    }

    private boolean hasUnreadValue(Predicate<byte[]> test) {
        return hasUnreadRecord(record -> test.test(record.value()));
    }

    /** Ends at the first match, and skips the records without a value. */
    private boolean hasUnreadRecord(Predicate<ConsumerRecord<byte[], byte[]>> test) {
        return !createReader(record -> record.value() != null && test.test(record))
                .readRecords(isFormer() ? 0 : getOffset(), Long.MAX_VALUE, 1)
                .isEmpty();
    }

    private SummaryReader createReader(Predicate<ConsumerRecord<byte[], byte[]>> filter) {
        return new SummaryReader(
                log,
                partition,
                record -> filter.test(record) ? new RecordSummary(record.offset(), 0, null, 0, false) : null);
    }

    private long getOffset() {
        return FormerPositions.getOffset(progress, partition.topic());
    }

    private boolean isFormer() {
        InputPosition position = progress.positions().get(partition.topic());
        return position != null && FormerPositions.isFormer(position);
    }
}
