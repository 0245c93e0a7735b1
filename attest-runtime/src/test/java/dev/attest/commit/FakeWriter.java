package dev.attest.commit;

import dev.attest.log.CoordinatorMap;
import dev.attest.log.GapCheck;
import dev.attest.log.TaskOutputs;
import dev.attest.log.TransactionId;
import dev.attest.log.TransactionWriter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** A commit takes two replications. The markers, the completion and the next addition of partitions take three more. */
final class FakeWriter implements TransactionWriter {
    private final FakeThread thread;
    CompletableFuture<long[]> commit = CompletableFuture.completedFuture(null);
    long acknowledgedBatchCount;
    long markerQueueMs;
    long estimatedQueueDelayMs;
    boolean isNearLastEpoch;
    boolean isThrottled;
    boolean isClosed;
    private CompletableFuture<?> preparation = CompletableFuture.completedFuture(null);
    private long startMs;

    FakeWriter(FakeThread thread) {
        this.thread = thread;
    }

    void completeRequests() {
        if (thread.nowMs >= startMs + 2 * thread.replicationMs) {
            commit.complete(new long[1]);
        }
        if (thread.nowMs >= startMs + 5 * thread.replicationMs + markerQueueMs && !thread.isPreparationBlocked) {
            preparation.complete(null);
        }
    }

    @Override
    public CompletableFuture<?> prepareCommit() {
        return preparation;
    }

    @Override
    public CompletableFuture<long[]> commit(
            Iterable<ProducerRecord<byte[], byte[]>> outputs,
            List<ProducerRecord<byte[], byte[]>> parts,
            List<TaskOutputs> tasks,
            Map<TopicPartition, GapCheck.Start> gapStarts) {
        if (!commit.isDone() || isClosed) {
            throw new IllegalStateException("the writer is in use or closed");
        }
        startMs = thread.nowMs;
        thread.lastWriter = this;
        preparation = new CompletableFuture<>();
        commit = new CompletableFuture<>();
        return commit;
    }

    @Override
    public CompletableFuture<?> appendRecords(List<ProducerRecord<byte[], byte[]>> records) {
        throw new UnsupportedOperationException("a worker writes each transaction in one call");
    }

    @Override
    public boolean isNearLastEpoch() {
        return isNearLastEpoch;
    }

    @Override
    public long getMarkerQueueDelayMs() {
        return estimatedQueueDelayMs;
    }

    @Override
    public CoordinatorMap getCoordinatorMap() {
        return thread.coordinators;
    }

    @Override
    public Timings getLastTimings() {
        return new Timings(0, 0, 0, thread.produceMs, 0);
    }

    @Override
    public long getAcknowledgedBatchCount() {
        return acknowledgedBatchCount;
    }

    @Override
    public String getWaitReason() {
        return "writing to output-0";
    }

    @Override
    public boolean isThrottled() {
        return isThrottled;
    }

    @Override
    public long getProducerId() {
        return 0;
    }

    @Override
    public TransactionId getLastTransactionId() {
        return new TransactionId(0, 0);
    }

    @Override
    public void close() {
        isClosed = true;
    }
}
