package dev.attest.log.kafka;

import dev.attest.log.AppendResult;
import dev.attest.log.PackedRecords;
import dev.attest.log.kafka.protocol.BrokerConnections;
import dev.attest.log.kafka.protocol.FixedRequest;
import dev.attest.log.kafka.protocol.RequestLoop;
import dev.attest.log.kafka.protocol.RequestType;
import dev.attest.log.kafka.protocol.Route;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;

/**
 * Appends to one topic outside transactions. A request is never repeated, so a record is in the log at most once. Each
 * topic has its own connections, because a broker answers the requests of one connection in order.
 */
final class Appender implements RequestType<Appender.Append, AppendResult> {
    static final long TIMEOUT_MS = 10_000;

    private static final int MAX_REQUEST_BYTES = 64 << 10;

    /** A failover appends several claims or barriers at once. One that misses a request waits for its whole replication. */
    private static final long LINGER_MS = 3;

    record Append(int partition, SimpleRecord record, long maxSizeBytes, boolean isOrdered) {}

    /** Shared, because all standbys of a worker open the same connections at once, and appends would wait for each. */
    private final FixedRequest<Boolean> emptyRequest =
            new FixedRequest<>(new ApiVersionsRequest.Builder(), response -> true);

    private final RequestLoop loop;
    private final String topic;
    private final ProducerQuota quota;
    private final RequestLoop.Policy policy;
    private final AtomicLong sendTimeMs = new AtomicLong(Long.MIN_VALUE);
    private volatile CompletableFuture<?> lastOrderedAppend = CompletableFuture.completedFuture(null);

    /** Uses the connections with {@code connectionIndex} and with the next index. */
    Appender(RequestLoop loop, String topic, int connectionIndex, ProducerQuota quota) {
        this.quota = quota;
        this.loop = loop;
        this.topic = topic;
        policy = new RequestLoop.Policy(connectionIndex, TIMEOUT_MS, /* isRepeatable= */ false);
    }

    /** Sends a request without effect on each connection that an append to {@code partition} could use. */
    void openConnection(int partition) {
        for (RequestLoop.Policy connection : List.of(policy, policy.withConnection(policy.connectionIndex() + 1))) {
            var unused = loop.call(createRoute(partition), connection, emptyRequest);
        }
    }

    CompletableFuture<Long> append(int partition, byte @Nullable [] key, byte @Nullable [] value) {
        return append(partition, System.currentTimeMillis(), key, value).thenApply(AppendResult::offset);
    }

    CompletableFuture<AppendResult> append(
            int partition, long timestampMs, byte @Nullable [] key, byte @Nullable [] value) {
        CompletableFuture<AppendResult> result = send(partition, timestampMs, key, value, /* isOrdered= */ true);
        lastOrderedAppend = result;
        return result;
    }

    /** Uses the second connection while the first has a request in flight. A tombstone follows the ordered appends. */
    CompletableFuture<Long> appendUnordered(int partition, byte[] key, byte @Nullable [] value) {
        return value == null && !lastOrderedAppend.isDone()
                ? append(partition, key, value)
                : send(partition, System.currentTimeMillis(), key, value, /* isOrdered= */ false)
                        .thenApply(AppendResult::offset);
    }

    @Override
    public boolean mayUseNextConnection(Append append) {
        return !append.isOrdered();
    }

    private Route createRoute(int partition) {
        return new Route.Leader(new TopicPartition(topic, partition));
    }

    private CompletableFuture<AppendResult> send(
            int partition, long timestampMs, byte @Nullable [] key, byte @Nullable [] value, boolean isOrdered) {
        return loop.call(
                createRoute(partition),
                policy,
                this,
                new Append(
                        partition,
                        new SimpleRecord(timestampMs, key, value),
                        DefaultRecord.MAX_RECORD_OVERHEAD
                                + PackedRecords.getLength(key)
                                + PackedRecords.getLength(value),
                        isOrdered));
    }

    @Override
    public long selectSendTimeMs(Append append, long nowMs) {
        return append.record().key() == null
                ? 0
                : sendTimeMs.updateAndGet(timeMs -> timeMs > nowMs ? timeMs : nowMs + LINGER_MS);
    }

    @Override
    public Predicate<Append> createFilter(Append oldest) {
        AtomicLong sizeBytes = new AtomicLong();
        long maxBytes = Math.max(MAX_REQUEST_BYTES, oldest.maxSizeBytes());
        return append -> sizeBytes.addAndGet(append.maxSizeBytes()) <= maxBytes;
    }

    @Override
    public AbstractRequest.Builder<?> createRequest(List<Append> appends, BrokerConnections connections) {
        Map<Integer, List<SimpleRecord>> batches = new HashMap<>();
        for (Append append : appends) {
            batches.computeIfAbsent(append.partition(), unused -> new ArrayList<>())
                    .add(append.record());
        }
        TopicProduceData data = new TopicProduceData()
                .setName(topic)
                .setTopicId(connections.getMetadata().fetch().topicId(topic));
        batches.forEach((partition, records) -> data.partitionData()
                .add(new PartitionProduceData()
                        .setIndex(partition)
                        .setRecords(
                                MemoryRecords.withRecords(Compression.NONE, records.toArray(SimpleRecord[]::new)))));
        ProduceRequestData request =
                new ProduceRequestData().setAcks((short) -1).setTimeoutMs(connections.getMaxRequestTimeoutMs());
        request.topicData().add(data);
        return ProduceRequest.builder(request);
    }

    @Override
    public Function<Append, AppendResult> readResponse(List<Append> appends, AbstractResponse response) {
        quota.recordAppend(topic, response.throttleTimeMs());
        Map<Integer, PartitionProduceResponse> results = new HashMap<>();
        ((ProduceResponse) response)
                .data()
                .responses()
                .forEach(data -> data.partitionResponses().forEach(result -> results.put(result.index(), result)));
        Map<Integer, Integer> recordCounts = new HashMap<>();
        IdentityHashMap<Append, Integer> offsetDeltas = new IdentityHashMap<>();
        appends.forEach(
                append -> offsetDeltas.put(append, recordCounts.merge(append.partition(), 1, Integer::sum) - 1));
        return append -> {
            PartitionProduceResponse result = Objects.requireNonNull(results.get(append.partition()));
            if (result.errorCode() != Errors.NONE.code()) {
                throw Errors.forCode(result.errorCode()).exception(result.errorMessage());
            }
            return new AppendResult(
                    result.baseOffset() + Objects.requireNonNull(offsetDeltas.get(append)), result.logAppendTimeMs());
        };
    }
}
