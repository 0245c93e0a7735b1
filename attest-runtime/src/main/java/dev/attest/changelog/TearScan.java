package dev.attest.changelog;

import dev.attest.log.Log;
import dev.attest.log.LogException;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the changelog of every task for a torn transaction, for the {@link Truncator}s of one worker. Any task writes to a
 * managed topic, and its repair needs the markers and the aborted records there, however long it is down.
 */
public final class TearScan {
    private static final Logger LOGGER = LoggerFactory.getLogger(TearScan.class);
    private static final int SPAN_FACTOR = 4;
    private static final int SCANS_PER_DELAY = 4;
    private static final long RETRY_DELAY_MS = 5_000;
    /** A partition that has lost its tail may never reach the end that it reported. */
    private static final long PROGRESS_TIMEOUT_MS = 30_000;

    private record Source(TopicPartition partition, Log log, Scheduling scheduling) implements ChangelogAccess {}

    private final Log log;
    private final String changelogTopic;
    private final long minIntervalMs;

    private long requestedCount;
    private long startedCount;
    private volatile long passedCount;

    // Only the polling thread uses the remaining fields.
    private long nextScanMs = Long.MIN_VALUE;
    private long retryAtMs = Long.MIN_VALUE;
    private int partition;
    private long span = SPAN_FACTOR;
    private @Nullable Request<Long> endOffset;
    private @Nullable TearCheck check;
    private String awaited = "";
    private long progressDeadlineMs;

    public TearScan(Log log, String changelogTopic, long truncationDelayMs) {
        this.log = log;
        this.changelogTopic = changelogTopic;
        minIntervalMs = truncationDelayMs / SCANS_PER_DELAY;
    }

    /** Returns the ticket of a scan that starts after this call. Thread-safe. */
    synchronized long requestScan() {
        requestedCount = startedCount + 1;
        return requestedCount;
    }

    /** Returns whether no transaction that had a marker at the request of {@code ticket} needs a repair. Thread-safe. */
    boolean hasPassed(long ticket) {
        return passedCount >= ticket;
    }

    /** Advances a requested scan. It stays at a task with a torn transaction until that is repaired. */
    public void poll(int taskCount, Scheduling scheduling) {
        while (pollStart(scheduling.getNowMs())
                && scheduling.hasReached(retryAtMs)
                && pollPartition(new Source(new TopicPartition(changelogTopic, partition), log, scheduling))) {
            partition++;
            if (partition >= taskCount) {
                finishScan();
            }
        }
    }

    private synchronized boolean pollStart(long nowMs) {
        if (startedCount == passedCount && requestedCount > startedCount && nowMs >= nextScanMs) {
            startedCount++;
            partition = 0;
            nextScanMs = nowMs + minIntervalMs;
        }
        return startedCount > passedCount;
    }

    private synchronized void finishScan() {
        passedCount = startedCount;
    }

    private boolean pollPartition(Source source) {
        String finding;
        try {
            TearCheck ended = pollCheck(source);
            if (ended == null) {
                return false;
            }
            Tear tear = ended.getTear();
            finding = tear == null ? null : tear.description();
        } catch (LogException e) {
            finding = String.valueOf(e.getMessage());
        }
        endOffset = null;
        check = null;
        span = SPAN_FACTOR;
        awaited = "";
        if (finding != null) {
            LOGGER.warn("The truncation of managed topics waits for task {}: {}", partition, finding);
            retryAtMs = source.scheduling().getNowMs() + RETRY_DELAY_MS;
        }
        return finding == null;
    }

    /** Returns a check from the task's last committed transaction on, once it has ended. */
    private @Nullable TearCheck pollCheck(Source source) {
        if (endOffset == null) {
            endOffset = new Request<>(
                    "find the end of " + source.partition(),
                    source.scheduling(),
                    () -> log.getHighWatermark(source.partition()));
        }
        while (endOffset.poll()) {
            long startOffset = Math.max(0, endOffset.getResult() - span);
            if (check == null) {
                check = new TearCheck(source, startOffset, endOffset.getResult());
            }
            if (!check.poll()) {
                requireProgress(check.describeWait(), source.scheduling().getNowMs());
                return null;
            }
            if (startOffset == 0 || check.hasReadCommit()) {
                return check;
            }
            span *= SPAN_FACTOR;
            check = null;
        }
        return null;
    }

    private void requireProgress(String description, long nowMs) {
        if (!description.equals(awaited)) {
            awaited = description;
            progressDeadlineMs = nowMs + PROGRESS_TIMEOUT_MS;
        } else if (nowMs >= progressDeadlineMs) {
            throw new LogException("waited " + PROGRESS_TIMEOUT_MS + " ms for " + awaited, null);
        }
    }
}
