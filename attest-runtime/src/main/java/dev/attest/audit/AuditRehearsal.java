package dev.attest.audit;

import dev.attest.changelog.Changelog;
import dev.attest.control.ControlView;
import dev.attest.log.LogDescription;
import dev.attest.log.LogException;
import dev.attest.log.OffsetRange;
import dev.attest.store.CommitPoint;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/**
 * Lets a standby run the reads of an acquisition's audit, so that a failover neither links that code nor opens those
 * connections ({@code journal/failover-timeline.md}). It writes nothing, and its findings are discarded.
 */
public final class AuditRehearsal {
    private static final long TIMEOUT_MS = 5_000;

    private final EvidenceReader reader;
    private final CompletableFuture<?> result;
    private final long deadlineMs;

    /** The standby has applied {@code last}. {@code output} is any output topic of its task. */
    public AuditRehearsal(
            Changelog changelog,
            CommitPoint last,
            String output,
            ControlView control,
            LogDescription description,
            PartitionMonitor monitor) {
        reader = new EvidenceReader(changelog.log(), changelog.scheduling());
        deadlineMs = reader.getNowMs() + TIMEOUT_MS;
        TopicPartition own = changelog.partition();
        int outputCount =
                Objects.requireNonNull(description.topics().get(output)).getPartitionCount();
        TopicPartition partition = new TopicPartition(output, own.partition() % outputCount);
        TaskHistory history = new TaskHistory(
                reader,
                own,
                Objects.requireNonNull(description.topics().get(own.topic())).id(),
                last.offset() + 1);
        result = TearCheck.findTear(history, last.offset(), OutputTopics.UNKNOWN)
                .thenCompose(tear -> reader.waitForAttempt(changelog.log().fetchPublishedOffsets(List.of(own))))
                .thenCompose(offsets -> OrphanScope.fetchScope(
                        history,
                        last,
                        control,
                        description,
                        monitor,
                        /* inputs= */ null,
                        /* deadLetters= */ null,
                        /* countsHiddenProducers= */ false))
                .thenCompose(scope -> reader.findEndOffset(partition)
                        .thenCompose(end -> new OrphanResultSearch(
                                        scope, new NamedResultSearch(scope), partition, /* includesUnlisted= */ false)
                                .findOrphan(new OffsetRange(Math.max(0, end - 2), end), /* awaitsMarkers= */ false)));
    }

    /** Advances the reads, and returns whether they have ended, failed or timed out. */
    public boolean poll() {
        try {
            return reader.poll(result) || reader.getNowMs() >= deadlineMs;
        } catch (LogException e) {
            return true;
        }
    }
}
