package dev.attest.commit;

import static dev.attest.commit.FakeThread.INTERVAL_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.CommittedRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ArrivalsTest {
    private static final long REPLICATION_MS = 15;

    private final FakeThread thread = new FakeThread();
    private long startMs;

    @Test
    void firstTransactionStartsDuringTheThreadsCurrentOneAndDelaysNoOther() {
        startTransaction();
        FakeWriter current = thread.lastWriter;
        ArrivingTask task = new ArrivingTask(1).catchUp();
        thread.runSteps(1);
        assertThat(task.sealTimesMs).containsExactly(0L);
        assertThat(current.commit).isNotDone();
        assertThat(thread.runSteps(500)).hasSize(5).allMatch(seal -> seal.periodMs() == INTERVAL_MS);
    }

    @Test
    void runningTasksDoNotWaitForAnAcquisition() {
        startTransaction();
        thread.runSteps(INTERVAL_MS - 10);
        thread.cycle.expectTask(1);
        assertThat(thread.runUntilSeal().periodMs()).isEqualTo(INTERVAL_MS);
    }

    @Test
    void arrivingTasksShareATransaction() {
        startTransaction();
        ArrivingTask second = new ArrivingTask(2);
        ArrivingTask first = new ArrivingTask(1).catchUp();
        thread.runSteps(20);
        second.catchUp();
        thread.runSteps(1);
        assertThat(first.sealTimesMs).containsExactly(20L).isEqualTo(second.sealTimesMs);
    }

    @Test
    void arrivingTaskWaitsAtMostOneCommitLatencyForAnother() {
        startTransaction();
        thread.cycle.expectTask(2);
        ArrivingTask task = new ArrivingTask(1).catchUp();
        thread.runSteps(INTERVAL_MS);
        assertThat(task.sealTimesMs).containsExactly(2 * REPLICATION_MS);
    }

    @Test
    void tasksShareATransactionAfterASlowFence() {
        startTransaction();
        ArrivingTask first = new ArrivingTask(1);
        ArrivingTask second = new ArrivingTask(2);
        thread.runSteps(5 * INTERVAL_MS + 10);
        first.catchUp();
        thread.runSteps(20);
        second.catchUp();
        thread.runSteps(1);
        assertThat(first.sealTimesMs).hasSize(1).isEqualTo(second.sealTimesMs);
    }

    @Test
    void rebuildDelaysNoArrivingTask() {
        thread.cycle.expectTask(2);
        startTransaction();
        ArrivingTask task = new ArrivingTask(1).catchUp();
        thread.runSteps(1);
        assertThat(task.sealTimesMs).containsExactly(0L);
    }

    @Test
    void waitIsLimitedAfterAnOutage() {
        Arrivals arrivals = new Arrivals();
        arrivals.startAcquisition(2, 0);
        arrivals.addTask(thread, 0);
        assertThat(arrivals.getDeadlineMs(60_000)).isEqualTo(100);
    }

    @Test
    void taskIsInOneTransactionAtATime() {
        startTransaction();
        thread.runSteps(INTERVAL_MS - 10);
        ArrivingTask task = new ArrivingTask(1).catchUp();
        thread.runSteps(1);
        thread.cycle.enlist(task, 1);
        assertThat(thread.runUntilSeal().periodMs()).isEqualTo(INTERVAL_MS);
        assertThat(task.sealTimesMs).hasSize(1);
        thread.runUntilSeal();
        assertThat(task.sealTimesMs).hasSize(2);
    }

    @Test
    void failureOfTheSpareWriterEndsAllWriters() {
        startTransaction();
        new ArrivingTask(1).catchUp();
        thread.runSteps(1);
        thread.lastWriter.commit.completeExceptionally(new IllegalStateException("refused"));
        thread.runSteps(1);
        assertThat(thread.writers.subList(0, Producers.FULL_COUNT)).allMatch(writer -> writer.isClosed);
    }

    @Test
    void rotationWaitsForTheSpareWritersTransaction() {
        startTransaction();
        Session session = thread.cycle.getReadySession();
        UUID firstId = session.getId();
        thread.lastWriter.isNearLastEpoch = true;
        thread.runSteps(REPLICATION_MS);
        new ArrivingTask(1).catchUp();
        thread.runSteps(2 * REPLICATION_MS);
        assertThat(session.getId()).isEqualTo(firstId);
        thread.runSteps(1);
        assertThat(session.getId()).isNotEqualTo(firstId);
    }

    private void startTransaction() {
        thread.replicationMs = REPLICATION_MS;
        thread.runSteps(5_000);
        thread.runUntilSeal();
        startMs = thread.nowMs;
    }

    private final class ArrivingTask implements Participant {
        final List<Long> sealTimesMs = new ArrayList<>();
        private final int partition;

        ArrivingTask(int partition) {
            this.partition = partition;
            thread.cycle.expectTask(partition);
        }

        ArrivingTask catchUp() {
            thread.cycle.enlist(this, 1);
            thread.cycle.markCaughtUp(partition, this);
            return this;
        }

        @Override
        public Share seal() {
            sealTimesMs.add(thread.nowMs - startMs);
            return new Share(List.of(), null, List.of());
        }

        @Override
        public void onCommitted(CommittedRecord record) {}
    }
}
