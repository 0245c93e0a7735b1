package dev.attest.placement.plan;

import dev.attest.control.ControlRecord.Placement;
import dev.attest.control.Logged;
import dev.attest.control.WorkerId;
import dev.attest.task.CopyReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The mutable placement that the planner's stages edit. */
final class Draft {
    /** The workers and tasks that one stage may visit in one plan, which runs between the coordinator's heartbeats. */
    static final int MAX_VISIT_COUNT = 64_000;

    final ClusterState state;
    final List<DraftTask> tasks = new ArrayList<>();

    /** The workers that accept tasks. */
    final List<DraftWorker> candidates = new ArrayList<>();

    private final Map<WorkerId, DraftWorker> workers = new LinkedHashMap<>();
    private final Map<UUID, DraftWorker> candidatesByDirectory = new HashMap<>();
    private final SortedMap<Integer, LeaderGroup> groupsByLeader = new TreeMap<>();
    private final boolean hasZones;
    private final double tasksPerThread;

    Draft(ClusterState state) {
        this.state = state;
        for (TaskState task : state.tasks()) {
            tasks.add(new DraftTask(
                    tasks.size(), task, groupsByLeader.computeIfAbsent(task.leader(), leader -> new LeaderGroup())));
        }
        state.members().forEach(this::addWorker);
        tasks.forEach(this::loadPlacement);
        hasZones = candidates.stream().anyMatch(worker -> !worker.sharesZone(candidates.get(0)));
        int threadCount = candidates.stream()
                .mapToInt(worker -> worker.member.threadCount())
                .sum();
        tasksPerThread = (double) tasks.size() / Math.max(1, threadCount);
    }

    private void addWorker(Member member) {
        DraftWorker worker = new DraftWorker(member);
        workers.put(member.id(), worker);
        if (member.status().acceptsTasks()) {
            candidates.add(worker);
            candidatesByDirectory.put(member.id().directoryId(), worker);
        }
        for (CopyReport copy : member.copies().values()) {
            if (copy.partition() < tasks.size()) {
                tasks.get(copy.partition()).addCopy(worker, copy);
            }
        }
    }

    private void loadPlacement(DraftTask task) {
        Logged<Placement> placement = task.state.control().placement();
        if (placement == null) {
            return;
        }
        WorkerId owner = placement.value().owner();
        task.setOwner(owner == null ? null : getWorker(owner));
        for (WorkerId standby : placement.value().standbys()) {
            task.addStandby(findSuccessor(getWorker(standby)));
        }
        Move move = task.state.move();
        DraftWorker target = move == null ? null : workers.get(move.target());
        if (move != null && target != null && task.standbys.contains(target) && target.canRun(task)) {
            WorkerId replaced = move.replacedStandby();
            if (replaced == null || workers.containsKey(replaced)) {
                task.startMove(target, replaced == null ? null : getWorker(replaced));
                task.deferralCount = move.deferralCount();
            }
        }
    }

    DraftWorker getWorker(WorkerId id) {
        return Objects.requireNonNull(workers.get(id), "a control record names a worker that is not a member");
    }

    /** Returns the process that now runs on the directory of {@code worker} if that is dead, else {@code worker}. */
    DraftWorker findSuccessor(DraftWorker worker) {
        return worker.getStatus().isDead()
                ? candidatesByDirectory.getOrDefault(worker.member.id().directoryId(), worker)
                : worker;
    }

    boolean hasMember(Member.Status status) {
        return state.members().stream().anyMatch(member -> member.status() == status);
    }

    /** Returns the process on the directory that lost {@code task} through a failure or a shutdown. */
    @Nullable
    DraftWorker findFormerOwner(DraftTask task) {
        return candidatesByDirectory.get(task.state.formerDirectoryId());
    }

    Collection<LeaderGroup> getGroups() {
        return groupsByLeader.values();
    }

    boolean hasZones() {
        return hasZones;
    }

    /** Returns how many tasks {@code worker} would own if all were spread evenly by count. */
    double getTaskShare(DraftWorker worker) {
        return tasksPerThread * worker.member.threadCount();
    }

    double getStandbyShare(DraftWorker worker) {
        return getTaskShare(worker) * state.standbyCount();
    }

    boolean isStarting() {
        return state.start() == ClusterState.Start.AWAITING_OWNERS
                || state.start() == ClusterState.Start.AWAITING_DISKS;
    }

    /** Returns the tasks, starting at an index that differs from plan to plan. */
    List<DraftTask> listRotatedTasks() {
        List<DraftTask> rotated = new ArrayList<>(tasks);
        Collections.rotate(rotated, new SplittableRandom(state.sequence()).nextInt(tasks.size()));
        return rotated;
    }

    /** Returns the workers that take part in balancing. */
    List<DraftWorker> listAvailable() {
        return candidates.stream()
                .filter(worker -> worker.getStatus() == Member.Status.AVAILABLE)
                .toList();
    }

    /** Returns whether a worker is about to leave or return. */
    boolean isWorkerAway() {
        return hasMember(Member.Status.ABSENT) || hasMember(Member.Status.LEAVING);
    }

    Plan toPlan() {
        List<Placement> ownerChanges = new ArrayList<>();
        List<Placement> otherChanges = new ArrayList<>();
        SortedMap<Integer, Move> moves = new TreeMap<>();
        for (DraftTask task : tasks) {
            Logged<Placement> logged = task.state.control().placement();
            Placement current =
                    logged == null ? new Placement(task.partition, null, List.of(), List.of()) : logged.value();
            Placement next = new Placement(
                    task.partition,
                    task.owner == null ? null : task.owner.member.id(),
                    task.standbys.stream().map(worker -> worker.member.id()).toList(),
                    ClaimRevoker.listRevokedClaims(this, task, current));
            if (!Objects.equals(next.owner(), current.owner())) {
                ownerChanges.add(next);
            } else if (!next.standbys().equals(current.standbys())
                    || !current.revokedClaims().containsAll(next.revokedClaims())) {
                otherChanges.add(next);
            }
            if (task.target != null) {
                DraftWorker replaced = task.replacedStandby;
                moves.put(
                        task.partition,
                        new Move(
                                task.target.member.id(),
                                replaced == null ? null : replaced.member.id(),
                                task.deferralCount));
            }
        }
        ownerChanges.addAll(otherChanges);
        return new Plan(ownerChanges, moves);
    }
}
