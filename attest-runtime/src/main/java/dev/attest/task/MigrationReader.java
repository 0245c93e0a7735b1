package dev.attest.task;

import dev.attest.changelog.ChainCheck;
import dev.attest.changelog.Changelog;
import dev.attest.changelog.CommitReader;
import dev.attest.log.LogException;
import dev.attest.protocol.RestoreHost;
import dev.attest.store.CommittedRecord;
import dev.attest.store.DigestMigration;
import dev.attest.store.TaskStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the changelog for the {@link DigestMigration} of a running task, within the budget that restores share. */
final class MigrationReader implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(MigrationReader.class);
    private static final long CHECK_INTERVAL_MS = 1_000;

    private record Attempt(DigestMigration migration, CommitReader reader, ChainCheck chain) {}

    private final TaskStore store;
    private final Changelog changelog;
    private final RestoreHost host;
    private @Nullable Attempt attempt;
    private long nextCheckMs = Long.MIN_VALUE;

    MigrationReader(TaskStore store, Changelog changelog, RestoreHost host) {
        this.store = store;
        this.changelog = changelog;
        this.host = host;
    }

    /** Starts or continues the migration, if the store needs one. Throws if the copy or the log is damaged. */
    void advance() {
        if (attempt == null && host.getNowMs() >= nextCheckMs) {
            nextCheckMs = host.getNowMs() + CHECK_INTERVAL_MS;
            DigestMigration migration = store.startDigestMigration();
            if (migration != null) {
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
                        "Task {}: the windowed sets match the changelog, and commits now cover their digests",
                        changelog.partition().partition());
                close();
            }
        } catch (LogException e) {
            LOGGER.warn(
                    "Task {}: the migration of the digests starts again: {}",
                    changelog.partition().partition(),
                    e.getMessage());
            close();
        }
    }

    private boolean readCommits(Attempt current) {
        while (host.hasRestoreBudget()) {
            long previousBytes = current.reader().getReadBytes();
            CommittedRecord commit = current.reader().poll();
            host.chargeRestoreBudget(current.reader().getReadBytes() - previousBytes);
            if (commit == null) {
                return false;
            }
            if (current.chain().accept(commit) && current.migration().addCommit(commit.record())) {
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
