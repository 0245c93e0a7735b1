package dev.attest.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.control.Agreement;
import dev.attest.control.ControlRecord.PinnedTopic;
import dev.attest.control.InputRange;
import dev.attest.execution.OutputPartitionCounts;
import dev.attest.execution.ReplayDigest;
import dev.attest.log.InputNames;
import dev.attest.log.OffsetRange;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommittedRecord;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.engine.KeyValueReplay;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * One input partition of a task, and its results, in a job with a {@link ResultFormat}.
 *
 * @param results newest first
 * @param taskResults those of all partitions of the task, newest first
 * @param hasExpiredResults whether the output has deleted records from the {@link ResultsStart} on
 */
record TaskResults(
        TopicPartition input,
        TopicPartition output,
        SummaryReader inputs,
        SummaryReader.Tail results,
        SummaryReader.Tail taskResults,
        FormerResults former,
        boolean hasExpiredResults) {
    /** Returns the {@linkplain InputNames name} of {@link #input} in the task's commits. */
    String getName() {
        return InputNames.formatName(input, output.partition());
    }

    /** Returns a partition of the task for which {@link #lacksResults} holds in the current topic, or null. */
    static @Nullable TaskResults findMissingResults(
            DamagedLog log, List<TaskResults> partitions, InputProgress progress) {
        return partitions.stream()
                .filter(results -> progress.positions().get(results.getName()) != null
                        && !FormerPositions.isFormer(
                                Objects.requireNonNull(progress.positions().get(results.getName())))
                        && results.lacksResults(log, progress))
                .findFirst()
                .orElse(null);
    }

    /**
     * Returns the results of each input partition of the task {@code partition}. Returns none for another job, if the results
     * are spread over several partitions, or if retention has removed too many.
     */
    static List<TaskResults> listResults(DamagedLog log, int partition, InputProgress progress) {
        ResultFormat format = findFormat(log);
        if (format == null) {
            return List.of();
        }
        // After the loss of the control topic, only commits name the topics.
        Map<String, Integer> usedCounts = OutputPartitionCounts.parseCounts(progress);
        Set<String> topics = new TreeSet<>(log.getTopics().outputs());
        topics.addAll(DamagedLog.listTopics(progress));
        topics.remove(format.auxiliaryInput().resolveName(log.getTopics().applicationId()));
        Agreement agreement = log.getControl().getAgreement();
        List<String> inputs = topics.stream()
                .filter(topic -> progress.positions().containsKey(topic)
                        || (agreement != null && agreement.getDefinition().isInput(topic)))
                .toList();
        inputs.forEach(topics::remove);
        if (inputs.size() != 1 || topics.size() != 1) {
            return List.of();
        }
        String output = topics.iterator().next();
        PinnedTopic pinned = log.getActualIdentity().topics().get(output);
        if (usedCounts.getOrDefault(output, pinned == null ? 0 : pinned.partitionCount())
                != log.getSource().getPartitionCount()) {
            return List.of();
        }
        TopicPartition outputPartition = new TopicPartition(output, partition);
        log.requireReadable(outputPartition);
        OffsetRange retained = InputProbe.getOffsets(log, outputPartition);
        long firstOffset = Math.min(ResultsStart.getOffset(log, progress, output), retained.end());
        OffsetRange range = new OffsetRange(Math.max(firstOffset, retained.start()), retained.end());
        boolean hasExpiredResults = retained.start() > firstOffset;
        List<TopicPartition> partitions = log.listPartitions(inputs.get(0), partition);
        SummaryReader.Tail taskResults = new SummaryReader(log, outputPartition, range, record -> {
                    RecordSummary result = parseResult(format, record);
                    return result != null
                                    && partitions.contains(new TopicPartition(inputs.get(0), result.inputPartition()))
                            ? result
                            : null;
                })
                .openTail(Long.MAX_VALUE);
        List<TaskResults> all = partitions.stream()
                .map(input -> new TaskResults(
                        input,
                        outputPartition,
                        new SummaryReader(log, input, record -> parseInput(format, record)),
                        partitions.size() == 1
                                ? taskResults
                                : new SummaryReader(
                                                log,
                                                outputPartition,
                                                range,
                                                record -> parseResult(format, record, input.partition()))
                                        .openTail(Long.MAX_VALUE),
                        taskResults,
                        FormerResults.fromProgress(progress, InputNames.formatName(input, partition)),
                        hasExpiredResults))
                .toList();
        List<TaskResults> known = all.stream()
                .filter(results -> !hasExpiredResults || results.results.findRecord(0) != null)
                .toList();
        // If the retained results begin before the state, a partition without one has none after the state.
        return known.size() == all.size() || known.stream().anyMatch(results -> results.hasResultBefore(progress))
                ? known
                : List.of();
    }

    private boolean hasResultBefore(InputProgress progress) {
        return results.findRecord(countResultsFrom(FormerPositions.getOffset(progress, getName()))) != null;
    }

    /** Returns null for another job. */
    static @Nullable ResultFormat findFormat(DamagedLog log) {
        ResultFormat format = log.getEnvironment().getResultFormat();
        return format != null
                        && log.getControl().getIdentities().stream()
                                .anyMatch(identity -> identity.stores().keySet().equals(format.storeNames()))
                ? format
                : null;
    }

    private static Matcher createMatcher(ResultFormat format, ConsumerRecord<byte[], byte[]> record) {
        return format.resultPattern()
                .matcher(new String(Objects.requireNonNullElse(record.value(), new byte[0]), UTF_8));
    }

    /** Returns null unless {@code record} is a result for {@code inputPartition}. */
    static @Nullable RecordSummary parseResult(
            ResultFormat format, ConsumerRecord<byte[], byte[]> record, int inputPartition) {
        RecordSummary result = parseResult(format, record);
        return result != null && result.inputPartition() == inputPartition ? result : null;
    }

    /** Returns null unless {@code record} is a result. */
    static @Nullable RecordSummary parseResult(ResultFormat format, ConsumerRecord<byte[], byte[]> record) {
        Matcher matcher = createMatcher(format, record);
        return matcher.matches()
                ? new RecordSummary(
                        Long.parseLong(matcher.group("offset")),
                        Arrays.hashCode(record.key()),
                        matcher.group("id"),
                        record.timestamp(),
                        matcher.group("removed") != null,
                        matcher.group("duplicate") != null,
                        ReplayDigest.ResultHash.fromResult(
                                format.decisionExtractor().apply(record.value()),
                                format.valueExtractor().apply(record.value())),
                        Integer.parseInt(matcher.group("partition")))
                : null;
    }

    static RecordSummary parseInput(ResultFormat format, ConsumerRecord<byte[], byte[]> record) {
        String id = record.value() == null ? null : format.idParser().apply(record.value());
        return new RecordSummary(record.offset(), Arrays.hashCode(record.key()), id, record.timestamp(), false);
    }

    /**
     * Returns whether the state at {@code last} has at least the count that the accepted {@code result} reports, or has its
     * ID and an import that can have lowered the count.
     */
    boolean isCountedInState(DamagedLog log, CommitHeader last, RecordSummary result) {
        ResultFormat format = Objects.requireNonNull(findFormat(log));
        AtomicReference<@Nullable ConsumerRecord<byte[], byte[]>> found = new AtomicReference<>();
        var unused = new SummaryReader(log, output, record -> {
                    if (!result.equals(parseResult(format, record))) {
                        return null;
                    }
                    found.set(record);
                    return result;
                })
                .openTail(Long.MAX_VALUE)
                .findRecord(0);
        ConsumerRecord<byte[], byte[]> record = found.get();
        if (record == null || record.key() == null) {
            return false;
        }
        AtomicInteger comparison = new AtomicInteger(-1);
        AtomicReference<byte @Nullable []> importedId = new AtomicReference<>();
        readStateCommits(log, last, commit -> {
            BiFunction<String, byte[], byte @Nullable []> values =
                    (store, key) -> KeyValueReplay.findWrittenValue(commit, store, key);
            format.countComparator()
                    .compareCount(values, record.key(), record.value())
                    .ifPresent(comparison::set);
            if (importedId.get() == null) {
                importedId.set(format.importedIdFinder().findId(values, record.key(), record.value()));
            }
        });
        AtomicBoolean isCounted = new AtomicBoolean(comparison.get() >= 0);
        byte[] id = importedId.get();
        if (!isCounted.get() && id != null) {
            readStateCommits(
                    log,
                    last,
                    commit ->
                            isCounted.set(isCounted.get() || KeyValueReplay.hasWrittenPair(commit, record.key(), id)));
        }
        return isCounted.get();
    }

    private void readStateCommits(DamagedLog log, CommitHeader last, Consumer<CommittedRecord> action) {
        log.getSource()
                .readCommits(
                        output.partition(),
                        log.getSource().findFirstCommitOffset(output.partition(), last),
                        0,
                        ChangelogSource.UnreadableRecords.SKIP,
                        action);
    }

    /** Returns those {@code ranges} in which the input retains a record. One without deleted offsets then starts at that record. */
    List<InputRange> selectRecords(List<InputRange> ranges) {
        return ranges.stream()
                .flatMap(range -> inputs.readRecords(range.startOffset(), range.endOffset(), 1).stream()
                        .map(first -> range.startOffset() < inputs.getStartOffset()
                                ? range
                                : new InputRange(
                                        input.topic(), input.partition(), first.inputOffset(), range.endOffset())))
                .distinct()
                .toList();
    }

    /** Returns the input offsets from {@code startOffset} on between the two results around each of the {@link GapOffsets}. They can be transaction markers. */
    List<InputRange> listSkippedOffsets(DamagedLog log, long startOffset) {
        ResultFormat format = Objects.requireNonNull(findFormat(log));
        var outputs = new SummaryReader(log, output, record -> parseResult(format, record, input.partition()));
        List<InputRange> ranges = new ArrayList<>();
        for (long offset : GapOffsets.listOffsets(log, output, outputs.getStartOffset())) {
            RecordSummary before = outputs.openTail(offset).findRecord(0);
            long start = Math.max(startOffset, before == null ? 0 : before.inputOffset() + 1);
            for (RecordSummary after : outputs.readRecords(offset, Long.MAX_VALUE, 1)) {
                if (start < after.inputOffset()) {
                    ranges.add(new InputRange(input.topic(), input.partition(), start, after.inputOffset()));
                }
            }
        }
        return ranges.stream().distinct().toList();
    }

    /** Returns whether no result follows the last move of the input to another topic ID. */
    boolean hasOnlyFormerResults() {
        RecordSummary last = results.findRecord(0);
        return last == null || former.isLastResult(last);
    }

    /** Returns the position, or the end of the input's lost history if the last result belongs to a later one than the state. */
    long findReplayStart(DamagedLog log, InputProgress progress) {
        InputPosition position = progress.positions().get(getName());
        long offset = FormerPositions.getOffset(progress, getName());
        InputPosition unread = position == null || offset == 0 || FormerPositions.isFormer(position)
                ? null
                : InputProbe.findFirstUnread(log, input, position);
        return unread != null && unread.offset() < Math.min(offset, getEndOffset()) && hasLaterResult(unread.offset())
                ? unread.offset()
                : offset;
    }

    /** Returns the input offset after the last result of the history that the state at {@code progress} has read. */
    long findEndOfOwnResults(DamagedLog log, InputProgress progress) {
        long divergence = findReplayStart(log, progress);
        if (divergence == FormerPositions.getOffset(progress, getName())) {
            return getEndOffset();
        }
        RecordSummary own = results.findRecord(countResultsFrom(divergence));
        return own == null || former.isLastResult(own) ? divergence : Math.max(divergence, own.inputOffset() + 1);
    }

    /** The input can have lost its end again, so the last result need not have its record. */
    private boolean hasLaterResult(long offset) {
        int count = countResultsFrom(offset);
        return count > 0
                && inputs.readRecords(offset, Long.MAX_VALUE, 1).stream()
                        .anyMatch(record ->
                                results.getRecord(count - 1).isResultOf(record, /* comparesTimestamps= */ true));
    }

    /** Returns whether the input retains the record of the last result, which must exist. */
    boolean hasInputOfLastResult(boolean comparesTimestamps) {
        RecordSummary last = results.getRecord(0);
        return inputs.readRecords(last.inputOffset(), last.inputOffset() + 1, 1).stream()
                .anyMatch(record -> last.isCertainResultOf(record, comparesTimestamps));
    }

    /** Returns the input offset after that of the last result, or 0. */
    long getEndOffset() {
        RecordSummary last = results.findRecord(0);
        if (last == null) {
            return 0;
        }
        return former.isLastResult(last) ? former.endOffset() : last.inputOffset() + 1;
    }

    /** Returns how many of the last results have input offsets from {@code offset} on. */
    int countResultsFrom(long offset) {
        long laterOffset = Long.MAX_VALUE;
        for (int count = 0; ; count++) {
            RecordSummary result = results.findRecord(count);
            // An offset that does not decrease belongs to an earlier history of the input.
            if (result == null
                    || result.inputOffset() < offset
                    || result.inputOffset() >= laterOffset
                    || former.isLastResult(result)) {
                return count;
            }
            laterOffset = result.inputOffset();
        }
    }

    /**
     * Returns whether the last {@code count} results, at least 1, are certain to be all from {@code offset} on. Retention
     * can have deleted earlier ones, and a restarted mirror repeats records.
     */
    boolean reachesOffset(int count, long offset) {
        RecordSummary earlier = results.findRecord(count);
        return results.getRecord(count - 1).inputOffset() == offset
                || (earlier != null && (earlier.inputOffset() < offset || former.isLastResult(earlier)));
    }

    /** Returns whether {@code records} are the inputs of the last {@code count} results, and no operator has removed one. */
    boolean canReplay(List<RecordSummary> records, int count, boolean comparesTimestamps) {
        boolean isMatch = records.size() == count;
        for (int index = 0; isMatch && index < count; index++) {
            RecordSummary result = results.getRecord(count - 1 - index);
            isMatch = !result.isRemoved() && result.isResultOf(records.get(index), comparesTimestamps);
        }
        return isMatch;
    }

    /** Adds the last results to {@code digest}, under the offsets of their {@code records}, which {@link #canReplay} has matched. */
    ReplayDigest addResults(ReplayDigest digest, List<RecordSummary> records) {
        ReplayDigest sum = digest;
        for (int index = 0; index < records.size(); index++) {
            RecordSummary result = results.getRecord(records.size() - 1 - index);
            sum = sum.addResult(records.get(index).inputOffset(), Objects.requireNonNull(result.resultHash()));
        }
        return sum;
    }

    /** Returns whether the input is known to retain a record without a result that {@code progress} covers. Its offsets must be current. */
    boolean lacksResults(DamagedLog log, InputProgress progress) {
        var position = progress.positions().get(getName());
        if (position == null || hasForeignLastResult(log, progress)) {
            return false;
        }
        long endOffset = FormerPositions.getOriginalOffset(position);
        var unread = FormerPositions.isFormer(position) ? null : InputProbe.findFirstUnread(log, input, position);
        return SummaryReader.hasRecords(
                log,
                input,
                Math.max(
                        getEndOffset(),
                        InputMoves.getHandover(progress, getName()).endOffset()),
                unread == null ? endOffset : Math.min(endOffset, unread.offset()));
    }

    /** Returns false if the input retains the offset that the last result names, but has another record or none there. */
    boolean hasOffsetOfLastResult() {
        long offset = getEndOffset() - 1;
        List<RecordSummary> records = inputs.readRecords(offset, offset + 1, 1);
        return records.isEmpty()
                ? offset < inputs.getStartOffset()
                        || offset >= inputs.getEndOffset()
                        || former.isLastResult(results.getRecord(0))
                : results.getRecord(0).isResultOf(records.get(0), false);
    }

    /**
     * Returns whether the last result belongs to another application or to another history of the input than {@code
     * progress}, whose offsets must be current. {@link #getEndOffset} is then not comparable with the position.
     */
    boolean hasForeignLastResult(DamagedLog log, InputProgress progress) {
        RecordSummary last = results.findRecord(0);
        if (last == null || former.isLastResult(last)) {
            return false;
        }
        if (last.inputOffset() < inputs.getStartOffset()) {
            return hasResultAbove(last.inputOffset());
        }
        if (last.inputOffset() < inputs.getEndOffset() && hasOffsetOfLastResult()) {
            return false;
        }
        var position = progress.positions().get(getName());
        if (position == null || FormerPositions.isFormer(position)) {
            return true;
        }
        // The result can be that of a record which the task has read and the input has lost.
        var unread = InputProbe.findFirstUnread(log, input, position);
        return unread != null && (unread.offset() >= position.offset() || last.inputOffset() < unread.offset());
    }

    private boolean hasResultAbove(long inputOffset) {
        for (Iterator<RecordSummary> iterator = results.iterateRecords(0); iterator.hasNext(); ) {
            RecordSummary result = iterator.next();
            if (former.isLastResult(result)) {
                return false;
            }
            if (result.inputOffset() > inputOffset) {
                return true;
            }
        }
        return false;
    }
}
