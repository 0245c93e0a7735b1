package dev.attest.api;

import org.apache.kafka.common.serialization.Serde;

/**
 * A Kafka topic and the types of its records. All threads of a worker share the Serdes, so they must be thread-safe and
 * already configured.
 *
 * @param isManaged whether the application creates the topic itself, as {@code <application-id>-<name>}
 */
public record Topic<K, V>(String name, Serde<K> keySerde, Serde<V> valueSerde, boolean isManaged) implements Resource {
    public Topic {
        Arguments.checkName("topic", name);
    }

    /** Refers to a topic that exists before the application starts. */
    public static <K, V> Topic<K, V> of(String name, Serde<K> keySerde, Serde<V> valueSerde) {
        return new Topic<>(name, keySerde, valueSerde, false);
    }

    /** Defines an input topic that the application creates, with one partition per task, and trims once processed. */
    public static <K, V> Topic<K, V> managed(String name, Serde<K> keySerde, Serde<V> valueSerde) {
        return new Topic<>(name, keySerde, valueSerde, true);
    }

    /** Returns the topic's name in Kafka. */
    public String resolveName(String applicationId) {
        return isManaged ? applicationId + "-" + name : name;
    }
}
