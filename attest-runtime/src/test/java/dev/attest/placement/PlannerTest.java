package dev.attest.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlRecord.Halt;
import dev.attest.control.ControlRecord.Placement;
import dev.attest.control.WorkerId;
import dev.attest.membership.Reachability;
import dev.attest.placement.ModelCluster.Worker;
import dev.attest.placement.TargetPlanner.Scope;
import dev.attest.placement.WorkerView.Status;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import dev.attest.task.Verdict;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlannerTest {
    private static ModelCluster startCluster(int taskCount, int workerCount, int brokerCount, int standbyCount) {
        ModelCluster cluster = new ModelCluster(1, taskCount, brokerCount, standbyCount);
        cluster.addWorkers(workerCount);
        cluster.converge();
        return cluster;
    }

    private static List<WorkerId> listOwners(ModelCluster cluster, List<Integer> partitions) {
        return partitions.stream()
                .map(partition -> cluster.placements[partition].owner())
                .toList();
    }

    @Test
    void placesEachTaskOnceAtFirstStart() {
        ModelCluster cluster = startCluster(2048, 160, 12, 1);

        assertThat(cluster.ownerChangeCount).isEqualTo(2048);
        assertThat(cluster.restoreCount)
                .as("under 1 in 100 standbys is relocated")
                .isBetween(2 * 2048, 2 * 2048 + 20);
        for (Worker worker : cluster.listAvailable()) {
            assertThat(cluster.listTasks(worker)).hasSizeBetween(12, 13);
            assertThat(cluster.countLeaders(worker)).isLessThanOrEqualTo(2);
            assertThat(cluster.listTasks(worker).stream()
                            .collect(Collectors.groupingBy(
                                    partition -> cluster.placements[partition].standbys(), Collectors.counting()))
                            .values())
                    .as("the tasks that each standby would inherit")
                    .hasSizeGreaterThanOrEqualTo(11)
                    .allMatch(count -> count <= 2);
        }
    }

    @Test
    void spreadsTasksOfDeadWorkerOverWarmStandbys() {
        ModelCluster cluster = startCluster(2048, 160, 12, 1);
        Worker victim = cluster.listAvailable().get(7);
        List<Integer> partitions = cluster.listTasks(victim);
        victim.status = Status.ABSENT;

        assertThat(cluster.applyPlan()).hasSameSizeAs(partitions);

        assertThat(listOwners(cluster, partitions)).doesNotHaveDuplicates().doesNotContain(victim.id);
        assertThat(cluster.listAvailable()).allMatch(worker -> cluster.countLeaders(worker) <= 2);
        cluster.converge();
        assertThat(cluster.restoreCount)
                .as("copies made for a worker that may return")
                .isZero();
    }

    @Test
    void keepsBothCopiesOfFewTasksOnWorkersThatJoinedTogether() {
        ModelCluster cluster = startCluster(2048, 160, 64, 1);
        List<WorkerId> joinOrder = List.copyOf(cluster.workers.keySet());

        assertThat(Arrays.stream(cluster.placements)
                        .filter(placement -> joinOrder.indexOf(placement.owner()) / 8
                                == joinOrder.indexOf(placement.standbys().get(0)) / 8)
                        .count())
                .as("8 workers per machine; a random standby gives 90")
                .isLessThan(180);
    }

    @Test
    void returnsTasksToRestartedWorkerWithoutCopyingState() {
        ModelCluster cluster = startCluster(64, 8, 3, 1);
        Worker victim = cluster.listAvailable().get(0);
        victim.status = Status.ABSENT;
        cluster.converge();

        Worker restarted = cluster.restartWorker(victim);
        cluster.converge();

        assertThat(cluster.restoreCount).isZero();
        assertThat(cluster.listTasks(restarted)).hasSize(8);
    }

    @Test
    void givesTasksBackToTheirDisksAfterRestartOfAllWorkers() {
        ModelCluster cluster = startCluster(64, 8, 3, 1);
        List<List<Integer>> expected =
                cluster.listAvailable().stream().map(cluster::listTasks).toList();

        cluster.listAvailable().forEach(cluster::restartWorker);
        cluster.converge();

        assertThat(cluster.listAvailable().stream().map(cluster::listTasks)).isEqualTo(expected);
        assertThat(cluster.restoreCount).isZero();
    }

    @Test
    void releasesTasksWhenAllWorkersLeaveAndRemembersTheirDisks() {
        ModelCluster cluster = startCluster(16, 4, 3, 0);
        List<Worker> workers = cluster.listAvailable();
        List<List<Integer>> expected = workers.stream().map(cluster::listTasks).toList();

        workers.forEach(worker -> worker.status = Status.LEAVING);
        cluster.converge();
        assertThat(cluster.placements).allMatch(placement -> placement.owner() == null);
        workers.forEach(cluster::restartWorker);
        cluster.converge();

        assertThat(cluster.listAvailable().stream().map(cluster::listTasks)).isEqualTo(expected);
    }

    @Test
    void switchesFromRebuildToReturningDisk() {
        ModelCluster cluster = startCluster(8, 2, 1, 0);
        Worker victim = cluster.listAvailable().get(0);
        List<Integer> partitions = cluster.listTasks(victim);
        victim.status = Status.ABSENT;
        cluster.applyPlan();
        cluster.advanceWorkers();
        assertThat(listOwners(cluster, partitions)).doesNotContain(victim.id);
        Worker rebuilder = cluster.listAvailable().get(0);

        Worker restarted = cluster.restartWorker(victim);
        cluster.scope = Scope.REPAIR;
        for (int round = 0; round < 2; round++) {
            partitions.forEach(partition ->
                    rebuilder.copies.put(partition, ModelCluster.createCopy(partition, PhaseName.ACQUIRING, 10)));
            cluster.applyPlan();
            cluster.advanceWorkers();
        }

        assertThat(listOwners(cluster, partitions)).containsOnly(restarted.id);
    }

    @Test
    void switchesToReturningDiskBeforeItHasCaughtUp() {
        ModelCluster cluster = startCluster(1, 2, 1, 0);
        Worker victim = cluster.workers.get(cluster.placements[0].owner());
        victim.status = Status.ABSENT;
        cluster.applyPlan();
        Worker rebuilder = cluster.workers.get(cluster.placements[0].owner());
        Verdict rebuild = new Verdict(Verdict.Kind.REBUILD, "no manifest");
        Worker restarted = cluster.restartWorker(victim);
        restarted.copies.put(0, ModelCluster.createCopy(0, PhaseName.RESTORING, 99_000));

        rebuilder.copies.put(
                0, CopyReport.createWithoutStall(0, PhaseName.ACQUIRING, 98_500, 1_500, 0, rebuild, false, 0, 0));
        cluster.applyPlan();
        assertThat(cluster.placements[0].owner())
                .as("the rebuild is nearly complete")
                .isEqualTo(rebuilder.id);

        rebuilder.copies.put(
                0, CopyReport.createWithoutStall(0, PhaseName.ACQUIRING, 30_000, 70_000, 0, rebuild, false, 0, 0));
        cluster.applyPlan();
        assertThat(cluster.placements[0].owner()).isEqualTo(restarted.id);
    }

    @Test
    void replacesRebuildingStandbyOnlyByRetainedCopyThatIsAhead() {
        ModelCluster cluster = startCluster(1, 2, 1, 1);
        Worker rebuilder = cluster.workers.get(cluster.placements[0].standbys().get(0));
        Verdict rebuild = new Verdict(Verdict.Kind.REBUILD, "no manifest");
        rebuilder.copies.put(
                0, CopyReport.createWithoutStall(0, PhaseName.RESTORING, 30_000, 70_000, 0, rebuild, false, 0, 0));
        Worker holder = cluster.addWorkers(1).get(0);

        holder.copies.put(0, ModelCluster.createCopy(0, PhaseName.CLOSED, 20_000));
        assertThat(cluster.applyPlan()).isEmpty();

        holder.copies.put(0, ModelCluster.createCopy(0, PhaseName.CLOSED, 99_000));
        cluster.applyPlan();
        assertThat(cluster.placements[0].standbys()).containsExactly(holder.id);
    }

    /** A restarted worker reports offset 0 for a copy until it has opened the files. */
    @Test
    void replacesRebuildingStandbyOnceRestartedWorkerHasOpenedItsCopy() {
        ModelCluster cluster = startCluster(1, 2, 1, 1);
        Worker rebuilder = cluster.workers.get(cluster.placements[0].standbys().get(0));
        Verdict rebuild = new Verdict(Verdict.Kind.REBUILD, "no manifest");
        rebuilder.copies.put(
                0, CopyReport.createWithoutStall(0, PhaseName.RESTORING, 1_000, 99_000, 0, rebuild, false, 0, 0));
        Worker holder = cluster.addWorkers(1).get(0);
        holder.copies.put(0, ModelCluster.createCopy(0, PhaseName.CLOSED, 0));
        assertThat(cluster.applyPlan())
                .as("the files can be older than the rebuild")
                .isEmpty();

        holder.copies.put(0, ModelCluster.createCopy(0, PhaseName.CLOSED, 90_000));

        cluster.applyPlan();

        assertThat(cluster.placements[0].standbys()).containsExactly(holder.id);
    }

    @Test
    void givesNoTaskToWorkerThatHasNotNoticedItsFence() {
        ModelCluster cluster = startCluster(8, 2, 1, 1);
        Worker victim = cluster.listAvailable().get(0);
        victim.status = Status.ABSENT;
        cluster.converge();

        victim.status = Status.AVAILABLE;
        for (int round = 0; round < 5; round++) {
            cluster.applyPlan();
        }
        assertThat(cluster.listTasks(victim)).isEmpty();

        cluster.converge();
        assertThat(cluster.listTasks(victim)).hasSize(4);
    }

    /** A copy is closed for a moment between its release and its return as a standby. */
    @Test
    void keepsClosedStandbyOnWorkerThatCannotBuildCopies() {
        ModelCluster cluster = startCluster(1, 3, 1, 1);
        Worker standby = cluster.workers.get(cluster.placements[0].standbys().get(0));
        standby.status = Status.QUARANTINED;
        standby.copies.put(0, ModelCluster.createCopy(0, PhaseName.CLOSED, ModelCluster.END_OFFSET));

        assertThat(cluster.applyPlan()).isEmpty();
    }

    @Test
    void leavingWorkerThatHasJustReceivedTaskRunsItUntilAnotherCopyIsReady() {
        ModelCluster cluster = startCluster(1, 3, 1, 1);
        cluster.workers.get(cluster.placements[0].owner()).status = Status.LEAVING;
        cluster.applyPlan();
        Worker receiver = cluster.workers.get(cluster.placements[0].owner());

        receiver.status = Status.LEAVING;
        cluster.applyPlan();
        assertThat(cluster.placements[0].owner()).isEqualTo(receiver.id);

        cluster.converge();
        assertThat(cluster.placements[0].owner())
                .isEqualTo(cluster.listAvailable().get(0).id);
    }

    @Test
    void movesTaskOffBlockedCopyForGood() {
        ModelCluster cluster = startCluster(2, 2, 1, 1);
        Worker worker = cluster.workers.get(cluster.placements[0].owner());
        worker.copies.put(0, CopyReport.createWithoutStall(0, PhaseName.HALTED, -1, -1, 0, null, true, 0, 0));

        cluster.converge();

        assertThat(cluster.placements[0].owner()).isNotEqualTo(worker.id);
        assertThat(cluster.placements[0].standbys()).isEmpty();
    }

    @Test
    void placesOwnerlessTaskOnBlockedCopyIfThereIsNoOther() {
        ModelCluster cluster = startCluster(1, 1, 1, 0);
        Worker worker = cluster.listAvailable().get(0);
        worker.copies.put(0, CopyReport.createWithoutStall(0, PhaseName.HALTED, -1, -1, 0, null, true, 0, 0));
        cluster.placements[0] = new Placement(0, null, List.of(), List.of());

        cluster.applyPlan();

        assertThat(cluster.placements[0].owner()).isEqualTo(worker.id);
    }

    @Test
    void keepsHaltedTaskInPlace() {
        ModelCluster cluster = startCluster(2, 1, 1, 0);
        Worker worker = cluster.listAvailable().get(0);
        worker.copies.replaceAll((partition, copy) -> ModelCluster.createCopy(partition, PhaseName.HALTED, 5));
        cluster.addWorkers(1);

        assertThat(cluster.applyPlan()).isEmpty();
    }

    @Test
    void revokesClaimOfRecoveryCommandOnlyAfterTheHaltEnds() {
        ModelCluster cluster = startCluster(1, 1, 1, 0);
        cluster.halts.put(0, new Halt(0, "the input diverged"));
        cluster.addOperatorClaim(0);

        assertThat(cluster.computePlan(true)).isEmpty();
        cluster.halts.clear();
        assertThat(cluster.computePlan(false))
                .singleElement()
                .satisfies(placement -> assertThat(placement.revokedClaims()).hasSize(1));
    }

    @Test
    void revokesClaimThatLiveWorkerFailsToRelease() {
        ModelCluster cluster = startCluster(1, 2, 1, 1);
        Placement before = cluster.placements[0];
        cluster.placements[0] = new Placement(0, before.standbys().get(0), List.of(before.owner()), List.of());

        assertThat(cluster.computePlan(false)).isEmpty();
        assertThat(cluster.computePlan(true))
                .singleElement()
                .satisfies(placement -> assertThat(placement.revokedClaims()).hasSize(1));
    }

    @Test
    void handsTasksToNewWorkerInGrowingBatches() {
        ModelCluster cluster = startCluster(40, 1, 1, 1);
        Worker added = cluster.addWorkers(1).get(0);
        int runningCount = 0;
        for (int round = 0; round < 100; round++) {
            cluster.applyPlan();
            assertThat(cluster.listTasks(added).size() - runningCount)
                    .isLessThanOrEqualTo(Math.max(1, 2 * runningCount));
            cluster.advanceWorkers();
            runningCount = (int) added.copies.keySet().stream()
                    .filter(partition -> ModelCluster.isRunning(added, partition))
                    .count();
        }
        assertThat(runningCount).isBetween(17, 20);
    }

    @Test
    void returnsThousandsOfTasksToFewWorkersInFewBatches() {
        ModelCluster cluster = startCluster(2048, 1, 1, 1);
        Worker survivor = cluster.listAvailable().get(0);
        cluster.addWorkers(3);
        int batchCount = 0;
        for (int round = 0; round < 200 && cluster.listTasks(survivor).size() > 600; round++) {
            int previousCount = cluster.ownerChangeCount;
            cluster.applyPlan();
            batchCount += cluster.ownerChangeCount > previousCount ? 1 : 0;
            // Each batch takes long enough for the copies of the next one.
            IntStream.range(0, 6).forEach(step -> cluster.advanceWorkers());
        }

        assertThat(cluster.listTasks(survivor)).hasSizeLessThanOrEqualTo(600);
        assertThat(batchCount).as("batches; 32 tasks in each would need 46").isLessThan(35);
    }

    @Test
    void endsHandoverBatchAtItsByteLimit() {
        ModelCluster cluster = startCluster(20, 1, 1, 1);
        Worker added = cluster.addWorkers(1).get(0);
        for (int round = 0; round < 100; round++) {
            added.copies.replaceAll((partition, copy) -> copy.phase() != PhaseName.STANDBY
                    ? copy
                    : CopyReport.createWithoutStall(
                            partition, copy.phase(), copy.changelogOffset(), 0, 0, null, false, 0, 200 << 20));
            int previousCount = cluster.listTasks(added).size();
            cluster.applyPlan();
            assertThat(cluster.listTasks(added)).hasSizeLessThanOrEqualTo(previousCount + 2);
            cluster.advanceWorkers();
        }
        assertThat(cluster.listTasks(added)).hasSizeBetween(8, 10);
    }

    @Test
    void defersOptionalHandoversUntilTheWarmUpEnds() {
        ModelCluster cluster = startCluster(4, 1, 1, 1);
        Worker added = cluster.addWorkers(1).get(0);
        for (int round = 0; round < 30; round++) {
            added.copies.replaceAll((partition, copy) -> copy.withWarmUpPending(copy.isCaughtUpStandby()));
            cluster.applyPlan();
            cluster.advanceWorkers();
        }
        assertThat(cluster.listTasks(added)).isEmpty();

        cluster.converge();
        assertThat(cluster.listTasks(added)).hasSize(2);
    }

    @Test
    void warmUpDelaysALeavingOwnerButNoFailover() {
        ModelCluster cluster = startCluster(1, 2, 1, 1);
        Worker owner = cluster.workers.get(cluster.placements[0].owner());
        Worker standby = cluster.workers.get(cluster.placements[0].standbys().get(0));
        standby.copies.replaceAll((partition, copy) -> copy.withWarmUpPending(true));

        owner.status = Status.LEAVING;
        cluster.applyPlan();
        assertThat(cluster.placements[0].owner()).isEqualTo(owner.id);

        owner.status = Status.ABSENT;
        cluster.applyPlan();
        assertThat(cluster.placements[0].owner()).isEqualTo(standby.id);
    }

    @Test
    void leavingOwnerWaitsForAWarmUpOnlyUntilATimeout() {
        ModelCluster cluster = startCluster(1, 2, 1, 1);
        Worker owner = cluster.workers.get(cluster.placements[0].owner());
        Worker standby = cluster.workers.get(cluster.placements[0].standbys().get(0));
        standby.copies.replaceAll((partition, copy) -> copy.withWarmUpPending(true));

        owner.status = Status.LEAVING;
        owner.leavingMs = OwnerSelector.MAX_WARM_UP_WAIT_MS;
        cluster.applyPlan();

        assertThat(cluster.placements[0].owner()).isEqualTo(standby.id);
    }

    @Test
    void ownerThatHasWaitedForARestartAlsoWaitsForTheWarmUp() {
        ModelCluster cluster = startCluster(1, 2, 1, 1);
        Worker owner = cluster.workers.get(cluster.placements[0].owner());
        Worker standby = cluster.workers.get(cluster.placements[0].standbys().get(0));
        standby.copies.replaceAll((partition, copy) -> copy.withWarmUpPending(true));

        stopWorker(owner, 15_000);
        cluster.applyPlan();
        assertThat(cluster.placements[0].owner()).isEqualTo(owner.id);

        stopWorker(owner, OwnerSelector.MAX_ORDERED_WARM_UP_WAIT_MS);
        cluster.applyPlan();
        assertThat(cluster.placements[0].owner()).isEqualTo(standby.id);
    }

    @Test
    void leavingOwnerAtMostDoublesTheLoadOfARestartedWorker() {
        ModelCluster cluster = startCluster(16, 2, 1, 1);
        Worker leaving = cluster.listAvailable().get(0);
        Worker restarted = cluster.restartWorker(cluster.listAvailable().get(1));
        for (int partition = 0; partition < 16; partition++) {
            cluster.placements[partition] = new Placement(partition, leaving.id, List.of(restarted.id), List.of());
        }
        cluster.applyPlan();
        IntStream.range(0, 10).forEach(round -> cluster.advanceWorkers());
        assertThat(cluster.listTasks(restarted)).isEmpty();

        leaving.status = Status.LEAVING;
        for (int expectedCount : List.of(1, 2, 4, 8, 16)) {
            cluster.applyPlan();
            cluster.applyPlan();
            assertThat(cluster.listTasks(restarted)).hasSize(expectedCount);
            cluster.advanceWorkers();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void leavingOwnerAvoidsALaggingStandbyIfThereIsAnotherWorker(int workerCount) {
        ModelCluster cluster = startCluster(1, workerCount, 1, 1);
        Worker standby = cluster.workers.get(cluster.placements[0].standbys().get(0));
        standby.isLagging = true;

        cluster.workers.get(cluster.placements[0].owner()).status = Status.LEAVING;
        cluster.converge();

        assertThat(cluster.listTasks(standby)).hasSize(workerCount == 2 ? 1 : 0);
        assertThat(cluster.ownerChangeCount).isEqualTo(1);
    }

    @Test
    void leavingOwnerWaitsForALaggingStandbyInsteadOfBuildingACopy() {
        ModelCluster cluster = startCluster(1, 3, 1, 1);
        Worker standby = cluster.workers.get(cluster.placements[0].standbys().get(0));
        standby.isLagging = true;

        stopWorker(cluster.workers.get(cluster.placements[0].owner()), 0);
        cluster.converge();
        assertThat(cluster.ownerChangeCount + cluster.restoreCount).isZero();

        standby.isLagging = false;
        cluster.converge();
        assertThat(cluster.listTasks(standby)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void degradedWorkerMovesItsTasksToAStoppingStandby(boolean isStopping) {
        ModelCluster cluster = startCluster(12, 3, 1, 1);
        Worker earlier = cluster.listAvailable().get(0);
        Worker degraded = cluster.listAvailable().get(1);
        Worker absent = cluster.listAvailable().get(2);
        for (int partition = 0; partition < 12; partition++) {
            cluster.placements[partition] = partition < 6
                    ? new Placement(partition, earlier.id, List.of(absent.id), List.of())
                    : new Placement(partition, degraded.id, List.of(earlier.id), List.of());
        }
        IntStream.range(0, 10).forEach(round -> cluster.advanceWorkers());
        cluster.addWorkers(1);
        cluster.scope = Scope.REPAIR;
        absent.status = Status.ABSENT;
        stopWorker(earlier, 5_000);
        degraded.isDegraded = true;
        degraded.isLagging = true;
        if (isStopping) {
            stopWorker(degraded, 0);
        }

        cluster.converge();

        assertThat(cluster.listTasks(earlier)).hasSize(12);
        assertThat(cluster.restoreCount).isZero();
    }

    @Test
    void leavingOwnerDoesNotWaitForAStandbyThatReturnedWithAnotherDefinition() {
        ModelCluster cluster = startCluster(6, 3, 1, 1);
        Worker standby = cluster.workers.get(cluster.placements[0].standbys().get(0));
        Worker restarted = cluster.restartWorker(standby);
        standby.status = Status.ABSENT;
        restarted.status = Status.LEAVING;
        restarted.isAwaitingAgreement = true;

        stopWorker(cluster.workers.get(cluster.placements[0].owner()), 5_000);
        cluster.converge();

        assertThat(cluster.listTasks(cluster.listAvailable().get(0))).hasSize(6);
    }

    private static void stopWorker(Worker worker, long elapsedMs) {
        worker.status = Status.LEAVING;
        worker.leavingMs = elapsedMs;
        worker.mayAwaitRestarts = true;
    }

    @Test
    void workerThatMissesABrokerGetsTasksOnlyFromAnOwnerThatMissesItToo() {
        ModelCluster cluster = startCluster(4, 1, 1, 1);
        Worker owner = cluster.listAvailable().get(0);
        Worker added = cluster.addWorkers(1).get(0);
        added.reachability = new Reachability(List.of(0), List.of(1));
        cluster.converge();
        assertThat(cluster.listTasks(added)).isEmpty();

        owner.reachability = added.reachability;
        cluster.converge();
        assertThat(cluster.listTasks(added)).hasSize(2);
    }

    @Test
    void laggingWorkerGetsOptionalTasksOnlyFromALaggingOwner() {
        ModelCluster cluster = startCluster(4, 1, 1, 1);
        Worker owner = cluster.listAvailable().get(0);
        Worker added = cluster.addWorkers(1).get(0);
        added.isLagging = true;
        cluster.converge();
        assertThat(cluster.listTasks(added)).isEmpty();

        owner.isLagging = true;
        cluster.converge();
        assertThat(cluster.listTasks(added)).hasSize(2);
    }

    @Test
    void leavingOwnerBuildsNoCopyOnAWorkerThatIsStarting() {
        ModelCluster cluster = startCluster(3, 3, 1, 0);
        Worker leaving = cluster.listAvailable().get(0);
        Worker warm = cluster.listAvailable().get(1);
        Worker starting = cluster.listAvailable().get(2);
        int returningTask = cluster.listTasks(starting).get(0);
        int movedTask = cluster.listTasks(leaving).get(0);
        cluster.placements[returningTask] =
                new Placement(returningTask, warm.id, List.of(starting.id), List.of(), List.of(starting.id));
        IntStream.range(0, 10).forEach(round -> cluster.advanceWorkers());
        starting.copies.replaceAll((partition, copy) -> copy.withWarmUpPending(true));

        leaving.status = Status.LEAVING;
        cluster.scope = Scope.REPAIR;
        cluster.applyPlan();

        assertThat(cluster.placements[movedTask].standbys()).containsExactly(warm.id);
    }

    @Test
    void cancelsTransferToReceiverThatFallsBehindBeforeItsClaim() {
        ModelCluster cluster = startCluster(1, 2, 1, 1);
        Placement before = cluster.placements[0];
        Worker receiver = cluster.workers.get(before.standbys().get(0));
        cluster.placements[0] = new Placement(0, receiver.id, List.of(before.owner()), List.of());
        receiver.copies.put(0, ModelCluster.createCopy(0, PhaseName.RESTORING, 10));

        assertThat(cluster.computePlan(false)).singleElement().satisfies(placement -> {
            assertThat(placement.owner()).isEqualTo(before.owner());
            assertThat(placement.revokedClaims()).isEmpty();
        });
    }

    @Test
    void givesEmptyWorkerTheCopiesOfAbsentOne() {
        ModelCluster cluster = startCluster(64, 8, 3, 1);
        Worker victim = cluster.listAvailable().get(0);
        List<Integer> expected = cluster.listTasks(victim);
        victim.status = Status.ABSENT;
        cluster.converge();

        Worker added = cluster.addWorkers(1).get(0);
        cluster.converge();

        assertThat(cluster.listTasks(added)).isEqualTo(expected);
        assertThat(cluster.restoreCount).isEqualTo(victim.copies.size());
    }

    @Test
    void groupsTasksByReplicaSet() {
        ModelCluster cluster = new ModelCluster(1, 2048, 12, 1);
        // The followers shift by one broker after each round of leaders.
        Arrays.setAll(
                cluster.replicaMasks,
                partition -> (1L << (partition % 12))
                        | (1L << ((partition + 1 + partition / 12 % 11) % 12))
                        | (1L << ((partition + 1 + (partition / 12 + 1) % 11) % 12)));
        cluster.addWorkers(144);
        cluster.converge();
        cluster.addWorkers(16);
        cluster.converge();

        assertThat(cluster.listAvailable().stream()
                        .mapToLong(worker -> cluster.listTasks(worker).stream()
                                .map(partition -> cluster.replicaMasks[partition])
                                .distinct()
                                .count())
                        .average()
                        .orElseThrow())
                .as("replica sets per worker; grouping by leader alone gives about 10")
                .isLessThan(2.5);
    }

    @Test
    void transactionsTouchFewReplicasUnderRandomAssignment() {
        ModelCluster cluster = new ModelCluster(1, 2048, 12, 1);
        // Kafka's controller shuffles the brokers for each round of leaders, and takes the next two as followers.
        List<Integer> brokers = new ArrayList<>(IntStream.range(0, 12).boxed().toList());
        for (int partition = 0; partition < 2048; partition++) {
            if (partition % 12 == 0) {
                Collections.shuffle(brokers, cluster.random);
            }
            cluster.leaders[partition] = brokers.get(partition % 12);
            for (int index = 0; index < 3; index++) {
                cluster.replicaMasks[partition] |= 1L << brokers.get((partition + index) % 12);
            }
        }
        List<Worker> workers = cluster.addWorkers(160);
        cluster.converge();
        double ownedCount = computeMeanReplicaCount(cluster);
        workers.subList(0, 16).forEach(worker -> worker.status = Status.ABSENT);
        cluster.converge();
        System.out.printf(
                "replicas per worker: %.2f, and %.2f while a tenth is down%n",
                ownedCount, computeMeanReplicaCount(cluster));

        assertThat(ownedCount).as("grouping by leader alone gives 11").isLessThan(6.5);
        assertThat(computeMeanReplicaCount(cluster)).isLessThan(ownedCount + 1);
    }

    private static double computeMeanReplicaCount(ModelCluster cluster) {
        return cluster.listAvailable().stream()
                .mapToInt(worker -> Long.bitCount(cluster.listTasks(worker).stream()
                        .mapToLong(partition -> cluster.replicaMasks[partition])
                        .reduce(0, (first, second) -> first | second)))
                .average()
                .orElseThrow();
    }

    @Test
    void scalesOutWithFewMoves() {
        ModelCluster cluster = startCluster(512, 32, 6, 1);

        cluster.addWorkers(8);
        cluster.converge();

        assertThat(cluster.ownerChangeCount).as("the new workers' share is 102").isBetween(96, 110);
        assertThat(cluster.listAvailable()).allMatch(worker -> cluster.countLeaders(worker) <= 2);
    }

    @Test
    void givesHotTaskItsOwnWorker() {
        ModelCluster cluster = startCluster(16, 4, 1, 1);
        cluster.weights[0] = 10;

        cluster.converge();

        assertThat(cluster.listTasks(cluster.workers.get(cluster.placements[0].owner())))
                .containsExactly(0);
        assertThat(cluster.ownerChangeCount).isBetween(3, 4);
    }

    @Test
    void regroupsTasksAfterLeadersMove() {
        ModelCluster cluster = startCluster(512, 40, 6, 1);
        Arrays.setAll(cluster.leaders, partition -> cluster.random.nextInt(6));
        Arrays.setAll(cluster.weights, partition -> 0.5 + cluster.random.nextDouble());

        cluster.converge();

        assertThat(cluster.listAvailable()).allMatch(worker -> cluster.countLeaders(worker) <= 2);
    }

    @Test
    void workersReturnToOneLeaderAfterMovesForLoad() {
        ModelCluster cluster = startCluster(2048, 160, 12, 1);
        for (double spread : new double[] {1, 0.5, 0.2}) {
            Arrays.setAll(cluster.weights, partition -> 1 + spread * (cluster.random.nextDouble() - 0.5));
            for (int rank = 1; rank <= 100; rank++) {
                cluster.weights[rank * 7919 % 2048] += 14 / Math.pow(rank, 0.8);
            }
            cluster.converge();
        }

        assertThat(cluster.listAvailable().stream()
                        .mapToLong(cluster::countLeaders)
                        .average()
                        .orElseThrow())
                .as("leaders per worker; swaps within pairs of leaders give 1.19")
                .isLessThan(1.17);
    }

    @Test
    void spreadsTasksOverThousandWorkersThatJoinGradually() {
        ModelCluster cluster = startCluster(2048, 100, 12, 1);

        cluster.addWorkers(900);
        cluster.converge();

        assertThat(cluster.listAvailable())
                .allSatisfy(worker -> assertThat(cluster.listTasks(worker)).hasSizeBetween(2, 3));
    }
}
