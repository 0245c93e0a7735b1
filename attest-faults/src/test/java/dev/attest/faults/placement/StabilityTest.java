package dev.attest.faults.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Events that must move no task, or must stop moving tasks. */
class StabilityTest {
    @Test
    void growingDelaysOfManyWorkersMoveNothing() {
        ModelApplication application = ModelApplication.start(1, 48, 16, 1);
        List<ModelWorker> workers = new ArrayList<>(application.listLiveWorkers());
        workers.removeAll(application.listSuccession());
        for (long pauseMs : List.of(750L, 1_500L, 3_000L)) {
            workers.forEach(worker -> worker.setPaused(true));
            application.scheduler.runFor(pauseMs);
            workers.forEach(worker -> worker.setPaused(false));
            application.scheduler.runFor(1_000);
        }
        assertThat(application.placementCount).isZero();

        application.scheduler.runFor(10_000);
        workers.get(0).kill();
        assertThat(application.waitUntilRunning()).isLessThan(1_150);
    }

    private static final String SEEDS = "dev.attest.faults.placement.FailoverTest#listSeeds";

    @ParameterizedTest
    @MethodSource(SEEDS)
    void workerWithALongerHeartbeatIntervalKeepsItsTasks(int seed) {
        ModelApplication application = ModelApplication.start(new ModelApplication(seed, 24, 1), 3);
        application.heartbeatIntervalMs = 3_000;
        ModelWorker worker = application.startWorker();
        application.scheduler.runFor(60_000);
        application.resetCounters();

        application.scheduler.runFor(30_000);

        assertThat(application.listTasks(worker)).hasSizeGreaterThanOrEqualTo(5);
        assertThat(application.ownerChangeCount).isZero();
        worker.kill();
        assertThat(application.waitUntilRunning()).isLessThan(16_000);
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void outagesOfHeartbeatAndControlPartitionsMoveNothing(int seed) {
        ModelApplication application = ModelApplication.start(seed, 24, 6, 1);
        SimulatedPartition heartbeat = application.cluster.getPartition(ModelApplication.TOPICS.getHeartbeat());
        SimulatedPartition control = application.cluster.getPartition(ModelApplication.TOPICS.getControl());

        for (List<SimulatedPartition> partitions :
                List.of(List.of(heartbeat), List.of(control), List.of(heartbeat, control))) {
            partitions.forEach(SimulatedPartition::beginOutage);
            application.scheduler.runFor(application.scheduler.drawLogUniform(30_000) + 500);
            partitions.forEach(SimulatedPartition::endOutage);
            application.scheduler.runFor(5_000);
        }

        assertThat(application.placementCount).isZero();
        application.findOrdinaryWorker().kill();
        assertThat(application.waitUntilRunning()).isLessThan(1_150);
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void workersThatReconnectLateAfterAnOutageKeepTheirTasks(int seed) {
        ModelApplication application = ModelApplication.start(seed, 24, 6, 1);
        List<ModelWorker> workers = application.listLiveWorkers();
        workers.forEach(worker -> worker.log.getConnection().setBlocked(true, true));
        application.scheduler.runFor(5_000);

        for (ModelWorker worker : workers) {
            application.scheduler.schedule(
                    application.scheduler.getRandom().nextInt(2_000),
                    () -> worker.log.getConnection().setBlocked(false, false));
        }
        application.scheduler.runFor(20_000);

        assertThat(application.placementCount).isZero();
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void workersThatStallTogetherKeepTheirTasks(int seed) {
        ModelApplication application = ModelApplication.start(seed, 24, 6, 1);
        List<ModelWorker> workers = application.listLiveWorkers();

        workers.subList(0, 2).forEach(worker -> worker.stalledSinceMs = application.scheduler.getMonotonicMs());
        application.scheduler.runFor(20_000);
        workers.subList(2, 6).forEach(worker -> worker.stalledSinceMs = application.scheduler.getMonotonicMs());
        application.scheduler.runFor(100_000);

        assertThat(application.placementCount).isZero();
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void clonedDiskBecomesAnotherWorker(int seed) {
        ModelApplication application = ModelApplication.start(seed, 24, 1 + seed % 4, 1);
        application.startSuccessor(application.listSuccession().get(0));
        application.scheduler.runFor(30_000);
        application.resetCounters();

        application.scheduler.runFor(60_000);

        assertThat(application.placementCount).isZero();
        assertThat(application.isRunning()).isTrue();
        assertThat(application.listLiveWorkers())
                .allSatisfy(worker -> assertThat(application.listTasks(worker)).isNotEmpty());
    }

    @Test
    void balancesByMeasuredLoadAndThenStaysStill() {
        ModelApplication application = ModelApplication.start(1, 16, 4, 1);
        Arrays.fill(application.rates, 1_000);
        application.rates[5] = 30_000;
        application.scheduler.runFor(180_000);
        assertThat(application.listTasks(application.getOwner(5))).containsExactly(5);
        application.resetCounters();

        application.scheduler.runFor(300_000);

        assertThat(application.placementCount).isZero();
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void newCoordinatorsKeepTheBalanceByLoad(int seed) {
        ModelApplication application = ModelApplication.start(seed, 16, 8, 1);
        Arrays.fill(application.rates, 1_000);
        application.rates[5] = 30_000;
        application.scheduler.runFor(120_000);
        ModelWorker hotWorker = application.getOwner(5);

        for (int round = 0; round < 4; round++) {
            application.listSuccession().stream()
                    .filter(worker -> worker != hotWorker)
                    .forEach(worker -> {
                        worker.kill();
                        application.startSuccessor(worker);
                    });
            application.waitUntilRunning();
            for (int second = 0; second < 20; second++) {
                application.scheduler.runFor(1_000);
                assertThat(application.getOwner(5)).isSameAs(hotWorker);
                assertThat(second < 10 || application.listTasks(hotWorker).size() == 1)
                        .isTrue();
            }
        }
    }

    /** The new worker is paused for {@code pauseMs} at a time: below and above the failure timeout. */
    @ParameterizedTest
    @ValueSource(ints = {700, 1_500, 4_000})
    void scaleOutWithAVerySlowWorkerSettles(int pauseMs) {
        ModelApplication application = ModelApplication.start(1, 24, 4, 1);
        ModelWorker slowWorker = application.startWorker();
        application.startWorker();
        for (int period = 0; period < 2; period++) {
            application.resetCounters();
            for (int elapsedMs = 0; elapsedMs < 150_000; elapsedMs += pauseMs + 2_000) {
                slowWorker.setPaused(true);
                application.scheduler.runFor(pauseMs);
                slowWorker.setPaused(false);
                application.scheduler.runFor(2_000);
            }
        }
        assertThat(application.ownerChangeCount).isZero();
        assertThat(application.isRunning()).isTrue();
    }

    @Test
    void defersOptionalCopiesFromWorkersThatAreBehindButNotForEver() {
        ModelApplication application = ModelApplication.start(1, 12, 2, 1);
        application.copyBytes = 100 << 20;
        application.listLiveWorkers().forEach(worker -> worker.extraInputLag = 200);
        application.scheduler.runFor(3_000);
        application.startWorker();

        assertThat(application.waitUntil(() -> application.restoreCount > 0)).isBetween(27_000L, 35_000L);
    }

    @Test
    void ignoresUnreadableHeartbeats() {
        ModelApplication application = ModelApplication.start(1, 8, 4, 1);

        for (byte[] value : Arrays.asList(null, new byte[0], new byte[] {1, 2, 3}, new byte[] {99})) {
            application.cluster.append(
                    new ProducerRecord<>(ModelApplication.TOPICS.getHeartbeat().topic(), 0, null, value));
        }
        application.findOrdinaryWorker().kill();

        assertThat(application.waitUntilRunning()).isLessThan(1_150);
    }

    @Test
    void defersTransfersToWorkerThatIsBehindButNotForEver() {
        ModelApplication application = ModelApplication.start(1, 8, 1, 1);
        ModelWorker added = application.startWorker();
        added.extraInputLag = 5_000;
        application.waitUntil(() -> application.listTasks(added).size() == 1);

        assertThat(application.waitUntil(() -> application.listTasks(added).size() > 1))
                .isBetween(30_000L, 35_000L);
    }
}
