package dev.attest.log.kafka.fetch;

import dev.attest.log.BatchHeader;
import dev.attest.log.BatchPage;
import dev.attest.log.kafka.protocol.BrokerConnections;
import dev.attest.log.kafka.protocol.RequestLoop;
import dev.attest.log.kafka.protocol.RequestType;
import dev.attest.log.kafka.protocol.Route;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ThrottlingQuotaExceededException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/** Reads batch headers. A fetch ends at the high watermark, so a batch that it returns is replicated. */
public enum BatchLookup implements RequestType<BatchLookup.Query, BatchPage> {
    INSTANCE;

    /** The start and the size of a fetch. */
    public record Query(TopicPartition partition, long offset, int maxBytes) {
        public Query(TopicPartition partition, long offset) {
            this(partition, offset, MAX_PARTITION_BYTES);
        }
    }

    /** The last version that has topic names. */
    private static final short FETCH_VERSION = 12;

    private static final int CONNECTION_INDEX = 6;
    private static final int MAX_PARTITION_BYTES = 256 << 10;
    private static final int MAX_RESPONSE_BYTES = 2 << 20;

    /** Fails with an {@code OffsetOutOfRangeException} if the offset is outside the log. */
    public static CompletableFuture<BatchPage> readBatches(RequestLoop loop, Query query) {
        return loop.call(
                new Route.Leader(query.partition()),
                loop.getDefaultPolicy().withConnection(CONNECTION_INDEX),
                INSTANCE,
                query);
    }

    /** A request names a partition once. */
    @Override
    public Predicate<Query> createFilter(Query oldest) {
        Set<TopicPartition> partitions = new HashSet<>();
        return query -> partitions.add(query.partition());
    }

    @Override
    public AbstractRequest.Builder<?> createRequest(List<Query> inputs, BrokerConnections connections) {
        Map<TopicPartition, FetchRequest.PartitionData> partitions = new LinkedHashMap<>();
        for (Query query : inputs) {
            partitions.put(
                    query.partition(),
                    new FetchRequest.PartitionData(
                            Uuid.ZERO_UUID,
                            query.offset(),
                            FetchRequest.INVALID_LOG_START_OFFSET,
                            Math.min(query.maxBytes(), MAX_PARTITION_BYTES),
                            Optional.empty()));
        }
        return FetchRequest.Builder.forConsumer(FETCH_VERSION, /* maxWait= */ 0, /* minBytes= */ 0, partitions)
                .isolationLevel(IsolationLevel.READ_UNCOMMITTED)
                .setMaxBytes(MAX_RESPONSE_BYTES);
    }

    @Override
    public Function<Query, BatchPage> readResponse(List<Query> inputs, AbstractResponse response) {
        FetchResponse fetch = (FetchResponse) response;
        var results = fetch.responseData(Map.of(), FETCH_VERSION);
        return query -> {
            fetch.error().maybeThrow();
            var result = results.get(query.partition());
            if (result == null) {
                throw new ThrottlingQuotaExceededException("a quota has emptied the fetch of " + query.partition());
            }
            Errors.forCode(result.errorCode()).maybeThrow();
            long nextOffset = query.offset();
            List<BatchHeader> batches = new ArrayList<>();
            Map<Long, byte[]> bytesByOffset = new HashMap<>();
            for (RecordBatch batch : FetchResponse.recordsOrFail(result).batches()) {
                BatchHeader.Kind kind = getKind(batch);
                batches.add(new BatchHeader(
                        batch.baseOffset(),
                        batch.lastOffset(),
                        batch.producerId(),
                        batch.producerEpoch(),
                        kind,
                        batch.baseSequence(),
                        kind == BatchHeader.Kind.COMMIT || kind == BatchHeader.Kind.ABORT
                                ? EndTransactionMarker.deserialize(
                                                batch.iterator().next())
                                        .coordinatorEpoch()
                                : -1));
                if (!batch.isControlBatch()) {
                    // The response's buffer is reused.
                    byte[] bytes = new byte[batch.sizeInBytes()];
                    batch.writeTo(ByteBuffer.wrap(bytes));
                    bytesByOffset.put(batch.baseOffset(), bytes);
                }
                nextOffset = batch.nextOffset();
            }
            return new BatchPage(
                    batches,
                    nextOffset,
                    result.highWatermark(),
                    batch -> BatchDecoder.decodeRecords(
                            query.partition(), Objects.requireNonNull(bytesByOffset.get(batch.baseOffset()))));
        };
    }

    private static BatchHeader.Kind getKind(RecordBatch batch) {
        if (!batch.isControlBatch()) {
            return batch.isTransactional() ? BatchHeader.Kind.TRANSACTIONAL : BatchHeader.Kind.PLAIN;
        }
        var records = batch.iterator();
        if (!records.hasNext()) {

            return BatchHeader.Kind.COMPACTED_MARKER;
        }
        return ControlRecordType.parse(records.next().key()) == ControlRecordType.ABORT
                ? BatchHeader.Kind.ABORT
                : BatchHeader.Kind.COMMIT;
    }
}
