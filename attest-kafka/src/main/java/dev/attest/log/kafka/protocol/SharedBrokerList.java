package dev.attest.log.kafka.protocol;

import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.AbstractConfig;
import org.jspecify.annotations.Nullable;

/** The latest broker list that any client of a process has read, so that one probe serves them all. Thread-safe. */
public final class SharedBrokerList {
    /** The setting under which the clients with the same bootstrap servers share an instance. */
    public static final String SETTING = "attest.internal.broker.list";

    private static final int ROUND_TRIP_SAMPLE_COUNT = 4;

    /** The answer of {@code source} to a request that was sent at {@code sentMs}. */
    record Answer(Node source, List<Node> brokers, long sentMs, long receivedMs) {}

    private final long[] roundTripsMs = new long[ROUND_TRIP_SAMPLE_COUNT];
    private int sampleIndex;
    private volatile @Nullable Answer latest;
    private volatile long retryIntervalMs = MetadataRefresher.RETRY_INTERVAL_MS;
    private volatile long sentMs = Long.MIN_VALUE / 2;

    static SharedBrokerList fromConfig(AbstractConfig config) {
        return config.originals().get(SETTING) instanceof SharedBrokerList shared ? shared : new SharedBrokerList();
    }

    @Nullable
    Answer getLatest() {
        return latest;
    }

    /** Returns how long to wait for one broker's answer before asking another. It grows only while all are slow. */
    long getRetryIntervalMs() {
        return retryIntervalMs;
    }

    /** Returns when a client that needs an answer every {@code intervalMs} should send a probe. */
    long getDueMs(long intervalMs) {
        Answer answer = latest;
        return Math.max(
                sentMs + retryIntervalMs,
                answer == null ? Long.MIN_VALUE : answer.receivedMs() + Math.max(intervalMs, retryIntervalMs));
    }

    /** Returns whether the caller should send the probe, which only one client does. */
    synchronized boolean claimProbe(long intervalMs, long nowMs) {
        if (nowMs < getDueMs(intervalMs)) {
            return false;
        }
        sentMs = nowMs;
        return true;
    }

    synchronized void recordAnswer(Answer answer) {
        roundTripsMs[sampleIndex] = answer.receivedMs() - answer.sentMs();
        sampleIndex = (sampleIndex + 1) % ROUND_TRIP_SAMPLE_COUNT;
        retryIntervalMs = Math.max(
                MetadataRefresher.RETRY_INTERVAL_MS,
                Math.min(
                        MetadataRefresher.MAX_RETRY_INTERVAL_MS,
                        2 * Arrays.stream(roundTripsMs).min().orElseThrow()));
        Answer previous = latest;
        if (previous == null || answer.sentMs() >= previous.sentMs()) {
            latest = answer;
        }
    }
}
