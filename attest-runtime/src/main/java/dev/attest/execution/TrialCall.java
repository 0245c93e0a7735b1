package dev.attest.execution;

/**
 * Whether an input's first record is processed ahead of its position in the {@link SourceOrder}. Such a call takes effect
 * only if it uses no store, output, stream time, handover or partition check, so that its order cannot matter
 * ({@code journal/filtered-outlier.md}).
 */
final class TrialCall {
    private final InputQueue queue;
    private final Runnable wakeup;
    private long requestedOffset = -1;
    private long discardedOffset = -1;

    TrialCall(InputQueue queue, Runnable wakeup) {
        this.queue = queue;
        this.wakeup = wakeup;
    }

    /** Returns false if the first record's trial call has already been discarded. */
    boolean requestCall() {
        if (requestedOffset != queue.getFirstOffset()) {
            requestedOffset = queue.getFirstOffset();
            wakeup.run();
        }
        return isRequested();
    }

    boolean isRequested() {
        return requestedOffset == queue.getFirstOffset() && requestedOffset != discardedOffset;
    }

    void markDiscarded() {
        discardedOffset = requestedOffset;
    }
}
