package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** A new owner with much input delays its first background audit, by less than the interval of 30 s. */
class DelayedAuditTest extends LoadedFleetTestBase {
    private static final int AUDITED_TASK_COUNT = 2;
    private static final int BUSY_RECORD_COUNT = 3_000;
    private static final long RECORD_CPU_MICROS = 20;
    private static final long AUDIT_INTERVAL_MS = 30_000;

    /** A round without a delay starts within 2 s and takes up to 2 s. The shortest delay is 6 s. */
    private static final long MAX_UNDELAYED_MS = 5_500;

    private long acquisitionMs;

    @Override
    long getMemtableBytes() {
        return 1 << 20;
    }

    @Test
    void ownerWithLittleInputAuditsAtOnce() {
        restartWorker(/* recordCount= */ 10);

        assertThat(measureFirstAuditsMs().getMax()).isLessThan(MAX_UNDELAYED_MS);
    }

    @Test
    void busyOwnerSpreadsItsFirstAuditsOverTheInterval() {
        restartWorker(BUSY_RECORD_COUNT);
        appendInputPeriodically();

        LongSummaryStatistics timesMs = measureFirstAuditsMs();

        assertThat(timesMs.getMin()).isGreaterThan(MAX_UNDELAYED_MS);
        assertThat(timesMs.getMax()).isBetween(timesMs.getMin() + 5_000, AUDIT_INTERVAL_MS);
    }

    @Test
    void delayedAuditFindsALossWithoutAFurtherWrite() {
        loseResultsOfABusyOwner();

        waitUntil(() -> fleet.countCopies(1, PhaseName.HALTED) == 1, AUDIT_INTERVAL_MS);

        assertThat(getElapsedMs()).isBetween(MAX_UNDELAYED_MS, AUDIT_INTERVAL_MS);
        assertLossIsReported();
    }

    /** The delay of task 1 is 17 s. */
    @Test
    void writeAfterALossEndsTheDelay() {
        loseResultsOfABusyOwner();
        IntStream.range(0, 20).forEach(index -> producer.appendTo(1));

        waitUntil(() -> fleet.countCopies(1, PhaseName.HALTED) == 1, MAX_UNDELAYED_MS);

        assertLossIsReported();
    }

    private void loseResultsOfABusyOwner() {
        restartWorker(BUSY_RECORD_COUNT);
        runFor(4_000);
        assertThat(getOutput().readCommitted(0)).isNotEmpty();
        long endOffset = getOutput().getOffsets().end();
        getOutput().truncateTo(0);
        // Other records refill the partition, so that the offset of a later write does not show the loss.
        while (getOutput().getOffsets().end() <= endOffset) {
            environment.cluster().append(new ProducerRecord<>(getOutputTopic(), 1, new byte[1], new byte[1]));
        }
    }

    private void assertLossIsReported() {
        assertThat(fleet.listCopies(1).get(0).verdict().reason())
                .contains(getOutput().getName() + " has lost committed results");
    }

    /** Returns when a new process runs all tasks, for each of which {@code recordCount} records have waited. */
    private void restartWorker(int recordCount) {
        startWorkers(1, 0, AUDITED_TASK_COUNT, 0);
        producer.stop();
        runFor(10_000);
        Machine machine = fleet.machines().get(0);
        machine.setEnabled(false);
        fleet.crashAll(false);
        runFor(1_000);
        IntStream.range(0, recordCount).forEach(index -> producer.appendToAll());
        machine.setOnNextStart(process -> {
            process.getClock().removeSkew();
            process.getHardware().setRecordCost(RECORD_CPU_MICROS, 0);
        });
        machine.setEnabled(true);
        waitUntil(
                () -> IntStream.range(0, AUDITED_TASK_COUNT)
                        .allMatch(task -> fleet.countCopies(task, PhaseName.RUNNING) == 1),
                60_000);
        acquisitionMs = scheduler.getMonotonicMs();
    }

    private void appendInputPeriodically() {
        producer.appendToAll();
        scheduler.schedule(200, this::appendInputPeriodically);
    }

    /** Returns the times from the acquisition to each task's next audit checkpoint. */
    private LongSummaryStatistics measureFirstAuditsMs() {
        long[] startOffsets = IntStream.range(0, AUDITED_TASK_COUNT)
                .mapToLong(task -> getChangelog(task).getOffsets().end())
                .toArray();
        Map<Integer, Long> timesMs = new HashMap<>();
        while (timesMs.size() < AUDITED_TASK_COUNT && getElapsedMs() < AUDIT_INTERVAL_MS) {
            runFor(100);
            IntStream.range(0, AUDITED_TASK_COUNT)
                    .filter(task -> getChangelog(task).readCommitted(startOffsets[task]).stream()
                            .anyMatch(record -> Arrays.equals(record.key(), "audit".getBytes(UTF_8))))
                    .forEach(task -> timesMs.putIfAbsent(task, getElapsedMs()));
        }
        assertThat(timesMs).as("audited tasks").hasSize(AUDITED_TASK_COUNT);
        return timesMs.values().stream().mapToLong(timeMs -> timeMs).summaryStatistics();
    }

    private void waitUntil(BooleanSupplier condition, long timeoutMs) {
        assertThat(scheduler.runUntil(condition, timeoutMs))
                .as("the condition holds within %d ms", timeoutMs)
                .isTrue();
        recorder.throwIfViolated();
    }

    private long getElapsedMs() {
        return scheduler.getMonotonicMs() - acquisitionMs;
    }

    private String getOutputTopic() {
        return environment.getTopics().outputs().get(0);
    }

    private SimulatedPartition getOutput() {
        return environment.getPartition(getOutputTopic(), 1);
    }

    private SimulatedPartition getChangelog(int task) {
        return environment.getPartition(environment.getTopics().getChangelog(), task);
    }
}
