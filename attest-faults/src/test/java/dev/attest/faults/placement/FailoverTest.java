package dev.attest.faults.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlRecord;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Failures of workers. All times are virtual, so the bounds count timeouts and round trips, not machine speed. */
class FailoverTest {
    private static final long FAILOVER_MS = 1_150;

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("attest.placement.seeds", 5));
    }

    private static List<ModelWorker> killAllWorkers(ModelApplication application) {
        List<ModelWorker> workers = application.listLiveWorkers();
        workers.forEach(ModelWorker::kill);
        application.scheduler.runFor(3_000);
        application.resetCounters();
        return workers;
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void movesOnlyTasksOfKilledWorker(int seed) {
        ModelApplication application = ModelApplication.start(seed, 24, 6, 1);

        application.findOrdinaryWorker().kill();

        assertThat(application.waitUntilRunning()).isBetween(800L, FAILOVER_MS);
        application.scheduler.runFor(15_000);
        assertThat(application.placementCount).as("no standby is replaced yet").isEqualTo(4);
        assertThat(application.fenceCount)
                .as("one fence for the session, not one per new owner")
                .isEqualTo(1);
        application.waitUntil(application::hasAllStandbys);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void newOwnersFenceWhenCoordinatorCannot(int seed) {
        ModelApplication application = ModelApplication.start(seed, 24, 6, 1);
        application.listSuccession().get(0).canFence = false;

        application.findOrdinaryWorker().kill();

        assertThat(application.waitUntilRunning()).isBetween(1_800L, FAILOVER_MS + 1_600);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void replacesCoordinatorAndFirstBackupCoordinatorAsFastAsAnyWorker(int seed) {
        ModelApplication application = ModelApplication.start(seed, 24, 6, 2);
        List<ModelWorker> succession = application.listSuccession();

        succession.subList(0, 2).forEach(ModelWorker::kill);

        assertThat(application.waitUntilRunning()).isLessThan(FAILOVER_MS);
        assertThat(application.listSuccession())
                .hasSize(3)
                .startsWith(succession.get(2))
                .allMatch(ModelWorker::isAlive);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void electsCoordinatorAfterWholeSuccessionDies(int seed) {
        ModelApplication application = ModelApplication.start(seed, 24, 8, 3);

        application.listSuccession().forEach(ModelWorker::kill);
        List<List<Integer>> keptTasks = application.listLiveWorkers().stream()
                .map(application::listTasks)
                .toList();

        assertThat(application.waitUntilRunning()).isLessThan(3_000);
        for (int i = 0; i < keptTasks.size(); i++) {
            assertThat(application.listTasks(application.listLiveWorkers().get(i)))
                    .containsAll(keptTasks.get(i));
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void pausedCoordinatorFailsNobodyWhenItResumes(int seed) {
        ModelApplication application = ModelApplication.start(seed, 24, 6, 1);
        ModelWorker coordinator = application.listSuccession().get(0);
        coordinator.setPaused(true);
        assertThat(application.waitUntilRunning()).isLessThan(FAILOVER_MS);
        application.scheduler.runFor(5_000);
        application.resetCounters();

        coordinator.setPaused(false);
        application.scheduler.runFor(20_000);

        assertThat(application.fenceCount).isZero();
        assertThat(application.listTasks(coordinator)).hasSize(4);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void lateLeaderHeartbeatDoesNotReinstateFormerCoordinator(int seed) {
        ModelApplication application = ModelApplication.start(seed, 24, 6, 1);
        ModelWorker former = application.listSuccession().get(0);
        ControlRecord.LeaderHeartbeatRecord lateLeaderHeartbeat = application.lastLeaderHeartbeat;
        former.setPaused(true);
        application.scheduler.runFor(5_000);
        ModelWorker successor = application.listSuccession().get(0);
        former.setPaused(false);

        var unused = former.writer.append(lateLeaderHeartbeat);
        application.scheduler.runFor(5_000);

        assertThat(application.listSuccession().get(0)).isSameAs(successor).isNotSameAs(former);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void replacesCoordinatorThatCanSendButNotReceive(int seed) {
        ModelApplication application = ModelApplication.start(seed, 24, 6, 1);
        ModelWorker coordinator = application.listSuccession().get(0);

        coordinator.log.getConnection().setBlocked(false, true);

        assertThat(application.waitUntil(
                        () -> application.listTasks(coordinator).isEmpty()))
                .isLessThan(FAILOVER_MS + 200);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void soleWorkerResumesWithoutTimeout(int seed) {
        ModelApplication application = ModelApplication.start(seed, 8, 1, 1);
        ModelWorker worker = application.listLiveWorkers().get(0);

        worker.kill();
        application.startSuccessor(worker);

        assertThat(application.waitUntilRunning()).isLessThan(300);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void returningDiskOvertakesRebuild(int seed) {
        ModelApplication application = ModelApplication.start(seed, 12, 3, 0);
        ModelWorker worker = application.listLiveWorkers().get(seed % 3);
        List<Integer> expected = application.listTasks(worker);
        worker.kill();
        application.scheduler.runFor(1_800);
        assertThat(application.listTasks(worker)).isEmpty();

        ModelWorker successor = application.startSuccessor(worker);

        assertThat(application.waitUntilRunning()).isLessThan(400);
        assertThat(application.listTasks(successor)).isEqualTo(expected);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void tasksWaitForTheirDisksAfterAllWorkersDie(int seed) {
        ModelApplication application = ModelApplication.start(seed, 24, 6, 0);
        List<ModelWorker> workers = application.listLiveWorkers();
        workers.forEach(ModelWorker::kill);
        application.scheduler.runFor(60_000);

        for (ModelWorker worker : workers) {
            application.scheduler.runFor(application.scheduler.getRandom().nextInt(4_000));
            application.startSuccessor(worker);
        }

        assertThat(application.waitUntilRunning()).isLessThan(1_500);
        assertThat(application.ownerChangeCount).isEqualTo(24);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void electsOneCoordinatorAndKeepsOwnersWhenAllWorkersRestartTogether(int seed) {
        ModelApplication application = ModelApplication.start(seed, 24, 6, 1);
        List<ModelWorker> workers = killAllWorkers(application);

        for (ModelWorker worker : workers) {
            application.scheduler.schedule(
                    application.scheduler.getRandom().nextInt(700), () -> application.startSuccessor(worker));
        }

        assertThat(application.waitUntilRunning()).isLessThan(1_600);
        application.scheduler.runFor(20_000);
        assertThat(application.leaderHeartbeatAuthors).hasSize(1);
        assertThat(application.ownerChangeCount).isEqualTo(24);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void restartOfAllWorkersToleratesSlowCoordinator(int seed) {
        ModelApplication application = ModelApplication.start(seed, 24, 6, 1);
        List<ModelWorker> workers = killAllWorkers(application);
        application.acquisitionMs = 3_000;
        workers.forEach(worker -> application.startSuccessor(worker).canFence = false);
        application.waitUntil(() -> application.ownerChangeCount == 24);
        ModelWorker coordinator = application.listSuccession().get(0);
        application.scheduler.schedule(500, () -> coordinator.setPaused(true));
        application.scheduler.schedule(2_700, () -> coordinator.setPaused(false));

        assertThat(application.waitUntilRunning()).isLessThan(3_200);
        assertThat(application.leaderHeartbeatAuthors).hasSize(1);
        assertThat(application.ownerChangeCount).isEqualTo(24);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void hungWorkerLosesItsTasksAndGetsNoneBackSoon(int seed) {
        ModelApplication application = ModelApplication.start(seed, 12, 3, 1);
        ModelWorker worker = application.listLiveWorkers().get(seed % 3);

        worker.stalledSinceMs = application.scheduler.getMonotonicMs();

        assertThat(application.waitUntil(() -> application.listTasks(worker).isEmpty() && application.isRunning()))
                .isBetween(10_000L, 11_000L);
        worker.stalledSinceMs = Long.MAX_VALUE;
        assertThat(application.waitUntil(() -> !application.listTasks(worker).isEmpty()))
                .isGreaterThan(29_000);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void handsOverEveryTaskDuringRollingRestartWithoutFencing(int seed) {
        ModelApplication application = ModelApplication.start(seed, 24, 4, 1);

        for (ModelWorker worker : application.listLiveWorkers()) {
            worker.isLeaving = true;
            assertThat(application.waitUntil(() -> !worker.isAlive() && application.isRunning()))
                    .isLessThan(300);
            application.scheduler.runFor(2_000);
            application.startSuccessor(worker);
            application.scheduler.runFor(5_000);
        }

        assertThat(application.fenceCount).isZero();
        assertThat(application.listLiveWorkers())
                .allSatisfy(worker -> assertThat(application.listTasks(worker)).hasSize(6));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void allWorkersExitPromptlyWhenStoppedTogether(int seed) {
        ModelApplication application = ModelApplication.start(seed, 24, 8, 1);

        application.listLiveWorkers().forEach(worker -> worker.isLeaving = true);

        assertThat(application.waitUntil(() -> application.listLiveWorkers().isEmpty()))
                .as("at most one election after the whole succession has exited")
                .isLessThan(5_000);
    }
}
