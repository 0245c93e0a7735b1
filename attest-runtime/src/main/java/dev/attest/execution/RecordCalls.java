package dev.attest.execution;

import dev.attest.program.ProcessingException;

/** Calls the processor of an input with its first record, whose times are set. */
final class RecordCalls {
    private final TaskScope scope;
    private long processedCount;

    RecordCalls(TaskScope scope) {
        this.scope = scope;
    }

    /** Returns the units of work. If it throws, the record stays first and has had no effect. */
    long processFirst(InputRunner<?, ?> input) {
        InputQueue queue = input.getQueue();
        int valueBytes = queue.getRecords().getValueLength(queue.getFirstIndex());
        scope.beginRecord(input.getChecks());
        boolean isRemoved;
        boolean isSample = queue.getPredictor().beginRecord();
        if (isSample) {
            scope.getTransaction().predictor = queue.getPredictor();
        }
        try {
            isRemoved = input.processFirst();
        } catch (ProcessingException | PendingAnswerException e) {
            if (e instanceof ProcessingException || !input.isWaitingForLookups()) {
                input.discardPreparedRecords();
            }
            throw e;
        } finally {
            scope.getTransaction().predictor = null;
        }
        if (isSample) {
            queue.getPredictor().announceBatch();
        }
        processedCount++;
        scope.setRemovalApplied(isRemoved);
        return Slices.computeUnits(valueBytes);
    }

    long getProcessedCount() {
        return processedCount;
    }
}
