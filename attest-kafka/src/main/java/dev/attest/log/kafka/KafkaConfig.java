package dev.attest.log.kafka;

import java.util.Map;

/** The part of a worker's configuration that {@link KafkaLog} reads. Keys have no prefix, and values include secrets. */
public interface KafkaConfig {
    String getApplicationId();

    /** Returns the replication factor of internal topics, or -1 if it comes from the first output topic. */
    int getReplicationFactor();

    Map<String, Object> getAdminSettings();

    Map<String, Object> getConsumerSettings();

    Map<String, Object> getProducerSettings();

    /** Returns the settings with which internal topics are created. */
    Map<String, Object> getTopicSettings();
}
