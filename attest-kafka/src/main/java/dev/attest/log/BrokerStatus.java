package dev.attest.log;

/**
 * What the requests of all clients of a process show about one broker.
 *
 * @param waitMs the longest current wait for a response or a connection, or 0 below {@link BrokerLatencies#MIN_WAIT_MS}
 * @param isOverdue whether that wait exceeds what the broker's recent responses explain, or a connection has failed
 * @param isSlow whether a recent response has needed at least that minimum
 * @param responseAgeMs the time since the broker's last response
 */
public record BrokerStatus(long waitMs, boolean isOverdue, boolean isSlow, long responseAgeMs) {}
