package dev.attest.testkit.simulation;

import org.apache.kafka.common.TopicPartition;

/**
 * One of a client's connections, which can fail while the others work.
 *
 * @param target the {@link TopicPartition} of a leader, the session ID of a coordinator, or the name of a request
 */
public record Route(Kind kind, Object target) {
    /** The client that owns the connection. */
    public enum Kind {
        PRODUCE,
        FETCH,
        TRANSACTION_COORDINATOR,
        ADMIN
    }
}
