package dev.attest.store.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.DigestMigration;
import dev.attest.store.Evidence;
import dev.attest.store.FeatureLevel;
import dev.attest.store.FormatVersion;
import dev.attest.store.StateDirectory;
import dev.attest.store.StoreDefinition;
import dev.attest.store.TaskStore;
import dev.attest.store.WriteBuffer;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.FileReference;
import dev.attest.store.io.LocalFileSystem;
import dev.attest.store.set.WindowedSetFactory;
import dev.attest.store.table.TableSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Manifests that are consistent in themselves, and name a commit of the log, but not the runs of its state. */
class WrongRunsTest extends ManifestTestBase {
    private static final List<StoreDefinition> DEFINITIONS = List.of(
            new StoreDefinition("seen", StoreDefinition.Kind.WINDOWED_SET, 604_800),
            new StoreDefinition("totals", StoreDefinition.Kind.KEY_VALUE, 0));

    private static final int RUN_COUNT = 3;

    private int memberCount = 1;
    private int firstKey;

    /** A manifest's entry of one store, divided into what precedes the runs and the description of each. */
    @SuppressWarnings("ArrayRecordComponent")
    private record StoreEntry(Manifest.TableEntry original, byte[] state, List<byte[]> runs) {
        /** Lists the files at {@code fileIndexes} with the descriptions at {@code runIndexes}, and adjusts the retired entries. */
        Manifest.TableEntry selectRuns(List<Integer> fileIndexes, List<Integer> runIndexes) {
            ByteWriter section = new ByteWriter(256);
            section.writeBytes(state, 0, state.length);
            if (original.definition().kind() == StoreDefinition.Kind.WINDOWED_SET) {
                TableSummary inserted = WindowedSetFactory.readSummary(new ByteReader(state));
                List<TableSummary> held = runIndexes.stream()
                        .map(index -> WindowedSetFactory.readSummary(new ByteReader(runs.get(index))))
                        .toList();
                section.writeVarLong(inserted.entryCount()
                        - held.stream().mapToLong(TableSummary::entryCount).sum());
                section.writeLong(inserted.digest()
                        - held.stream().mapToLong(TableSummary::digest).sum());
            }
            runIndexes.forEach(index -> section.writeBytes(runs.get(index), 0, runs.get(index).length));
            return new Manifest.TableEntry(
                    original.definition(),
                    fileIndexes.stream().map(original.files()::get).toList(),
                    section.toByteArray());
        }
    }

    @ParameterizedTest
    @CsvSource({
        "0, 012, INTACT",
        "0, 210, INTACT",
        "0, '', DAMAGED",
        "0, 01, DAMAGED",
        "0, 02, DAMAGED",
        "0, 12, DAMAGED",
        "0, 0122, DAMAGED",
        "1, 012, INTACT",
        "1, '', DAMAGED",
        "1, 01, DAMAGED",
        "1, 02, DAMAGED",
        "1, 12, DAMAGED",
        "1, 102, DAMAGED",
        "1, 021, DAMAGED",
        "1, 0112, DAMAGED"
    })
    void missingExtraOrReorderedRunsAreFoundAtOpen(int storeIndex, String runIndexes, Evidence.Kind expected)
            throws IOException {
        writeRuns(FormatVersion.V2);
        List<Integer> indexes =
                runIndexes.chars().mapToObj(Character::getNumericValue).toList();

        replaceStore(storeIndex, readStore(storeIndex).selectRuns(indexes, indexes));

        assertThat(tryTransfer()).isEqualTo(expected == Evidence.Kind.INTACT);
        assertEvidence(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void runWithTheDigestsOfAnotherIsFoundAtOpen(int storeIndex) throws IOException {
        writeRuns(FormatVersion.V2);

        replaceStore(storeIndex, readStore(storeIndex).selectRuns(List.of(1, 0, 2), List.of(0, 1, 2)));

        assertThat(tryTransfer()).isFalse();
        assertEvidence(Evidence.Kind.DAMAGED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void missingStoreIsFoundAtOpen(int storeIndex) throws IOException {
        writeRuns(FormatVersion.V2);
        Manifest manifest = readManifest();

        writeManifest(new Manifest(
                IDENTITY, manifest.range(), List.of(manifest.tables().get(storeIndex))));

        assertThat(tryTransfer()).isFalse();
        assertEvidence(Evidence.Kind.DAMAGED);
    }

    @ParameterizedTest
    @CsvSource({"V1, 0", "V1, 1", "V2, 0", "V2, 1"})
    void storeOfAnEarlierCommitWithoutAStateDigestIsFoundByTheLog(FormatVersion version, int storeIndex)
            throws IOException {
        writeRun(version);
        Manifest.TableEntry outdated = readManifest().tables().get(storeIndex);
        writeRun(version);
        replaceStore(storeIndex, outdated);
        CommitPoint commit = readManifest().getCommit();
        CommitHeader header = commit.header();
        CommitHeader withoutDigest = new CommitHeader(
                header.sequence(),
                header.hash(),
                header.parentHash(),
                header.sessionId(),
                header.claimOffset(),
                header.progress(),
                header.rebuildStart(),
                version == FormatVersion.V1
                        ? null
                        : new CommitHeader.Extension(
                                header.extension().schema(),
                                header.extension().schemaOffset(),
                                CommitHeader.NO_DIGEST));
        writeManifest(new Manifest(
                IDENTITY,
                new AppliedRange(1, new CommitPoint(withoutDigest, commit.offset()), false),
                readManifest().tables()));
        assertEvidence(Evidence.Kind.INTACT);

        try (StateDirectory directory = openDirectory()) {
            TaskStore store = directory.openTask(IDENTITY);
            assertThatThrownBy(() -> store.verifyLastCommit(log.get(1).record()))
                    .isInstanceOf(CorruptionException.class)
                    .hasMessageContaining("but the log has");
        }
    }

    @Test
    void deepAuditComparesACopyOfVersion1WithTheChangelog() throws IOException {
        writeRuns(FormatVersion.V1);
        assertThat(runAudit()).isTrue();
        replaceStore(0, readStore(0).selectRuns(List.of(0, 2), List.of(0, 2)));
        assertThatThrownBy(this::runAudit)
                .hasMessageContaining("compared with the changelog, windowed set seen has 2 entries");
    }

    @Test
    void copyOfVersion1ThatLacksARunIsNotTransferred() throws IOException {
        writeRuns(FormatVersion.V1);
        replaceStore(0, readStore(0).selectRuns(List.of(0, 2), List.of(0, 2)));

        assertThat(tryTransfer()).isFalse();
    }

    private boolean runAudit() {
        List<DigestMigration> audits = new ArrayList<>();
        new TaskInspector(new LocalFileSystem(), path).verifyTaskContent(IDENTITY, audits::add);
        return log.stream().anyMatch(commit -> audits.get(0).addCommit(commit.record()));
    }

    @Test
    void migrationRefusesACopyOfVersion1ThatLacksARun() throws IOException {
        writeRuns(FormatVersion.V1);
        replaceStore(0, readStore(0).selectRuns(List.of(0, 2), List.of(0, 2)));
        assertEvidence(Evidence.Kind.INTACT);

        assertThatThrownBy(this::runMigration)
                .isInstanceOf(CorruptionException.class)
                .hasMessageContaining("compared with the changelog, windowed set seen has 3 entries");

        try (StateDirectory directory = openDirectory()) {
            TaskStore store = directory.openTask(IDENTITY);
            store.wipe();
            log.forEach(store::apply);
            writeCheckpoint(store);
        }
        runMigration();
        assertEvidence(Evidence.Kind.INTACT);
    }

    @Test
    void copyThatLacksARunFailsOnceAnotherHasMigrated(@TempDir Path otherPath) throws IOException {
        writeRuns(FormatVersion.V1);
        replaceStore(0, readStore(0).selectRuns(List.of(0, 2), List.of(0, 2)));
        Path damagedPath = path;
        path = otherPath;
        try (StateDirectory directory = openDirectory()) {
            TaskStore store = directory.openTask(IDENTITY);
            log.forEach(store::apply);
            writeCheckpoint(store);
        }
        runMigration();

        path = damagedPath;
        try (StateDirectory directory = openDirectory()) {
            TaskStore store = directory.openTask(IDENTITY);
            log.subList(RUN_COUNT, log.size()).forEach(store::apply);
            assertThat(store.prepareWriteBuffer()).isFalse();
            assertThatThrownBy(() -> store.openWriteBuffer(DEFINITIONS))
                    .isInstanceOf(CorruptionException.class)
                    .hasMessageContaining("state digest");
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "false, 30000", "true, 30000"})
    void foreignRunOfVersion1IsFoundBeforeTheFirstWrite(boolean isMigrated, int runEntryCount) throws IOException {
        memberCount = runEntryCount;
        Path ownPath = path;
        path = ownPath.resolve("foreign");
        firstKey = 100;
        writeRun(FormatVersion.V1);
        FileReference foreignFile = readManifest().tables().get(0).files().get(0);
        log.clear();
        path = ownPath;
        firstKey = 0;
        writeRuns(FormatVersion.V1);
        if (isMigrated) {
            memberCount = 0;
            runMigration();
        }
        openForWriting();

        Files.copy(
                path.resolve("foreign/0/" + foreignFile.getFileName()), path.resolve("0/" + foreignFile.getFileName()));
        Manifest.TableEntry table = readManifest().tables().get(0);
        List<FileReference> files = new ArrayList<>(table.files());
        files.set(0, foreignFile);
        replaceStore(0, new Manifest.TableEntry(table.definition(), files, table.section()));

        assertThatThrownBy(this::openForWriting)
                .isInstanceOf(CorruptionException.class)
                .hasMessageContainingAll(foreignFile.getFileName(), "digest");
    }

    @Test
    void migrationReplacesKeyValueRunsThatHaveNoLabel() throws IOException {
        writeRun(FormatVersion.V1);
        List<FileReference> version1Files = readManifest().tables().get(1).files();

        runMigration();

        assertThat(readManifest().tables().get(1).files()).doesNotContainAnyElementsOf(version1Files);
        assertEvidence(Evidence.Kind.INTACT);
    }

    private void openForWriting() {
        try (StateDirectory directory = openDirectory()) {
            TaskStore store = directory.openTask(IDENTITY);
            assertThat(countAuditedCommits(store)).isZero();
            var unused = store.openWriteBuffer(DEFINITIONS);
        }
    }

    @Test
    void wipeAfterTheDeletionOfTheDirectoryCreatesItAgain() throws IOException {
        try (StateDirectory directory = openDirectory()) {
            TaskStore store = directory.openTask(IDENTITY);
            commitEntry(store, store.openWriteBuffer(DEFINITIONS));
            writeCheckpoint(store);
            Files.move(path.resolve("0"), path.resolve("deleted"));

            store.wipe();
            log.forEach(store::apply);
            writeCheckpoint(store);
        }
        assertEvidence(Evidence.Kind.INTACT);
    }

    @Test
    void keyValueRunsOfVersion1AreScannedBeforeTheFirstWrite() throws IOException {
        writeRuns(FormatVersion.V1);
        replaceStore(1, readStore(1).selectRuns(List.of(0, 2), List.of(0, 2)));
        try (StateDirectory directory = openDirectory()) {
            assertThatThrownBy(() -> directory.openTask(IDENTITY).openWriteBuffer(DEFINITIONS))
                    .isInstanceOf(CorruptionException.class)
                    .hasMessageContaining("store 'totals' has 2 entries");
        }
    }

    @Test
    void smallCopyOfVersion1WithExpiredEntriesPassesItsAudit() {
        memberCount = 500;
        writeRunsAfterExpiry();
        try (StateDirectory directory = openDirectory()) {
            TaskStore store = directory.openTask(IDENTITY);
            commitEntry(store, store.openWriteBuffer(DEFINITIONS));
            assertThat(store.needsAudit()).isTrue();
            DigestMigration audit = store.startAudit();
            log.subList((int) audit.getStartOffset(), log.size()).forEach(commit -> audit.addCommit(commit.record()));
            assertThat(store.needsAudit()).isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({"30000, 0", "1, 600"})
    void largeCopyOfVersion1ThatLacksARunFailsItsAudit(int runEntryCount, int laterCommitCount) throws IOException {
        memberCount = runEntryCount;
        writeRuns(FormatVersion.V1);
        replaceStore(0, readStore(0).selectRuns(List.of(0, 2), List.of(0, 2)));
        try (StateDirectory directory = openDirectory()) {
            TaskStore store = directory.openTask(IDENTITY);
            WriteBuffer buffer = store.openWriteBuffer(DEFINITIONS);
            memberCount = 0;
            IntStream.range(0, laterCommitCount).forEach(unused -> commitEntry(store, buffer));
            assertThatThrownBy(() -> countAuditedCommits(store))
                    .isInstanceOf(CorruptionException.class)
                    .hasMessageContaining("compared with the changelog");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 30_000})
    void auditOfAnIntactCopyEndsAtTheLastExpiredEntry(int commitEntryCount) {
        memberCount = commitEntryCount;
        writeRun(FormatVersion.V1);
        try (StateDirectory directory = openDirectory()) {
            TaskStore store = directory.openTask(IDENTITY);
            WriteBuffer buffer = store.openWriteBuffer(DEFINITIONS);
            commitEntry(store, buffer);
            nowSeconds += 100;
            IntStream.range(0, 3).forEach(unused -> commitEntry(store, buffer));
            writeCheckpoint(store);
            // Expires the first run, and the first commit of the second run.
            nowSeconds += 604_750;
            commitEntry(store, buffer);
            writeCheckpoint(store);
            IntStream.range(0, 20).forEach(second -> store.runMaintenance(1000L * second));
        }
        try (StateDirectory directory = openDirectory()) {
            assertThat(countAuditedCommits(directory.openTask(IDENTITY))).isEqualTo(2);
        }
    }

    /** Runs the audit that precedes the first write, if {@code store} needs one. */
    private int countAuditedCommits(TaskStore store) {
        int commitCount = 0;
        for (int second = 0; second < 20 && store.needsAudit(); second++) {
            DigestMigration audit = store.startAudit();
            for (boolean hasEnded = audit == null; !hasEnded; commitCount++) {
                hasEnded = audit.addCommit(
                        log.get((int) audit.getStartOffset() + commitCount).record());
            }
            store.runMaintenance(1000L * second);
        }
        assertThat(store.needsAudit()).isFalse();
        return commitCount;
    }

    /** Leaves a manifest of version 1 that counts expired entries. */
    private void writeRunsAfterExpiry() {
        writeRuns(FormatVersion.V1);
        nowSeconds += 604_801;
        writeRuns(FormatVersion.V1);
        try (StateDirectory directory = openDirectory()) {
            TaskStore store = directory.openTask(IDENTITY);
            IntStream.range(0, 20).forEach(second -> store.runMaintenance(1000L * second));
        }
    }

    /** Commits continue while the migration reads the log. */
    private void runMigration() {
        try (StateDirectory directory = openDirectory()) {
            TaskStore store = directory.openTask(IDENTITY);
            WriteBuffer buffer = store.openWriteBuffer(DEFINITIONS);
            store.setFeatureLevel(FeatureLevel.LATEST);
            commitEntry(store, buffer);
            store.requestCheckpoint();
            IntStream.range(0, 20).forEach(second -> store.runMaintenance(1000L * second));
            DigestMigration migration = store.startDigestMigration();
            for (int offset = (int) migration.getStartOffset();
                    !migration.addCommit(log.get(offset).record());
                    offset++) {
                commitEntry(store, buffer);
            }
            assertThat(store.startDigestMigration()).isNull();
            commitEntry(store, buffer);
            writeCheckpoint(store);
        }
    }

    private void writeRuns(FormatVersion version) {
        IntStream.range(0, RUN_COUNT).forEach(unused -> writeRun(version));
    }

    private void writeRun(FormatVersion version) {
        try (StateDirectory directory = openDirectory()) {
            TaskStore store = directory.openTask(IDENTITY);
            store.setFeatureLevel(version == FormatVersion.V1 ? FeatureLevel.LEVEL_1 : FeatureLevel.LEVEL_3);
            commitEntry(store, store.openWriteBuffer(DEFINITIONS));
            writeCheckpoint(store);
        }
    }

    private void commitEntry(TaskStore store, WriteBuffer buffer) {
        byte[] key = {(byte) (firstKey + log.size())};
        IntStream.range(0, memberCount)
                .forEach(index -> buffer.getWindowedSet("seen")
                        .add(key, new byte[] {(byte) index, (byte) (index >> 8)}, nowSeconds));
        buffer.getKeyValueStore("totals").put(key, key);
        commitBuffer(store, buffer);
    }

    private StoreEntry readStore(int storeIndex) throws IOException {
        boolean isVersion2 = readManifest().getVersion() == FormatVersion.V2;
        Manifest.TableEntry table = readManifest().tables().get(storeIndex);
        boolean isSet = table.definition().kind() == StoreDefinition.Kind.WINDOWED_SET;
        ByteReader input = new ByteReader(table.section());
        byte[] state = readFields(input, !isSet ? "vvvv8vvvv" : isVersion2 ? "v8vvvvvvvv" : "v8vvvvvv");
        readFields(input, isSet ? "v8" : "");
        String runFields = isSet ? "v8vvvvvvv" + (isVersion2 ? "vvvvvv8" : "") : isVersion2 ? "vv88" : "vv";
        List<byte[]> runs =
                table.files().stream().map(file -> readFields(input, runFields)).toList();
        input.requireEnd();
        assertThat(runs).hasSize(RUN_COUNT);
        return new StoreEntry(table, state, runs);
    }

    private void assertEvidence(Evidence.Kind expected) {
        TaskInspector inspector = new TaskInspector(new LocalFileSystem(), path);
        assertThat(inspector.verifyTask(IDENTITY).evidence().kind()).isEqualTo(expected);
        assertThat(inspector.verifyTaskContent(IDENTITY).evidence().kind()).isEqualTo(expected);
        try (StateDirectory directory = openDirectory()) {
            assertThat(directory.openTask(IDENTITY).getEvidence().kind()).isEqualTo(expected);
        }
    }
}
