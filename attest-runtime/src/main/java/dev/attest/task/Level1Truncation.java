package dev.attest.task;

import dev.attest.changelog.AgedCommitSearch;
import dev.attest.changelog.Truncator;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Continues the truncation delay across restarts while commits have no attributes. Once per process, it deletes what a
 * commit that is older than the delay does not need.
 */
final class Level1Truncation {
    private final TopicPartition changelog;
    private final WorkerContext context;
    private final List<Truncator> truncators;
    private @Nullable CompletableFuture<Optional<CommitPoint>> agedCommit;

    Level1Truncation(int partition, WorkerContext context) {
        this.context = context;
        changelog = new TopicPartition(context.program().getTopics().getChangelog(), partition);
        truncators = Truncator.createAll(
                context.program().getTopics(),
                partition,
                /* delayMs= */ 0,
                new TruncationLimit(partition, context)::pollPermittedOffset);
    }

    void truncateLog(CommitHeader lastCommit, @Nullable CommitPoint durableCommit) {
        if (lastCommit.extension() != null || durableCommit == null) {
            return;
        }
        if (agedCommit == null) {
            startSearch(durableCommit.header().rebuildStart().offset());
            return;
        }
        agedCommit.getNow(Optional.empty()).ifPresent(commit -> {
            for (Truncator truncator : truncators) {
                truncator.observeCheckpoint(commit, /* nowMs= */ 0);
                truncator.truncate(lastCommit, context.log(), context.monitor(), context.tearScan());
            }
        });
    }

    private void startSearch(long rebuildOffset) {
        OptionalLong brokerTimeMs = context.queries().getBrokerClock().estimateTimeMs();
        if (brokerTimeMs.isPresent()) {
            long nowMs = Math.min(brokerTimeMs.getAsLong(), context.clock().getEpochMs());
            agedCommit = new AgedCommitSearch(
                            context.log(), changelog, nowMs - context.settings().truncationDelayMs())
                    .findCommit(rebuildOffset)
                    // The truncation after this owner's own delay covers a failure.
                    .exceptionally(failure -> Optional.empty());
        }
    }
}
