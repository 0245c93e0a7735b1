package dev.attest.log.kafka;

import dev.attest.log.Futures;
import dev.attest.log.PublishedOffset;
import dev.attest.log.kafka.protocol.CoordinatorRoute;
import dev.attest.log.kafka.protocol.RequestLoop;
import dev.attest.log.kafka.protocol.Route;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies offsets to a consumer group, with at most one request in flight and only the newest offsets queued. */
final class OffsetPublisher {
    private static final Logger LOG = LoggerFactory.getLogger(OffsetPublisher.class);

    private final RequestLoop loop;
    private final RequestLoop.Policy policy;
    private final Route coordinator;
    private final String groupId;
    private final Map<TopicPartition, PublishedOffset> pending = new HashMap<>();
    private boolean isInFlight;
    private boolean isFailing;

    OffsetPublisher(RequestLoop loop, RequestLoop.Policy policy, String groupId) {
        this.loop = loop;
        this.policy = policy;
        coordinator = new CoordinatorRoute(loop, CoordinatorType.GROUP, groupId);
        this.groupId = groupId;
    }

    synchronized void publishOffsets(Map<TopicPartition, PublishedOffset> offsets) {
        pending.putAll(offsets);
        if (!isInFlight && !pending.isEmpty()) {
            isInFlight = true;
            OffsetCommitRequest.Builder request = createRequest(groupId, pending);
            pending.clear();
            var unused =
                    loop.execute(coordinator, policy, request).whenComplete((result, error) -> finishRequest(error));
        }
    }

    /** Lets the last offsets reach the consumer group. */
    synchronized void waitUntilIdle(long timeoutMs) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
        while (isInFlight && deadlineNanos - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        }
    }

    static OffsetCommitRequest.Builder createRequest(String groupId, Map<TopicPartition, PublishedOffset> offsets) {
        Map<String, OffsetCommitRequestTopic> topics = new HashMap<>();
        offsets.forEach((partition, offset) -> topics.computeIfAbsent(
                        partition.topic(), name -> new OffsetCommitRequestTopic().setName(name))
                .partitions()
                .add(new OffsetCommitRequestPartition()
                        .setPartitionIndex(partition.partition())
                        .setCommittedOffset(offset.offset())
                        .setCommittedMetadata(offset.metadata())));
        return OffsetCommitRequest.Builder.forTopicNames(
                new OffsetCommitRequestData().setGroupId(groupId).setTopics(List.copyOf(topics.values())));
    }

    private synchronized void finishRequest(@Nullable Throwable error) {
        if (error != null && !isFailing) {
            LOG.warn(
                    "Cannot copy offsets to consumer group {}, so lag tools show old values: {}",
                    groupId,
                    Futures.describeError(error));
        }
        isFailing = error != null;
        isInFlight = false;
        publishOffsets(Map.of());
        notifyAll();
    }
}
