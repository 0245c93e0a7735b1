package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Scheduling;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Restores the lost markers of a halted task's transactions, which would block the readers of other tasks' results. */
public final class HaltedTaskAudit {
    private final Log log;
    private final TopicPartition changelog;
    private final PartitionMonitor monitor;
    private final long intervalMs;
    private @Nullable EvidenceReader reader;
    private CompletableFuture<List<LostResults>> losses = completedFuture(List.of());
    private long nextRoundMs;

    public HaltedTaskAudit(Log log, TopicPartition changelog, PartitionMonitor monitor, long intervalMs, long nowMs) {
        this.log = log;
        this.changelog = changelog;
        this.monitor = monitor;
        this.intervalMs = intervalMs;
        nextRoundMs = Clock.computeNextTickMs(nowMs, intervalMs);
    }

    /** Advances the rounds. They end with the first loss, which the next acquisition reports. */
    public void advanceRounds(LogDescription description, Scheduling scheduling) {
        long nowMs = scheduling.getNowMs();
        boolean isIdle = reader == null
                || reader.poll(losses)
                || nowMs - reader.getLastProgressMs() > TaskAudit.PROGRESS_TIMEOUT_MS;
        if (isIdle && nowMs >= nextRoundMs && losses.getNow(List.of()).isEmpty()) {
            nextRoundMs = Clock.computeNextTickMs(nowMs, intervalMs);
            reader = new EvidenceReader(log, scheduling);
            OutputAudit audit = new OutputAudit(description, OutputTopics.UNKNOWN, List.of(), monitor);
            EvidenceReader source = reader;
            losses = source.findEndOffset(changelog)
                    .thenCompose(end -> audit.auditAll(
                            new TaskHistory(source, changelog, audit.getTopicId(changelog.topic()), end)))
                    .exceptionally(failure -> List.of());
        }
    }
}
