package dev.attest.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.log.TransactionWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Runs the production fence while the coordinator moves and its log is not replicated. */
class UnreplicatedFenceTest {
    private static final UUID SESSION_ID = new UUID(1, 1);
    private static final int SEED_COUNT = 5_000;

    @Test
    void sessionNeverCommitsAfterACompletedFence() {
        int fencedCount = 0;
        int survivorCount = 0;
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            Scheduler scheduler = new Scheduler(seed);
            SimulatedCluster cluster = new SimulatedCluster(scheduler);
            cluster.createTopic("changelog", 1, 1_000);
            CompletableFuture<TransactionWriter> writer = cluster.connect().openWriter(SESSION_ID);
            scheduler.runFor(100);
            if (scheduler.drawChance(0.7)) {
                assertThat(tryCommit(scheduler, writer.join())).isTrue();
            }
            boolean isFenced = runFences(scheduler, cluster);
            boolean hasCommitted = tryCommit(scheduler, writer.join());
            assertThat(isFenced && hasCommitted)
                    .as("commit after a fence, seed %d", seed)
                    .isFalse();
            fencedCount += isFenced ? 1 : 0;
            survivorCount += hasCommitted ? 1 : 0;
        }
        assertThat(List.of(fencedCount, survivorCount)).allMatch(count -> count > SEED_COUNT / 20);
    }

    @Test
    void abortThatIsAcceptedAsARetryOfAnUnreplicatedOneDoesNotCount() {
        Scheduler scheduler = new Scheduler(1);
        SimulatedCluster cluster = new SimulatedCluster(scheduler);
        var unusedWriter = cluster.connect().openWriter(SESSION_ID);
        scheduler.runFor(100);
        cluster.getTransactionLog().pauseFollower();
        SimulatedLog pausedLog = cluster.connect();
        CompletableFuture<Void> lateFence = pausedLog.fence(SESSION_ID);
        pausedLog.getConnection().setPaused(true);
        scheduler.runFor(100);
        var unusedFence = cluster.connect().fence(SESSION_ID);
        scheduler.runFor(100);
        cluster.getTransactionLog().reloadCoordinator();
        cluster.getTransactionLog().reloadCoordinator();
        pausedLog.getConnection().setPaused(false);
        scheduler.runFor(500);
        assertThat(lateFence).isNotDone();
        cluster.getTransactionLog().resumeFollower(/* isElected= */ false);
        scheduler.runFor(500);
        assertThat(lateFence).isCompleted();
    }

    /** Returns whether a fence completed before its process ended. */
    private static boolean runFences(Scheduler scheduler, SimulatedCluster cluster) {
        SimulatedTransactionLog transactionLog = cluster.getTransactionLog();
        List<SimulatedLog> logs = new ArrayList<>();
        List<CompletableFuture<Void>> fences = new ArrayList<>();
        Runnable startFence = () -> {
            SimulatedLog log = cluster.connect();
            log.getConnection().setMaxLatencyMs(1 + scheduler.drawLogUniform(200));
            logs.add(log);
            fences.add(log.fence(SESSION_ID));
        };
        List<Runnable> actions = List.of(
                startFence,
                transactionLog::pauseFollower,
                transactionLog::moveCoordinator,
                transactionLog::moveCoordinator,
                () -> transactionLog.resumeFollower(scheduler.drawChance(0.8)));
        transactionLog.pauseFollower();
        startFence.run();
        startFence.run();
        for (int step = 0; step < 8; step++) {
            scheduler.runFor(scheduler.drawLogUniform(100));
            scheduler.drawElement(actions).run();
        }
        scheduler.runFor(500);
        logs.forEach(SimulatedLog::close);
        transactionLog.resumeFollower(/* isElected= */ true);
        return fences.stream().anyMatch(fence -> fence.isDone() && !fence.isCompletedExceptionally());
    }

    private static boolean tryCommit(Scheduler scheduler, TransactionWriter writer) {
        CompletableFuture<long[]> commit =
                writer.commit(List.of(), List.of(new ProducerRecord<>("changelog", 0, null, new byte[1])));
        assertThat(scheduler.runUntil(commit::isDone, 60_000)).isTrue();
        return !commit.isCompletedExceptionally();
    }
}
