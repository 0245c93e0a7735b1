package dev.attest.task;

import dev.attest.control.ControlRecord.Placement;
import dev.attest.control.Logged;
import dev.attest.control.TaskControl;
import dev.attest.control.WorkerId;
import dev.attest.protocol.OwnershipContext;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The time in which a new process resumes the tasks that its directory owns. Their stall is CPU time in code that is not
 * compiled yet, so its other copies and the peer network wait for its end ({@code journal/restart-order.md}). The control
 * thread polls it; {@link #isPending} is thread-safe.
 */
public final class Resumption {
    /** Restarts whenever another task runs, because a slow machine needs the priority most. */
    private static final long TIMEOUT_MS = 15_000;

    /** For each task. Two processes with copies of one directory would otherwise replace each other's placements. */
    private static final int MAX_REPLACEMENT_COUNT = 2;

    private final OwnershipContext ownership;
    private final long replacementMs;

    /** By partition, the offsets of the placements that this process has replaced. */
    private final Map<Integer, Set<Long>> replacedOffsets = new HashMap<>();

    private volatile boolean isPending = true;
    private long deadlineMs;
    private long maxRunningCount = -1;

    /** By {@code replacementMs}, a coordinator that was running would have moved the tasks of the previous process. */
    public Resumption(OwnershipContext ownership, long replacementMs) {
        this.ownership = ownership;
        this.replacementMs = replacementMs;
    }

    public boolean isPending() {
        return isPending;
    }

    /** Ends the resumption, and returns true, if none of {@code tasks} is resuming. */
    public boolean pollEnd(List<Task> tasks, long nowMs) {
        if (nowMs >= replacementMs) {
            tasks.forEach(task -> replacePredecessor(task.getPartition()));
        }
        long runningCount = tasks.stream()
                .filter(task -> task.getReporter().getReport().phase() == PhaseName.RUNNING)
                .count();
        if (runningCount > maxRunningCount) {
            maxRunningCount = runningCount;
            deadlineMs = nowMs + TIMEOUT_MS;
        }
        isPending = isPending && nowMs < deadlineMs && tasks.stream().anyMatch(this::isResuming);
        return !isPending;
    }

    /**
     * Places the task on this process if its owner or next owner is an earlier process of this directory. The coordinator
     * would do the same, but after a restart of all workers it is busy with its own start. Its next placement corrects a
     * conflict. One that it has computed before it knew this process is replaced again.
     */
    private void replacePredecessor(int partition) {
        TaskControl control = ownership.control().getTask(partition);
        WorkerId worker = ownership.worker();
        Placement current = findPlacement(control);
        WorkerId owner = findNextOwner(current);
        if (current == null || owner == null || owner.equals(worker) || !owner.hasSameDirectory(worker)) {
            return;
        }
        Set<Long> offsets = replacedOffsets.computeIfAbsent(partition, absent -> new HashSet<>());
        if (offsets.size() == MAX_REPLACEMENT_COUNT
                || !offsets.add(Objects.requireNonNull(control.placement()).offset())) {
            return;
        }
        List<Long> revokedClaims = control.claims().stream()
                .filter(claim -> claim.value().worker().hasSameDirectory(worker)
                        || current.revokedClaims().contains(claim.offset()))
                .map(Logged::offset)
                .toList();
        List<WorkerId> standbys = current.standbys().stream()
                .filter(standby -> !standby.hasSameDirectory(worker))
                .toList();
        var unused = ownership
                .writer()
                .append(new Placement(partition, worker, standbys, revokedClaims, current.target()))
                .thenRun(ownership.control()::expediteReads);
    }

    private boolean isResuming(Task task) {
        CopyReport report = task.getReporter().getReport();
        WorkerId owner = findNextOwner(findPlacement(ownership.control().getTask(task.getPartition())));
        return owner != null
                && owner.hasSameDirectory(ownership.worker())
                && report.changelogOffset() >= 0
                && !report.isRebuilding()
                && report.phase() != PhaseName.HALTED
                && (report.phase() != PhaseName.RUNNING || task.getReporter().isRecovering());
    }

    private static @Nullable Placement findPlacement(TaskControl control) {
        return control.placement() == null ? null : control.placement().value();
    }

    /** After a stop of all workers, a task has no owner, and its first standby gets it. */
    private static @Nullable WorkerId findNextOwner(@Nullable Placement placement) {
        if (placement == null) {
            return null;
        }
        return placement.owner() != null || placement.standbys().isEmpty()
                ? placement.owner()
                : placement.standbys().get(0);
    }
}
