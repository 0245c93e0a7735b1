package dev.attest.changelog;

import dev.attest.store.CommitHash;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommittedRecord;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.SnapshotCatalog;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Finds out whether the changelog has continued past a copy's last commit, and can rebuild the task without the copy. */
public final class SupersessionCheck implements AutoCloseable {
    private static final int MAX_COMMITS_PER_STEP = 64;

    /** The results of {@link #poll}. */
    public enum Result {
        PENDING,
        SUPERSEDED,
        NOT_SUPERSEDED
    }

    private final Changelog changelog;
    private final @Nullable CommitPoint own;
    private final RebuildStartSearch search;
    private final ChainCheck chain;
    private @Nullable CommitReader descendants;

    /** {@code own} is null for a copy without usable state. */
    public SupersessionCheck(Changelog changelog, @Nullable CommitPoint own) {
        this.changelog = changelog;
        this.own = own;
        search = new RebuildStartSearch(changelog, 0);
        chain = new ChainCheck(changelog.partition(), own);
    }

    /** Returns whether the copy had usable state when this check began. Its store can be closed since. */
    public boolean hasOwnCommit() {
        return own != null;
    }

    /** Returns the claim under which the changelog's last commit was written, or -1 without one, after {@link #poll} has ended. */
    public long getLastClaimOffset() {
        CommitHeader last = search.getLastCommit();
        return last == null ? -1 : last.claimOffset();
    }

    /** Advances the check. Throws {@link LogDamageException} if the log contradicts the copy's commit. */
    public Result poll() {
        return descendants == null ? pollSearch() : pollDescendants(descendants);
    }

    private Result pollSearch() {
        try {
            if (!search.pollLastCommit()) {
                return Result.PENDING;
            }
        } catch (LogDamageException e) {
            return Result.NOT_SUPERSEDED;
        }
        search.close();
        CommitHeader last = search.getLastCommit();
        if (own == null) {
            return Result.SUPERSEDED;
        }
        if (own.offset() < search.getOffsets().start()) {
            ChainCheck.checkTimelines(changelog.partition(), own, last);
        }
        // A live claim can be a dead worker's, so only a later commit shows that the task has gone on without this
        // copy.
        if (last == null
                || last.sequence() <= own.header().sequence()
                || own.offset() >= search.getOffsets().end()) {
            return Result.NOT_SUPERSEDED;
        }
        if (own.offset() < search.getOffsets().start()) {
            return own.header().sequence()
                                    < SnapshotCatalog.findRetainedStart(last).sequence()
                            && coversInput(last.progress(), own.header().progress())
                    ? Result.SUPERSEDED
                    : Result.NOT_SUPERSEDED;
        }
        // After a fork, a higher sequence number is not a descendant. Only the hashes tell.
        descendants = new CommitReader(changelog, own.offset());
        descendants.useSchemaOf(own.header());
        return Result.PENDING;
    }

    /** Without hashes to compare, a fork can replace a copy only once it has processed the copy's input again. */
    private static boolean coversInput(InputProgress logged, InputProgress own) {
        return own.positions().entrySet().stream().allMatch(entry -> {
            InputPosition position = logged.positions().get(entry.getKey());
            UUID topicId = own.topicIds().get(entry.getKey());
            return position == null
                    || position.offset() >= entry.getValue().offset()
                    || (topicId != null && !topicId.equals(logged.topicIds().get(entry.getKey())));
        });
    }

    private Result pollDescendants(CommitReader reader) {
        CommitHash lastHash = Objects.requireNonNull(search.getLastCommit()).hash();
        for (int count = 0; count < MAX_COMMITS_PER_STEP; count++) {
            CommittedRecord commit = reader.poll();
            if (commit == null) {
                return Result.PENDING;
            }
            if (chain.accept(commit) && commit.record().getHeader().hash().equals(lastHash)) {
                return Result.SUPERSEDED;
            }
        }
        changelog.scheduling().scheduleStep(1);
        return Result.PENDING;
    }

    @Override
    public void close() {
        search.close();
        if (descendants != null) {
            descendants.close();
        }
    }
}
