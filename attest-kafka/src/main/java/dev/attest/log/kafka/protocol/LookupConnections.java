package dev.attest.log.kafka.protocol;

import org.apache.kafka.common.Node;

/**
 * Spreads different kinds of lookup over a few connections to their broker, which answers those of one connection in turn.
 * A broker that answers promptly needs only the first ({@code journal/lookup-connections.md}).
 */
final class LookupConnections {
    /** A lookup that has waited for this long opens another connection. */
    static final long OPEN_DELAY_MS = 50;

    /** Above the indexes that a loop's callers name. */
    private static final int FIRST_EXTRA_INDEX = 48;

    private static final int EXTRA_CONNECTION_COUNT = 3;

    private LookupConnections() {}

    /** Returns the best connection, which can be busy or closed, for a lookup that has waited {@code waitMs} for {@code broker}. */
    static Node selectConnection(BrokerConnections connections, Node broker, long waitMs) {
        if (!connections.isBusy(broker)) {
            return broker;
        }
        boolean mayOpen = waitMs >= OPEN_DELAY_MS && !connections.isOverdue(broker);
        for (int index = 0; index < EXTRA_CONNECTION_COUNT; index++) {
            Node extra = BrokerConnections.getConnection(broker, FIRST_EXTRA_INDEX + index);
            if (!connections.isBusy(extra) && (mayOpen || connections.isReady(extra))) {
                return extra;
            }
        }
        return broker;
    }
}
