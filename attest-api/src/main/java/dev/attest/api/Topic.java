package dev.attest.api;

import org.apache.kafka.common.serialization.Serde;

/**
 * A Kafka topic and the types of its records. All threads of a worker share the Serdes, so they must be thread-safe and
 * already configured.
 *
 * @param isManaged whether the application creates the topic itself, as {@code <application-id>-<name>}
 * @param hasAnyPartitionCount see {@link #withAnyPartitionCount}
 * @param hasCustomPartitioner see {@link #withCustomPartitioner}
 */
public record Topic<K, V>(
        String name,
        Serde<K> keySerde,
        Serde<V> valueSerde,
        boolean isManaged,
        boolean hasAnyPartitionCount,
        boolean hasCustomPartitioner)
        implements Resource {
    public Topic {
        Arguments.checkName("topic", name);
        if (isManaged && hasAnyPartitionCount) {
            throw new IllegalArgumentException("managed topic " + name + " has one partition for each task");
        }
    }

    /** Defines a topic without the declaration {@link #withCustomPartitioner}. */
    public Topic(String name, Serde<K> keySerde, Serde<V> valueSerde, boolean isManaged, boolean hasAnyPartitionCount) {
        this(name, keySerde, valueSerde, isManaged, hasAnyPartitionCount, false);
    }

    /** Defines a topic that is partitioned like the other inputs. */
    public Topic(String name, Serde<K> keySerde, Serde<V> valueSerde, boolean isManaged) {
        this(name, keySerde, valueSerde, isManaged, false);
    }

    /** Refers to a topic that exists before the application starts. */
    public static <K, V> Topic<K, V> of(String name, Serde<K> keySerde, Serde<V> valueSerde) {
        return new Topic<>(name, keySerde, valueSerde, false);
    }

    /** Defines an input topic that the application creates, with one partition per task, and trims once processed. */
    public static <K, V> Topic<K, V> managed(String name, Serde<K> keySerde, Serde<V> valueSerde) {
        return new Topic<>(name, keySerde, valueSerde, true);
    }

    /**
     * Returns this topic as an input that need not be partitioned like the others. Task {@code p % taskCount} reads its partition
     * {@code p}, so its records need a repartition stage before they meet state by key. It needs feature level 4.
     */
    public Topic<K, V> withAnyPartitionCount() {
        return new Topic<>(name, keySerde, valueSerde, isManaged, true, hasCustomPartitioner);
    }

    /**
     * Returns this topic as an input whose producers choose some keys' partitions by a rule of their own. A key that contradicts
     * the default partitioner of the earlier keys then halts no task, so the producers must agree on each key's partition. The
     * declaration adds no stage and moves no state, and a deployment may add or remove it. A topic with more partitions than
     * tasks also needs {@code attest recover accept-growth}.
     */
    public Topic<K, V> withCustomPartitioner() {
        return new Topic<>(name, keySerde, valueSerde, isManaged, hasAnyPartitionCount, true);
    }

    /** Returns the topic's name in Kafka. */
    public String resolveName(String applicationId) {
        return isManaged ? applicationId + "-" + name : name;
    }
}
