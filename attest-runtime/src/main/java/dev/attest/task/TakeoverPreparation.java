package dev.attest.task;

import dev.attest.control.TaskControl;
import dev.attest.log.Log;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Keeps the connections open that a standby needs to fence the owner and to append its barrier. */
final class TakeoverPreparation {
    /** Keeps the handshakes out of the start or failover that has changed the owner's session. */
    private static final long DELAY_MS = 3_000;

    /** Below Kafka's default {@code connections.max.idle.ms}. */
    private static final long INTERVAL_MS = 120_000;

    private @Nullable UUID sessionId;
    private long dueMs;

    void prepareIfDue(TaskControl control, TopicPartition changelog, Log log, long nowMs) {
        if (control.claims().isEmpty()) {
            return;
        }
        UUID current = control.claims().get(0).value().sessionId();
        if (!current.equals(sessionId)) {
            sessionId = current;
            dueMs = nowMs + DELAY_MS;
        } else if (nowMs >= dueMs) {
            dueMs = nowMs + INTERVAL_MS;
            log.prepareTakeover(changelog, current);
        }
    }
}
