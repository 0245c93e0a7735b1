package dev.attest.worker;

import dev.attest.control.TaskControl;
import dev.attest.control.WorkerId;
import dev.attest.task.PhaseName;
import dev.attest.task.Task;
import dev.attest.task.WorkerContext;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates a worker's tasks and spreads them over its loops: owned tasks evenly, and those with one changelog leader
 * together, so that a transaction touches few brokers. The control thread writes; reads are thread-safe.
 */
final class TaskDispatcher {
    private final WorkerContext context;
    private final List<TaskLoop> loops;
    private final Runnable onTransition;
    private final SortedMap<Integer, TaskSlot> slots = new ConcurrentSkipListMap<>();
    private final SortedSet<Integer> ownedPartitions = new TreeSet<>();

    TaskDispatcher(WorkerContext context, List<TaskLoop> loops, Runnable onTransition) {
        this.context = context;
        this.loops = loops;
        this.onTransition = onTransition;
    }

    Collection<TaskSlot> getSlots() {
        return slots.values();
    }

    @Nullable
    TaskSlot getSlot(int partition) {
        return slots.get(partition);
    }

    /** Also counts a task that runs here until its next owner claims it. */
    boolean ownsTasks() {
        return !ownedPartitions.isEmpty()
                || slots.values().stream().anyMatch(slot -> slot.getReport().phase() == PhaseName.RUNNING);
    }

    /** Creates the tasks of the copies on disk and of the placements read so far. */
    void start() {
        int taskCount = context.monitor().getChangelog().getPartitionCount();
        Stream.of(
                        context.directory().listPartitions(),
                        context.directory().listUnfinishedTransfers(),
                        context.directory().listPartitionsWithData())
                .flatMap(List::stream)
                .distinct()
                .filter(partition -> partition < taskCount)
                .forEach(partition -> createSlot(partition, loops.get(partition % loops.size())));
        IntStream.range(0, taskCount).forEach(this::updateTask);
    }

    /** Reacts to a change of the task's control records. */
    void updateTask(int partition) {
        TaskControl control = context.ownership().control().getTask(partition);
        WorkerId worker = context.ownership().worker();
        boolean isOwner = control.isOwner(worker);
        TaskSlot slot = slots.get(partition);
        if (isOwner && !ownedPartitions.contains(partition)) {
            TaskLoop loop = chooseLoop(partition, slot);
            slot = slot == null ? createSlot(partition, loop) : slot;
            slot.setTarget(loop);
            ownedPartitions.add(partition);
        } else if (slot == null && control.isStandby(worker)) {
            createSlot(partition, loops.get(slots.size() % loops.size()));
        } else if (slot != null) {
            slot.wakeHost();
        }
        if (!isOwner) {
            ownedPartitions.remove(partition);
        }
    }

    /** Moves one running task from the fullest loop to the emptiest, if they differ by two or more. */
    void balanceLoops() {
        Comparator<TaskLoop> byOwnedCount =
                Comparator.comparingLong(loop -> streamOwned(loop).count());
        TaskLoop fullest = Collections.max(loops, byOwnedCount);
        TaskLoop emptiest = Collections.min(loops, byOwnedCount);
        if (streamOwned(fullest).count() - streamOwned(emptiest).count() >= 2) {
            streamOwned(fullest)
                    .filter(slot -> slot.getTask().getReporter().getReport().phase() == PhaseName.RUNNING)
                    .findFirst()
                    .ifPresent(slot -> slot.setTarget(emptiest));
        }
    }

    private TaskLoop chooseLoop(int partition, @Nullable TaskSlot current) {
        if (loops.size() == 1) {
            return loops.get(0);
        }
        List<Integer> leaders = context.monitor().getChangelog().leaders();
        Predicate<TaskSlot> hasSameLeader =
                slot -> leaders.get(slot.getTask().getPartition()).equals(leaders.get(partition));
        return Collections.min(
                loops,
                Comparator.<TaskLoop>comparingLong(loop -> streamOwned(loop).count())
                        .thenComparing(loop -> streamOwned(loop).noneMatch(hasSameLeader))
                        .thenComparing(loop -> current == null || !loop.equals(current.getTarget())));
    }

    private Stream<TaskSlot> streamOwned(TaskLoop loop) {
        return ownedPartitions.stream()
                .map(partition -> Objects.requireNonNull(slots.get(partition)))
                .filter(slot -> loop.equals(slot.getTarget()));
    }

    private TaskSlot createSlot(int partition, TaskLoop loop) {
        TaskSlot slot = new TaskSlot(new Task(partition, context, onTransition), loop, context);
        slots.put(partition, slot);
        loop.addSlot(slot);
        return slot;
    }
}
