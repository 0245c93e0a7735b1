package dev.attest.task;

import dev.attest.audit.AuditRehearsal;
import dev.attest.changelog.Changelog;
import dev.attest.control.TaskControl;
import dev.attest.store.CommitPoint;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Keeps the connections open that a standby needs to fence the owner and to append its barrier, and rehearses its audit once. */
final class TakeoverPreparation {
    /** Keeps the handshakes out of the start or failover that has changed the owner's session. */
    private static final long DELAY_MS = 3_000;

    /** Below Kafka's default {@code connections.max.idle.ms}. */
    private static final long INTERVAL_MS = 120_000;

    private final WorkerContext context;
    private @Nullable UUID sessionId;
    private long dueMs;
    private @Nullable AuditRehearsal rehearsal;
    private boolean hasRehearsed;

    TakeoverPreparation(WorkerContext context) {
        this.context = context;
    }

    /** {@code last} is the last commit that the standby has applied from {@code changelog}. */
    void prepareIfDue(TaskControl control, Changelog changelog, @Nullable CommitPoint last) {
        long nowMs = changelog.scheduling().getNowMs();
        if (rehearsal != null && rehearsal.poll()) {
            rehearsal = null;
        }
        if (control.claims().isEmpty()) {
            return;
        }
        UUID current = control.claims().get(0).value().sessionId();
        if (!current.equals(sessionId)) {
            sessionId = current;
            dueMs = nowMs + DELAY_MS;
        } else if (nowMs >= dueMs) {
            dueMs = nowMs + INTERVAL_MS;
            context.log().prepareTakeover(changelog.partition(), current);
            List<String> outputs = context.program().getTopics().outputs();
            if (!hasRehearsed && last != null && !outputs.isEmpty()) {
                hasRehearsed = true;
                rehearsal = new AuditRehearsal(
                        changelog,
                        last,
                        outputs.get(0),
                        context.ownership().control(),
                        context.monitor().getDescription(),
                        context.partitionMonitor());
            }
        }
    }

    /** Ends a rehearsal, which is bound to the thread of the standby's host. */
    void cancelRehearsal() {
        rehearsal = null;
    }
}
