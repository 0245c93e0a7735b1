package dev.attest.commit;

import dev.attest.log.LogReader;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Scheduling;
import dev.attest.runtime.Stall;
import dev.attest.runtime.WorkerSettings;
import dev.attest.store.SweepBudget;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one thread fetches its input and when it seals a transaction ({@code journal/commit-cycle.md}). Safety
 * depends on none of these decisions.
 */
public final class CommitCycle implements AutoCloseable {
    /** When Kafka is slow, input that arrives during the wait for it still joins the commit, for at most this time. */
    static final long MAX_WRITER_WAIT_MS = 500;

    /**
     * Congestion control: more frequent commits can only lengthen the marker queues, in which every result and every fence waits. So
     * the period is at least this multiple of the delay there ({@code journal/coordinator-balance.md}).
     */
    static final int PERIOD_PER_QUEUE_DELAY = 4;

    static final long MAX_PACED_PERIOD_MS = 600;

    /** Above this delay a session has one transaction at a time in the queues, which bounds them at any period. */
    static final long SATURATED_QUEUE_DELAY_MS = 100;

    /** A commit that starts this long after its time, or half an interval if that is less, without its processing, has waited for its producer. */
    private static final long LATE_COMMIT_MS = 15;

    /** The wait for a deferred fetch and its processing ends after this time, or after one interval if that is more. */
    private static final long MIN_INPUT_TIMEOUT_MS = 50;

    /** After a seal, the producer's thread encodes and sends the batches in about this time. */
    private static final long SEND_PAUSE_MS = 8;

    private static final long MIN_BUSY_PROCESSING_MS = 5;

    /** An acquisition that takes longer does not wait for the core. */
    private static final long MAX_ACQUISITION_PAUSE_MS = 400;

    /** Bounds the transactions that separated tasks add. */
    static final long MIN_SEPARATED_PERIOD_MS = 200;

    /** The states follow each other in this order. A seal starts the next cycle in one of them. */
    private enum State {
        /** After a late commit: the fetch waits for the next producer, so that slow brokers get fewer requests. */
        AWAITING_WRITER,
        /** The cycle's only fetch is scheduled for the commit's time, or is in flight. */
        FETCHING,
        /** Until a step in which no task has processed input. */
        PROCESSING,
        /** Fetches are periodic, until the commit is due, a task has staged work and the next producer is ready. */
        SEALING
    }

    private final SessionManager sessions;
    private final LogReader inputReader;
    private final Scheduling scheduling;
    private final Clock clock;
    private final long intervalMs;
    private final CommitTrace trace;
    private final Committer committer;
    private final FetchPolicy fetchPolicy;
    private final Arrivals arrivals = new Arrivals();
    private State state = State.SEALING;
    private CompletableFuture<?> fetch = CompletableFuture.completedFuture(null);
    private boolean isDeferred;
    private boolean hasProcessedInStep;
    private long lastSealMs;
    private long commitAtMs;
    private long separatedCommitAtMs = Long.MIN_VALUE;
    private long writerDeadlineMs;
    private long fetchAtMs;
    private long fetchEndMs;
    private long sendEndMs = Long.MIN_VALUE;
    private long acquisitionEndMs = Long.MIN_VALUE;
    private long processingEndMs;
    private long stepStartMs;
    private long processingMs;

    /** The start of the current series of steps that have processed input. */
    private long busySinceMs = Long.MAX_VALUE;

    public CommitCycle(
            SessionManager sessions,
            LogReader inputReader,
            WorkerSettings settings,
            Scheduling scheduling,
            Clock clock,
            CommitListener listener) {
        this.sessions = sessions;
        this.inputReader = inputReader;
        this.scheduling = scheduling;
        this.clock = clock;
        intervalMs = settings.commitIntervalMs();
        trace = new CommitTrace(clock, listener);
        committer = new Committer(sessions, settings, scheduling, clock, listener, trace);
        fetchPolicy = new FetchPolicy(intervalMs);
        lastSealMs = scheduling.getNowMs();
        commitAtMs = lastSealMs;
        writerDeadlineMs = lastSealMs;
        fetchAtMs = lastSealMs;
    }

    /** Returns the current session if a claim may name it, or null. */
    public @Nullable Session getReadySession() {
        return sessions.getReadySession();
    }

    /** Enlists a task of the current session in the next transaction. */
    public void enlist(Participant task, long addedBytes) {
        if (committer.getStagedTasks().isEmpty()) {
            processingEndMs = scheduling.getNowMs();
        }
        committer.enlist(task, addedBytes);
    }

    /** Returns the budget that is renewed before the tasks of each transaction seal. */
    public SweepBudget getSweepBudget() {
        return committer.getSweepBudget();
    }

    /** Returns whether tasks must stop staging until the next transaction has started. */
    public boolean isFull() {
        return committer.isFull();
    }

    /** Returns whether {@code task} must stop staging, so that a slow broker's tasks leave room for the others. */
    public boolean isFullFor(Participant task) {
        return committer.isFullForSeparatedTasks() && committer.getSlowTasks().isSeparated(task);
    }

    /** Notes that the acquisition of a task has begun. */
    public void expectTask(int partition) {
        arrivals.startAcquisition(partition, scheduling.getNowMs());
        acquisitionEndMs = scheduling.getNowMs() + MAX_ACQUISITION_PAUSE_MS;
        sessions.recordAcquisition();
        Session session = getReadySession();
        if (session != null && !committer.getSlowTasks().hasSeparatedTask()) {
            session.getProducers().getSpareWriter().expectCommit(partition);
        }
    }

    /** Completes once no transaction without records can add a marker to the partitions of a task that has left. */
    public CompletableFuture<?> endIdleTransactions() {
        Session session = getReadySession();
        return session == null ? CompletableFuture.completedFuture(null) : session.endIdleTransactions();
    }

    /** Commits the input that waited for the acquisition of {@code task}, without waiting for the other tasks. */
    public void markCaughtUp(int partition, Participant task) {
        arrivals.finishAcquisition(partition, scheduling.getNowMs());
        if (committer.getStagedTasks().contains(task)
                && !committer.getSlowTasks().isSeparated(task)) {
            arrivals.addTask(task, scheduling.getNowMs());
        }
    }

    /** Starts the next transaction without waiting for the commit interval. */
    public void requestCommit() {
        commitAtMs = Math.min(commitAtMs, scheduling.getNowMs());
        separatedCommitAtMs = Math.min(separatedCommitAtMs, commitAtMs);
        writerDeadlineMs = commitAtMs;
        resumeFetches();
    }

    /** Fetches the deferred input now, and returns to periodic fetches for the next commits. */
    public void resumeFetches() {
        fetchPolicy.suspendDeferral();
        fetchNow();
    }

    /** Fetches the input that waits for the next commit, and returns whether the tasks have processed it. */
    public boolean pollDeferredInput() {
        resumeFetches();
        return pollInput();
    }

    /** Returns the start of the oldest commit attempt since the last success or progress, or {@link Long#MAX_VALUE}. */
    public long getStalledSinceMs() {
        return committer.getStalledSinceMs();
    }

    /** Returns why the thread's work is not committed yet, or null if it has a session and no commit is pending. */
    public @Nullable Stall getStall(long nowMs) {
        return committer.getStall(nowMs);
    }

    /** Returns whether a quota ended the last session, and no transaction has committed since. */
    public boolean wasSessionEndedByQuota() {
        return committer.wasSessionEndedByQuota();
    }

    /** Ends the stall of a thread that has lost all its tasks, and so has no commit that could end it. */
    public void clearStall() {
        committer.clearStall();
    }

    /** Returns for how long results wait for this worker's other threads: those of a commit or of an acquisition. */
    public long computeUrgentMs() {
        long nowMs = scheduling.getNowMs();
        long endMs = arrivals.isEmpty() ? sendEndMs : Math.max(sendEndMs, acquisitionEndMs);
        return Math.max(nowMs, endMs) - nowMs;
    }

    /** Returns whether the input of the next commit has already taken a twentieth of the default interval. */
    public boolean isBusy() {
        return processingMs >= MIN_BUSY_PROCESSING_MS;
    }

    /** Precedes a step of all tasks. */
    public void startStep() {
        stepStartMs = scheduling.getNowMs();
        hasProcessedInStep = false;
        if (isFetchPending() && fetch.isDone()) {
            state = State.PROCESSING;
            fetchEndMs = stepStartMs;
        }
    }

    /** Notes that a task has processed input in this step. */
    public void recordProcessing() {
        hasProcessedInStep = true;
    }

    public void finishStep() {
        busySinceMs = hasProcessedInStep ? Math.min(busySinceMs, stepStartMs) : Long.MAX_VALUE;
        if (hasProcessedInStep) {
            processingMs += scheduling.getNowMs() - stepStartMs;
        } else if (state == State.PROCESSING) {
            finishInput();
            if (!fetchPolicy.permitsDeferral()) {
                // A task may wait in pollDeferredInput.
                scheduling.scheduleStep(0);
            }
        }
    }

    /** Finishes and starts transactions, or replaces the session. Returns whether tasks need another step. */
    public boolean poll() {
        boolean needsStep = committer.poll();
        inputReader.setMinFetchIntervalMs(FetchPolicy.computeFetchIntervalMs(
                committer.hasRegularTransaction() ? scheduling.getNowMs() - lastSealMs : 0));
        Session session = getReadySession();
        if (session == null) {
            arrivals.getTasks().clear();
            fetchNow();
            return needsStep;
        }
        for (TearRepair repair = session.takeRepair(); repair != null; repair = session.takeRepair()) {
            enlist(repair, 0);
            requestCommit();
        }
        needsStep |= !arrivals.getTasks().isEmpty() && sealArrivals(session);
        needsStep |= committer.getSlowTasks().hasSeparatedTask() && sealSeparatedTasks(session);
        if (committer.hasRegularTransaction()) {
            return needsStep;
        }
        if (state == State.AWAITING_WRITER && (isFull() || isWriterReady(session))) {
            fetchNow();
        }
        if (!committer.getStagedTasks().isEmpty() && (isFull() || (isWriterReady(session) && pollInput()))) {
            needsStep |= sealStagedTasks(session);
        }
        return needsStep;
    }

    /** Uses the spare producer, or else makes the next regular commit due. Returns whether it has sealed. */
    private boolean sealArrivals(Session session) {
        List<Participant> tasks = committer.selectSealable(arrivals.getTasks());
        if (tasks.isEmpty() || !scheduling.hasReached(arrivals.getDeadlineMs(committer.getLastLatencyMs()))) {
            return false;
        }
        if (!committer.pollSpareWriter()) {
            commitAtMs = Math.min(commitAtMs, scheduling.getNowMs());
            resumeFetches();
            return false;
        }
        tasks.forEach(arrivals.getTasks()::remove);
        committer.startTransaction(tasks, session, /* isSpare= */ true, /* writerWaitMs= */ 0);
        sendEndMs = clock.getMonotonicMs() + SEND_PAUSE_MS;
        return true;
    }

    /** Uses the spare producer, and returns whether it has sealed. A rotation needs a moment without any transaction. */
    private boolean sealSeparatedTasks(Session session) {
        if (committer.hasSpareTransaction()
                || session.getRotation().isConfirmed()
                || !(committer.isFullForSeparatedTasks() || isFull() || isSpareWriterReady(session))) {
            return false;
        }
        List<Participant> tasks = committer.selectSealable(committer.getStagedTasks());
        tasks.removeIf(task -> !committer.getSlowTasks().isSeparated(task));
        if (tasks.isEmpty()) {
            return false;
        }
        separatedCommitAtMs = scheduling.getNowMs() + Math.max(intervalMs, MIN_SEPARATED_PERIOD_MS);
        tasks.forEach(arrivals.getTasks()::remove);
        committer.startTransaction(tasks, session, /* isSpare= */ true, /* writerWaitMs= */ 0);
        return true;
    }

    private boolean isSpareWriterReady(Session session) {
        return scheduling.hasReached(separatedCommitAtMs)
                && (session.getProducers().pollSpareWriter()
                        || scheduling.hasReached(separatedCommitAtMs + MAX_WRITER_WAIT_MS));
    }

    /** Starts a regular transaction and the next cycle. Returns whether tasks need another step. */
    private boolean sealStagedTasks(Session session) {
        List<Participant> tasks = committer.selectSealable(committer.getStagedTasks());
        tasks.removeIf(committer.getSlowTasks()::isSeparated);
        if (tasks.isEmpty()) {
            return false;
        }
        boolean wasFull = isFull();
        long nowMs = scheduling.getNowMs();
        long writerWaitMs = Math.max(0, nowMs - Math.max(commitAtMs, processingEndMs));
        long cycleProcessingMs = processingMs;
        // A backlog has been busy since before the last seal, and keeps the interval.
        boolean hasDelayedInput = busySinceMs >= lastSealMs && busySinceMs < nowMs - intervalMs / 2;
        finishCycle(nowMs);
        startCycle(
                nowMs,
                cycleProcessingMs,
                hasDelayedInput,
                session.getProducers().computeQueueDelayMs());
        if (!arrivals.getTasks().isEmpty()) {
            tasks.forEach(arrivals.getTasks()::remove);
        }
        boolean hasStarted = committer.startTransaction(tasks, session, /* isSpare= */ false, writerWaitMs);
        sendEndMs = clock.getMonotonicMs() + SEND_PAUSE_MS;
        // A task that waits for its seal has resumed the fetches.
        return wasFull || !hasStarted || !isDeferred;
    }

    private void finishCycle(long nowMs) {
        fetchPolicy.recordCycle(nowMs - lastSealMs, processingMs);
        trace.recordPhase(CommitPhase.WAIT_FOR_FETCH, nowMs - lastSealMs);
        if (!isDeferred) {
            trace.recordPhase(CommitPhase.PROCESS, processingMs);
        }
        processingMs = 0;
        lastSealMs = nowMs;
    }

    /** {@code hasDelayedInput}: the seal has left out input that already waited for the core, as after a pause. */
    private void startCycle(long nowMs, long cycleProcessingMs, boolean hasDelayedInput, long queueDelayMs) {
        boolean isLate =
                isDeferred && nowMs - commitAtMs - cycleProcessingMs > Math.min(LATE_COMMIT_MS, intervalMs / 2);
        // The commit of a full buffer must not postpone a fetch that is still scheduled.
        isDeferred = nowMs >= fetchAtMs && fetchPolicy.permitsDeferral();
        commitAtMs = isDeferred
                ? Clock.computeNextTickMs(nowMs, intervalMs)
                : nowMs + (hasDelayedInput ? intervalMs / 3 : intervalMs);
        commitAtMs = Math.max(commitAtMs, nowMs + Math.min(MAX_PACED_PERIOD_MS, PERIOD_PER_QUEUE_DELAY * queueDelayMs));
        writerDeadlineMs = commitAtMs + MAX_WRITER_WAIT_MS;
        if (!isDeferred) {
            state = State.SEALING;
        } else if (isLate) {
            scheduleFetch(State.AWAITING_WRITER, writerDeadlineMs);
        } else {
            scheduleFetch(State.FETCHING, commitAtMs);
        }
    }

    private boolean isWriterReady(Session session) {
        if (!scheduling.hasReached(commitAtMs)) {
            return false;
        }
        Producers producers = session.getProducers();
        return (producers.pollNextWriter()
                        && (producers.computeQueueDelayMs() <= SATURATED_QUEUE_DELAY_MS || producers.pollAllWriters()))
                || scheduling.hasReached(writerDeadlineMs);
    }

    /** Returns whether no deferred input is left, or the wait for it has timed out. */
    private boolean pollInput() {
        if (state != State.SEALING && scheduling.hasReached(fetchAtMs + Math.max(MIN_INPUT_TIMEOUT_MS, intervalMs))) {
            // A silent broker must not delay every commit.
            fetchPolicy.suspendDeferral();
            fetchEndMs = isFetchPending() ? scheduling.getNowMs() : fetchEndMs;
            finishInput();
        }
        return state == State.SEALING;
    }

    private void finishInput() {
        state = State.SEALING;
        processingEndMs = scheduling.getNowMs();
        trace.recordPhase(CommitPhase.FETCH, Math.max(0, fetchEndMs - fetchAtMs));
        trace.recordPhase(CommitPhase.PROCESS, processingEndMs - fetchEndMs);
    }

    private boolean isFetchPending() {
        return state == State.AWAITING_WRITER || state == State.FETCHING;
    }

    private void fetchNow() {
        if (state != State.SEALING && scheduling.getNowMs() < fetchAtMs) {
            scheduleFetch(State.FETCHING, scheduling.getNowMs());
        }
    }

    private void scheduleFetch(State nextState, long timeMs) {
        state = nextState;
        fetchAtMs = timeMs;
        fetch = scheduling.watch(inputReader.deferFetches(timeMs - scheduling.getNowMs()));
    }

    @Override
    public void close() {
        Session session = sessions.getSession();
        if (session != null) {
            session.end("the worker stopped");
        }
    }
}
