package dev.attest.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.engine.StateDirectories;
import dev.attest.store.io.LocalFileSystem;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rewrite together with the other uses of its store and its changelog. */
class RewriteTest {
    private static final UUID SESSION_ID = new UUID(2, 2);
    private static final StoreDefinition TOTALS = new StoreDefinition("totals", StoreDefinition.Kind.KEY_VALUE, 0);
    private static final StoreDefinition SEEN = new StoreDefinition("seen", StoreDefinition.Kind.WINDOWED_SET, 1_000);
    private static final int KEY_COUNT = 2_000;
    private static final int RECORD_BYTES = 1_024;
    private static final int MAX_RECORD_COUNT = 1_000;

    private final List<CommittedRecord> log = new ArrayList<>();
    private StateDirectory directory;
    private TaskStore store;

    @BeforeEach
    void openStore(@TempDir Path path) {
        directory = StateDirectories.open(
                new LocalFileSystem(),
                path,
                StoreOptions.forMemoryBudget(64 << 20),
                Runnable::run,
                new SplittableRandom(1));
        store = directory.openTask(new TaskIdentity("cluster", new UUID(1, 1), 0));
        store.setFeatureLevel(FeatureLevel.LATEST);
    }

    @AfterEach
    void closeStore() {
        directory.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, KEY_COUNT - 1})
    void queriesBetweenItsRecordsDoNotChangeIt(int queriedIndex) {
        writeTotals();
        byte[] key = encodeKey(queriedIndex);

        writeRewrite(() -> {
            KeyValueReader totals = store.readCommitted().getKeyValueStore("totals");
            assertThat(totals.get(key)).isEqualTo(key);
            assertThat(totals.scan(key, null, 1)).hasSize(1);
        });

        rebuildStore();
        assertThat(store.readCommitted().getKeyValueStore("totals").scan(encodeKey(0), null, 2 * KEY_COUNT))
                .hasSize(KEY_COUNT);
    }

    @Test
    void nextCommitIsDecodedWithoutReadingItAgain() {
        WriteBuffer buffer = writeTotals();
        writeRewrite(() -> {});
        long endOffset = log.size();

        commitBuffer(buffer, 0);

        assertThat(store.getLastCommit().header().extension().schemaOffset()).isEqualTo(endOffset);
    }

    @Test
    void digestsMigrateAfterItsFirstEntriesHaveExpired() {
        store.setFeatureLevel(FeatureLevel.LEVEL_1);
        WriteBuffer buffer = store.openWriteBuffer(List.of(SEEN));
        for (int seconds = 0; seconds < 1_000; seconds++) {
            buffer.getWindowedSet("seen").add(encodeKey(seconds), encodeKey(seconds), seconds);
        }
        commitBuffer(buffer, 1_000);
        store.setFeatureLevel(FeatureLevel.LATEST);
        commitBuffer(buffer, 1_000);
        long firstSequence = store.getLastCommit().header().sequence() + 1;
        writeRewrite(() -> {});
        rebuildStore();
        commitBuffer(store.openWriteBuffer(List.of(SEEN)), 1_500);
        assertThat(store.getLastCommit().header().rebuildStart().sequence()).isGreaterThan(firstSequence);
        runMaintenance();

        DigestMigration migration = store.startDigestMigration();

        assertThat(log.stream().skip(migration.getStartOffset()).map(commit -> migration.addCommit(commit.record())))
                .endsWith(true);
        assertThat(store.startDigestMigration()).isNull();
    }

    private WriteBuffer writeTotals() {
        WriteBuffer buffer = store.openWriteBuffer(List.of(TOTALS));
        for (int index = 0; index < KEY_COUNT; index++) {
            buffer.getKeyValueStore("totals").put(encodeKey(index), encodeKey(index));
        }
        commitBuffer(buffer, 0);
        runMaintenance();
        return buffer;
    }

    private void writeRewrite(Runnable afterRecord) {
        CommitChain chain = new CommitChain(store.getLastCommit().header(), log.size(), SESSION_ID, 0);
        try (Rewrite rewrite = store.openRewrite(chain, RECORD_BYTES)) {
            for (CommitRecord record = rewrite.sealNextRecord(); record != null; record = rewrite.sealNextRecord()) {
                assertThat(log.size()).as("record count").isLessThan(MAX_RECORD_COUNT);
                applyRecord(record);
                afterRecord.run();
            }
        }
    }

    private void rebuildStore() {
        long startOffset = store.getLastCommit().header().rebuildStart().offset();
        store.wipe();
        log.stream().skip(startOffset).forEach(store::apply);
        assertThat(store.isComplete()).isTrue();
    }

    private void commitBuffer(WriteBuffer buffer, long streamTimeSeconds) {
        applyRecord(buffer.seal(SESSION_ID, 0, new InputProgress(new TreeMap<>(), 1_000 * streamTimeSeconds)));
    }

    private void applyRecord(CommitRecord record) {
        log.add(new CommittedRecord(record, log.size()));
        store.apply(log.get(log.size() - 1));
    }

    private void runMaintenance() {
        store.requestCheckpoint();
        IntStream.range(0, 20).forEach(seconds -> store.runMaintenance(1_000L * seconds));
    }

    private static byte[] encodeKey(int index) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(index).array();
    }
}
