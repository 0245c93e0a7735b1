package dev.attest.bench.recovery;

import dev.attest.api.Partitioner;
import dev.attest.log.LogDescription;
import dev.attest.program.LogQueries;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Answers an execution at once, for a local cluster that shares this process's clock and whose topics do not change. */
record LocalQueries(LogDescription description) implements LogQueries, Scheduling {
    @Override
    public long getBrokerTimeLowerBoundMs() {
        return System.currentTimeMillis();
    }

    @Override
    public Request<Long> requestBrokerTimeMs() {
        return createAnswer(System.currentTimeMillis());
    }

    @Override
    public Request<Boolean> refreshDescription() {
        return createAnswer(true);
    }

    @Override
    public Request<Boolean> confirmPartitionCount(String topic, int partitionCount) {
        return createAnswer(true);
    }

    @Override
    public Request<Boolean> probePartitionCounts(Map<String, Integer> counts) {
        return createAnswer(true);
    }

    @Override
    public Request<Long> requestEndOffset(TopicPartition partition, byte @Nullable [] barrierValue) {
        throw new UnsupportedOperationException("no input has priority");
    }

    @Override
    public Request<Boolean> revokePartitioner(int partition, Partitioner hash) {
        return createAnswer(true);
    }

    @Override
    public int getPinnedPartitionCount(String topic) {
        return Objects.requireNonNull(description.topics().get(topic)).getPartitionCount();
    }

    @Override
    public long getNowMs() {
        return 0;
    }

    @Override
    public void scheduleStep(long delayMs) {}

    @Override
    public void wake() {}

    @Override
    public <T> Request<T> createAnswer(T value) {
        return new Request<>("answer a query", this, () -> CompletableFuture.completedFuture(value));
    }
}
