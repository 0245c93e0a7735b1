package dev.attest.migration;

import dev.attest.runtime.Clock;
import java.time.Duration;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Counts the writes that Kafka has yet to answer in each partition. A partition times out only while it answers none,
 * however long its queue is. Thread-safe.
 */
final class UnconfirmedWrites {
    private final long[] sentCounts;
    private final long[] answeredCounts;

    /** The time of the last answer, or of the write that ended an idle period. */
    private final long[] progressTimesMs;

    private final Duration timeout;
    private final Clock clock;

    UnconfirmedWrites(int partitionCount, Duration timeout, Clock clock) {
        sentCounts = new long[partitionCount];
        answeredCounts = new long[partitionCount];
        progressTimesMs = new long[partitionCount];
        this.timeout = timeout;
        this.clock = clock;
    }

    /** Precedes a write. Throws {@link TimeoutException} if {@code partition} has timed out. */
    synchronized void recordSend(int partition) {
        if (answeredCounts[partition] == sentCounts[partition]) {
            progressTimesMs[partition] = clock.getMonotonicMs();
        }
        checkProgress(partition);
        sentCounts[partition]++;
    }

    /** Follows a write that the producer has not queued. */
    synchronized void cancelSend(int partition) {
        sentCounts[partition]--;
    }

    synchronized void recordAnswer(int partition) {
        answeredCounts[partition]++;
        progressTimesMs[partition] = clock.getMonotonicMs();
        notifyAll();
    }

    /** Waits for the answers to all writes so far, or throws {@link TimeoutException}. */
    synchronized void waitForAnswers() {
        long[] expectedCounts = sentCounts.clone();
        for (int partition = 0; partition < expectedCounts.length; partition++) {
            while (answeredCounts[partition] < Math.min(expectedCounts[partition], sentCounts[partition])) {
                checkProgress(partition);
                try {
                    wait(ImportProgress.POLL_INTERVAL_MS);
                } catch (InterruptedException e) {
                    throw new InterruptException(e);
                }
            }
        }
    }

    private void checkProgress(int partition) {
        if (clock.getMonotonicMs() - progressTimesMs[partition] > timeout.toMillis()) {
            throw new TimeoutException("partition " + partition + " has confirmed none of "
                    + (sentCounts[partition] - answeredCounts[partition]) + " write(s) for " + timeout.toSeconds()
                    + " s");
        }
    }
}
