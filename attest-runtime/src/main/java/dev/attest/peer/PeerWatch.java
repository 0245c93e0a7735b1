package dev.attest.peer;

/** What a connection to one worker process shows about it. It is evidence, never a basis for safety. Thread-safe. */
public interface PeerWatch extends AutoCloseable {
    /** The state of the connection. */
    enum State {
        /** There is no connection, which says nothing about the process. Lost packets and resets lead here. */
        UNKNOWN,

        /** The connection is open. The process can still be paused, cut off or without power. */
        CONNECTED,

        /** The other side closed the connection, and then refused a new one or answered with another key. */
        ENDED
    }

    State getState();

    /** Returns the time since the last ping, or 0 unless the state is {@code CONNECTED} and pings were requested. */
    default long getSilenceMs() {
        return 0;
    }

    /** Returns for how long the process had been cut off from Kafka at its last ping, or 0. */
    default long getIsolationMs() {
        return 0;
    }

    @Override
    default void close() {}
}
