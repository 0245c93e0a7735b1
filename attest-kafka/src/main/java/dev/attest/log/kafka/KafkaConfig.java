package dev.attest.log.kafka;

import java.util.Map;

/** The part of a worker's configuration that {@link KafkaLog} reads. Keys have no prefix, and values include secrets. */
public interface KafkaConfig {
    String getApplicationId();

    /** Returns the replication factor of internal topics, or -1 if it comes from the first output topic. */
    int getReplicationFactor();

    /** Returns the task count with which internal topics are created, or 0 if it is the inputs' partition count. */
    default int getTaskCount() {
        return 0;
    }

    Map<String, Object> getAdminSettings();

    Map<String, Object> getConsumerSettings();

    Map<String, Object> getProducerSettings();

    /** Returns the settings with which internal topics are created. */
    Map<String, Object> getTopicSettings();

    /** Returns these settings with the current values of their config providers. */
    default KafkaConfig resolveProviders() {
        return this;
    }

    /** Returns the exception that tells the user of an invalid or unsafe setting of a client, a topic or the cluster. */
    RuntimeException createException(String message);

    default RuntimeException createException(String message, Throwable cause) {
        RuntimeException exception = createException(message);
        exception.initCause(cause);
        return exception;
    }
}
