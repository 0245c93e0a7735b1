package dev.attest.runtime;

import dev.attest.store.FeatureLevel;

/**
 * The settings of one worker's runtime.
 *
 * @param workerName shown in status output; need not be unique
 * @param zone the failure domain, or empty
 * @param writeBufferBytes the staged state and output of one thread at which it commits early, or waits
 * @param heartbeatIntervalMs the interval of heartbeats through Kafka
 * @param failureTimeoutMs the silence after which a worker's tasks move
 * @param progressTimeoutMs the time without a commit or a processing step after which a live worker's tasks move
 * @param truncationDelayMs the time that the changelog keeps commits which a rebuild no longer needs
 * @param logCheckIntervalMs the interval of the checks on topic identities and broker settings
 * @param maxFeatureLevel the highest feature level that this worker agrees to
 */
public record WorkerSettings(
        String applicationId,
        String workerName,
        String zone,
        int threadCount,
        int standbyCount,
        long commitIntervalMs,
        long writeBufferBytes,
        long heartbeatIntervalMs,
        long failureTimeoutMs,
        long progressTimeoutMs,
        long truncationDelayMs,
        long logCheckIntervalMs,
        FeatureLevel maxFeatureLevel) {
    public static final int HEARTBEATS_PER_TIMEOUT = 5;
    private static final int PINGS_PER_TIMEOUT = 6;

    /** Returns the interval of pings over the peer network. */
    public long getPingIntervalMs() {
        return Math.max(1, failureTimeoutMs / PINGS_PER_TIMEOUT);
    }

    /** Returns the time without a heartbeat through Kafka after which a worker's tasks move. */
    public long getHeartbeatTimeoutMs() {
        return Math.max(failureTimeoutMs, HEARTBEATS_PER_TIMEOUT * heartbeatIntervalMs);
    }
}
