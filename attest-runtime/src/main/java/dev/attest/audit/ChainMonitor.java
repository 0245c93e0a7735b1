package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.changelog.Changelog;
import dev.attest.changelog.LogDamageException;
import dev.attest.log.LogException;
import dev.attest.runtime.Clock;
import dev.attest.store.CommitPoint;
import dev.attest.store.SnapshotCatalog;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Finds a gap in the changelog of a running task. An owner does not read its commits back, and their offsets do not show
 * a lost tail that another writer has refilled. So it periodically checks the chain at each new leader election, and at
 * first at every election since the rebuild start.
 */
public final class ChainMonitor implements AutoCloseable {
    private final Changelog changelog;
    private final long intervalMs;
    private EvidenceReader reader;
    private @Nullable CompletableFuture<?> round;
    private @Nullable ElectionCheck check;
    private int checkedEpoch;
    private long nextRoundMs;

    public ChainMonitor(Changelog changelog, long intervalMs) {
        this.changelog = changelog;
        this.intervalMs = intervalMs;
        reader = new EvidenceReader(changelog.log(), changelog.scheduling());
        nextRoundMs = computeNextTickMs();
    }

    /** All tasks of a worker start their rounds at the same time, so that they share the requests. */
    private long computeNextTickMs() {
        return Clock.computeNextTickMs(reader.getNowMs(), intervalMs);
    }

    /** Returns the leader epoch up to which the chain is proved. */
    public int getCheckedEpoch() {
        return checkedEpoch;
    }

    /** Returns whether the monitor uses the reader's only cursor on the partition. */
    public boolean isReading() {
        return check != null;
    }

    /** Advances the checks of the chain that ends with {@code last}. Throws {@link LogDamageException} if it has a gap. */
    public void advanceChecks(@Nullable CommitPoint last) {
        if (round == null && last != null && reader.getNowMs() >= nextRoundMs) {
            nextRoundMs = computeNextTickMs();
            reader = new EvidenceReader(changelog.log(), changelog.scheduling());
            round = checkElections(
                    last, SnapshotCatalog.findRetainedStart(last.header()).offset());
        }
        try {
            if (round != null && reader.poll(round)) {
                close();
            }
        } catch (LogException e) {
            // The next round repeats these checks.
            close();
        }
    }

    private CompletableFuture<Void> checkElections(CommitPoint last, long startOffset) {
        TopicPartition partition = changelog.partition();
        return reader.sendRequest(
                        "find the leader changes of " + partition,
                        log -> log.findLeaderChanges(partition, checkedEpoch, startOffset))
                .thenCompose(changes -> {
                    Iterator<Long> offsets = changes.offsets().stream()
                            .map(offset -> Math.min(Math.max(offset, startOffset), last.offset()))
                            .distinct()
                            .iterator();
                    CompletableFuture<Void> checks = !offsets.hasNext()
                            ? completedFuture(null)
                            : reader.findEndOffset(partition)
                                    .thenCompose(end -> reader.repeatWhile(() -> {
                                        check = new ElectionCheck(changelog, last, offsets.next(), end);
                                        return reader.waitUntil(check::poll).thenApply(done -> {
                                            closeCheck();
                                            return offsets.hasNext();
                                        });
                                    }));
                    return checks.applyToEither(waitForLostMarker(), done -> changes.currentEpoch());
                })
                .thenAccept(epoch -> checkedEpoch = Math.max(checkedEpoch, epoch))
                // A truncation also explains a missing commit, and has a repair of its own.
                .exceptionallyCompose(failure -> reader.sendRequest(
                                "list the offsets of " + partition, log -> log.getOffsets(partition))
                        .thenCompose(range -> range.start() > startOffset
                                ? completedFuture(null)
                                : CompletableFuture.failedFuture(failure)));
    }

    /** Never completes normally. No reader passes a transaction whose marker the election has lost. */
    private CompletableFuture<Void> waitForLostMarker() {
        return reader.repeatWhile(() -> reader.waitUntilMs(computeNextTickMs())
                .thenCompose(done -> HangingTransaction.findAtStableOffset(
                        reader, changelog.partition(), /* isChangelog= */ true, List.of()))
                .thenApply(hanging -> {
                    if (hanging.isPresent()) {
                        throw hanging.get().createException(changelog.partition());
                    }
                    return true;
                }));
    }

    private void closeCheck() {
        if (check != null) {
            check.close();
            check = null;
        }
    }

    /** Ends the current round. */
    @Override
    public void close() {
        closeCheck();
        round = null;
    }
}
