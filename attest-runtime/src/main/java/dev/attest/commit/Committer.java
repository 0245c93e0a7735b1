package dev.attest.commit;

import dev.attest.log.TransactionWriter;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Scheduling;
import dev.attest.runtime.Stall;
import dev.attest.runtime.WorkerSettings;
import dev.attest.store.SweepBudget;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds one thread's staged work and its transactions in flight. It owns two rules: a task is in one transaction at a
 * time, and a failed transaction ends the session. So no commit record commits unless its parent did. The {@link
 * CommitCycle} decides when a transaction starts.
 */
final class Committer {
    private static final Logger LOGGER = LoggerFactory.getLogger(Committer.class);

    private record Attempt(
            Transaction transaction,
            boolean isSpare,
            long stagedBytes,
            long renewalCount,
            long writerWaitMs,
            long sealMs) {}

    private final SessionManager sessions;
    private final long progressTimeoutMs;
    private final Scheduling scheduling;
    private final Clock clock;
    private final CommitListener listener;
    private final CommitTrace trace;
    private final TransactionSizeLimit sizeLimit;
    private final SweepBudget sweepBudget = new SweepBudget();
    private final CommitHealth health = new CommitHealth();
    private final SlowTasks slowTasks = new SlowTasks();
    private final Map<Participant, Long> stagedBytesByTask = new LinkedHashMap<>();
    private final List<Attempt> attempts = new ArrayList<>();

    /** Includes the spare producer's transaction, so that it needs no memory of its own. */
    private long bufferedBytes;

    /** The part of {@link #bufferedBytes} that separated tasks have staged, and that the spare producer is committing. */
    private long separatedBytes;

    private long lastLatencyMs;
    private long spareAvailableMs = Long.MIN_VALUE;

    Committer(
            SessionManager sessions,
            WorkerSettings settings,
            Scheduling scheduling,
            Clock clock,
            CommitListener listener,
            CommitTrace trace) {
        this.sessions = sessions;
        this.scheduling = scheduling;
        this.clock = clock;
        this.listener = listener;
        this.trace = trace;
        progressTimeoutMs = settings.progressTimeoutMs();
        sizeLimit = new TransactionSizeLimit(settings.writeBufferBytes());
    }

    void enlist(Participant task, long addedBytes) {
        stagedBytesByTask.merge(task, addedBytes, Long::sum);
        bufferedBytes += addedBytes;
        separatedBytes += slowTasks.isSeparated(task) ? addedBytes : 0;
    }

    Collection<Participant> getStagedTasks() {
        return stagedBytesByTask.keySet();
    }

    /** Returns those of {@code tasks}, which are staged, that have no transaction in flight. */
    List<Participant> selectSealable(Collection<Participant> tasks) {
        List<Participant> sealable = new ArrayList<>(tasks);
        for (Attempt attempt : attempts) {
            sealable.removeIf(attempt.transaction()::contains);
        }
        return sealable;
    }

    boolean isFull() {
        // The last slice of a separated task can exceed their half.
        return bufferedBytes - Math.max(0, separatedBytes - sizeLimit.getLimitBytes() / 2) >= sizeLimit.getLimitBytes();
    }

    SlowTasks getSlowTasks() {
        return slowTasks;
    }

    /** Returns whether the separated tasks have used up their half of the buffer. */
    boolean isFullForSeparatedTasks() {
        return separatedBytes >= sizeLimit.getLimitBytes() / 2;
    }

    boolean hasSpareTransaction() {
        return spareAvailableMs == Long.MAX_VALUE;
    }

    /** Returns whether a transaction is in flight on one of the producers that are used in turn. */
    boolean hasRegularTransaction() {
        return attempts.size() > 1 || (attempts.size() == 1 && !attempts.get(0).isSpare());
    }

    /** Returns whether the coordinator should have completed the spare producer's last transaction by now, and no separated task needs it. */
    boolean pollSpareWriter() {
        return !slowTasks.hasSeparatedTask() && !hasSpareTransaction() && scheduling.hasReached(spareAvailableMs);
    }

    SweepBudget getSweepBudget() {
        return sweepBudget;
    }

    long getLastLatencyMs() {
        return lastLatencyMs;
    }

    /** Seals {@code tasks}, a result of {@link #selectSealable}, and returns whether a transaction has started. */
    boolean startTransaction(List<Participant> tasks, Session session, boolean isSpare, long writerWaitMs) {
        long stagedBytes = 0;
        for (Participant task : tasks) {
            stagedBytes += Objects.requireNonNull(stagedBytesByTask.remove(task));
        }
        sweepBudget.setRemainingBytes(sizeLimit.computeSweepBytes(stagedBytes, tasks.size()));
        Producers producers = session.getProducers();
        TransactionWriter writer = isSpare ? producers.getSpareWriter() : producers.getNextWriter();
        writer.setLateThresholdMs(slowTasks.selectThresholdMs(tasks.size(), isSpare, scheduling.getNowMs()));
        long startMs = clock.getMonotonicMs();
        Transaction transaction = Transaction.start(tasks, writer, scheduling);
        if (transaction == null) {
            bufferedBytes -= stagedBytes;
            countSeparatedBytes();
            return false;
        }
        attempts.add(new Attempt(
                transaction,
                isSpare,
                stagedBytes,
                session.getRotation().getRenewalCount(),
                writerWaitMs,
                clock.getMonotonicMs() - startMs));
        if (isSpare) {
            spareAvailableMs = Long.MAX_VALUE;
        } else {
            bufferedBytes -= stagedBytes;
            producers.advanceTurn();
        }
        return true;
    }

    /** Finishes transactions, and starts, rotates or discards the session. Returns whether tasks need another step. */
    boolean poll() {
        boolean needsStep = false;
        Session session = sessions.getSession();
        if (session != null) {
            for (int index = attempts.size() - 1; index >= 0 && !session.hasEnded(); index--) {
                needsStep |= finishAttempt(attempts.get(index), session);
            }
            String endReason = session.pollEndReason();
            if (endReason != null) {
                discardSession(session, endReason);
                return true;
            }
            if (stagedBytesByTask.isEmpty() && attempts.isEmpty()) {
                health.forgetFailuresBefore(scheduling.getNowMs() - progressTimeoutMs / 2);
            }
        }
        sessions.advance(attempts.isEmpty());
        return needsStep;
    }

    private boolean finishAttempt(Attempt attempt, Session session) {
        Transaction transaction = attempt.transaction();
        long nowMs = scheduling.getNowMs();
        // A large transaction can outlast the progress timeout, and the next owner would only repeat it. But a worker
        // whose transactions keep failing must lose its tasks.
        if (!health.isRetry()) {
            transaction.updateProgress(nowMs);
        }
        if (!transaction.isDone()) {
            return false;
        }
        TransactionWriter writer = transaction.getWriter();
        String failure = transaction.finish(listener, nowMs);
        health.recordOutcome(failure == null);
        long latencyMs = transaction.getElapsedMs(nowMs);
        lastLatencyMs = attempt.isSpare() && slowTasks.hasSeparatedTask() ? lastLatencyMs : latencyMs;
        sizeLimit.recordTransaction(attempt.stagedBytes(), transaction.getThrottledMs(), failure == null);
        if (failure != null) {
            session.end("a transaction failed: " + failure);
            return true;
        }
        attempts.remove(attempt);
        if (attempt.isSpare()) {
            bufferedBytes -= attempt.stagedBytes();
            spareAvailableMs = nowMs + latencyMs;
            session.getProducers().recordSpareCommit();
        }
        if (attempt.isSpare() && slowTasks.hasSeparatedTask()) {
            listener.onSeparateCommit(transaction.getParticipants().size());
        }
        slowTasks.recordCommit(
                transaction.getParticipants(), transaction.findLateParticipants(), writer, attempt.isSpare(), nowMs);
        countSeparatedBytes();
        session.getRotation().recordCommit(attempt.renewalCount());
        sessions.recordCommit(session.getProducers(), writer);
        trace.recordCommit(writer, attempt.writerWaitMs(), attempt.sealMs());
        return true;
    }

    private void countSeparatedBytes() {
        separatedBytes = 0;
        if (slowTasks.hasSeparatedTask()) {
            stagedBytesByTask.forEach((task, bytes) -> separatedBytes += slowTasks.isSeparated(task) ? bytes : 0);
            attempts.forEach(attempt -> separatedBytes += attempt.isSpare() ? attempt.stagedBytes() : 0);
        }
    }

    private void discardSession(Session ended, String reason) {
        LOGGER.warn("Session {} ended; its tasks are verified again: {}", ended.getId(), reason);
        listener.onSessionEnd(ended.getId(), reason);
        boolean wasThrottled =
                attempts.stream().anyMatch(attempt -> attempt.transaction().getThrottledMs() > 0);
        health.recordSessionEnd(
                wasThrottled ? Stall.Cause.THROTTLED : Stall.Cause.COMMIT_PENDING,
                reason,
                getStalledSinceMs(),
                scheduling.getNowMs());
        sessions.discardSession();
        attempts.clear();
        stagedBytesByTask.clear();
        slowTasks.clearTasks();
        bufferedBytes = 0;
        separatedBytes = 0;
        spareAvailableMs = Long.MIN_VALUE;
    }

    long getStalledSinceMs() {
        long sinceMs = health.getFailingSinceMs();
        for (int index = 0; index < attempts.size(); index++) {
            sinceMs = Math.min(sinceMs, attempts.get(index).transaction().getLastProgressMs());
        }
        return sinceMs;
    }

    @Nullable
    Stall getStall(long nowMs) {
        Session session = sessions.getReadySession();
        long sinceMs = getStalledSinceMs();
        if (session != null && sinceMs == Long.MAX_VALUE) {
            return null;
        }
        TransactionWriter writer = null;
        if (session != null) {
            writer = attempts.isEmpty()
                    ? session.getProducers().getNextWriter()
                    : attempts.get(0).transaction().getWriter();
        }
        return health.describeStall(writer, nowMs - Math.min(nowMs, sinceMs));
    }

    boolean wasSessionEndedByQuota() {
        return health.wasEndedByQuota();
    }

    void clearStall() {
        health.clearStall();
    }
}
