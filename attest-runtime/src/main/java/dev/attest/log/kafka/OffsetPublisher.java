package dev.attest.log.kafka;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies offsets to a consumer group, with at most one request in flight and only the newest offsets queued. */
final class OffsetPublisher {
    private static final Logger LOG = LoggerFactory.getLogger(OffsetPublisher.class);

    private final Admin admin;
    private final String groupId;
    private final Map<TopicPartition, OffsetAndMetadata> pending = new HashMap<>();
    private boolean isInFlight;
    private boolean isFailing;

    OffsetPublisher(Admin admin, String groupId) {
        this.admin = admin;
        this.groupId = groupId;
    }

    synchronized void publishOffsets(Map<TopicPartition, Long> offsets) {
        offsets.forEach((partition, offset) -> pending.put(partition, new OffsetAndMetadata(offset)));
        if (!isInFlight && !pending.isEmpty()) {
            isInFlight = true;
            Map<TopicPartition, OffsetAndMetadata> batch = Map.copyOf(pending);
            pending.clear();
            var unused = admin.alterConsumerGroupOffsets(groupId, batch)
                    .all()
                    .whenComplete((result, error) -> finishRequest(error));
        }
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
    }
}
