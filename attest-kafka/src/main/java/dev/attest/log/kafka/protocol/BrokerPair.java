package dev.attest.log.kafka.protocol;

import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/** Two routes like {@link Route#ANY_BROKER}, for one call each. They select the same broker only if no other one is reachable. */
public final class BrokerPair {
    private final int[] brokerIds = {-1, -1};

    /** {@code index} is 0 or 1. */
    public Route createRoute(int index) {
        return connections -> selectBroker(connections, index);
    }

    private @Nullable Node selectBroker(BrokerConnections connections, int index) {
        Node broker = Route.ANY_BROKER.findBroker(connections);
        if (broker != null && broker.id() == brokerIds[1 - index]) {
            broker = connections.findOtherBroker(broker);
        }
        brokerIds[index] = broker == null ? -1 : broker.id();
        return broker;
    }
}
