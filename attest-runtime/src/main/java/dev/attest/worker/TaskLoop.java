package dev.attest.worker;

import dev.attest.changelog.CommitMemory;
import dev.attest.commit.CommitCycle;
import dev.attest.commit.CoordinatorBalancer;
import dev.attest.commit.Session;
import dev.attest.commit.SessionManager;
import dev.attest.log.LogReader;
import dev.attest.log.PublishedOffset;
import dev.attest.protocol.OwnershipContext;
import dev.attest.runtime.Loop;
import dev.attest.runtime.RandomIds;
import dev.attest.store.TaskStore;
import dev.attest.task.Task;
import dev.attest.task.TaskHost;
import dev.attest.task.WarmUp;
import dev.attest.task.WorkerContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One processing thread: steps its tasks in turn and commits them in one session. */
final class TaskLoop extends Loop {
    private static final long OFFSET_PUBLISH_INTERVAL_MS = 1_000;

    /** All workers publish their offsets to one partition. */
    private static final long OFFSET_PUBLISH_MS_PER_WORKER = 5;
    /** Repairs a lost or expired copy of the offsets of idle tasks. */
    private static final long OFFSET_REPUBLISH_INTERVAL_MS = 15_000;

    /** The longest pause of background jobs for one step. */
    private static final long STEP_PAUSE_MS = 60;

    private final WorkerContext context;
    private final RandomGenerator random;
    private final BooleanSupplier isStopping;
    private final BooleanSupplier isClosing;
    private final CommitCycle cycle;
    private final CommitMemory ownerMemory;
    private final CommitMemory standbyMemory;
    private final WarmUp warmUp;
    private final JobPacer jobPacer;
    private final LogReader inputReader;
    private final LogReader changelogReader;
    private final Queue<HostedTask> arrivals = new ConcurrentLinkedQueue<>();
    private final List<HostedTask> tasks = new ArrayList<>();
    private final TaskScheduler scheduler;
    private Map<TopicPartition, PublishedOffset> publishedOffsets = Map.of();
    private volatile long stalledSinceMs = Long.MAX_VALUE;
    private long nextPublishMs = Long.MIN_VALUE;
    private long nextRepublishMs = Long.MIN_VALUE;
    private boolean hasLeavingTask;
    private @Nullable Session lastSession;

    TaskLoop(WorkerContext context, RandomGenerator random, BooleanSupplier isStopping, BooleanSupplier isClosing) {
        super(context.clock());
        this.context = context;
        this.random = random;
        this.isStopping = isStopping;
        this.isClosing = isClosing;
        warmUp = new WarmUp(context);
        inputReader = context.log().openReader(LogReader.Purpose.INPUT);
        changelogReader = context.log().openReader(LogReader.Purpose.CHANGELOG);
        SessionManager sessions = new SessionManager(
                context.log(),
                this,
                new CoordinatorBalancer(
                        this::findLeaderIdsBySession,
                        this::listTaskReplicas,
                        context.program().getTopics()::getTransactionalId,
                        random));
        ownerMemory = CommitMemory.createForOwners(context.directory()::isMemtableMemoryExhausted);
        standbyMemory = new CommitMemory(context.directory()::isMemtableMemoryExhausted);
        cycle = new CommitCycle(sessions, inputReader, context.settings(), this, context.clock(), context.listener());
        jobPacer = new JobPacer(context.directory().createJobPause(), getNowMs());
        scheduler = new TaskScheduler(this, this::updateTime, cycle::isFull);
    }

    /** Thread-safe. */
    void addSlot(TaskSlot slot) {
        HostedTask hosted = new HostedTask(slot);
        slot.setHost(hosted);
        arrivals.add(hosted);
        wake();
    }

    WarmUp getWarmUp() {
        return warmUp;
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
            scheduler.addEntry(hosted);
        }
        // A backlog or a restore needs the jobs' results, and its throughput matters more than one commit's latency.
        boolean pausesJobs = hasRunningTask() && !scheduler.hasBacklog();
        jobPacer.pauseJobs(pausesJobs ? STEP_PAUSE_MS : 0, getNowMs());
        cycle.poll();
        stepTasks();
        pollCommitCycle();
        if (pausesJobs) {
            jobPacer.pauseJobs(cycle.computeUrgentMs(), updateTime());
        }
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

    /** Returns the preferred leaders of the changelog partitions that each session has claimed. */
    private Map<UUID, Set<Integer>> findLeaderIdsBySession() {
        List<List<Integer>> replicas = context.monitor().getChangelog().replicas();
        Map<UUID, Set<Integer>> leaderIds = new HashMap<>();
        for (int partition = 0; partition < replicas.size(); partition++) {
            for (var claim : context.ownership().control().getTask(partition).claims()) {
                leaderIds
                        .computeIfAbsent(claim.value().sessionId(), unused -> new HashSet<>())
                        .add(replicas.get(partition).get(0));
            }
        }
        return leaderIds;
    }

    /** Returns the replicas of the changelog partitions that {@code sessionId} has claimed. */
    private List<List<Integer>> listTaskReplicas(UUID sessionId) {
        List<List<Integer>> replicas = context.monitor().getChangelog().replicas();
        return tasks.stream()
                .map(hosted -> hosted.task.getPartition())
                .filter(partition -> partition < replicas.size()
                        && context.ownership().control().getTask(partition).claims().stream()
                                .anyMatch(claim -> claim.value().sessionId().equals(sessionId)))
                .map(replicas::get)
                .toList();
    }

    private void stepTasks() {
        updateTime();
        cycle.startStep();
        // After the cycle has seen its fetch complete, so that this step processes all of that input.
        inputReader.deliverWakeups();
        changelogReader.deliverWakeups();
        hasLeavingTask = false;
        if (scheduler.runRound(pollSharedEvent(), hasRunningTask())) {
            cycle.recordProcessing();
        }
        cycle.finishStep();
        if (hasLeavingTask) {
            tasks.removeIf(this::handOver);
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

    /** A running task that waits for nothing has committed all its input. */
    private boolean hasTaskToCommit() {
        OwnershipContext ownership = context.ownership();
        return tasks.stream()
                .map(hosted -> hosted.task)
                .filter(task ->
                        !task.isRunning() || task.getReporter().getActivity().blocker() != null)
                .anyMatch(task -> task.holdsClaim()
                        || ownership.control().getTask(task.getPartition()).isOwner(ownership.worker()));
    }

    private void pollCommitCycle() {
        if (cycle.poll()) {
            scheduleStep(0);
        }
    }

    private boolean handOver(HostedTask hosted) {
        TaskSlot slot = hosted.slot;
        TaskLoop target = slot.getTarget();
        if (equals(target) || isClosing.getAsBoolean() || !slot.getTask().detachFromHost()) {
            return false;
        }
        scheduler.removeEntry(hosted);
        target.addSlot(slot);
        return true;
    }

    private void publishOffsets() {
        if (getNowMs() < nextPublishMs) {
            return;
        }
        nextPublishMs = getNowMs()
                + Math.max(
                        OFFSET_PUBLISH_INTERVAL_MS,
                        OFFSET_PUBLISH_MS_PER_WORKER
                                * context.ownership().control().getRoster().getMemberCount());
        Map<TopicPartition, PublishedOffset> offsets = new HashMap<>();
        for (HostedTask hosted : tasks) {
            offsets.putAll(hosted.task.createGroupOffsets());
        }
        if (!offsets.isEmpty() && (!offsets.equals(publishedOffsets) || getNowMs() >= nextRepublishMs)) {
            nextRepublishMs = getNowMs() + OFFSET_REPUBLISH_INTERVAL_MS;
            context.log().publishOffsets(offsets);
        }
        publishedOffsets = offsets;
    }

    /** One task's view of this loop. */
    private final class HostedTask extends TaskScheduler.Entry implements TaskHost {
        private final TaskSlot slot;
        private final Task task;

        HostedTask(TaskSlot slot) {
            super(scheduler);
            this.slot = slot;
            task = slot.getTask();
        }

        @Override
        void stepTask() {
            long startMs = getNowMs();
            boolean isLeaving = !TaskLoop.this.equals(slot.getTarget());
            hasLeavingTask |= isLeaving;
            if (!warmUp.replaceStep(task, this, isLeaving)) {
                task.step(this, isLeaving);
            }
            setArriving(task.isArriving());
            if (!task.isEventDriven()) {
                joinNextStep();
            }
            if (task.holdsClaim() && !task.isRunning() && !hasRunningTask()) {
                // No commit is due that would end a deferral. Beside running tasks, periodic fetches only cost CPU
                // time.
                cycle.resumeFetches();
            }
            if (updateTime() != startMs) {
                stalledSinceMs = Math.min(getNowMs(), cycle.getStalledSinceMs());
                pollCommitCycle();
                updateTime();
            }
        }

        @Override
        public CommitCycle getCommitCycle() {
            return cycle;
        }

        @Override
        public boolean pollWarmUp(TaskStore store) {
            return warmUp.offerCopy(task.getPartition(), store, this);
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
        public CommitMemory getCommitMemory() {
            return task.holdsClaim() ? ownerMemory : standbyMemory;
        }

        @Override
        public boolean hasRestoreBudget() {
            return requestRestore(task.holdsClaim());
        }

        @Override
        public void chargeRestoreBudget(long byteCount) {
            chargeBytes(byteCount);
        }

        @Override
        public boolean mayProcess(long inputLag) {
            return requestProcessing(inputLag);
        }

        @Override
        public void recordProcessing(long recordCount) {
            chargeRecords(recordCount);
            cycle.recordProcessing();
            TaskLoop.this.scheduleStep(0);
        }

        @Override
        public boolean isStopping() {
            return isStopping.getAsBoolean();
        }

        @Override
        public boolean isClosing() {
            return isClosing.getAsBoolean();
        }
    }
}
