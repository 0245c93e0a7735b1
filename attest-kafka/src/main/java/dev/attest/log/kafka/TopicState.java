package dev.attest.log.kafka;

import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.admin.TopicDescription;

/** A topic's partitions, without their in-sync replicas, and its effective settings. */
record TopicState(TopicDescription description, Map<String, String> settings) {
    String getName() {
        return description.name();
    }

    int getPartitionCount() {
        return description.partitions().size();
    }

    /** Returns the smallest number of replicas of any partition. */
    int getReplicationFactor() {
        return description.partitions().stream()
                .mapToInt(partition -> partition.replicas().size())
                .min()
                .orElse(0);
    }

    boolean usesAppendTime() {
        return getSetting("message.timestamp.type").equals("LogAppendTime");
    }

    String getSetting(String key) {
        return Objects.requireNonNull(
                settings.get(key), () -> "The broker reports no " + key + " for topic " + getName());
    }

    long getNumber(String key) {
        return Long.parseLong(getSetting(key));
    }
}
