package dev.attest.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.execution.ApplicationProgram;
import dev.attest.runtime.Clock;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads of committed state, each of which advances the worker's monotonic clock by 1 ms. */
class ReadOverloadTest {
    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster = new SimulatedCluster(scheduler);
    private DriverWorker worker;
    private int readCount;

    @BeforeEach
    void startWorker() {
        ApplicationProgram program = new ApplicationProgram(
                Application.builder()
                        .addInput(Fixtures.INPUT, task -> record -> {})
                        .build(),
                TestDriver.APPLICATION_ID);
        cluster.createTopics(program.getTopics(), 2, 1 << 20);
        Clock clock = new Clock() {
            @Override
            public long getMonotonicMs() {
                return scheduler.getMonotonicMs() + readCount;
            }

            @Override
            public long getEpochMs() {
                return scheduler.getEpochMs();
            }
        };
        worker = new DriverWorker(program, scheduler, clock, cluster, new SimulatedDisk(0));
        scheduler.runFor(15_000);
    }

    @Test
    void cancelledReadIsSkipped() {
        submitRead(0).cancel(false);
        CompletableFuture<Integer> nextRead = submitRead(0);
        scheduler.runFor(1_000);

        assertThat(nextRead).isCompletedWithValue(0);
    }

    @Test
    void backlogOfReadsYieldsTheThreadToTheOtherTask() {
        List<List<CompletableFuture<Integer>>> readsByTask = Stream.of(0, 1)
                .map(partition ->
                        Stream.generate(() -> submitRead(partition)).limit(100).toList())
                .toList();
        scheduler.runFor(1_000);

        assertThat(readCount).isEqualTo(200);
        assertThat(readsByTask.stream().map(reads -> reads.get(0).join())).allMatch(index -> index < 100);
    }

    /** Completes with the number of reads that ran earlier. */
    private CompletableFuture<Integer> submitRead(int partition) {
        return worker.readCommitted(partition, (state, commit) -> readCount++);
    }
}
