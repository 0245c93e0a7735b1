package dev.attest.changelog;

import dev.attest.control.LogMonitor;
import dev.attest.log.Log;
import dev.attest.store.CommitPoint;
import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the changelog records that no rebuild needs: up to a rebuild start taken from a committed record, after a
 * delay that lets a returning disk still replay.
 */
public final class Truncator {
    private static final Logger LOGGER = LoggerFactory.getLogger(Truncator.class);
    private static final int SAMPLES_PER_DELAY = 4;
    private static final long MIN_SAMPLE_INTERVAL_MS = 100;

    private record Sample(long timeMs, long offset) {}

    private final long delayMs;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private long nextSampleMs = Long.MIN_VALUE;
    private long sampledOffset;
    private long dueOffset;
    private long checkTicket = -1;

    public Truncator(long delayMs) {
        this.delayMs = delayMs;
    }

    /** Notes the rebuild start of a checkpoint, so that truncation never passes this copy's own manifest. */
    public void observeCheckpoint(@Nullable CommitPoint durableCommit, long nowMs) {
        while (!samples.isEmpty() && nowMs - samples.getFirst().timeMs() >= delayMs) {
            dueOffset = samples.removeFirst().offset();
        }
        if (durableCommit != null
                && nowMs >= nextSampleMs
                && durableCommit.header().rebuildStart().offset() > sampledOffset) {
            sampledOffset = durableCommit.header().rebuildStart().offset();
            samples.addLast(new Sample(nowMs, sampledOffset));
            nextSampleMs = nowMs + Math.max(MIN_SAMPLE_INTERVAL_MS, delayMs / SAMPLES_PER_DELAY);
        }
    }

    /** Deletes what is due, after a new comparison of the topic IDs. Only a running task calls it. */
    public void truncate(TopicPartition partition, Log log, LogMonitor monitor) {
        if (dueOffset == 0) {
            return;
        }
        if (checkTicket < 0) {
            checkTicket = monitor.requestCheck();
        }
        if (monitor.hasPassed(checkTicket)) {
            var unused = log.deleteRecords(partition, dueOffset).whenComplete((result, failure) -> {
                if (failure != null) {
                    LOGGER.warn(
                            "Could not truncate {}; the next truncation covers it: {}",
                            partition,
                            failure.getMessage());
                }
            });
            dueOffset = 0;
            checkTicket = -1;
        }
    }
}
