package dev.attest.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlRecord.Claim;
import dev.attest.control.ControlRecord.Halt;
import dev.attest.control.ControlRecord.Placement;
import dev.attest.control.Logged;
import dev.attest.control.TaskControl;
import dev.attest.control.WorkerId;
import dev.attest.membership.Reachability;
import dev.attest.membership.SpeedReport;
import dev.attest.placement.ClusterView.Startup;
import dev.attest.placement.TargetPlanner.Scope;
import dev.attest.placement.WorkerView.Status;
import dev.attest.runtime.Speed;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Workers that obey placements in rounds, without a log or a clock. A copy restores for a random number of rounds. */
final class ModelCluster {
    static final long END_OFFSET = 100_000;

    /** One process and its disk. */
    static final class Worker {
        WorkerId id;
        final String zone;
        final int threadCount;
        Status status = Status.AVAILABLE;
        boolean isLagging;
        boolean isDegraded;
        Reachability reachability = Reachability.UNKNOWN;
        long leavingMs;
        boolean isAwaitingAgreement;
        boolean mayAwaitRestarts;

        final Map<Integer, CopyReport> copies = new TreeMap<>();

        Worker(WorkerId id, String zone, int threadCount) {
            this.id = id;
            this.zone = zone;
            this.threadCount = threadCount;
        }
    }

    final Random random;
    final Map<WorkerId, Worker> workers = new LinkedHashMap<>();
    final Map<Integer, Halt> halts = new TreeMap<>();
    final Placement[] placements;
    final double[] weights;
    final int[] leaders;
    final long[] replicaMasks;
    final int standbyCount;
    Scope scope = Scope.OPTIMIZE;
    int ownerChangeCount;

    /** Counts the copies that were started on a disk without one. */
    int restoreCount;

    private final List<List<Logged<Claim>>> claims = new ArrayList<>();

    private long nextOffset;
    private int planCount;

    ModelCluster(long seed, int taskCount, int brokerCount, int standbyCount) {
        random = new Random(seed);
        this.standbyCount = standbyCount;
        placements = new Placement[taskCount];
        weights = new double[taskCount];
        leaders = new int[taskCount];
        replicaMasks = new long[taskCount];
        for (int partition = 0; partition < taskCount; partition++) {
            placements[partition] = new Placement(partition, null, List.of(), List.of());
            weights[partition] = 1;
            leaders[partition] = partition % brokerCount;
            claims.add(new ArrayList<>());
        }
    }

    Worker addWorker(String zone, int threadCount) {
        return addProcess(createUuid(), zone, threadCount);
    }

    List<Worker> addWorkers(int count) {
        return Stream.generate(() -> addWorker("", 1)).limit(count).toList();
    }

    /** Starts a new process on the disk of {@code worker}, whose copies are closed and report offset 0. */
    Worker restartWorker(Worker worker) {
        worker.status = Status.GONE;
        Worker next = addProcess(worker.id.directoryId(), worker.zone, worker.threadCount);
        worker.copies
                .keySet()
                .forEach(partition -> next.copies.put(partition, createCopy(partition, PhaseName.CLOSED, 0)));
        return next;
    }

    private Worker addProcess(UUID directoryId, String zone, int threadCount) {
        Worker worker = new Worker(new WorkerId(directoryId, createUuid()), zone, threadCount);
        workers.put(worker.id, worker);
        return worker;
    }

    /** Adds the claim of a recovery command, which sends no heartbeats and has no placement. */
    void addOperatorClaim(int partition) {
        Worker operator = addWorker("", 1);
        operator.status = Status.GONE;
        claims.get(partition)
                .add(new Logged<>(new Claim(partition, createUuid(), createUuid(), operator.id, -1), nextOffset++));
    }

    private UUID createUuid() {
        return new UUID(random.nextLong(), random.nextLong());
    }

    static CopyReport createCopy(int partition, PhaseName phase, long offset) {
        long lag = phase == PhaseName.CLOSED ? -1 : END_OFFSET - offset;
        return CopyReport.createWithoutStall(partition, phase, offset, lag, 0, null, false, 0, 0);
    }

    List<Placement> computePlan(boolean isReleaseOverdue) {
        ReconcilerSettings limits = ReconcilerSettings.create(10_000);
        List<TaskView> tasks = IntStream.range(0, placements.length)
                .mapToObj(i -> new TaskView(
                        i,
                        new TaskControl(new Logged<>(placements[i], 1), List.copyOf(claims.get(i)), halts.get(i)),
                        isReleaseOverdue ? limits.releaseTimeoutMs() : limits.acquisitionTimeoutMs(),
                        weights[i],
                        new TaskView.Brokers(leaders[i], replicaMasks[i], Set.of(leaders[i]))))
                .toList();
        ClusterView cluster = new ClusterView(
                workers.values().stream().map(ModelCluster::createView).toList(),
                tasks,
                standbyCount,
                Startup.COMPLETE);
        return MoveReconciler.computePlacements(
                cluster,
                TargetPlanner.computeTargets(cluster, scope, planCount, PlannerSettings.DEFAULT, () -> 0),
                scope != Scope.REPAIR,
                limits);
    }

    private static WorkerView createView(Worker worker) {
        Set<Integer> blockedPartitions = worker.copies.values().stream()
                .filter(CopyReport::isBlocked)
                .map(CopyReport::partition)
                .collect(Collectors.toSet());
        return hasFailed(worker)
                ? WorkerView.createWithoutCopies(worker.id, worker.status, worker.zone)
                : new WorkerView(
                        worker.id,
                        worker.status,
                        worker.zone,
                        worker.threadCount,
                        worker.copies,
                        blockedPartitions,
                        worker.reachability,
                        false,
                        false,
                        new SpeedReport(
                                new Speed(50, 100),
                                true,
                                false,
                                worker.isLagging ? SpeedReport.MIN_LAGGING_WAIT_MS : 0,
                                0),
                        worker.isDegraded,
                        worker.status == Status.LEAVING
                                ? new WorkerView.Departure(
                                        worker.leavingMs, worker.isAwaitingAgreement, worker.mayAwaitRestarts)
                                : WorkerView.Departure.NONE);
    }

    /** Plans once, and checks the rules that hold for every plan. */
    List<Placement> applyPlan() {
        List<Placement> plan = computePlan(false);
        planCount++;
        for (Placement next : plan) {
            int partition = next.partition();
            assertThat(next.standbys()).doesNotHaveDuplicates().noneMatch(standby -> standby.equals(next.owner()));
            WorkerId previous = placements[partition].owner();
            if (next.owner() != null && !next.owner().equals(previous)) {
                ownerChangeCount++;
                checkNewOwner(workers.get(next.owner()), previous == null ? null : workers.get(previous), partition);
                if (previous != null && isRunning(workers.get(previous), partition)) {
                    assertThat(getPhase(workers.get(next.owner()), partition))
                            .as("the target of a planned move is warm")
                            .isIn(PhaseName.STANDBY, PhaseName.RUNNING);
                }
            }
            for (Logged<Claim> claim : next.owner() == null ? List.<Logged<Claim>>of() : claims.get(partition)) {
                Worker holder = workers.get(claim.value().worker());
                assertThat(next.revokedClaims().contains(claim.offset()))
                        .as(
                                "exactly the claims of failed workers, and of a degraded one that loses all tasks, are revoked")
                        .isEqualTo((hasFailed(holder) || (holder.isDegraded && ownsNothingAfter(plan, holder)))
                                && !claim.value().worker().equals(next.owner()));
            }
            placements[partition] = next;
        }
        return plan;
    }

    /** A stopping worker gets a task only if it can run it at once, and only from a failed worker or an earlier stop. */
    private static void checkNewOwner(Worker next, Worker previous, int partition) {
        if (!createView(next).acceptsTasks()) {
            assertThat(next.status).isEqualTo(Status.LEAVING);
            assertThat(getPhase(next, partition)).isIn(PhaseName.STANDBY, PhaseName.RUNNING);
            assertThat(createView(next).isRunningTasks()).isTrue();
            if (previous != null && isRunning(previous, partition) && !previous.isDegraded) {
                assertThat(previous.status).isEqualTo(Status.LEAVING);
                assertThat(previous.leavingMs).isGreaterThanOrEqualTo(next.leavingMs);
            }
        }
    }

    private boolean ownsNothingAfter(List<Placement> plan, Worker worker) {
        Placement[] next = placements.clone();
        plan.forEach(placement -> next[placement.partition()] = placement);
        return Stream.of(next).noneMatch(placement -> worker.id.equals(placement.owner()));
    }

    private static boolean hasFailed(Worker worker) {
        return worker.status == Status.ABSENT || worker.status == Status.GONE;
    }

    static boolean isRunning(Worker worker, int partition) {
        return !hasFailed(worker) && getPhase(worker, partition) == PhaseName.RUNNING;
    }

    static PhaseName getPhase(Worker worker, int partition) {
        return worker.copies.containsKey(partition)
                ? worker.copies.get(partition).phase()
                : PhaseName.CLOSED;
    }

    /** Lets every worker act on the placements, and returns whether a copy changed. */
    boolean advanceWorkers() {
        boolean hasChanged = false;
        for (Placement placement : placements) {
            claims.get(placement.partition())
                    .removeIf(claim -> placement.revokedClaims().contains(claim.offset())
                            || (!hasFailed(workers.get(claim.value().worker()))
                                    && !claim.value().worker().equals(placement.owner())));
            for (WorkerId id : Stream.concat(Stream.ofNullable(placement.owner()), placement.standbys().stream())
                    .toList()) {
                Worker worker = workers.get(id);
                if (!hasFailed(worker) && !worker.copies.containsKey(placement.partition())) {
                    worker.copies.put(placement.partition(), createCopy(placement.partition(), PhaseName.CLOSED, -1));
                    restoreCount++;
                }
            }
        }
        for (Worker worker : workers.values()) {
            for (CopyReport copy : hasFailed(worker) ? List.<CopyReport>of() : List.copyOf(worker.copies.values())) {
                CopyReport next = copy.isBlocked() ? copy : advanceCopy(worker, copy);
                worker.copies.put(copy.partition(), next);
                hasChanged |= !next.equals(copy);
            }
        }
        return hasChanged;
    }

    private CopyReport advanceCopy(Worker worker, CopyReport copy) {
        int partition = copy.partition();
        boolean isOwner = worker.id.equals(placements[partition].owner());
        if (!isOwner && !placements[partition].standbys().contains(worker.id)) {
            return createCopy(partition, PhaseName.CLOSED, copy.changelogOffset());
        }
        if (isOwner && claims.get(partition).isEmpty()) {
            claims.get(partition)
                    .add(new Logged<>(new Claim(partition, createUuid(), createUuid(), worker.id, 0), nextOffset++));
        }
        long offset = copy.changelogOffset() == 0
                ? END_OFFSET
                : Math.min(END_OFFSET, copy.changelogOffset() + END_OFFSET / (2 + random.nextInt(4)));
        if (offset < END_OFFSET) {
            return createCopy(partition, isOwner ? PhaseName.ACQUIRING : PhaseName.RESTORING, offset);
        }
        return createCopy(partition, isOwner ? PhaseName.RUNNING : PhaseName.STANDBY, offset);
    }

    /** Runs rounds until five in a row change nothing, and resets the counters first. */
    void converge() {
        ownerChangeCount = 0;
        restoreCount = 0;
        int idleCount = 0;
        for (int round = 0; round < 1_000; round++) {
            List<Placement> plan = applyPlan();
            boolean isIdle = !advanceWorkers() && plan.isEmpty();
            idleCount = isIdle ? idleCount + 1 : 0;
            if (idleCount == 5) {
                return;
            }
        }
        throw new AssertionError("placement did not converge in 1,000 rounds");
    }

    List<Worker> listAvailable() {
        return workers.values().stream()
                .filter(worker -> worker.status == Status.AVAILABLE)
                .toList();
    }

    List<Integer> listTasks(Worker worker) {
        return IntStream.range(0, placements.length)
                .filter(i -> worker.id.equals(placements[i].owner()))
                .boxed()
                .toList();
    }

    double getLoad(Worker worker) {
        return listTasks(worker).stream()
                .mapToDouble(partition -> weights[partition])
                .sum();
    }

    long countLeaders(Worker worker) {
        return listTasks(worker).stream()
                .map(partition -> leaders[partition])
                .distinct()
                .count();
    }
}
