package dev.attest.store.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.CommitChain;
import dev.attest.store.CommittedRecord;
import dev.attest.store.DigestMigration;
import dev.attest.store.FeatureLevel;
import dev.attest.store.Rewrite;
import dev.attest.store.StateDirectory;
import dev.attest.store.StoreDefinition;
import dev.attest.store.TaskStore;
import dev.attest.store.WriteBuffer;
import dev.attest.store.io.ByteReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** No part of a transferred manifest can move the rebuild start past a commit that a rebuild needs. */
class TransferredRebuildStartTest extends ManifestTestBase {
    private static final long DAY_SECONDS = 86_400;
    private static final StoreDefinition SET =
            new StoreDefinition("seen", StoreDefinition.Kind.WINDOWED_SET, 7 * DAY_SECONDS);
    private static final StoreDefinition TOTALS = new StoreDefinition("totals", StoreDefinition.Kind.KEY_VALUE, 0);

    @Test
    void wrongRebuildMarkIsDiscarded() throws IOException {
        writeDailyCommits(SET);
        replaceRebuildStart("v8vvvvv", 4, 3);

        assertThat(tryTransfer()).isTrue();

        assertThat(commitOnTarget()).isEqualTo(1);
    }

    @Test
    void wrongSweepStateIsRefused() throws IOException {
        writeDailyCommits(TOTALS);
        // 7 is the zigzag encoding of -4, the age of commit 4 as of sequence number 0.
        replaceRebuildStart("vvvv8", 7, 3);

        assertThat(tryTransfer()).isFalse();
    }

    @Test
    void checkpointInsideARewriteIsRefusedUntilTheNextCheckpoint() throws IOException {
        try (StateDirectory directory = openDirectory()) {
            TaskStore store = directory.openTask(IDENTITY);
            store.setFeatureLevel(FeatureLevel.LATEST);
            // The empty store's sweep starts at each commit, so after the rebuild start, which the set holds back.
            WriteBuffer buffer = store.openWriteBuffer(List.of(SET, TOTALS));
            for (int index = 0; index < 200; index++) {
                byte[] key = {(byte) index};
                buffer.getWindowedSet(SET.name()).add(key, key, nowSeconds);
            }
            commitBuffer(store, buffer);
            commitBuffer(store, buffer);
            CommitChain chain = new CommitChain(store.getLastCommit().header(), log.size(), new UUID(2, 2), 0);
            try (Rewrite rewrite = store.openRewrite(chain, 64)) {
                CommittedRecord first = new CommittedRecord(rewrite.sealNextRecord(), log.size());
                assertThat(first.record().isInsideRewrite()).isTrue();
                log.add(first);
                store.apply(first);
            }
            writeCheckpoint(store);
            assertThat(tryTransfer()).isFalse();

            commitBuffer(store, buffer);
            writeCheckpoint(store);
            assertThat(tryTransfer()).isTrue();
        }
    }

    @Test
    void rebuildStartOfATransferredSetFollowsItsWindow() throws IOException {
        long firstSeconds = nowSeconds;
        writeDailyCommits(SET);
        assertThat(tryTransfer()).isTrue();

        for (int expiredCount = 0; expiredCount <= 6; expiredCount++) {
            nowSeconds = firstSeconds + (6 + expiredCount) * DAY_SECONDS + DAY_SECONDS / 2;
            assertThat(commitOnTarget()).isEqualTo(expiredCount + 1);
        }
    }

    private void writeDailyCommits(StoreDefinition definition) {
        for (int day = 0; day < 6; day++, nowSeconds += DAY_SECONDS) {
            try (StateDirectory directory = openDirectory()) {
                commitEntry(directory.openTask(IDENTITY), definition);
            }
        }
    }

    /** Opens the transferred set as an owner does, and returns the sequence number of its rebuild start. */
    private long commitOnTarget() {
        try (StateDirectory directory = openDirectory(path.resolve("target"))) {
            TaskStore store = directory.openTask(IDENTITY);
            commitEntry(store, SET);
            DigestMigration search = store.startDigestMigration();
            if (search != null) {
                assertThat(log.stream()
                                .skip(search.getStartOffset())
                                .anyMatch(commit -> search.addCommit(commit.record())))
                        .isTrue();
            }
            commitEntry(store, SET);
            assertThat(store.startDigestMigration()).isNull();
            return store.getLastCommit().header().rebuildStart().sequence();
        }
    }

    private void commitEntry(TaskStore store, StoreDefinition definition) {
        store.setFeatureLevel(FeatureLevel.LATEST);
        WriteBuffer buffer = store.openWriteBuffer(List.of(definition));
        byte[] key = {(byte) log.size()};
        if (definition.equals(SET)) {
            buffer.getWindowedSet(SET.name()).add(key, key, nowSeconds);
        } else {
            buffer.getKeyValueStore(TOTALS.name()).put(key, key);
        }
        commitBuffer(store, buffer);
        writeCheckpoint(store);
    }

    /** Overwrites the two one-byte fields that follow {@code precedingTypes} in the manifest's only section. */
    private void replaceRebuildStart(String precedingTypes, int encodedSequence, int offset) throws IOException {
        Manifest.TableEntry table = readManifest().tables().get(0);
        int position = readFields(new ByteReader(table.section()), precedingTypes).length;
        assertThat(Arrays.copyOfRange(table.section(), position, position + 2)).containsExactly(1, 0);
        table.section()[position] = (byte) encodedSequence;
        table.section()[position + 1] = (byte) offset;
        replaceStore(0, table);
    }
}
