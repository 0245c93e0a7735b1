package dev.attest.membership;

import dev.attest.control.ControlRecord.Endpoint;
import dev.attest.log.Log;
import org.apache.kafka.common.TopicPartition;

/**
 * Tells whether this worker is cut off from all brokers, so that its pings can say so. A late response alone could come from
 * one slow broker, so it first asks others. Any response ends the silence. Thread-safe.
 */
final class IsolationDetector {
    private static final long NEVER = Long.MIN_VALUE / 2;

    private final MembershipContext context;
    private long firstProbeMs = NEVER;
    private long isolatedMs = NEVER;
    private boolean hasProbedAll;

    IsolationDetector(MembershipContext context) {
        this.context = context;
    }

    /** Returns {@link Log#getSilenceMs} once the probes have timed out, and else 0. */
    synchronized long pollIsolationMs() {
        long nowMs = context.clock().getMonotonicMs();
        long silenceMs = context.log().getSilenceMs();
        long probeTimeoutMs = getFailureTimeoutMs() / 3;
        if (silenceMs < probeTimeoutMs) {
            // nowMs and silenceMs are separate clock readings, so the next condition can miss a prompt response.
            firstProbeMs = NEVER;
            return 0;
        } else if (firstProbeMs <= nowMs - silenceMs) {
            firstProbeMs = nowMs;
            hasProbedAll = false;
            sendProbe(selectChangelog(0));
        } else if (!hasProbedAll && nowMs - firstProbeMs >= probeTimeoutMs / 2) {
            hasProbedAll = true;
            sendProbe(selectChangelog(1));
            sendProbe(context.topics().getControl());
        } else if (nowMs - firstProbeMs >= probeTimeoutMs) {
            isolatedMs = nowMs;
            return silenceMs;
        }
        return 0;
    }

    /** After an outage of Kafka, workers reconnect at different times. */
    synchronized boolean wasRecentlyIsolated() {
        return context.clock().getMonotonicMs() - isolatedMs < context.timing().allowanceMs();
    }

    /** The published timeout grows with each needless suspicion, as on a network with long round trips. */
    private long getFailureTimeoutMs() {
        Endpoint record = context.control().getEndpoints().findRecord(context.worker());
        return Math.max(context.settings().failureTimeoutMs(), record == null ? 0 : record.timeoutMs());
    }

    /** Consecutive partitions usually have different leaders. Each worker keeps to the same ones, and their connections. */
    private TopicPartition selectChangelog(int index) {
        return new TopicPartition(
                context.topics().getChangelog(),
                Math.floorMod(context.worker().processId().hashCode() + index, context.taskCount()));
    }

    private void sendProbe(TopicPartition partition) {
        var unused = context.log().getReportedStableOffset(partition);
    }
}
