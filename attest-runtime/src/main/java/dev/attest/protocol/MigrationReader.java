package dev.attest.protocol;

import dev.attest.changelog.ChainCheck;
import dev.attest.changelog.Changelog;
import dev.attest.changelog.CommitReader;
import dev.attest.log.LogException;
import dev.attest.store.CommittedRecord;
import dev.attest.store.DigestMigration;
import dev.attest.store.TaskStore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the changelog for a {@link DigestMigration}, within the budget that restores share. */
public final class MigrationReader implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(MigrationReader.class);
    private static final long MIGRATION_CHECK_INTERVAL_MS = 1_000;
    static final long AUDIT_CHECK_INTERVAL_MS = 50;

    private record Attempt(DigestMigration migration, CommitReader reader, ChainCheck chain) {}

    private final Supplier<@Nullable DigestMigration> starter;
    private final long checkIntervalMs;
    private final Changelog changelog;
    private final RestoreHost host;
    private @Nullable Attempt attempt;
    private long nextCheckMs = Long.MIN_VALUE;

    private MigrationReader(
            Supplier<@Nullable DigestMigration> starter, long checkIntervalMs, Changelog changelog, RestoreHost host) {
        this.starter = starter;
        this.checkIntervalMs = checkIntervalMs;
        this.changelog = changelog;
        this.host = host;
    }

    /** Returns a reader for {@link TaskStore#startDigestMigration}. */
    public static MigrationReader createForMigration(TaskStore store, Changelog changelog, RestoreHost host) {
        return new MigrationReader(store::startDigestMigration, MIGRATION_CHECK_INTERVAL_MS, changelog, host);
    }

    /** Returns a reader for {@link TaskStore#startAudit}. */
    static MigrationReader createForAudit(TaskStore store, Changelog changelog, RestoreHost host) {
        return new MigrationReader(store::startAudit, AUDIT_CHECK_INTERVAL_MS, changelog, host);
    }

    /** Returns the offset that is read next, or -1 while the store is not ready. */
    long getPosition() {
        return attempt == null ? -1 : attempt.reader().getPosition();
    }

    /** Returns whether an attempt uses the reader's only cursor on the partition. */
    public boolean isReading() {
        return attempt != null;
    }

    /** Starts or continues an attempt, and returns whether it has ended. Throws if the copy or the log is damaged. */
    public boolean advance() {
        return advance(0);
    }

    /** Like {@link #advance()}, but starts no attempt that needs records below {@code logStart}. */
    public boolean advance(long logStart) {
        if (attempt == null && host.getNowMs() >= nextCheckMs) {
            nextCheckMs = host.getNowMs() + checkIntervalMs;
            DigestMigration migration = starter.get();
            if (migration != null && migration.getStartOffset() >= logStart) {
                attempt = new Attempt(
                        migration,
                        new CommitReader(changelog, migration.getStartOffset()),
                        new ChainCheck(changelog.partition(), null));
                attempt.reader().enableRecycling();
            }
        }
        try {
            if (attempt != null && readCommits(attempt)) {
                LOGGER.info(
                        "Task {}: the windowed sets match the changelog",
                        changelog.partition().partition());
                close();
                return true;
            }
        } catch (LogException e) {
            LOGGER.warn(
                    "Task {}: the comparison with the changelog starts again: {}",
                    changelog.partition().partition(),
                    e.getMessage());
            close();
            return true;
        }
        return false;
    }

    private boolean readCommits(Attempt current) {
        while (host.hasRestoreBudget()) {
            long previousBytes = current.reader().getReadBytes();
            CommittedRecord commit = current.reader().poll();
            host.chargeRestoreBudget(current.reader().getReadBytes() - previousBytes);
            if (commit == null) {
                return false;
            }
            if (current.chain().accept(commit) && current.migration().addCommit(commit.record(), commit.offset())) {
                return true;
            }
        }
        return false;
    }

    @Override
    public void close() {
        if (attempt != null) {
            attempt.reader().close();
            attempt = null;
        }
    }
}
