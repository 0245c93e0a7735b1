package dev.attest.harness.check;

import dev.attest.harness.check.Violation.Kind;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;

/**
 * Compares one task's results with the model's. The results give the order in which the task has merged its input partitions, so
 * the model applies an input when its result arrives. Thread-safe.
 */
public final class TaskChecker {
    /** An output record, and when it was read. */
    @SuppressWarnings("ArrayRecordComponent") // Keys are compared explicitly.
    private record Entry(Result result, byte @Nullable [] key, long timestampMs, boolean isAppendTime, long readMs) {
        Entry(Result result, ConsumerRecord<byte[], byte[]> record, long readMs) {
            this(
                    result,
                    record.key(),
                    record.timestamp(),
                    record.timestampType() == TimestampType.LOG_APPEND_TIME,
                    readMs);
        }

        @Override
        public String toString() {
            return result + " with key " + (key == null ? null : new String(key, StandardCharsets.UTF_8))
                    + " and timestamp " + timestampMs;
        }
    }

    /** The inputs below {@code offset} were visible at {@code timeMs}. */
    private record VisibleEnd(long offset, long timeMs) {}

    private record PendingInput(PaymentModel.Input input, boolean isAppendTime, long readMs) {}

    /** One input partition. */
    private static final class Source {
        final long firstOffset;
        final Deque<PendingInput> pending = new ArrayDeque<>();
        final Deque<VisibleEnd> visibleEnds = new ArrayDeque<>();
        long position;
        long lastMatchedOffset = -1;

        Source(long firstOffset) {
            this.firstOffset = firstOffset;
        }

        boolean hasPendingBelow(long offset) {
            return !pending.isEmpty() && pending.getFirst().input().offset() < offset;
        }
    }

    private final int task;
    private final int taskCount;
    private final PaymentModel model;
    private final AcceptedMerchants merchants;
    private final Map<Integer, Long> firstOffsets;
    private final Map<Integer, Source> sources = new TreeMap<>();
    private final Deque<Entry> actual = new ArrayDeque<>();
    private final List<Violation> violations = new ArrayList<>();
    private final AppendOrder appendOrder = new AppendOrder();
    private long violationCount;
    private long acceptedCount;
    private long duplicateCount;
    private long rejectedCount;
    private long outputPosition;
    private @Nullable WaitRecorder waits;

    /** Inputs below their partition's entry of {@code firstOffsets} only update {@code model}, and their results are ignored. */
    TaskChecker(
            int task, int taskCount, PaymentModel model, AcceptedMerchants merchants, Map<Integer, Long> firstOffsets) {
        this.task = task;
        this.taskCount = taskCount;
        this.model = model;
        this.merchants = merchants;
        this.firstOffsets = firstOffsets;
        for (int partition : firstOffsets.keySet()) {
            if (partition % taskCount == task) {
                var unused = getSource(partition);
            }
        }
    }

    /** Adds the next committed inputs of {@code partition}, which are all those below offset {@code position}. */
    public void addInputs(int partition, List<ConsumerRecord<byte[], byte[]>> records, long position, long nowMs) {
        List<PendingInput> inputs = new ArrayList<>(records.size());
        records.forEach(record -> inputs.add(new PendingInput(
                new PaymentModel.Input(record), record.timestampType() == TimestampType.LOG_APPEND_TIME, nowMs)));
        synchronized (this) {
            Source source = getSource(partition);
            source.pending.addAll(inputs);
            source.position = position;
            while (source.hasPendingBelow(source.firstOffset)) {
                var unused = applyInput(source.pending.removeFirst());
            }
            matchEntries();
        }
    }

    /** Adds the next committed output records, which are all those below offset {@code position}. */
    public void addResults(List<ConsumerRecord<byte[], byte[]>> records, long position, long nowMs) {
        List<Entry> entries = new ArrayList<>(records.size());
        for (ConsumerRecord<byte[], byte[]> record : records) {
            Result result = Result.parse(record.value());
            if (result == null || result.partition() % taskCount != task) {
                String value = record.value() == null ? "null" : new String(record.value(), StandardCharsets.UTF_8);
                addViolation(Kind.UNEXPECTED, task, -1, "output offset " + record.offset() + " holds " + value);
            } else if (result.offset() >= firstOffsets.getOrDefault(result.partition(), 0L)) {
                entries.add(new Entry(result, record, nowMs));
            }
        }
        synchronized (this) {
            actual.addAll(entries);
            outputPosition = position;
            matchEntries();
        }
    }

    /** Reports every input of {@code partition} below {@code endOffset} that has no result yet as missing. */
    public synchronized void reportMissingResults(int partition, long endOffset) {
        Source source = getSource(partition);
        while (source.hasPendingBelow(endOffset)) {
            addViolation(
                    Kind.MISSING,
                    partition,
                    applyInput(source.pending.removeFirst()).offset(),
                    "no result arrived");
        }
    }

    public synchronized CheckReport getReport() {
        return new CheckReport(acceptedCount, duplicateCount, rejectedCount, violationCount, List.copyOf(violations));
    }

    /** Reports that the check could not read as far as it had to. */
    synchronized void reportIncompleteRead(int partition) {
        String detail = actual.isEmpty()
                ? "the check timed out at input offset " + getSource(partition).position + " and output offset "
                        + outputPosition
                : "no committed input was found for " + actual.getFirst();
        addViolation(actual.isEmpty() ? Kind.MISSING : Kind.UNEXPECTED, partition, -1, detail);
    }

    /** Returns the offset of {@code partition} below which every result was compared. */
    synchronized long getCheckedOffset(int partition) {
        return Math.max(getSource(partition).firstOffset, getSource(partition).lastMatchedOffset + 1);
    }

    synchronized boolean hasReadInputs(int partition, long endOffset) {
        return getSource(partition).position >= endOffset;
    }

    /** Returns whether every input of {@code partition} below {@code endOffset} was compared with a result. */
    synchronized boolean hasMatchedInputs(int partition, long endOffset) {
        return hasReadInputs(partition, endOffset) && !getSource(partition).hasPendingBelow(endOffset);
    }

    /** Returns the input partition of the first result that waits for its input, or -1. */
    synchronized int getAwaitedPartition() {
        return actual.isEmpty() ? -1 : actual.getFirst().result().partition();
    }

    /** Returns whether every output record below {@code endOffset} was compared with an input. */
    synchronized boolean hasMatchedResults(long endOffset) {
        return outputPosition >= endOffset && actual.isEmpty();
    }

    /** Returns a number that grows while the check of {@code partition} below {@code endOffset} advances. */
    synchronized long getProgress(int partition, long endOffset) {
        Source source = getSource(partition);
        return Math.min(source.position, endOffset) + Math.min(source.lastMatchedOffset, endOffset);
    }

    /** While waits are recorded, inputs are read however many are pending: a late read would hide the wait. */
    synchronized boolean isInputFull(int partition, int maxPendingCount) {
        Source source = getSource(partition);
        return waits == null && source.pending.size() > maxPendingCount && getAwaitedPartition() != partition;
    }

    synchronized boolean isOutputFull(int maxPendingCount) {
        return actual.size() > maxPendingCount;
    }

    /** Notes that the inputs of {@code partition} below {@code endOffset} were visible at {@code timeMs}, whenever they are read. */
    synchronized void addVisibleEnd(int partition, long endOffset, long timeMs) {
        Source source = getSource(partition);
        if (endOffset
                > (source.visibleEnds.isEmpty()
                        ? source.position
                        : source.visibleEnds.getLast().offset())) {
            source.visibleEnds.add(new VisibleEnd(endOffset, timeMs));
        }
    }

    synchronized void setWaitRecorder(WaitRecorder recorder) {
        waits = recorder;
    }

    private Source getSource(int partition) {
        return sources.computeIfAbsent(partition, absent -> new Source(firstOffsets.getOrDefault(partition, 0L)));
    }

    private Result applyInput(PendingInput pending) {
        return model.apply(pending.input(), pending.readMs());
    }

    private void matchEntries() {
        if (sources.values().stream().anyMatch(source -> source.position < source.firstOffset)) {
            return;
        }
        while (!actual.isEmpty()) {
            int partition = actual.getFirst().result().partition();
            long offset = actual.getFirst().result().offset();
            Source source = getSource(partition);
            if (offset >= source.position) {
                return;
            }
            Entry found = actual.removeFirst();
            reportMissingResults(partition, offset);
            if (source.hasPendingBelow(offset + 1)) {
                compareEntries(source, source.pending.removeFirst(), found);
                source.lastMatchedOffset = offset;
            } else {
                addViolation(classifyExtraResult(partition, offset), partition, offset, found.toString());
            }
        }
    }

    private Kind classifyExtraResult(int partition, long offset) {
        if (violations.stream()
                .anyMatch(earlier -> earlier.kind() == Kind.MISSING
                        && earlier.partition() == partition
                        && earlier.offset() == offset)) {
            return Kind.REORDERED;
        }
        return offset <= getSource(partition).lastMatchedOffset ? Kind.REPEATED : Kind.UNEXPECTED;
    }

    private void compareEntries(Source source, PendingInput pending, Entry found) {
        PaymentModel.Input input = pending.input();
        Entry required = new Entry(applyInput(pending), input.key(), input.timestamp(), false, pending.readMs());
        Deque<VisibleEnd> visibleEnds = source.visibleEnds;
        while (!visibleEnds.isEmpty() && visibleEnds.getFirst().offset() <= input.offset()) {
            visibleEnds.removeFirst();
        }
        if (waits != null) {
            long visibleMs = visibleEnds.isEmpty()
                    ? required.readMs()
                    : Math.min(required.readMs(), visibleEnds.getFirst().timeMs());
            waits.recordWait(task, visibleMs, required.timestampMs(), found.readMs());
        }
        if (pending.isAppendTime() && sources.size() > 1) {
            appendOrder
                    .addInput(input)
                    .ifPresent(detail -> addViolation(Kind.REORDERED, input.partition(), input.offset(), detail));
        }
        if (!required.result().equals(found.result())
                || !Arrays.equals(required.key(), found.key())
                || (required.timestampMs() >= 0
                        && !found.isAppendTime()
                        && required.timestampMs() != found.timestampMs())) {
            addViolation(Kind.WRONG, input.partition(), input.offset(), "expected " + required + ", found " + found);
            return;
        }
        if (found.result().status().equals(Result.ACCEPTED)
                && found.result().paymentCount() == 1
                && !merchants.tryAddMerchant(Objects.requireNonNull(found.key()), task)) {
            addViolation(
                    Kind.WRONG,
                    input.partition(),
                    input.offset(),
                    "expected " + PaymentModel.HALT + ", found " + found);
            return;
        }
        switch (found.result().status()) {
            case Result.ACCEPTED -> acceptedCount++;
            case Result.DUPLICATE -> duplicateCount++;
            default -> rejectedCount++;
        }
    }

    private synchronized void addViolation(Kind kind, int partition, long offset, String detail) {
        violationCount++;
        if (violations.size() < CheckReport.MAX_LISTED_VIOLATIONS) {
            violations.add(new Violation(kind, partition, offset, detail));
        }
    }
}
