package dev.attest.harness.check;

import dev.attest.harness.check.Violation.Kind;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;

/** Compares one partition's results with the model's, in order. One thread adds inputs, and one adds results. */
public final class PartitionChecker {
    /** An expected or actual output record, and when it or its input was read. */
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

    private final int partition;
    private final PaymentModel model;
    private final AcceptedMerchants merchants;
    private final long firstOffset;
    private final Deque<Entry> expected = new ArrayDeque<>();
    private final Deque<Entry> actual = new ArrayDeque<>();
    private final Deque<VisibleEnd> visibleEnds = new ArrayDeque<>();
    private final List<Violation> violations = new ArrayList<>();
    private long violationCount;
    private long acceptedCount;
    private long duplicateCount;
    private long rejectedCount;
    private long lastMatchedOffset = -1;
    private long inputPosition;
    private long outputPosition;
    private @Nullable WaitRecorder waits;

    /** Inputs below {@code firstOffset} only update {@code model}, and their results are ignored. */
    PartitionChecker(int partition, PaymentModel model, AcceptedMerchants merchants, long firstOffset) {
        this.merchants = merchants;
        this.partition = partition;
        this.model = model;
        this.firstOffset = firstOffset;
    }

    /** Adds the next committed inputs, which are all those below offset {@code position}. */
    public void addInputs(List<ConsumerRecord<byte[], byte[]>> records, long position, long nowMs) {
        List<Entry> entries = new ArrayList<>(records.size());
        for (ConsumerRecord<byte[], byte[]> record : records) {
            Result result = model.apply(record, nowMs);
            if (record.offset() >= firstOffset) {
                entries.add(new Entry(result, record, nowMs));
            }
        }
        synchronized (this) {
            expected.addAll(entries);
            inputPosition = position;
            matchEntries();
        }
    }

    /** Adds the next committed output records, which are all those below offset {@code position}. */
    public void addResults(List<ConsumerRecord<byte[], byte[]>> records, long position, long nowMs) {
        List<Entry> entries = new ArrayList<>(records.size());
        for (ConsumerRecord<byte[], byte[]> record : records) {
            Result result = Result.parse(record.value());
            if (result == null || result.partition() != partition) {
                String value = record.value() == null ? "null" : new String(record.value(), StandardCharsets.UTF_8);
                addViolation(Kind.UNEXPECTED, -1, "output offset " + record.offset() + " holds " + value);
            } else if (result.offset() >= firstOffset) {
                entries.add(new Entry(result, record, nowMs));
            }
        }
        synchronized (this) {
            actual.addAll(entries);
            outputPosition = position;
            matchEntries();
        }
    }

    /** Reports every input below {@code inputEndOffset} that has no result yet as missing. */
    public synchronized void reportMissingResults(long inputEndOffset) {
        while (!expected.isEmpty() && expected.getFirst().result().offset() < inputEndOffset) {
            addViolation(Kind.MISSING, expected.removeFirst().result().offset(), "no result arrived");
        }
    }

    public synchronized CheckReport getReport() {
        return new CheckReport(acceptedCount, duplicateCount, rejectedCount, violationCount, List.copyOf(violations));
    }

    /** Reports that the check could not read as far as it had to. */
    synchronized void reportIncompleteRead() {
        String detail = actual.isEmpty()
                ? "the check timed out at input offset " + inputPosition + " and output offset " + outputPosition
                : "no committed input was found for " + actual.getFirst();
        addViolation(actual.isEmpty() ? Kind.MISSING : Kind.UNEXPECTED, -1, detail);
    }

    /** Returns the input offset below which every result was compared. */
    synchronized long getCheckedOffset() {
        return Math.max(firstOffset, lastMatchedOffset + 1);
    }

    synchronized boolean hasReadInputs(long endOffset) {
        return inputPosition >= endOffset;
    }

    /** Returns whether every input below {@code endOffset} was compared with a result. */
    synchronized boolean hasMatchedInputs(long endOffset) {
        return hasReadInputs(endOffset)
                && (expected.isEmpty() || expected.getFirst().result().offset() >= endOffset);
    }

    /** Returns whether every output record below {@code endOffset} was compared with an input. */
    synchronized boolean hasMatchedResults(long endOffset) {
        return outputPosition >= endOffset && actual.isEmpty();
    }

    /** Returns a number that grows while the check of the inputs below {@code inputEndOffset} advances. */
    synchronized long getProgress(long inputEndOffset) {
        return Math.min(inputPosition, inputEndOffset) + Math.min(lastMatchedOffset, inputEndOffset);
    }

    /** While waits are recorded, inputs are read however many are pending: a late read would hide the wait. */
    synchronized boolean isInputFull(int maxPendingCount) {
        return waits == null && expected.size() > maxPendingCount;
    }

    synchronized boolean isOutputFull(int maxPendingCount) {
        return actual.size() > maxPendingCount;
    }

    /** Notes that the inputs below {@code endOffset} were visible at {@code timeMs}, whenever they are read. */
    synchronized void addVisibleEnd(long endOffset, long timeMs) {
        if (endOffset
                > (visibleEnds.isEmpty() ? inputPosition : visibleEnds.getLast().offset())) {
            visibleEnds.add(new VisibleEnd(endOffset, timeMs));
        }
    }

    synchronized void setWaitRecorder(WaitRecorder recorder) {
        waits = recorder;
    }

    private void matchEntries() {
        while (!actual.isEmpty() && actual.getFirst().result().offset() < inputPosition) {
            Entry found = actual.removeFirst();
            long offset = found.result().offset();
            reportMissingResults(offset);
            if (!expected.isEmpty() && expected.getFirst().result().offset() == offset) {
                compareEntries(expected.removeFirst(), found);
                lastMatchedOffset = offset;
            } else {
                addViolation(classifyExtraResult(offset), offset, found.toString());
            }
        }
    }

    private Kind classifyExtraResult(long offset) {
        if (violations.stream().anyMatch(earlier -> earlier.kind() == Kind.MISSING && earlier.offset() == offset)) {
            return Kind.REORDERED;
        }
        return offset <= lastMatchedOffset ? Kind.REPEATED : Kind.UNEXPECTED;
    }

    private void compareEntries(Entry required, Entry found) {
        while (!visibleEnds.isEmpty()
                && visibleEnds.getFirst().offset() <= required.result().offset()) {
            visibleEnds.removeFirst();
        }
        if (waits != null) {
            long visibleMs = visibleEnds.isEmpty()
                    ? required.readMs()
                    : Math.min(required.readMs(), visibleEnds.getFirst().timeMs());
            waits.recordWait(partition, visibleMs, required.timestampMs(), found.readMs());
        }
        if (!required.result().equals(found.result())
                || !Arrays.equals(required.key(), found.key())
                || (required.timestampMs() >= 0
                        && !found.isAppendTime()
                        && required.timestampMs() != found.timestampMs())) {
            addViolation(Kind.WRONG, found.result().offset(), "expected " + required + ", found " + found);
            return;
        }
        if (found.result().status().equals(Result.ACCEPTED)
                && found.result().paymentCount() == 1
                && !merchants.tryAddMerchant(Objects.requireNonNull(found.key()), partition)) {
            addViolation(Kind.WRONG, found.result().offset(), "expected " + PaymentModel.HALT + ", found " + found);
            return;
        }
        switch (found.result().status()) {
            case Result.ACCEPTED -> acceptedCount++;
            case Result.DUPLICATE -> duplicateCount++;
            default -> rejectedCount++;
        }
    }

    private synchronized void addViolation(Kind kind, long offset, String detail) {
        violationCount++;
        if (violations.size() < CheckReport.MAX_LISTED_VIOLATIONS) {
            violations.add(new Violation(kind, partition, offset, detail));
        }
    }
}
