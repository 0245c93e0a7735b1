package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.Partitioning;
import dev.attest.execution.ApplicationProgram;
import dev.attest.runtime.Clock;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** The workers' clocks as a check on the brokers'. The first worker owns the only task, whose results are its stream time. */
class WorkerClockTest {
    private static final long MINUTE_MS = 60_000;
    private static final long ERROR_MS = 240 * MINUTE_MS;

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster = new SimulatedCluster(scheduler);
    private final List<DriverWorker> workers = new ArrayList<>();
    private final long startMs = scheduler.getEpochMs();

    @Test
    void smallStepsStopAtTheWorkerLimitUntilFastBrokersAreCorrected() {
        cluster.setBrokerClocks(broker -> scheduler.getEpochMs() + ERROR_MS);
        startWorkers(0);

        assertThat(processTimestamps(0, 40, 80, 120, 160)).containsExactly(0L, 40L);

        cluster.setBrokerClocks(broker -> scheduler.getEpochMs());
        assertThat(processTimestamps()).containsExactly(0L, 40L, 40L, 40L, 40L);
    }

    @Test
    void majorityOutvotesAnOwnerThatIsAsFastAsTheBrokers() {
        cluster.setBrokerClocks(broker -> scheduler.getEpochMs() + ERROR_MS);
        DriverWorker owner = startWorkers(ERROR_MS, 0, 0);

        assertThat(processTimestamps(0, 240)).containsExactly(0L);

        cluster.setBrokerClocks(broker -> scheduler.getEpochMs());
        assertThat(processTimestamps()).containsExactly(0L, 0L);
        assertThat(owner.countCopies(PhaseName.RUNNING)).isEqualTo(1);
    }

    @Test
    void majorityLetsASlowOwnerProcessABacklogWithGaps() {
        DriverWorker owner = startWorkers(-ERROR_MS, 0, 0);

        assertThat(processTimestamps(-600, -200, -160, 0)).containsExactly(-600L, -200L, -160L, 0L);
        assertThat(owner.countCopies(PhaseName.RUNNING)).isEqualTo(1);
    }

    @Test
    void fastOwnerKeepsTheMajorityClockAfterACorrectWorkerStops() {
        cluster.setBrokerClocks(broker -> scheduler.getEpochMs() + ERROR_MS);
        startWorkers(ERROR_MS, 0, 0);
        assertThat(processTimestamps(0, 240)).containsExactly(0L);

        workers.get(2).kill();
        scheduler.runFor(MINUTE_MS);

        assertThat(processTimestamps()).containsExactly(0L);
    }

    @Test
    void fastOwnerUsesTheEarlierClockOfTheOnlyOtherWorker() {
        cluster.setBrokerClocks(broker -> scheduler.getEpochMs() + ERROR_MS);
        startWorkers(ERROR_MS, 0);
        assertThat(processTimestamps(0, 240)).containsExactly(0L);

        cluster.setBrokerClocks(broker -> scheduler.getEpochMs());
        assertThat(processTimestamps()).containsExactly(0L, 0L);
    }

    @Test
    void clockOfASlowWorkerCountsOnlyWhileItRuns() {
        startWorkers(0, -ERROR_MS);
        assertThat(processTimestamps(-600, 0)).containsExactly(-600L);

        workers.get(1).kill();
        scheduler.runFor(MINUTE_MS);
        assertThat(processTimestamps()).containsExactly(-600L, 0L);
    }

    private DriverWorker startWorkers(long ownerOffsetMs, long... otherOffsetsMs) {
        ApplicationProgram program = new ApplicationProgram(
                Application.builder()
                        .addOutput(Fixtures.OUTPUT, Partitioning.SAME_AS_INPUT)
                        .addInput(
                                Fixtures.INPUT,
                                task -> record -> task.getOutput(Fixtures.OUTPUT)
                                        .emit("key", Long.toString(task.getStreamTimeMs())))
                        .build(),
                TestDriver.APPLICATION_ID);
        cluster.createTopics(program.getTopics(), 1, 1 << 20);
        DriverWorker owner = startWorker(program, ownerOffsetMs);
        for (long offsetMs : otherOffsetsMs) {
            startWorker(program, offsetMs);
        }
        return owner;
    }

    private DriverWorker startWorker(ApplicationProgram program, long offsetMs) {
        Clock clock = new Clock() {
            @Override
            public long getMonotonicMs() {
                return scheduler.getMonotonicMs();
            }

            @Override
            public long getEpochMs() {
                return scheduler.getEpochMs() + offsetMs;
            }
        };
        DriverWorker worker = new DriverWorker(program, scheduler, clock, cluster, new SimulatedDisk(0));
        workers.add(worker);
        scheduler.runFor(15_000);
        return worker;
    }

    /** Appends a record for each timestamp, and returns all results so far. Both are in minutes after {@link #startMs}. */
    private List<Long> processTimestamps(long... timestampsMinutes) {
        for (long minutes : timestampsMinutes) {
            cluster.append(new ProducerRecord<>(
                    Fixtures.INPUT.name(), 0, startMs + minutes * MINUTE_MS, new byte[0], new byte[0]));
        }
        scheduler.runFor(10_000);
        return cluster.getPartition(new TopicPartition(Fixtures.OUTPUT.name(), 0)).readCommitted(0).stream()
                .map(record -> (Long.parseLong(new String(record.value(), UTF_8)) - startMs) / MINUTE_MS)
                .toList();
    }
}
