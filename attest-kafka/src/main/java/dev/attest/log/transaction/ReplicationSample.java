package dev.attest.log.transaction;

import dev.attest.log.TransactionWriter.Replication;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds the partitions that delay one transaction's batches. A leader acknowledges a request only when its slowest partition is
 * replicated, but the high watermarks tell them apart. The result is a hint, on which no safety step relies.
 */
final class ReplicationSample {
    private final ProducerTransport transport;
    private final EventLoop loop;
    private final long thresholdMs;
    private final long startMs;
    private final CompletableFuture<Boolean> timer;
    private final Map<PartitionWrite, Long> highWatermarks = new HashMap<>();
    private final Set<PartitionWrite> pendingWrites = new HashSet<>();
    private long deadlineMs = Long.MAX_VALUE;

    /** Asks about those of {@code writes} that have no acknowledgement in {@code thresholdMs}, unless that is {@link Long#MAX_VALUE}. */
    ReplicationSample(ProducerTransport transport, Collection<PartitionWrite> writes, long thresholdMs) {
        this.transport = transport;
        this.thresholdMs = thresholdMs;
        loop = transport.getLoop();
        startMs = loop.getNowMs();
        timer = thresholdMs == Long.MAX_VALUE ? CompletableFuture.completedFuture(false) : loop.startTimer(thresholdMs);
        var unused = timer.thenAccept(isDue -> {
            if (isDue) {
                fetchHighWatermarks(writes);
            }
        });
    }

    private void fetchHighWatermarks(Collection<PartitionWrite> writes) {
        deadlineMs = loop.getNowMs() + thresholdMs / 2;
        for (PartitionWrite write : writes) {
            if (!write.hasAcknowledgement()) {
                pendingWrites.add(write);
                var unused = transport.fetchHighWatermark(write.partition).thenAccept(offset -> {
                    if (loop.getNowMs() <= deadlineMs) {
                        highWatermarks.put(write, offset);
                    }
                });
            }
        }
    }

    /** Follows the last acknowledgement. The first one came at {@code firstResponseMs}. */
    Replication finish(long firstResponseMs) {
        timer.complete(false);
        Set<TopicPartition> latePartitions = new HashSet<>();
        for (PartitionWrite write : pendingWrites) {
            Long highWatermark = highWatermarks.get(write);
            if (highWatermark == null ? loop.getNowMs() > deadlineMs : highWatermark <= write.getOffset(0)) {
                latePartitions.add(write.partition);
            }
        }
        return new Replication(Math.max(0, firstResponseMs - startMs), loop.getNowMs() - startMs, latePartitions);
    }
}
