package dev.attest.faults.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlRecord.Endpoint;
import dev.attest.control.ControlRecord.Endpoint.Status;
import dev.attest.faults.KnownBug;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.SimulatedPeerNetwork.Fault;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Suspicions, verdicts and successors with the default timeout of 300 ms. All times are virtual. */
class PeerVerdictTest {
    private static final String SEEDS = "dev.attest.faults.placement.FailoverTest#listSeeds";

    private static void pauseWorker(ModelApplication application, ModelWorker worker, long pauseMs) {
        worker.setPaused(true);
        application.scheduler.runFor(pauseMs);
        worker.setPaused(false);
        application.scheduler.runFor(5_000);
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void replacesSilentWorkerAfterTheTimeout(int seed) {
        ModelApplication application = ModelApplication.startWithPeers(seed, 24, 2 + seed % 5, 1);
        ModelWorker victim = application.listSuccession().get(seed % 2);
        victim.cutPower();
        assertThat(application.waitUntilReplaced(victim)).isBetween(250L, 350L);
        application.waitUntilRunning();
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void successorsNeedNoCoordinator(int seed) {
        ModelApplication application = ModelApplication.startWithPeers(seed, 24, 6, 1);
        SimulatedPartition heartbeats = application.cluster.getPartition(ModelApplication.TOPICS.getHeartbeat());
        heartbeats.beginOutage();
        application.scheduler.runFor(3_000);
        ModelWorker victim = application.findOrdinaryWorker();
        List<Integer> partitions = application.listTasks(victim);
        victim.kill();
        assertThat(application.waitUntilReplaced(victim)).isLessThan(60);
        assertThat(application.placementCount).isZero();

        heartbeats.endOutage();
        application.waitUntilRunning();
        assertThat(application.ownerChangeCount)
                .as("the coordinator records the outcome")
                .isEqualTo(partitions.size());
        ModelWorker restarted = application.startSuccessor(victim);
        application.waitUntil(() -> application.listTasks(restarted).equals(partitions));
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void droppedPacketsBetweenWorkersMoveNothing(int seed) {
        ModelApplication application = ModelApplication.startWithPeers(seed, 24, 2 + seed % 5, 1);
        List<ModelWorker> workers = application.listLiveWorkers();
        for (List<ModelWorker> isolated : List.of(workers.subList(0, 1), workers)) {
            isolated.forEach(worker -> worker.peers.setFault(Fault.DROP));
            application.scheduler.runFor(20_000);
            isolated.forEach(worker -> worker.peers.setFault(Fault.NONE));
            application.scheduler.runFor(5_000);
        }
        assertThat(application.endpointStatuses)
                .contains(Status.SUSPECTED)
                .doesNotContain(Status.SILENT)
                .as("each suspicion, its refutation, and one decay of the first worker's timeout")
                .hasSizeLessThanOrEqualTo(2 * (4 + workers.size()) + 1)
                .filteredOn(Status.SUSPECTED::equals)
                .as("at most four for one worker, and then one per worker")
                .hasSizeLessThanOrEqualTo(4 + workers.size());
        assertThat(application.placementCount + application.fenceCount).isZero();
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void droppedPacketsDuringAnOutageOfTheControlPartitionMoveNothing(int seed) {
        ModelApplication application = ModelApplication.startWithPeers(seed, 24, 6, 1);
        SimulatedPartition control = application.cluster.getPartition(ModelApplication.TOPICS.getControl());
        control.beginOutage();
        application.findOrdinaryWorker().peers.setFault(Fault.DROP);
        application.scheduler.runFor(1_000 + 1_000L * seed);
        control.endOutage();
        application.scheduler.runFor(20_000);
        assertThat(application.placementCount + application.fenceCount).isZero();
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void workerThatFailsWithTheControlPartitionIsReplacedSoonAfterItsOutage(int seed) {
        ModelApplication application = ModelApplication.startWithPeers(seed, 24, 6, 1);
        SimulatedPartition control = application.cluster.getPartition(ModelApplication.TOPICS.getControl());
        SimulatedPartition heartbeats = application.cluster.getPartition(ModelApplication.TOPICS.getHeartbeat());
        ModelWorker victim = application.findOrdinaryWorker();
        control.beginOutage();
        heartbeats.beginOutage();
        victim.setPaused(true);
        application.scheduler.runFor(2_500);
        control.endOutage();
        heartbeats.endOutage();
        assertThat(application.waitUntilReplaced(victim)).isLessThan(600);
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void pauseOfAllWorkersRaisesNoSuspicion(int seed) {
        ModelApplication application = ModelApplication.startWithPeers(seed, 24, 2, 1);
        application.listLiveWorkers().forEach(worker -> worker.setPaused(true));
        application.scheduler.runFor(700);
        for (ModelWorker worker : application.listLiveWorkers()) {
            worker.setPaused(false);
            application.scheduler.runFor(80);
        }
        application.scheduler.runFor(5_000);
        assertThat(application.endpointStatuses).isEmpty();
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void wrongVerdictLengthensTheTimeoutForSomeMinutes(int seed) {
        ModelApplication application = ModelApplication.startWithPeers(seed, 24, 4, 1);
        ModelWorker worker = application.findOrdinaryWorker();
        List<Integer> partitions = application.listTasks(worker);
        pauseWorker(application, worker, 450);
        assertThat(application.endpointStatuses).contains(Status.SILENT);
        assertThat(application.listTasks(worker)).isEqualTo(partitions);

        application.resetCounters();
        for (int round = 0; round < 20; round++) {
            pauseWorker(application, worker, 450);
        }
        assertThat(application.endpointStatuses).doesNotContain(Status.SILENT);
        assertThat(application.placementCount).isZero();

        application.scheduler.runFor(600_000);
        worker.setPaused(true);
        assertThat(application.waitUntilReplaced(worker)).isLessThanOrEqualTo(350);
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void longPauseDoesNotLengthenTheTimeout(int seed) {
        ModelApplication application = ModelApplication.startWithPeers(seed, 24, 4, 1);
        ModelWorker worker = application.findOrdinaryWorker();
        pauseWorker(application, worker, 3_000);
        worker.setPaused(true);
        assertThat(application.waitUntilReplaced(worker)).isLessThanOrEqualTo(350);
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void newWorkerMayPauseForLonger(int seed) {
        ModelApplication application = ModelApplication.startWithPeers(seed, 24, 3, 1);
        ModelWorker worker = application.startWorker();
        application.waitUntil(() -> !application.listTasks(worker).isEmpty());
        // Each pause is a timeout, less the interval of its heartbeats or pings and 10 ms for their latency.
        pauseWorker(application, worker, 1_000 - 200 - 10);
        application.scheduler.runFor(100 + application.scheduler.getRandom().nextInt(25_000));
        assertThat(worker.control.getEndpoints().findRecord(worker.id).timeoutMs())
                .isEqualTo(350);
        for (long timeoutMs = 350; timeoutMs <= 550; timeoutMs += 50) {
            pauseWorker(application, worker, timeoutMs - 50 - 10);
        }
        assertThat(application.endpointStatuses).contains(Status.SUSPECTED).doesNotContain(Status.SILENT);
        assertThat(application.fenceCount).isZero();
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void pauseJustBelowTheTimeoutMovesNothing(int seed) {
        ModelApplication application = ModelApplication.startWithPeers(seed, 24, 6, 1);
        for (ModelWorker worker : application.listLiveWorkers()) {
            pauseWorker(application, worker, 300 - 50 - 10);
        }
        assertThat(application.endpointStatuses).contains(Status.SUSPECTED).doesNotContain(Status.SILENT);
        assertThat(application.placementCount + application.fenceCount).isZero();
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void pingsDoNotCountWhileANewWorkerKeepsPausing(int seed) {
        ModelApplication application = ModelApplication.startWithPeers(seed, 24, 3, 1);
        ModelWorker worker = application.startWorker();
        application.waitUntil(() -> !application.listTasks(worker).isEmpty());
        for (int round = 0; round < 10; round++) {
            application.scheduler.runFor(3_000);
            worker.setPaused(true);
            application.scheduler.schedule(500, () -> worker.setPaused(false));
        }
        application.scheduler.runFor(6_000);
        assertThat(application.endpointStatuses).containsOnly(Status.LISTENING);
        worker.cutPower();
        assertThat(application.waitUntilReplaced(worker)).isLessThanOrEqualTo(400);
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void onlyHeartbeatsGiveVerdictsWhileManySuspicionsAreNeedless(int seed) {
        ModelApplication application = ModelApplication.startWithPeers(seed, 24, 12, 1);
        List<ModelWorker> workers = application.listLiveWorkers();
        for (int index = 0; index < workers.size(); index++) {
            workers.get(index).setPaused(true);
            application.scheduler.runFor(index < 6 ? 240 : 700);
            workers.get(index).setPaused(false);
            application.scheduler.runFor(300);
        }
        assertThat(application.endpointStatuses).contains(Status.SUSPECTED).doesNotContain(Status.SILENT);
        assertThat(application.placementCount + application.fenceCount).isZero();

        application.scheduler.runFor(15_000);
        workers.get(0).cutPower();
        assertThat(application.waitUntilReplaced(workers.get(0))).isLessThanOrEqualTo(400);
    }

    @Test
    void verdictAfterItsRefutationCountsForNothing() {
        ModelApplication application = ModelApplication.startWithPeers(1, 24, 4, 1);
        ModelWorker worker = application.findOrdinaryWorker();
        Endpoint record = worker.control.getEndpoints().findRecord(worker.id);
        for (Status status : List.of(Status.SUSPECTED, Status.SILENT)) {
            var unused = application.listSuccession().get(0).writer.append(record.withStatus(status));
            application.scheduler.runFor(1_000);
        }
        assertThat(application.placementCount).isZero();
        assertThat(application.endpointStatuses).as("what compaction keeps").endsWith(Status.LISTENING);
    }

    @Test
    void watchedWorkersShareOneHeartbeatRate() {
        ModelApplication application = new ModelApplication(1, 280, 0);
        application.hasPeerNetwork = true;
        ModelApplication.start(application, 280).scheduler.runFor(4_000);
        assertThat(application.heartbeatCount / 4)
                .as("1,400 at the configured interval")
                .isLessThan(1_300);
        assertThat(application.placementCount).isZero();
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void watchersRemoveTheClaimsOfADeadWorker(int seed) {
        ModelApplication application = ModelApplication.startWithPeers(seed, 24, 6, 0);
        application.cluster.getPartition(ModelApplication.TOPICS.getHeartbeat()).beginOutage();
        application.scheduler.runFor(3_000);
        ModelWorker victim = application.findOrdinaryWorker();
        if (seed % 2 == 0) {
            victim.kill();
        } else {
            victim.cutPower();
        }
        application.scheduler.runFor(400);
        ModelWorker reader = application.listSuccession().get(0);
        assertThat(application.listTasks(victim))
                .isNotEmpty()
                .allMatch(
                        partition -> reader.control.getTask(partition).claims().isEmpty());
        assertThat(application.fenceCount).isPositive();
    }

    @Test
    @KnownBug("fences after a short pause")
    void firstShortPauseFencesNoWorker() {
        ModelApplication application = ModelApplication.startWithPeers(1, 24, 4, 1);

        pauseWorker(application, application.findOrdinaryWorker(), 450);

        assertThat(application.fenceCount).as("fences after a short pause").isZero();
    }
}
