package dev.attest.log.kafka;

import dev.attest.log.kafka.protocol.RequestLoop;
import dev.attest.log.kafka.protocol.Route;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.requests.DeleteRecordsRequest;

/** Moves a partition's log start. */
final class RecordDeletion {
    /** The leader waits for every live replica, and a request that times out there is repeated. */
    private static final int REPLICATION_TIMEOUT_MS = 1_000;

    private RecordDeletion() {}

    static CompletableFuture<Void> deleteRecords(
            RequestLoop loop, RequestLoop.Policy policy, TopicPartition partition, long offset) {
        // A broker reads -1 as the high watermark.
        if (offset < 0) {
            throw new IllegalArgumentException("offset is negative");
        }
        DeleteRecordsTopic topic = new DeleteRecordsTopic()
                .setName(partition.topic())
                .setPartitions(List.of(new DeleteRecordsPartition()
                        .setPartitionIndex(partition.partition())
                        .setOffset(offset)));
        return loop.execute(
                new Route.Leader(partition),
                policy,
                new DeleteRecordsRequest.Builder(
                        new DeleteRecordsRequestData().setTopics(List.of(topic)).setTimeoutMs(REPLICATION_TIMEOUT_MS)));
    }
}
