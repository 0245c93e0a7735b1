package dev.attest.worker;

import dev.attest.audit.PartitionMonitor;
import dev.attest.audit.TruncationAudit;
import dev.attest.changelog.UnreadInputSearch;
import dev.attest.control.ControlNotifier;
import dev.attest.control.ControlReader;
import dev.attest.control.ControlRecord;
import dev.attest.control.Definition;
import dev.attest.control.LogMonitor;
import dev.attest.control.StageRemovalCheck;
import dev.attest.control.UpgradeCoordinator;
import dev.attest.control.UpgradeStatus;
import dev.attest.control.WorkerId;
import dev.attest.log.Log;
import dev.attest.membership.MembershipContext;
import dev.attest.membership.PeerAgent;
import dev.attest.membership.SpeedReport;
import dev.attest.membership.WorkerReport;
import dev.attest.placement.PlacementActor;
import dev.attest.program.Program;
import dev.attest.protocol.ClaimRemoval;
import dev.attest.protocol.Fencer;
import dev.attest.protocol.OwnershipContext;
import dev.attest.query.CommittedReader;
import dev.attest.query.QueryRouter;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Loop;
import dev.attest.runtime.RandomIds;
import dev.attest.runtime.WorkerSettings;
import dev.attest.snapshot.ContextWriter;
import dev.attest.snapshot.RestoreSignal;
import dev.attest.snapshot.RestoreWatch;
import dev.attest.snapshot.TakeoverWatch;
import dev.attest.task.CopyReport;
import dev.attest.task.DiskSpace;
import dev.attest.task.Resumption;
import dev.attest.task.SharedQueries;
import dev.attest.task.Task;
import dev.attest.task.TaskReporter;
import dev.attest.task.WorkerContext;
import dev.attest.transfer.TransferService;
import dev.attest.watermark.WatermarkExchange;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The control thread: reads the control topic, checks the log, sends heartbeats and directs the shutdown. */
final class ControlLoop extends Loop {
    private static final Logger LOGGER = LoggerFactory.getLogger(ControlLoop.class);
    private static final long CLOSE_TIMEOUT_MS = 10_000;
    private static final long BALANCE_INTERVAL_MS = 5_000;

    private final ControlReader control;
    private final ControlNotifier notifier;
    private final UpgradeCoordinator upgrades;
    private final ContextWriter contextWriter;
    private final ErasureCalls erasures;
    private final OlderWorkerCheck olderWorkers;
    private final WorkerContext context;
    private final RandomGenerator random;
    private final List<TaskLoop> taskLoops;
    private final TaskDispatcher dispatcher;
    private final SpeedMonitor speed;
    private final StallLog stallLog;
    private final QueryRouter queries;
    private final LostControlTail lostTail;
    private final RestoreWatch restoreWatch;
    private final TakeoverWatch takeoverWatch;
    private final SnapshotStoreNotice storeNotice;
    private final StageRemovalCheck stageRemoval;
    private final StageDrain drain;
    private volatile boolean isStopRequested;
    private volatile boolean isLeaving;
    private volatile boolean isHeld;
    private volatile boolean isClosing;
    private volatile boolean hasJoined;
    private volatile int tasksAwaitingAgreementCount;
    private volatile @Nullable PlacementActor placement;
    private @Nullable PeerAgent peerAgent;
    private @Nullable WatermarkExchange watermarks;
    private @Nullable CompletableFuture<?> exitAnnouncement;
    private long deadlineMs = Long.MAX_VALUE;
    private long nextBalanceMs = Long.MIN_VALUE;
    private long nextWatchMs = Long.MIN_VALUE;

    ControlLoop(WorkerSettings settings, Program program, WorkerEnvironment environment, CommittedReader tasks) {
        super(environment.clock());
        Log log = environment.log();
        TopicPartition controlPartition = program.getTopics().getControl();
        random = environment.random().split();
        control = new ControlReader(log, controlPartition, this);
        WorkerId worker = new WorkerId(environment.directory().getDirectoryId(), RandomIds.createId(random));
        notifier = new ControlNotifier(log, program.getTopics(), worker, control, this);
        OwnershipContext ownership = new OwnershipContext(worker, control, notifier.getWriter(), new Fencer(log));
        Definition definition = Definition.fromProgram(program);
        Supplier<UUID> nonces = () -> RandomIds.createId(random);
        olderWorkers = new OlderWorkerCheck(log, program.getTopics(), program.getMinFeatureLevel(), control, this);
        LogMonitor monitor = new LogMonitor(
                log,
                program,
                control,
                this,
                settings.logCheckIntervalMs(),
                new WorkerAdmission(
                                settings,
                                program,
                                environment.firstStart(),
                                environment.snapshots(),
                                environment.clock())
                        .createContext(
                                log,
                                worker,
                                nonces,
                                environment.directory()::listPartitions,
                                olderWorkers::poll,
                                this));
        stageRemoval = new StageRemovalCheck(
                control,
                () -> monitor.getChangelog().getPartitionCount(),
                stages -> new UnreadInputSearch(log, program.getTopics().getChangelog(), stages, this),
                claim -> ClaimRemoval.startWithFence(claim, ownership, this)::pollTombstone,
                this);

        contextWriter = new ContextWriter(environment.snapshots(), settings.applicationId(), control, monitor, this);
        upgrades = new UpgradeCoordinator(
                definition, ownership.writer(), control, this, nonces, stageRemoval, contextWriter::pollIntent);
        PartitionMonitor partitionMonitor = new PartitionMonitor(log, environment.clock()::getMonotonicMs);
        context = new WorkerContext(
                settings,
                program,
                log,
                environment.directory(),
                new DiskSpace(environment.directory(), environment.clock()),
                ownership,
                monitor,
                environment.clock(),
                environment.listener(),
                environment.peers(),
                new TransferService(environment.peers(), environment.transferSettings(), environment.clock()),
                new SharedQueries(log, program.getTopics(), monitor, environment.clock(), settings),
                partitionMonitor,
                new TruncationAudit(log, program.getTopics(), partitionMonitor, settings.truncationDelayMs()),
                environment.snapshots(),
                new Resumption(ownership, getNowMs() + settings.getHeartbeatTimeoutMs()),
                environment.firstStart().findExclusiveFormat(program.hasHeldInput()));
        taskLoops = Stream.generate(
                        () -> new TaskLoop(context, environment.random().split(), () -> isLeaving, () -> isClosing))
                .limit(settings.threadCount())
                .toList();
        speed = new SpeedMonitor(environment.speedProbe(), this);
        stallLog = new StallLog(settings.progressTimeoutMs());
        drain = new StageDrain(context, this);
        lostTail = new LostControlTail(control, context, nonces);
        restoreWatch = new RestoreWatch(environment.snapshots(), settings.applicationId());
        takeoverWatch = new TakeoverWatch(environment.snapshots(), settings.applicationId());
        storeNotice = new SnapshotStoreNotice(context);
        queries = new QueryRouter(context, tasks, this);
        erasures = new ErasureCalls(context, this, nonces);
        dispatcher = new TaskDispatcher(context, taskLoops, this::wake);
    }

    List<TaskLoop> getTaskLoops() {
        return taskLoops;
    }

    TaskDispatcher getDispatcher() {
        return dispatcher;
    }

    QueryRouter getQueries() {
        return queries;
    }

    CompletableFuture<Void> getRestartRequest() {
        return lostTail.getRestartRequest();
    }

    boolean isHeld() {
        return isHeld;
    }

    AbandonedCalls createAbandonedCalls() {
        return new AbandonedCalls(context, dispatcher, this);
    }

    WorkerId getWorkerId() {
        return context.ownership().worker();
    }

    void requestStop() {
        isStopRequested = true;
        wake();
    }

    WorkerStatus getStatus() {
        PlacementActor current = placement;
        return new WorkerStatus(
                getWorkerId(),
                hasJoined,
                context.resumption().isPending(),
                context.monitor().getFault(),
                context.clock().getMonotonicMs()
                        - taskLoops.stream().mapToLong(Loop::getNowMs).reduce(getNowMs(), Math::min),
                createReport(isStopRequested),
                current == null ? -1 : current.getUnprotectedTaskCount(),
                context.log().getTraffic(),
                tasksAwaitingAgreementCount);
    }

    private WorkerReport createReport(boolean refusesTasks) {
        long nowMs = context.clock().getMonotonicMs();
        long stalledSinceMs = nowMs - computeFailedCheckStallMs(nowMs);
        List<CopyReport> copies = new ArrayList<>();
        for (TaskSlot slot : dispatcher.getSlots()) {
            TaskReporter reporter = slot.getTask().getReporter();
            stalledSinceMs = Math.min(stalledSinceMs, reporter.getWaitingSinceMs());
            if (!reporter.isDeleted()) {
                copies.add(slot.getReport());
            }
        }
        for (TaskLoop loop : taskLoops) {
            stalledSinceMs = Math.min(stalledSinceMs, loop.getStalledSinceMs());
        }
        return new WorkerReport(nowMs - stalledSinceMs, refusesTasks, copies, speed.getReport());
    }

    /**
     * A failed check on Kafka counts as a stall, so the tasks move only if most other workers pass it. The stall stays
     * below the progress timeout until each of them has had time to run the check too.
     */
    private long computeFailedCheckStallMs(long nowMs) {
        long failedMs = nowMs - Math.min(nowMs, context.monitor().getFaultSinceMs());
        long timeoutMs = context.settings().progressTimeoutMs();
        return failedMs > context.settings().logCheckIntervalMs() + timeoutMs
                ? failedMs
                : Math.min(failedMs, timeoutMs - 1);
    }

    @Override
    protected void runStep() {
        scheduleStep(Clock.computeNextTickMs(getNowMs(), MAX_DELAY_MS) - getNowMs());
        control.poll(partition -> {
            if (hasJoined
                    && !isClosing
                    && partition < context.monitor().getChangelog().getPartitionCount()) {
                dispatcher.updateTask(partition);
            }
        });
        if (context.monitor().poll()) {
            dispatcher.getSlots().forEach(TaskSlot::wakeHost);
        }
        isLeaving = isStopRequested
                && drain.poll(() -> placement == null ? Long.MIN_VALUE : placement.pollHandoverProgressMs());
        if (placement == null && !isLeaving && context.monitor().isStarted()) {
            placement = joinApplication();
        }
        if (getNowMs() >= nextWatchMs) {
            nextWatchMs = Clock.computeNextTickMs(getNowMs(), ProgressWatch.UPDATE_INTERVAL_MS);
            watchProgress();
        }
        speed.poll(placement != null && placement.isSpeedRequested());
        if (placement != null && exitAnnouncement == null) {
            lostTail.poll(this);
            context.truncationAudit().poll(context.monitor().getDescription(), control.getFeatureLevel(), this);
            if (context.resumption().isPending()) {
                pollResumption();
            }
            if (peerAgent != null
                    && !context.resumption().isPending()
                    && context.monitor().getFault() == null) {
                peerAgent.poll(placement::listLiveWorkers);
            }
            scheduleStep(placement.step());
            Objects.requireNonNull(watermarks).exchangeMessages(placement.isCoordinator());
            context.queries().getMajorityClock().setOffsetMs(placement.getMajorityOffsetMs());
            notifier.poll(placement.getWorkerCount(), context.monitor().getDescription());
            if (context.monitor().getFault() == null) {
                upgrades.poll(placement::listLiveWorkers);
                erasures.poll();
                if (placement.isCoordinator()) {
                    contextWriter.pollAgreement();
                    erasures.removeExpiredRequests();
                }
            }
        }
        pollRestoreSignal();
        pollTakeover();
        if (hasJoined && !isLeaving && context.monitor().getFault() == null) {
            storeNotice.publishStore(getNowMs());
        }
        tasksAwaitingAgreementCount = countTasksAwaitingAgreement();
        queries.poll();
        if (isLeaving) {
            advanceShutdown();
        } else if (taskLoops.size() > 1 && hasReached(nextBalanceMs)) {
            nextBalanceMs = getNowMs() + BALANCE_INTERVAL_MS;
            dispatcher.balanceLoops();
        }
    }

    private void pollResumption() {
        boolean mayRunTasks = !isStopRequested
                && context.monitor().getFault() == null
                && !context.monitor().isAwaitingAgreement();
        List<Task> tasks = mayRunTasks
                ? dispatcher.getSlots().stream().map(TaskSlot::getTask).toList()
                : List.of();
        if (context.resumption().pollEnd(tasks, getNowMs())) {
            dispatcher.getSlots().forEach(TaskSlot::wakeHost);
        }
    }

    ErasureCalls getErasures() {
        return erasures;
    }

    private void watchProgress() {
        long longestWaitMs = 0;
        List<CopyReport> copies = new ArrayList<>();
        for (TaskSlot slot : dispatcher.getSlots()) {
            slot.watchProgress(speed.findBottleneck(), getNowMs());
            longestWaitMs = Math.max(longestWaitMs, slot.getWaitMs());
            copies.add(slot.getReport());
        }
        stallLog.logChanges(copies, getNowMs());
        speed.recordLoad(copies, longestWaitMs);
        context.transfers().getThrottle().startPeriod(longestWaitMs >= SpeedReport.MIN_SUSPECT_WAIT_MS);
    }

    /** Only a new worker creates lost topics, and runs under their new identity. */
    private void pollRestoreSignal() {
        if (context.monitor().getFault() == null || isStopRequested) {
            restoreWatch.reset();
            return;
        }
        RestoreSignal signal = restoreWatch.pollNewSignal(this);
        if (signal != null && !getRestartRequest().isDone()) {
            LOGGER.warn("This worker restarts, as 'attest restore' requests");
            isHeld = signal.isHold();
            getRestartRequest().complete(null);
        }
    }

    /** Halts this worker's tasks after a failover to another cluster. The next read repeats a failed append. */
    private void pollTakeover() {
        String reason = hasJoined && context.monitor().getFault() == null
                ? takeoverWatch.pollTakeover(context.monitor().getChangelog().id(), this)
                : null;
        for (int task = 0;
                reason != null && task < context.monitor().getChangelog().getPartitionCount();
                task++) {
            if (control.getTask(task).isOwner(getWorkerId())
                    && control.getTask(task).halt() == null) {
                var unused = context.ownership().writer().append(new ControlRecord.Halt(task, reason));
            }
        }
    }

    /** These tasks have no owner that could report their stall. Only the coordinator knows the live workers. */
    private int countTasksAwaitingAgreement() {
        if (placement == null || isLeaving || !context.monitor().isAwaitingAgreement()) {
            return 0;
        }
        var liveWorkers = placement.listLiveWorkers();
        boolean areAllAwaiting = liveWorkers != null
                && !liveWorkers.isEmpty()
                && liveWorkers.stream().allMatch(worker -> UpgradeStatus.isAwaitingAgreement(control, worker));
        return areAllAwaiting ? context.monitor().getChangelog().getPartitionCount() : 0;
    }

    private PlacementActor joinApplication() {
        LogMonitor monitor = context.monitor();
        int taskCount = monitor.getChangelog().getPartitionCount();
        dispatcher.start();
        olderWorkers.close();
        hasJoined = true;
        LOGGER.info(
                "Worker {} joins application '{}' of {} tasks, with {} local copies",
                getWorkerId(),
                context.settings().applicationId(),
                taskCount,
                dispatcher.getSlots().size());
        boolean needsState =
                dispatcher.getSlots().isEmpty() && control.getTask(0).placement() != null;
        MembershipContext membership = new MembershipContext(
                context.ownership(),
                context.settings(),
                context.program().getTopics(),
                taskCount,
                context.log(),
                () -> createReport(isLeaving || monitor.isAwaitingAgreement()),
                monitor::getDescription,
                context.clock(),
                random,
                this,
                context.peers());
        peerAgent = new PeerAgent(membership, needsState);
        watermarks = new WatermarkExchange(
                new WatermarkExchange.Context(
                        getWorkerId(),
                        control,
                        context.log(),
                        membership.topics(),
                        taskCount,
                        monitor::getDescription,
                        random,
                        this),
                context.queries().getMailbox());
        return new PlacementActor(membership, watermarks::readReports);
    }

    /** Waits for the coordinator to move the tasks, closes the copies, and announces the exit, each with a timeout. */
    private void advanceShutdown() {
        if (!isClosing) {
            deadlineMs = placement == null ? getNowMs() : placement.pollHandoverDeadlineMs();
            if (dispatcher.ownsTasks() && context.monitor().getFault() == null && !hasReached(deadlineMs)) {
                return;
            }
            isClosing = true;
            deadlineMs = getNowMs() + CLOSE_TIMEOUT_MS;
            for (TaskLoop loop : taskLoops) {
                var unused = watch(loop.getTermination());
                loop.wake();
            }
        }
        boolean isLate = hasReached(deadlineMs);
        if (exitAnnouncement == null
                && (isLate
                        || taskLoops.stream()
                                .allMatch(loop -> loop.getTermination().isDone()))) {
            exitAnnouncement =
                    watch(placement == null ? CompletableFuture.completedFuture(null) : placement.announceExit());
        }
        if (exitAnnouncement != null && (isLate || exitAnnouncement.isDone())) {
            if (placement != null) {
                placement.close();
                Objects.requireNonNull(watermarks).close();
            }
            context.monitor().close();
            olderWorkers.close();
            stageRemoval.close();
            notifier.close();
            control.close();
            getTermination().complete(null);
        }
    }
}
