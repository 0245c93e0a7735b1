package dev.attest.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.changelog.Changelog;
import dev.attest.changelog.CommitReader;
import dev.attest.log.LogReader;
import dev.attest.protocol.MigrationReader;
import dev.attest.store.FeatureLevel;
import dev.attest.store.TaskStore;
import dev.attest.store.WriteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Reads a changelog of format version 2 from any offset, and for a migration. */
class ChangelogReadersTest extends LocalCopyTestBase {
    @Test
    void readerThatStartsAfterASchemaReturnsTheCommitsFromItsStart() {
        List<Long> offsets = appendCommitsWithTwoSchemas();

        assertThat(readOffsets(offsets.get(2), offsets.get(4))).isEqualTo(offsets.subList(2, 5));
    }

    @Test
    void commitsWhoseSchemaWasDeletedCountAsDeleted() {
        List<Long> offsets = appendCommitsWithTwoSchemas();
        cluster.getPartition(partition).deleteBefore(offsets.get(1));

        assertThat(readOffsets(offsets.get(1), offsets.get(4))).isEqualTo(offsets.subList(3, 5));
    }

    @Test
    void migrationReadsTheChangelogWithinTheBudgetWhileCommitsContinue() {
        TaskStore store = createCopy(startMonitor()).open();
        IntStream.range(0, 5).forEach(unused -> appendCommit(store));
        store.setFeatureLevel(FeatureLevel.LATEST);
        appendCommit(store);
        store.requestCheckpoint();
        IntStream.range(0, 3).forEach(store::runMaintenance);
        Changelog changelog = new Changelog(partition, log, log.openReader(LogReader.Purpose.CHANGELOG), host);

        try (MigrationReader migration = MigrationReader.createForMigration(store, changelog, host)) {
            runUntil(() -> {
                host.hasBudget = true;
                migration.advance();
                appendCommit(store);
                return store.startDigestMigration() == null;
            });
        }

        assertThat(store.getLastCommit().header().sequence()).isGreaterThanOrEqualTo(12);
    }

    /** The first and the fourth commit carry the schema. */
    private List<Long> appendCommitsWithTwoSchemas() {
        TaskStore store = createCopy(startMonitor()).open();
        store.setFeatureLevel(FeatureLevel.LATEST);
        List<Long> offsets = new ArrayList<>();
        for (int commitCount : List.of(3, 2)) {
            WriteBuffer buffer = store.openWriteBuffer(List.of(SET));
            for (int index = 0; index < commitCount; index++) {
                appendCommit(store, buffer);
                offsets.add(store.getLastCommit().offset());
            }
        }
        return offsets;
    }

    private List<Long> readOffsets(long startOffset, long lastOffset) {
        List<Long> offsets = new ArrayList<>();
        Changelog changelog = new Changelog(partition, log, log.openReader(LogReader.Purpose.CHANGELOG), host);
        try (CommitReader reader = new CommitReader(changelog, startOffset)) {
            runUntil(() -> {
                Optional.ofNullable(reader.poll()).ifPresent(commit -> offsets.add(commit.offset()));
                assertThat(reader.getPosition()).isGreaterThanOrEqualTo(startOffset);
                return reader.getPosition() > lastOffset;
            });
        }
        return offsets;
    }
}
