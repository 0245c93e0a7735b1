package dev.attest.execution;

import dev.attest.api.InputMode;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Calls the processors of depth 0 under a {@link StageOrder}, and repeats a call whose store lookups or stage records show
 * that other work must precede it.
 */
final class SourceCalls {
    private static final long NO_TIME = Long.MIN_VALUE;

    private final PendingAnswerException repetition = new PendingAnswerException("earlier work", () -> true);
    private final TaskScope scope;
    private final TableDepth tableDepth;
    private final List<String> timedStages;

    /** Not null during {@link #processRecord}. */
    private @Nullable Scheduler scheduler;

    private long requiredTimeMs = NO_TIME;

    SourceCalls(TableDepth tableDepth, List<InputRunner<?, ?>> stages, TaskScope scope) {
        this.scope = scope;
        this.tableDepth = tableDepth;
        tableDepth.listTables().forEach(table -> scope.getLookups().addDeclaredTable(table.getTopic()));
        timedStages = stages.stream()
                .filter(stage -> stage.getMode() != InputMode.UNTIMED)
                .map(InputRunner::getTopic)
                .toList();
    }

    /** Returns the units of work of {@code action}, or 1 if the first record of {@code source} must be repeated. */
    long processRecord(InputRunner<?, ?> source, Scheduler dueWork, ToLongFunction<InputRunner<?, ?>> action) {
        scheduler = dueWork;
        TrialCall trial = source.getChecks().getTrialCall();
        if (trial.isRequested()) {
            // The prefetch of a later record would count as a use.
            source.resetGroupSize();
            scope.getAccess().setUseListener(() -> {
                trial.markDiscarded();
                throw scope.getTransaction().interruptCall(repetition);
            });
        }
        try {
            return action.applyAsLong(source);
        } catch (PendingAnswerException e) {
            if (!e.equals(repetition)) {
                throw e;
            }
            source.resetGroupSize();
            return 1;
        } finally {
            scheduler = null;
            scope.getAccess().setUseListener(null);
        }
    }

    /** Runs one handler of depth 0 that must precede a repeated call, and returns whether there was one. */
    boolean runRequiredHandler(Scheduler dueWork) {
        if (requiredTimeMs == NO_TIME) {
            return false;
        }
        long handlerTimeMs = dueWork.findNextHandlerTimeMs(0);
        if (handlerTimeMs > requiredTimeMs) {
            requiredTimeMs = NO_TIME;
            return false;
        }
        dueWork.advanceTime(handlerTimeMs);
        return true;
    }

    /** {@code input} is null outside a record's call. A discarded call runs to its end, which shows its other lookups. */
    void recordLookup(String storeName, @Nullable InputChecks input) {
        if (!tableDepth.recordLookup(
                storeName, input, scope.getTime().getClocks().getDepth())) {
            return;
        }
        if (input == null && scope.getTime().revertStreamTime()) {
            // The handler becomes due again after the earlier rows.
            requiredTimeMs = NO_TIME;
            var unused = scope.getTransaction().interruptCall(repetition);
        } else if (input != null && scheduler != null) {
            var unused = scope.getTransaction().interruptCall(repetition);
        }
    }

    /** Records a lookup in the factory of a handler of depth 0. */
    void recordHandlerLookup(String storeName) {
        var unused = tableDepth.recordLookup(storeName, null, 0);
    }

    /**
     * Ends an untimed record's call if its stage record will make a handler of depth 0 due. A stage keeps the order of
     * emission, so that handler's records would otherwise be late ({@code journal/depth-0-handlers.md}).
     */
    void checkStageRecord(String topic, long timestampMs, @Nullable InputChecks input) {
        tableDepth.recordStageRecord(input);
        scope.getTime().recordStageTimestamp(timestampMs);
        long timeMs = Math.min(timestampMs, scope.getTime().getUntimedTimestampMs());
        if (scheduler != null
                && timeMs > 0
                && scheduler.findNextHandlerTimeMs(0) <= timeMs
                && timedStages.contains(topic)) {
            requiredTimeMs = timeMs;
            throw scope.getTransaction().interruptCall(repetition);
        }
    }
}
