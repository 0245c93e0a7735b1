package dev.attest.changelog;

import dev.attest.log.BatchHeader;
import dev.attest.log.BatchPage;
import dev.attest.log.Log;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Reads the batch headers of one partition in order. */
final class BatchScan {
    private static final long IDLE_DELAY_MS = 10;

    private final Log log;
    private final TopicPartition partition;
    private final Scheduling scheduling;
    private @Nullable Request<BatchPage> request;
    private long position;
    private long nextFetchMs = Long.MIN_VALUE;

    BatchScan(Log log, TopicPartition partition, long startOffset, Scheduling scheduling) {
        this.log = log;
        this.partition = partition;
        this.scheduling = scheduling;
        position = startOffset;
    }

    /** Returns the offset that is read next. */
    long getPosition() {
        return position;
    }

    /** Starts a fetch unless one is in flight, and returns its batches once it has ended. */
    List<BatchHeader> pollBatches() {
        BatchPage page = pollPage();
        return page == null ? List.of() : page.batches();
    }

    /** Like {@link #pollBatches}, but returns null unless the position has advanced. An empty page skips deleted offsets. */
    @Nullable
    BatchPage pollPage() {
        if (request == null && scheduling.hasReached(nextFetchMs)) {
            request = new Request<>(
                    "read the batches of " + partition, scheduling, () -> log.readBatches(partition, position));
        }
        if (request == null || !request.poll()) {
            return null;
        }
        BatchPage page = request.getResult();
        request = null;
        long delayMs = page.nextOffset() > position ? 0 : IDLE_DELAY_MS;
        position = page.nextOffset();
        nextFetchMs = scheduling.getNowMs() + delayMs;
        scheduling.scheduleStep(delayMs);
        return delayMs == 0 ? page : null;
    }

    String describePosition() {
        return "offset " + position + " of " + partition;
    }
}
