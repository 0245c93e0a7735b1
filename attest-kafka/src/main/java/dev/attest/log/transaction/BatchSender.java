package dev.attest.log.transaction;

import dev.attest.log.Futures;
import dev.attest.log.transaction.ProducerTransport.BatchResult;
import dev.attest.log.transaction.ProducerTransport.ProduceResult;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Sends a transaction's batches to all their leaders in parallel, until each is acknowledged by all in-sync replicas. */
final class BatchSender {
    private static final long POLL_TIMEOUT_MS = 50;

    private record Exchange(
            int brokerId, List<PartitionWrite> writes, long requestBytes, CompletableFuture<ProduceResult> response) {}

    private final ProducerTransport transport;
    private final EventLoop loop;
    private final ProducerSettings settings;
    private final ProducerThrottle throttle;
    private final RetryTimer retries;
    private final List<Exchange> exchanges = new ArrayList<>();
    private final AtomicLong acknowledgedBatchCount = new AtomicLong();
    private long acknowledgedBytes;
    private long firstAcknowledgementMs;
    private volatile String lastError = "";
    private volatile @Nullable TopicPartition pendingPartition;

    BatchSender(ProducerTransport transport, ProducerSettings settings, ProducerThrottle throttle) {
        this.transport = transport;
        this.settings = settings;
        this.throttle = throttle;
        loop = transport.getLoop();
        retries = new RetryTimer(loop, settings);
    }

    long getAcknowledgedBatchCount() {
        return acknowledgedBatchCount.get();
    }

    /** Returns when the last {@link #sendAll} with a batch got its first acknowledgement. */
    long getFirstAcknowledgementMs() {
        return firstAcknowledgementMs;
    }

    /** Returns what {@link #sendAll} waits for, or null. Thread-safe. */
    @Nullable
    String getWaitReason() {
        TopicPartition partition = pendingPartition;
        return partition == null ? null : "writing to " + partition + ": " + lastError;
    }

    /** Completes once the metadata has all {@code partitions}. */
    CompletableFuture<Void> waitForMetadata(Collection<TopicPartition> partitions) {
        return waitForMetadata(partitions, loop.getNowMs());
    }

    private CompletableFuture<Void> waitForMetadata(Collection<TopicPartition> partitions, long startMs) {
        for (TopicPartition partition : partitions) {
            if (!transport.hasPartition(partition)) {
                lastError = "the metadata lacks that partition";
                pendingPartition = partition;
                checkDeliveryTimeout(loop.getNowMs() - startMs);
                transport.refreshMetadata();
                return loop.pollNetwork(POLL_TIMEOUT_MS).thenCompose(unused -> waitForMetadata(partitions, startMs));
            }
        }
        pendingPartition = null;
        return CompletableFuture.completedFuture(null);
    }

    private void checkDeliveryTimeout(long elapsedMs) {
        if (elapsedMs > settings.deliveryTimeoutMs()) {
            throw new TimeoutException(
                    "cannot write to " + pendingPartition + " within delivery.timeout.ms: " + lastError);
        }
    }

    /** Completes once all {@code writes} are complete. After a failure, any of their batches can be in the log. */
    CompletableFuture<Void> sendAll(Collection<PartitionWrite> writes) {
        retries.reset();
        lastError = "no connection to its leader, or no response yet";
        acknowledgedBytes = 0;
        return sendPending(new ArrayList<>(writes), loop.getNowMs());
    }

    private CompletableFuture<Void> sendPending(List<PartitionWrite> pending, long startMs) {
        if (pending.isEmpty()) {
            pendingPartition = null;
            return CompletableFuture.completedFuture(null);
        }
        pendingPartition = pending.get(0).partition;
        long elapsedMs = loop.getNowMs() - startMs;
        checkDeliveryTimeout(elapsedMs);
        long backoffMs = retries.getRemainingMs();
        if (backoffMs == 0) {
            sendRequests(pending);
        }
        return loop.pollNetwork(backoffMs > 0 ? backoffMs : POLL_TIMEOUT_MS).thenCompose(unused -> {
            long previousThrottledMs = throttle.getTotalMs();
            exchanges.removeIf(this::pollResponse);
            pending.removeIf(PartitionWrite::isComplete);
            if (throttle.getTotalMs() > previousThrottledMs) {
                requireTimelyEnd(pending, elapsedMs);
            }
            return sendPending(pending, startMs);
        });
    }

    /** Ends a transaction that would time out at the throttled rate, before it uses more of the quota. */
    private void requireTimelyEnd(List<PartitionWrite> pending, long elapsedMs) {
        long unsentBytes =
                pending.stream().mapToLong(PartitionWrite::getUnsentBytes).sum();
        if (unsentBytes == 0 || acknowledgedBytes == 0) {
            return;
        }
        long expectedMs =
                (elapsedMs + throttle.getRemainingMs()) * (acknowledgedBytes + unsentBytes) / acknowledgedBytes;
        long timeoutMs = settings.transactionTimeoutMs();
        if (expectedMs > timeoutMs) {
            throw new TimeoutException("throttled by a Kafka quota for " + throttle.getRemainingMs() + " ms after "
                    + acknowledgedBytes + " bytes, so another " + unsentBytes
                    + " bytes would exceed transaction.timeout.ms (" + timeoutMs + ")");
        }
    }

    private void sendRequests(List<PartitionWrite> pending) {
        Map<Integer, List<PartitionWrite>> writesByLeader = new HashMap<>();
        for (PartitionWrite write : pending) {
            if (!write.isInFlight) {
                int leader = transport.findLeader(write.partition);
                if (leader != ProducerTransport.NO_LEADER) {
                    writesByLeader
                            .computeIfAbsent(leader, unused -> new ArrayList<>())
                            .add(write);
                }
            }
        }
        writesByLeader.forEach((leader, writes) -> {
            if (transport.connect(leader)) {
                sendRequest(leader, writes);
            }
        });
    }

    private void sendRequest(int leader, List<PartitionWrite> candidates) {
        Map<TopicPartition, EncodedBatch> batches = new LinkedHashMap<>();
        long limitBytes = Math.min(settings.maxRequestBytes(), throttle.getRequestLimitBytes());
        long totalBytes = 0;
        for (PartitionWrite write : candidates) {
            EncodedBatch batch = write.getNextBatch();
            if (totalBytes + batch.sizeBytes() > limitBytes && !batches.isEmpty()) {
                break;
            }
            totalBytes += batch.sizeBytes();
            batches.put(write.partition, batch);
            write.markSent(transport.getLeaderEpoch(write.partition));
        }
        exchanges.add(new Exchange(
                leader, candidates.subList(0, batches.size()), totalBytes, transport.sendBatches(leader, batches)));
    }

    /** Returns whether {@code exchange} has ended. A batch that its response does not acknowledge is sent again. */
    private boolean pollResponse(Exchange exchange) {
        if (!exchange.response().isDone()) {
            return false;
        }
        exchange.writes().forEach(write -> write.isInFlight = false);
        ProduceResult response = Futures.ignoreError(exchange.response(), DisconnectException.class)
                .join()
                .orElse(null);
        if (response == null) {
            lastError = "no response from broker " + exchange.brokerId();
            retries.backOff();
            return true;
        }
        throttle.recordResponse(exchange.requestBytes(), response.throttleMs());
        boolean hasError = false;
        for (PartitionWrite write : exchange.writes()) {
            BatchResult result = response.batches().get(write.partition);
            hasError |= result == null || !handleResult(write, result);
        }
        if (hasError) {
            retries.backOff();
        }
        return true;
    }

    /** Returns whether the batch is acknowledged. */
    private boolean handleResult(PartitionWrite write, BatchResult result) {
        RuntimeException error = result.error();
        if (error == null) {
            firstAcknowledgementMs = acknowledgedBytes == 0 ? loop.getNowMs() : firstAcknowledgementMs;
            acknowledgedBytes += write.getNextBatch().sizeBytes();
            write.acknowledgeBatch(result.baseOffset());
            acknowledgedBatchCount.incrementAndGet();
            return true;
        }
        lastError = String.valueOf(error.getMessage());
        if (!(error instanceof RetriableException)) {
            throw error;
        } else if (error instanceof InvalidMetadataException) {
            transport.refreshMetadata();
        }
        return false;
    }
}
