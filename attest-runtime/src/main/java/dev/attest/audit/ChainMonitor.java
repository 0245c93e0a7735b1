package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.changelog.Changelog;
import dev.attest.changelog.LogDamageException;
import dev.attest.log.LeaderChanges;
import dev.attest.log.LogException;
import dev.attest.log.OffsetRange;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Request;
import dev.attest.store.CommitPoint;
import dev.attest.store.SnapshotCatalog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds a gap in the changelog of a running task. An owner does not read its commits back, and their offsets do not show
 * a lost tail that another writer has refilled. So it periodically checks the chain at each new leader election, and at
 * first at every election since the rebuild start.
 */
public final class ChainMonitor implements AutoCloseable {
    /** The checks of the chain up to {@code last}. */
    private record Round(CommitPoint last, Request<LeaderChanges> changes) {}

    private final Changelog changelog;
    private final long intervalMs;
    private final Deque<Long> uncheckedOffsets = new ArrayDeque<>();
    private final EvidenceReader markerReader;
    private CompletableFuture<Optional<HangingTransaction>> hanging = completedFuture(Optional.empty());
    private @Nullable Round round;
    private @Nullable Request<Long> endOffset;
    private @Nullable ElectionCheck check;
    private @Nullable LogDamageException finding;
    private @Nullable Request<OffsetRange> offsetsAfterFinding;
    private int checkedEpoch;
    private long nextRoundMs;

    public ChainMonitor(Changelog changelog, long intervalMs) {
        this.changelog = changelog;
        this.intervalMs = intervalMs;
        markerReader = new EvidenceReader(changelog.log(), changelog.scheduling());
        scheduleRound();
    }

    /** All tasks of a worker start their rounds at the same time, so that they share the requests. */
    private void scheduleRound() {
        nextRoundMs = Clock.computeNextTickMs(changelog.scheduling().getNowMs(), intervalMs);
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
        if (round == null && last != null && changelog.scheduling().getNowMs() >= nextRoundMs) {
            scheduleRound();
            round = new Round(
                    last,
                    new Request<>(
                            "find the leader changes of " + changelog.partition(),
                            changelog.scheduling(),
                            () -> changelog
                                    .log()
                                    .findLeaderChanges(
                                            changelog.partition(),
                                            checkedEpoch,
                                            SnapshotCatalog.findRetainedStart(last.header())
                                                    .offset())));
        }
        if (round == null || !round.changes().poll()) {
            return;
        }
        if (offsetsAfterFinding == null) {
            try {
                checkElections(round.last(), round.changes().getResult());
            } catch (LogException e) {
                // The next round repeats these checks.
                close();
            } catch (LogDamageException e) {
                finding = e;
                offsetsAfterFinding = changelog.requestOffsets();
            }
        } else if (offsetsAfterFinding.poll()) {
            // A truncation also explains a missing commit, and has a repair of its own.
            if (offsetsAfterFinding.getResult().start()
                    <= SnapshotCatalog.findRetainedStart(round.last().header()).offset()) {
                throw Objects.requireNonNull(finding);
            }
            close();
        }
    }

    private void checkElections(CommitPoint last, LeaderChanges changes) {
        if (endOffset == null && !changes.offsets().isEmpty()) {
            changes.offsets().stream()
                    .map(offset -> Math.min(
                            Math.max(
                                    offset,
                                    SnapshotCatalog.findRetainedStart(last.header())
                                            .offset()),
                            last.offset()))
                    .distinct()
                    .forEach(uncheckedOffsets::add);
            endOffset = new Request<>(
                    "find the end of " + changelog.partition(),
                    changelog.scheduling(),
                    () -> changelog.log().getHighWatermark(changelog.partition()));
        }
        while (endOffset != null && !uncheckedOffsets.isEmpty()) {
            if (check == null && endOffset.poll()) {
                check = new ElectionCheck(changelog, last, uncheckedOffsets.getFirst(), endOffset.getResult());
            }
            if (check == null || !check.poll()) {
                checkLastMarker();
                return;
            }
            closeCheck();
            uncheckedOffsets.removeFirst();
        }
        checkedEpoch = Math.max(checkedEpoch, changes.currentEpoch());
        close();
    }

    /** No reader passes a transaction whose marker the election has lost. */
    private void checkLastMarker() {
        if (markerReader.poll(hanging)) {
            hanging.join().ifPresent(found -> {
                throw found.createException(changelog.partition());
            });
            if (changelog.scheduling().getNowMs() >= nextRoundMs) {
                scheduleRound();
                hanging = HangingTransaction.findAtStableOffset(markerReader, changelog.partition(), List.of());
            }
        }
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
        uncheckedOffsets.clear();
        round = null;
        endOffset = null;
        offsetsAfterFinding = null;
    }
}
