package dev.attest.worker;

import dev.attest.commit.CommitCycle;
import dev.attest.commit.Session;
import dev.attest.commit.SessionManager;
import dev.attest.log.LogReader;
import dev.attest.protocol.OwnershipContext;
import dev.attest.runtime.Loop;
import dev.attest.runtime.RandomIds;
import dev.attest.store.FeatureLevel;
import dev.attest.task.Task;
import dev.attest.task.TaskContext;
import dev.attest.task.TaskHost;
import dev.attest.task.WarmUp;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One processing thread: steps its tasks in turn and commits them in one session. */
final class TaskLoop extends Loop {
    private static final long OFFSET_PUBLISH_INTERVAL_MS = 1_000;
    /** Repairs a lost or expired copy of the offsets of idle tasks. */
    private static final long OFFSET_REPUBLISH_INTERVAL_MS = 15_000;

    private final TaskContext context;
    private final RandomGenerator random;
    private final BooleanSupplier isClosing;
    private final CommitCycle cycle;
    private final WarmUp warmUp;
    private final LogReader inputReader;
    private final LogReader changelogReader;
    private final Queue<HostedTask> arrivals = new ConcurrentLinkedQueue<>();
    private final List<HostedTask> tasks = new ArrayList<>();
    private final RestoreBudget restoreBudget = new RestoreBudget();
    private final SliceShares sliceShares = new SliceShares();
    private final BacklogQueue backlogQueue = new BacklogQueue();
    private Map<TopicPartition, Long> publishedOffsets = Map.of();
    private volatile long stalledSinceMs = Long.MAX_VALUE;
    private long nextPublishMs = Long.MIN_VALUE;
    private long nextRepublishMs = Long.MIN_VALUE;
    private int firstIndex;
    private @Nullable Session lastSession;

    TaskLoop(TaskContext context, RandomGenerator random, BooleanSupplier isClosing) {
        super(context.clock());
        this.context = context;
        this.random = random;
        this.isClosing = isClosing;
        warmUp = new WarmUp(context);
        inputReader = context.log().openReader(LogReader.Purpose.INPUT);
        changelogReader = context.log().openReader(LogReader.Purpose.CHANGELOG);
        SessionManager sessions = new SessionManager(context.log(), this, random, this::findFeatureLevel);
        cycle = new CommitCycle(sessions, inputReader, context.settings(), this, context.clock(), context.listener());
    }

    /** Returns null until the control topic has been read. */
    private @Nullable FeatureLevel findFeatureLevel() {
        return context.monitor().getRunnableAgreement() == null
                ? null
                : context.ownership().control().getFeatureLevel();
    }

    /** Thread-safe. */
    void addSlot(TaskSlot slot) {
        HostedTask hosted = new HostedTask(slot);
        slot.setHost(hosted);
        arrivals.add(hosted);
        wake();
    }

    /** Returns since when the loop has been in one step or unable to commit, or {@link Long#MAX_VALUE}. Thread-safe. */
    long getStalledSinceMs() {
        return stalledSinceMs;
    }

    @Override
    protected void runStep() {
        stalledSinceMs = Math.min(getNowMs(), cycle.getStalledSinceMs());
        for (HostedTask hosted = arrivals.poll(); hosted != null; hosted = arrivals.poll()) {
            tasks.add(hosted);
        }
        cycle.poll();
        stepTasks();
        pollCommitCycle();
        publishOffsets();
        if (cycle.getStalledSinceMs() < getNowMs() - context.settings().failureTimeoutMs() && !hasTaskToCommit()) {
            cycle.clearStall();
        }
        stalledSinceMs = cycle.getStalledSinceMs();
        if (isClosing.getAsBoolean() && tasks.stream().allMatch(hosted -> hosted.task.isClosed())) {
            cycle.close();
            inputReader.close();
            changelogReader.close();
            getTermination().complete(null);
        }
    }

    /** Starts with another task each time, so that none is always last for the shared budgets. */
    private void stepTasks() {
        restoreBudget.startStep(hasRunningTask(), updateTime());
        sliceShares.startStep();
        cycle.startStep();
        backlogQueue.startStep();
        // After the cycle has seen its fetch complete, so that this step processes all of that input.
        inputReader.deliverWakeups();
        changelogReader.deliverWakeups();
        boolean areAllDue = pollSharedEvent();
        boolean hasLeavingTask = false;
        int taskCount = tasks.size();
        int nextFirstIndex = -1;
        for (int count = 0; count < taskCount; count++) {
            int index = (firstIndex + count) % taskCount;
            HostedTask hosted = tasks.get(index);
            long startMs = getNowMs();
            if (!areAllDue && !hosted.isDue(startMs)) {
                continue;
            }
            restoreBudget.startTask(hosted.task.holdsClaim(), startMs);
            hasLeavingTask |= hosted.stepTask();
            boolean isExhausted = restoreBudget.finishTask(updateTime());
            if (nextFirstIndex < 0 && (isExhausted || cycle.isFull())) {
                nextFirstIndex = index + 1;
            }
            if (getNowMs() != startMs) {
                stalledSinceMs = Math.min(getNowMs(), cycle.getStalledSinceMs());
                pollCommitCycle();
                updateTime();
            }
        }
        firstIndex = nextFirstIndex < 0 ? firstIndex : nextFirstIndex;
        cycle.finishStep();
        if (hasLeavingTask) {
            tasks.removeIf(hosted -> handOver(hosted.slot));
        }
    }

    /** Returns whether there is an event that concerns all tasks and wakes none of them. */
    private boolean pollSharedEvent() {
        Session previousSession = lastSession;
        lastSession = cycle.getReadySession();
        return !Objects.equals(lastSession, previousSession)
                || isClosing.getAsBoolean()
                || context.monitor().getFault() != null;
    }

    private boolean hasRunningTask() {
        for (HostedTask hosted : tasks) {
            if (hosted.task.isRunning()) {
                return true;
            }
        }
        return false;
    }

    private boolean hasTaskToCommit() {
        OwnershipContext ownership = context.ownership();
        return tasks.stream()
                .map(hosted -> hosted.task)
                .anyMatch(task -> task.holdsClaim()
                        || ownership.control().getTask(task.getPartition()).isOwner(ownership.worker()));
    }

    private void pollCommitCycle() {
        if (cycle.poll()) {
            scheduleStep(0);
        }
    }

    private boolean handOver(TaskSlot slot) {
        TaskLoop target = slot.getTarget();
        if (equals(target) || isClosing.getAsBoolean() || !slot.getTask().detachFromHost()) {
            return false;
        }
        target.addSlot(slot);
        return true;
    }

    private void publishOffsets() {
        if (getNowMs() < nextPublishMs) {
            return;
        }
        nextPublishMs = getNowMs() + OFFSET_PUBLISH_INTERVAL_MS;
        Map<TopicPartition, Long> offsets = new HashMap<>();
        for (HostedTask hosted : tasks) {
            Task task = hosted.task;
            task.getCommittedPositions()
                    .forEach((topic, position) ->
                            offsets.put(new TopicPartition(topic, task.getPartition()), position.offset()));
        }
        if (!offsets.isEmpty() && (!offsets.equals(publishedOffsets) || getNowMs() >= nextRepublishMs)) {
            nextRepublishMs = getNowMs() + OFFSET_REPUBLISH_INTERVAL_MS;
            context.log().publishOffsets(offsets);
        }
        publishedOffsets = offsets;
    }

    /** One task's view of this loop. */
    private final class HostedTask extends TaskSchedule implements TaskHost {
        private final TaskSlot slot;
        private final Task task;

        HostedTask(TaskSlot slot) {
            super(TaskLoop.this);
            this.slot = slot;
            task = slot.getTask();
        }

        /** Returns whether the task belongs on another loop. */
        boolean stepTask() {
            startStep(tasks.size());
            boolean isLeaving = !TaskLoop.this.equals(slot.getTarget());
            task.step(this, isLeaving);
            if (!task.isEventDriven()) {
                joinNextStep();
            }
            if (task.holdsClaim() && !task.isRunning()) {
                // The first commit after an acquisition must not wait for a fetch.
                cycle.resumeFetches();
            }
            return isLeaving;
        }

        @Override
        public CommitCycle getCommitCycle() {
            return cycle;
        }

        @Override
        public WarmUp getWarmUp() {
            return warmUp;
        }

        @Override
        public LogReader getInputReader() {
            return inputReader;
        }

        @Override
        public LogReader getChangelogReader() {
            return changelogReader;
        }

        @Override
        public UUID createId() {
            return RandomIds.createId(random);
        }

        @Override
        public boolean hasRestoreBudget() {
            boolean isAvailable = restoreBudget.isAvailable(updateTime());
            if (!isAvailable) {
                scheduleStep(0);
            }
            return isAvailable;
        }

        @Override
        public void chargeRestoreBudget(long byteCount) {
            restoreBudget.charge(byteCount);
        }

        @Override
        public boolean mayProcess(int partition) {
            if (cycle.isFull()) {
                joinNextStep();
                return false;
            }
            boolean isWaiting = backlogQueue.isWaiting(partition);
            if (isWaiting) {
                scheduleStep(0);
            }
            return !isWaiting;
        }

        @Override
        public int recordProcessing(int partition, long inputLag) {
            restoreBudget.recordProcessing();
            cycle.recordProcessing();
            scheduleStep(0);
            return Math.max(sliceShares.countExtraSlices(inputLag), backlogQueue.countExtraSlices(partition, inputLag));
        }

        @Override
        public boolean isClosing() {
            return isClosing.getAsBoolean();
        }
    }
}
