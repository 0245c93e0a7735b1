package dev.attest.task;

import dev.attest.control.ControlRecord.RecordDecision;
import dev.attest.control.Logged;
import dev.attest.control.UsedDecision;
import dev.attest.log.LogDescription;
import dev.attest.program.CallTimeoutException;
import dev.attest.program.Execution;
import dev.attest.program.FailurePolicy;
import dev.attest.program.ProcessingException;
import dev.attest.program.RecordId;
import dev.attest.runtime.Scheduling;
import dev.attest.store.InputProgress;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Retries the failed records of one task. For {@link #RETRY_TIMEOUT_MS} the task keeps running; then the record is
 * dead-lettered, or the task halts between further attempts (journal/bad-records.md). It outlives the executions.
 */
final class FailedRecords implements FailurePolicy {
    private static final Logger LOGGER = LoggerFactory.getLogger(FailedRecords.class);
    private static final long RETRY_TIMEOUT_MS = 5_000;
    private static final long MIN_BACKOFF_MS = 50;
    private static final long MAX_BACKOFF_MS = 60_000;

    private final int partition;
    private final WorkerContext context;

    private final FailureSignatures signatures;
    private @Nullable ProcessingException failure;
    private @Nullable Logged<RecordDecision> decision;
    private @Nullable UsedDecision usedDecision;
    private @Nullable Removal removal;
    private @Nullable RecordId heldRecord;
    private @Nullable CallTimeoutException timeout;
    private long firstFailureMs;
    private long nextAttemptMs;

    /** Whether the next attempt is at or after the end of the retry timeout. */
    private boolean isLastAttempt;

    /** The next record can replace the removal with another, so the task commits first. */
    private boolean isRemovalUncommitted;

    FailedRecords(int partition, WorkerContext context) {
        this.partition = partition;
        this.context = context;
        signatures = new FailureSignatures(context.clock());
    }

    /** Precedes each execution, which starts from {@code progress}. */
    void prepareExecution(InputProgress progress) {
        signatures.loadAttribute(progress.attributes().get(FailureSignatures.ATTRIBUTE_NAME));
        usedDecision = UsedDecision.findInProgress(progress, partition);
        decision = context.ownership().control().getTask(partition).decision();
        RecordDecision decided = decision != null
                        && isForCurrentTopic(decision.value())
                        && (usedDecision == null || !usedDecision.matchesDecision(decision))
                ? decision.value()
                : null;
        removal = decided == null ? null : toRemoval(decided);
        heldRecord = decided != null && decided.action() == RecordDecision.Action.HOLD ? decided.record() : null;
        timeout = null;
        RecordId failed = findRecordToRemove();
        if (failure != null
                && failed != null
                && (removal == null || !removal.record().equals(failed))) {

            removal = new Removal(failed, Outcome.DEAD_LETTERED, String.valueOf(failure.getCause()));
        }
        isRemovalUncommitted = false;
        nextAttemptMs = Long.MIN_VALUE;
    }

    /** Returns {@code progress} with the recurring signatures and the used decision, for the next owner. */
    InputProgress saveSignatures(InputProgress progress) {
        return withAttribute(
                withAttribute(progress, FailureSignatures.ATTRIBUTE_NAME, signatures.formatAttribute()),
                UsedDecision.ATTRIBUTE_NAME,
                usedDecision == null ? null : usedDecision.formatAttribute());
    }

    private static InputProgress withAttribute(InputProgress progress, String name, @Nullable String value) {
        if (Objects.equals(value, progress.attributes().get(name))) {
            return progress;
        }
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        attributes.compute(name, (unused, previous) -> value);
        return progress.withAttributes(attributes);
    }

    /** Ends {@link #removal}, so that it applies to no later record or timer with the same ID. */
    private void finishRemoval(boolean isRemoved) {
        if (decision != null && Objects.equals(removal, toRemoval(decision.value()))) {
            usedDecision = UsedDecision.create(decision, isRemoved);
        }
        removal = null;
    }

    private boolean isForCurrentTopic(RecordDecision decided) {
        LogDescription.Topic topic = context.monitor()
                .getDescription()
                .topics()
                .get(decided.record().getInput().topic());
        return topic == null || topic.id().equals(decided.topicId());
    }

    private static @Nullable Removal toRemoval(RecordDecision decided) {
        return switch (decided.action()) {
            case RETRY, HOLD -> null;
            case SKIP ->
                new Removal(decided.record(), Outcome.SKIPPED, "skipped by an operator", decided.fingerprint());
            case DEAD_LETTER ->
                new Removal(
                        decided.record(), Outcome.DEAD_LETTERED, "dead-lettered by an operator", decided.fingerprint());
        };
    }

    /** Returns the record that has interrupted the store. Another attempt would again discard the work before it. */
    @Nullable
    RecordId findRecordToRemove() {
        RecordId record = failure != null && failure.isStoreInterrupted() && !FailureClassifier.isRetriable(failure)
                ? failure.getRecord()
                : null;
        return record != null && record.isInputRecord() ? record : null;
    }

    void forgetFailure() {
        failure = null;
    }

    /** Returns the failure that blocks the task, or null. */
    @Nullable
    ProcessingException getFailure() {
        return failure;
    }

    /** Records that the task has no uncommitted work. */
    void markCommitted() {
        isRemovalUncommitted = false;
    }

    /** Returns whether the task may process its next slice. */
    boolean pollAttempt(Scheduling scheduling) {
        return !isRemovalUncommitted
                && (timeout == null || timeout.hasCallEnded())
                && (failure == null || scheduling.hasReached(nextAttemptMs));
    }

    /** Returns whether an operator has decided on a record since the latest execution began. */
    boolean hasNewDecision() {
        return !Objects.equals(
                decision, context.ownership().control().getTask(partition).decision());
    }

    /** Schedules the next attempt, and returns whether the task keeps running until then. */
    boolean scheduleRetry(ProcessingException latest) {
        long nowMs = context.clock().getMonotonicMs();
        boolean wasLastAttempt = hasTimedOut(latest.getRecord());
        if (!isFailing(latest.getRecord())) {
            firstFailureMs = nowMs;
            LOGGER.warn("Task {} retries with backoff", partition, latest);
        }
        failure = latest;
        timeout = latest.getCause() instanceof CallTimeoutException cause ? cause : null;
        context.listener().onRecordFailure(partition);
        nextAttemptMs = nowMs + Math.max(MIN_BACKOFF_MS, Math.min(MAX_BACKOFF_MS, (nowMs - firstFailureMs) / 2));
        if (!wasLastAttempt) {
            nextAttemptMs = Math.min(nextAttemptMs, firstFailureMs + RETRY_TIMEOUT_MS);
        }
        isLastAttempt = nextAttemptMs >= firstFailureMs + RETRY_TIMEOUT_MS;
        return !wasLastAttempt && !latest.isStoreInterrupted();
    }

    /** Forgets the failure and the removal if {@code execution}, whose latest slice has not failed, is past them. */
    void checkRecovery(Execution execution, boolean hasWorked) {
        // A timer counts as passed while earlier ones are due, so the execution must be idle.
        if (removal != null
                && (removal.record().isInputRecord() || (!hasWorked && execution.isCaughtUp()))
                && execution.hasPassed(removal.record())) {
            finishRemoval(/* isRemoved= */ false);
        }
        if (failure != null
                && (failure.getRecord() == null
                        ? hasWorked || execution.isCaughtUp()
                        : execution.hasPassed(failure.getRecord()))) {
            LOGGER.info(
                    "Task {} continues after {} ms", partition, context.clock().getMonotonicMs() - firstFailureMs);
            failure = null;
        }
    }

    @Override
    public @Nullable Removal getRemoval() {
        return removal;
    }

    @Override
    public @Nullable RecordId getHeldRecord() {
        return heldRecord;
    }

    @Override
    public boolean isPermanent(RecordId record, Throwable cause) {
        if (FailureClassifier.isRetriable(cause)) {
            return false;
        }
        String signature = FailureClassifier.computeSignature(cause);
        if (signature == null) {
            if (!isFailing(record)) {
                LOGGER.warn(
                        "Task {}: the failure of {} has neither a stack trace nor a message, so each such record is retried for {} ms. If the JVM has omitted them, run it with -XX:-OmitStackTraceInFastThrow",
                        partition,
                        record,
                        RETRY_TIMEOUT_MS);
            }
            return hasTimedOut(record);
        }
        boolean isPermanent = signatures.containsSignature(signature) || hasTimedOut(record);
        if (isPermanent) {
            signatures.addSignature(signature);
        }
        return isPermanent;
    }

    @Override
    public boolean needsRetry(RecordId record) {
        return !isFailing(record);
    }

    @Override
    public void onRemoved(Removal removed) {
        if (removed.equals(removal)) {
            isRemovalUncommitted = true;
            finishRemoval(/* isRemoved= */ true);
        }
        LOGGER.warn("Task {}: {}: {}: {}", partition, removed.outcome(), removed.record(), removed.reason());
        context.listener().onRecordRemoved(removed);
    }

    private boolean isFailing(@Nullable RecordId record) {
        return failure != null && Objects.equals(failure.getRecord(), record);
    }

    private boolean hasTimedOut(@Nullable RecordId record) {
        return isFailing(record) && isLastAttempt;
    }
}
