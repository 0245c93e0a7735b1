package dev.attest.watermark;

import dev.attest.program.LogicalTime;
import dev.attest.runtime.Request;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;

/**
 * The watermark of one partition of a stage. The records that a watermark covers were acknowledged before it was computed, so
 * they precede any end offset that is requested after its receipt. It applies once the task has read up to such an offset.
 */
final class PartitionWatermark {
    /** Bounds the memory of a task that lags. Its further watermarks replace each other. */
    private static final int MAX_PENDING_COUNT = 256;

    private record Mark(LogicalTime watermark, long probeId) {}

    private record Pending(Mark mark, Request<Long> endOffset) {}

    private final Supplier<Request<Long>> requestEndOffset;
    private final Deque<Pending> pending = new ArrayDeque<>();
    private Mark applied = new Mark(LogicalTime.MIN, GlobalTime.NO_PROBE);
    private Mark requested = applied;

    PartitionWatermark(Supplier<Request<Long>> requestEndOffset) {
        this.requestEndOffset = requestEndOffset;
    }

    /** Requests the end offset for new values, unless a request is in flight. The caller repeats the latest values. */
    void offerWatermark(LogicalTime watermark, long probeId) {
        if ((requested.watermark().isBefore(watermark) || requested.probeId() != probeId)
                && (pending.isEmpty() || pending.getLast().endOffset().poll())) {
            if (pending.size() == MAX_PENDING_COUNT) {
                pending.removeLast();
            }
            requested = new Mark(LogicalTime.max(requested.watermark(), watermark), probeId);
            pending.addLast(new Pending(requested, requestEndOffset.get()));
        }
    }

    LogicalTime pollWatermark(long readOffset) {
        while (!pending.isEmpty()
                && pending.getFirst().endOffset().poll()
                && pending.getFirst().endOffset().getResult() <= readOffset) {
            applied = pending.removeFirst().mark();
        }
        return applied.watermark();
    }

    long getProbeId() {
        return applied.probeId();
    }
}
