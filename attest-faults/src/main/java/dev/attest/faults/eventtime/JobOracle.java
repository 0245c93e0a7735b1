package dev.attest.faults.eventtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.faults.eventtime.Specification.ExpectedResult;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Compares the committed results of a {@link RandomJob} with the {@link Specification}, in each operator's order. */
public final class JobOracle {
    private record ActualResult(int task, CallResult result, long clockMs) {}

    private final RandomJob job;
    private final LongSupplier clockMs;
    private final FloorProbe probe;
    private final Map<Integer, Long> appendTimesMs = new HashMap<>();
    private final Queue<ActualResult> uncheckedResults = new ArrayDeque<>();
    private final Map<String, Queue<ExpectedResult>> expectedResults = new TreeMap<>();
    private @Nullable Specification specification;
    private int batch;
    private long resultCount;
    private long lateRecordCount;

    /** {@code clockMs} reads the brokers' clock. */
    public JobOracle(RandomJob job, LongSupplier clockMs) {
        this.job = job;
        this.clockMs = clockMs;
        probe = new FloorProbe(job);
    }

    public static String getProbeTopic(String applicationId) {
        return FloorProbe.STAGE.resolveName(applicationId);
    }

    /** Follows the acknowledgment of the append of {@code input}. */
    public void recordAppend(JobInput input) {
        appendTimesMs.put(input.id(), clockMs.getAsLong());
        batch = input.batch();
    }

    /** Adds a committed record of {@link JobApplication#RESULTS} or of the {@linkplain #getProbeTopic probe topic}. */
    public void addOutput(ConsumerRecord<byte[], byte[]> record) {
        if (record.topic().equals(JobApplication.RESULTS.name())) {
            addResult(record.partition(), new String(record.value(), UTF_8));
        } else {
            probe.addProbe(record, appendTimesMs);
        }
    }

    void addResult(int task, String value) {
        CallResult result = CallResult.parse(value);
        uncheckedResults.add(new ActualResult(task, result, clockMs.getAsLong()));
        resultCount++;
        lateRecordCount += result.isLateRecord() ? 1 : 0;
    }

    public long getResultCount() {
        return resultCount;
    }

    public long getLateRecordCount() {
        return lateRecordCount;
    }

    /** Computes the expected results. {@code floors} is empty if all input precedes the first worker. */
    void applyFloors(Map<Integer, CallTime> floors) {
        specification = new Specification(job, floors);
        specification
                .getResults()
                .forEach(
                        expected -> getQueue(expected.task(), expected.result()).add(expected));
    }

    /** Describes the first missing result, if there is one. Throws {@link AssertionError} for a wrong or premature one. */
    public Optional<String> checkResults() {
        if (specification == null && probe.isComplete()) {
            applyFloors(probe.getTimes());
        }
        if (specification == null) {
            return Optional.of("the call of a source record");
        }
        CallTime endTime = specification.getEndTime(batch);
        while (!uncheckedResults.isEmpty()) {
            checkResult(uncheckedResults.remove(), endTime);
        }

        return expectedResults.values().stream()
                .flatMap(queue -> queue.stream().limit(1))
                .filter(expected ->
                        job.getSettings().advancesWhenIdle() || expected.time().compareTo(endTime) < 0)
                .min(Comparator.comparing(ExpectedResult::time))
                .map(expected -> expected + ", which precedes " + endTime);
    }

    private void checkResult(ActualResult actual, CallTime endTime) {
        ExpectedResult expected = getQueue(actual.task(), actual.result()).poll();
        if (expected == null || !expected.result().equals(actual.result())) {
            throw new AssertionError("got " + actual + "; expected " + expected);
        }
        long idleTimeMs = job.getSettings().advancesWhenIdle()
                ? actual.clockMs() - job.getSettings().maxDelayMs()
                : 0;
        // The receiver of a feedback stage can be its delay ahead of the writers.
        long maxTimeMs = Math.max(endTime.ms(), idleTimeMs)
                + job.getGraph().getCallers().stream()
                        .mapToLong(caller -> Objects.requireNonNullElse(caller.feedbackDelayMs(), 0L))
                        .sum();
        if (expected.time().ms() > maxTimeMs) {
            throw new AssertionError(actual + " is premature, because time has reached at most " + maxTimeMs + " ms");
        }
    }

    private Queue<ExpectedResult> getQueue(int task, CallResult result) {
        int operator = job.getGraph().getOperator(result.caller());
        return expectedResults.computeIfAbsent(task + "/" + operator, name -> new ArrayDeque<>());
    }
}
