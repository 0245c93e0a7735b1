package dev.attest.log.kafka.protocol;

import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Selects the broker for a call of a {@link RequestLoop}, on that loop's thread. */
public interface Route {
    Route ANY_BROKER = connections -> {
        var cluster = connections.getMetadata().fetch();
        // Nothing would tell whether a bootstrap server has failed.
        return cluster.isBootstrapConfigured() || cluster.nodes().isEmpty() ? null : connections.findIdleBroker();
    };

    /** Returns null while the broker is unknown. */
    @Nullable
    Node findBroker(BrokerConnections connections);

    /** Returns the topic whose metadata errors fail the call, or an empty name, which matches only those of every request. */
    default String getTopic() {
        return "";
    }

    /** The broker cannot take the request yet, and may have failed. */
    default void handleDelay() {}

    /** The request failed, and may be sent again. */
    default void handleFailure() {}

    /** The leader of a partition. */
    record Leader(TopicPartition partition) implements Route {
        @Override
        public @Nullable Node findBroker(BrokerConnections connections) {
            connections.addTopic(partition.topic());
            return connections.findLeader(partition);
        }

        @Override
        public String getTopic() {
            return partition.topic();
        }
    }
}
