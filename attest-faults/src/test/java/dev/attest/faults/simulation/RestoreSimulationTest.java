package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.config.ConfigurationException;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.faults.KnownBug;
import dev.attest.faults.simulation.MigrationFixture.Job;
import dev.attest.log.PublishedOffset;
import dev.attest.log.Topics;
import dev.attest.migration.CutoverRequest;
import dev.attest.migration.Importer;
import dev.attest.migration.Reset;
import dev.attest.migration.RetiredInput;
import dev.attest.migration.Risk;
import dev.attest.payments.Payments;
import dev.attest.program.Erasure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore continues the history that its backup reflects, or is refused. Application "old" has accepted one payment of 100. */
class RestoreSimulationTest {
    private static final long START_MS = 1_700_000_000_000L;

    /** The window has 7 of these. */
    private static final long PERIOD_MS = MigrationFixture.WINDOW.toMillis() / 7;

    private static final long LATER_MS = START_MS + 8 * PERIOD_MS;

    @TempDir
    Path directory;

    private MigrationFixture fixture;
    private Job old;
    private Path backup;
    private int fileCount;

    @BeforeEach
    void createFixture() {
        fixture = new MigrationFixture(1, directory);
    }

    @Test
    void importOfAnAcceptedIdMustFollowTheReplay() {
        exportFirstPayment();
        Job early = restoreBackup("early", "output");
        List<Path> ids = importAcceptedId(early);
        assertFailure(() -> cutOver(early, null), "another status", "--accept-missing-imports");

        Job late = restoreBackup("late", "output");
        cutOver(late, null, Risk.MISSING_IMPORTS);
        late.importFiles(ids);
        sendPayment("next", 1, START_MS);

        assertThat(fixture.readResults("output", 3))
                .hasSize(3)
                .last()
                .asString()
                .contains("\"total_minor\":111,");
    }

    @Test
    void differentResultsInAnotherOutputFailTheCutover() {
        exportFirstPayment();
        Job next = restoreBackup("new", "new-output");
        importAcceptedId(next);

        assertFailure(() -> cutOver(next, null, Risk.PROVISIONAL_RESULTS), "another status", "new-output");
        assertFailure(() -> cutOver(next, null), "another status");
        cutOver(next, null, Risk.DIFFERENT_RESULTS);
    }

    @Test
    void outputOfAResetApplicationIsCompared() {
        exportFirstPayment();
        Job next = restoreBackup("new", "new-output");
        importAcceptedId(next);
        fixture.runCommand(cluster -> new Reset(cluster, "old", null, true).resetApplication(false));

        assertFailure(
                () -> cutOver(next, null, Risk.MISSING_IMPORTS, Risk.PROVISIONAL_RESULTS),
                "another status",
                "new-output");
    }

    @Test
    void repeatedImportIsRefusedWithoutTheOldResults() {
        exportFirstPayment();
        Job next = restoreBackup("new", "output");
        importAcceptedId(next);
        deleteRecords("output");

        assertRefusal(() -> cutOver(next, null), "cannot be verified");
        cutOver(next, null, Risk.DIFFERENT_RESULTS);
        assertThat(fixture.readResults("output", 1).get(0)).contains("\"second\"");
    }

    @Test
    void rowsOfAnAbandonedImportRequireAComparedReplay() {
        exportFirstPayment();
        Job next = restoreBackup("new", "new-output");
        sendPayment("second", 10, START_MS);
        assertThat(fixture.readResults("output", 2).get(1)).contains("accepted");
        old.killWorker();
        List<Path> ids = writeIds("m,second," + START_MS, "m,a,yesterday");
        assertRefusal(() -> next.importFiles(ids), "line 3");
        fixture.runCommand(cluster -> Importer.abandonFiles(cluster, next.createImport(ids), MigrationFixture.OUTPUT));

        assertRefusal(() -> cutOver(next, null), "--accept-provisional-results");
    }

    @Test
    void backupAheadOfTheResultsAndTheGroupIsRefused() {
        old = fixture.new Job("old", "input", "output", 1, false);
        sendPayment("earlier", 10, START_MS);
        exportAfterPayment(2);
        old.killWorker();
        Job next = restoreBackup("new", "output");
        deleteRecords("output");
        resetGroup("old", 1);

        assertRefusal(() -> cutOver(next, null), "end at offset 1");
        assertRefusal(() -> cutOver(next, "old"), "end at offset 1");
        assertRefusal(() -> cutOver(next, null, Risk.DIFFERENT_RESULTS), "--skip-results");
        cutOver(next, null, Risk.SKIPPED_RESULTS);
    }

    @Test
    void groupThatTrailsTheResultsRefusesNothing() {
        exportFirstPayment();
        old.killWorker();
        Job next = restoreBackup("new", "output");
        resetGroup("old", 0);

        cutOver(next, "old");
        sendPayment("second", 10, START_MS);

        assertThat(fixture.readResults("output", 2).get(1)).contains("\"total_minor\":110,");
    }

    @Test
    void repeatedImportExpiresNoIdBeforeTheReplay() {
        old = fixture.new Job("old", "input", "output", 1, false);
        sendPayment("renewed", 10, START_MS);
        exportAfterPayment(2);
        sendPayment("first", 100, START_MS);
        assertThat(fixture.readResults("output", 3).get(2)).contains("duplicate");
        List<Path> ids = writeIds("m,renewed," + LATER_MS);
        old.importFiles(ids);
        sendPayment("renewed", 10, LATER_MS);
        List<String> expected = fixture.readResults("output", 4).subList(2, 4);

        assertThat(replayAfterImport(ids, 2)).isEqualTo(expected).allMatch(result -> result.contains("duplicate"));

        Job reversed = fixture.new Job("reversed", "input", "reversed-output", 1, true);
        reversed.importFiles(ids);
        assertRefusal(() -> reversed.importBackup(backup), "Import the backup first");
    }

    @Test
    void repeatedImportShortensNoWindow() {
        exportFirstPayment();
        sendPayment("later", 1, LATER_MS);
        assertThat(fixture.readResults("output", 2)).hasSize(2);
        List<Path> ids = writeIds(
                "m,first," + (START_MS + PERIOD_MS),
                "m,first," + (LATER_MS - 2 * PERIOD_MS),
                "m,other," + (LATER_MS + 2 * PERIOD_MS));
        old.importFiles(ids);
        sendPayment("backlog", 10, LATER_MS);
        sendPayment("first", 100, LATER_MS + 3 * PERIOD_MS);
        sendPayment("backlog", 10, LATER_MS + 8 * PERIOD_MS);
        List<String> expected = fixture.readResults("output", 5).subList(1, 5);

        assertThat(expected.subList(2, 4)).allMatch(result -> result.contains("duplicate"));
        assertThat(replayAfterImport(ids, 4)).isEqualTo(expected);
    }

    /** The import has followed the payment, but a history in which it has preceded it has the same files and results. */
    @Test
    void repeatedImportThatProlongsAWindowNeedsAnAcceptance() {
        Job next = repeatImportOfALaterId();

        assertRefusal(() -> cutOver(next, null), "late expiry", "--late-expiry");
    }

    @Test
    @KnownBug("the reuse of an expired ID")
    void repeatedImportProlongsNoWindow() {
        cutOver(repeatImportOfALaterId(), null, Risk.LATE_EXPIRY);

        sendPayment("reused", 10, START_MS + 9 * PERIOD_MS);
        assertThat(fixture.readResults("output", 3).get(2))
                .as("the reuse of an expired ID")
                .contains("accepted");
    }

    private Job repeatImportOfALaterId() {
        exportFirstPayment();
        sendPayment("reused", 10, START_MS + PERIOD_MS);
        assertThat(fixture.readResults("output", 2)).hasSize(2);
        List<Path> ids = writeIds("m,other," + (START_MS + 4 * PERIOD_MS));
        old.importFiles(ids);
        old.killWorker();
        Job next = restoreBackup("new", "output");
        next.importFiles(ids);
        return next;
    }

    @Test
    @KnownBug("halts after a foreign result")
    void resultOfAnUnidentifiedOldProducerHaltsTheTask() {
        Job next = fixture.new Job("new", "input", "output", 1, true);
        sendPayment("first", 100, START_MS);
        resetGroup("foreign", 0);
        fixture.runCommand(MigrationFixture.createCutover(
                new CutoverRequest(next.id, next.input, null, List.of(), true, false, Set.of(), Set.of()), "foreign"));
        assertThat(fixture.readResults("output", 1)).hasSize(1);

        var transaction = fixture.cluster.beginTransaction();
        transaction.append(new ProducerRecord<>("output", 0, "m".getBytes(UTF_8), "first".getBytes(UTF_8)));
        transaction.commit();
        fixture.scheduler.runFor(120_000);
        assertThat(next.readHalts()).as("halts after a foreign result").isNotEmpty();
    }

    /** Each payment of the merchant has an earlier timestamp than the one before it, in the other partition. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replayOfAGrownInputFollowsTheOrderOfTheResults(boolean followsGroup) {
        exportFirstPayment();
        fixture.cluster.addPartition("input");
        fixture.scheduler.runFor(2_000);
        for (int index = 1; index <= 4; index++) {
            fixture.cluster.append(MigrationFixture.createPayment(
                    new TopicPartition("input", index % 2),
                    "m",
                    "p" + index / 2,
                    index,
                    START_MS + 9_000 - 1_000L * index));
            assertThat(fixture.readResults("output", 1 + index)).hasSize(1 + index);
        }
        fixture.scheduler.runFor(2_000);
        old.killWorker();

        cutOver(restoreBackup("new", "output"), followsGroup ? "old" : null);
        sendPayment("next", 1_000, START_MS);
        assertThat(fixture.readResults("output", 6))
                .hasSize(6)
                .last()
                .asString()
                .contains("\"total_minor\":1107,");
    }

    @Test
    void secondRestoreOfABackupReplacesTheFirst() {
        Job first = runFirstRestore();
        Job second = restoreBackup("second", "output");
        sendPayment("later", 1, START_MS);
        assertThat(fixture.readResults("output", 2)).hasSize(2);
        first.killWorker();
        resetGroup("first", 1);

        cutOver(second, "first");
        first.restartWorker(MigrationFixture.WINDOW);
        sendPayment("next", 1, START_MS);

        assertThat(fixture.readResults("output", 3))
                .hasSize(3)
                .last()
                .asString()
                .contains("\"next\"", "\"total_minor\":102,");
        assertThat(first.readHalts().get(0)).contains("has been replaced");
    }

    @Test
    void secondRestoreKeepsTheImportsOfTheFirst() {
        Job first = runFirstRestore();
        Job second = restoreBackup("second", "output");
        importTotal(first);
        first.killWorker();
        assertRefusal(() -> cutOver(second, "first"), "Repeat its imports");
        assertRefusal(() -> cutOver(second, null), "Repeat its imports");

        importTotal(second);
        cutOver(second, "first");
        sendPayment("next", 1, START_MS);

        assertThat(fixture.readResults("output", 2).get(1)).contains("\"total_minor\":1101,");
    }

    /** The output has more partitions than the application has tasks. */
    @Test
    void backupOfARestoredApplicationNeedsNoImportOfItsPredecessor() {
        fixture.cluster.createTopic("output", 3, 1 << 20);
        old = fixture.new Job("old", "input", "output", 1, false);
        importTotal(old);
        exportAfterPayment(1);
        Job first = restoreBackup("first", "output");
        cutOver(first, null);
        backup = first.exportState();
        List.of("a", "b", "c", "d")
                .forEach(merchant -> fixture.cluster.append(MigrationFixture.createPayment(
                        new TopicPartition("input", 0), merchant, "later", 1, START_MS)));
        assertThat(fixture.readResults("output", 5)).hasSize(5);

        cutOver(restoreBackup("second", "output"), "first");
        cutOver(restoreBackup("third", "output"), "first");
        sendPayment("next", 1, START_MS);

        assertThat(fixture.readResults("output", 6))
                .hasSize(6)
                .anyMatch(result -> result.contains("\"total_minor\":1101,"));
    }

    @Test
    void confirmedImportThatTheChangelogHasLostGivesNoWrongTotal() {
        exportFirstPayment();
        var changelog = fixture.listPartitions("old-changelog").get(0);
        var imports =
                fixture.listPartitions(Payments.IMPORTS.resolveName("old")).get(0);
        long changelogEnd = changelog.getOffsets().end();
        long groupEnd = fixture.cluster.getOffsetLog().getEndOffset();
        long importEnd = imports.getOffsets().end();
        importTotal(old);
        old.replaceDisk();
        changelog.truncateTo(changelogEnd);
        fixture.cluster.getOffsetLog().truncateTo(groupEnd);
        imports.truncateTo(importEnd);

        old.restartWorker(MigrationFixture.WINDOW);
        fixture.scheduler.runFor(30_000);
        sendPayment("next", 1, START_MS);

        assertThat(fixture.readResults("output", 2)).hasSize(1);
        assertThat(old.readHalts().get(0)).contains("that topic has lost those records");
    }

    @Test
    void importsAreUnknownOnceTheExportedApplicationHasAnotherImportTopic() {
        exportFirstPayment();
        assertImportsAreUnknownAfterAReset();
    }

    /** An export of release 0.4.0 lacks that column. */
    @Test
    void importsAreUnknownAlthoughTheBackupLacksTheImportTopicId() throws IOException {
        exportFirstPayment();
        Files.writeString(backup, Files.readString(backup).replace("import_topic_id", "ignored"));
        assertImportsAreUnknownAfterAReset();
    }

    @Test
    void backupWithoutTheImportTopicIdIsExactIfThatTopicIsOlder() throws IOException {
        old = fixture.new Job("old", "input", "output", 1, false);
        fixture.scheduler.runFor(10_000);
        sendPayment("first", 100, fixture.scheduler.getEpochMs());
        assertThat(fixture.readResults("output", 1)).hasSize(1);
        backup = old.exportState();
        Files.writeString(backup, Files.readString(backup).replace("import_topic_id", "ignored"));

        cutOver(restoreBackup("new", "output"), null);
        sendPayment("next", 1, fixture.scheduler.getEpochMs());

        assertThat(fixture.readResults("output", 2).get(1)).contains("\"total_minor\":101,");
    }

    /** The merchant pays {@code earlierCount} times between the export and its erasure, and {@code laterCount} times after that. */
    @ParameterizedTest
    @CsvSource({"0, 0,", "0, 2,", "2, 0,", "2, 2,", "2, 2, old"})
    void cutoverRepeatsAnErasureThatHasFollowedTheBackup(int earlierCount, int laterCount, @Nullable String groupId) {
        exportFirstPayment();
        IntStream.range(0, earlierCount).forEach(index -> sendPayment("earlier-" + index, 10, START_MS));
        old.eraseMerchant("m");
        IntStream.range(0, laterCount).forEach(index -> sendPayment("later-" + index, 1, START_MS));
        int count = 1 + earlierCount + laterCount;
        assertThat(fixture.readResults("output", count)).hasSize(count);
        fixture.scheduler.runFor(2_000);
        old.killWorker();

        cutOver(restoreBackup("new", "output"), groupId);
        sendPayment("next", 1, START_MS);

        assertThat(fixture.readResults("output", count + 1))
                .hasSize(count + 1)
                .last()
                .asString()
                .contains("\"total_minor\":" + (laterCount + 1) + ",");
    }

    /** Two erasures lie between payments of both partitions, and each command is killed at random steps. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void erasuresInAGrownInputOutlastKilledCommandsAndASecondRestore(long seed) {
        fixture = new MigrationFixture(seed, directory);
        exportFirstPayment();
        fixture.cluster.addPartition("input");
        fixture.scheduler.runFor(2_000);
        for (int index = 1; index <= 8; index++) {
            fixture.cluster.append(MigrationFixture.createPayment(
                    new TopicPartition("input", index % 2), "m", "p" + index, 1, START_MS + 9_000 - 1_000L * index));
            assertThat(fixture.readResults("output", 1 + index)).hasSize(1 + index);
            if (index % 3 == 0) {
                old.eraseMerchant("m");
            }
        }
        old.killWorker();
        fixture.enableKills();

        Job first = restoreBackup("first", "output");
        cutOver(first, null);
        sendPayment("next", 1, START_MS);
        assertThat(fixture.readResults("output", 10)).last().asString().contains("\"total_minor\":3,");
        first.eraseMerchant("m");
        first.killWorker();
        cutOver(restoreBackup("second", "output"), null);
        sendPayment("last", 1, START_MS);

        assertThat(fixture.readResults("output", 11))
                .hasSize(11)
                .last()
                .asString()
                .contains("\"total_minor\":1,");
    }

    @Test
    void repeatedImportOfTheBackupDoesNotUndoAnInheritedErasure() {
        exportFirstPayment();
        old.eraseMerchant("m");
        old.killWorker();
        Job next = restoreBackup("new", "output");
        cutOver(next, null);

        next.importBackup(backup);
        sendPayment("next", 1, START_MS);

        assertThat(fixture.readResults("output", 2).get(1)).contains("\"total_minor\":1,");
    }

    /** The backup has the merchant's total of one later payment. */
    private void exportAfterAnErasure() {
        old = fixture.new Job("old", "input", "output", 1, false);
        sendPayment("first", 100, START_MS);
        assertThat(fixture.readResults("output", 1)).hasSize(1);
        old.eraseMerchant("m");
        sendPayment("second", 10, START_MS);
        assertThat(fixture.readResults("output", 2)).hasSize(2);
        backup = old.exportState();
        old.killWorker();
    }

    @Test
    void erasureBeforeTheBackupStillRefusesImports() {
        exportAfterAnErasure();
        Job next = restoreBackup("new", "output");
        cutOver(next, null);
        assertRefusal(() -> importTotal(next), "line 2", "erased merchant");
        sendPayment("next", 1, START_MS);
        assertThat(fixture.readResults("output", 3).get(2)).contains("\"total_minor\":11,");

        backup = next.exportState();
        next.killWorker();
        Job moved = fixture.new Job("moved", "second-input", "second-output", 3, true);
        moved.importBackup(backup);
        assertRefusal(() -> importTotal(moved), "erased merchant");
    }

    /** An export of release 0.4.0 lacks those columns. */
    @Test
    void erasureThatTheBackupDoesNotListRefusesImportsAfterTheCutover() throws IOException {
        exportAfterAnErasure();
        Files.writeString(
                backup, Files.readString(backup).replace("erasure_count,erased_merchants", "ignored,omitted"));
        Job next = restoreBackup("new", "output");
        cutOver(next, null);

        assertRefusal(() -> importTotal(next), "erased merchant");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unfinishedErasureOfTheOldApplicationIsFinishedOrAccepted(boolean canOldWorkerRun) {
        exportFirstPayment();
        old.killWorker();
        var unused = new ControlWriter(
                        fixture.cluster.connect(), Topics.createInternal("old").getControl())
                .append(new ControlRecord.ErasureRequest(
                        Erasure.createRequest(new UUID(1, 1), Erasure.hashSubject("old", "m".getBytes(UTF_8)))));
        Job next = restoreBackup("new", "output");
        assertRefusal(() -> cutOver(next, null), "has not finished an erasure", "--accept-missing-erasures");

        if (canOldWorkerRun) {
            old.restartWorker(MigrationFixture.WINDOW);
            fixture.scheduler.runFor(30_000);
            cutOver(next, null);
        } else {
            cutOver(next, null, Risk.MISSING_ERASURES);
            next.eraseMerchant("m");
        }
        sendPayment("next", 1, START_MS);

        assertThat(fixture.readResults("output", 2).get(1)).contains("\"total_minor\":1,");
    }

    /** The first run of the IDs ends at a file that is then corrected. */
    @Test
    void resumedImportIgnoresTheRefusalOfAnEarlierImport() {
        exportFirstPayment();
        old.eraseMerchant("m");
        assertFailure(() -> importTotal(old), "erased merchant");
        Path valid = writeIds("m,a," + START_MS).get(0);
        assertRefusal(
                () -> old.importFiles(List.of(valid, writeIds("m,b,yesterday").get(0))), "line 2");

        old.importFiles(List.of(valid, writeIds("m,b," + START_MS).get(0)));

        sendPayment("a", 1, START_MS);
        assertThat(fixture.readResults("output", 2).get(1)).contains("duplicate");
    }

    @Test
    void resumedImportReportsTheRefusalOfItsFirstRun() {
        old = fixture.new Job("old", "input", "output", 1, false);
        sendPayment("first", 100, START_MS);
        sendPayment("later", 100, START_MS + 20 * PERIOD_MS);
        assertThat(fixture.readResults("output", 2)).hasSize(2);
        old.restartWorker(MigrationFixture.WINDOW.multipliedBy(10));
        fixture.scheduler.runFor(30_000);
        Path expired = writeIds("m,a," + START_MS).get(0);
        assertRefusal(
                () -> old.importFiles(List.of(expired, writeIds("m,b,yesterday").get(0))), "line 2");

        assertFailure(() -> old.importFiles(List.of(expired)), "were not added");
    }

    /** The erasure has the backup's offset in the task's own partition. The second one makes the command consider it. */
    @Test
    void erasureBeforeAGrowthAndTheBackupIsNotRepeated() {
        old = fixture.new Job("old", "input", "output", 1, false);
        sendPayment("first", 100, START_MS);
        fixture.cluster.append(
                MigrationFixture.createPayment(new TopicPartition("input", 0), "other", "p", 1, START_MS));
        old.eraseMerchant("m");
        fixture.cluster.addPartition("input");
        fixture.scheduler.runFor(2_000);
        fixture.cluster.append(
                MigrationFixture.createPayment(new TopicPartition("input", 1), "m", "second", 10, START_MS));
        assertThat(fixture.readResults("output", 3)).hasSize(3);
        backup = old.exportState();
        old.eraseMerchant("other");
        old.killWorker();

        cutOver(restoreBackup("new", "output"), null);
        sendPayment("next", 1, START_MS);

        assertThat(fixture.readResults("output", 4).get(3)).contains("\"total_minor\":11,");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasureThatTheOldControlTopicHasLostNeedsAnAcceptance(boolean losesChangelog) {
        exportFirstPayment();
        old.eraseMerchant("m");
        fixture.scheduler.runFor(3_000);
        old.killWorker();
        fixture.cluster.createTopic("old-control", 1, 1 << 20);
        if (losesChangelog) {
            fixture.cluster.createTopic("old-changelog", 1, 1 << 20);
        }
        Job next = restoreBackup("new", "output");

        assertRefusal(() -> cutOver(next, null), "erased a merchant after the backup", "--accept-missing-erasures");
    }

    @Test
    void moveToMoreTasksRepeatsAnErasureInTheMerchantsTask() {
        exportFirstPayment();
        old.eraseMerchant("m");
        old.killWorker();
        Job moved = fixture.new Job("moved", "second-input", "second-output", 3, true);
        moved.importBackup(backup);

        fixture.runCommand(MigrationFixture.createCutover(
                new CutoverRequest(moved.id, moved.input, null, null, true, false, Set.of(), Set.of()), null));
        fixture.cluster.append(MigrationFixture.createPayment(
                new TopicPartition("second-input", Utils.toPositive(Utils.murmur2("m".getBytes(UTF_8))) % 3),
                "m",
                "next",
                1,
                START_MS));

        assertThat(fixture.readResults("second-output", 1).get(0)).contains("\"total_minor\":1,");
    }

    @Test
    void moveToANewInputRepeatsAnErasureThatHasFollowedTheBackup() {
        exportFirstPayment();
        old.eraseMerchant("m");
        old.killWorker();
        moveToInput("moved", "second-input");

        fixture.cluster.append(
                MigrationFixture.createPayment(new TopicPartition("second-input", 0), "m", "next", 1, START_MS));

        assertThat(fixture.readResults("output", 2).get(1)).contains("\"total_minor\":1,");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runningApplicationRefusesOnlyABackupThatPrecedesAnErasure(boolean isErasedLater) {
        exportFirstPayment();
        old.eraseMerchant("m");
        if (!isErasedLater) {
            Path first = backup.getParent();
            assertThat(first.toFile().renameTo(directory.resolve("first").toFile()))
                    .isTrue();
            backup = old.exportState();
        }
        Job running = fixture.new Job("running", "second-input", "second-output", 1, false);

        if (isErasedLater) {
            assertRefusal(() -> running.importBackup(backup), "erased a merchant after the backup");
        } else {
            running.importBackup(backup);
        }
    }

    private void assertImportsAreUnknownAfterAReset() {
        old.importFiles(writeIds("m,later," + START_MS));
        old.replaceDisk();
        fixture.runCommand(cluster -> new Reset(cluster, "old", null, true).resetApplication(false));
        old = fixture.new Job("old", "input", "output", 1, false);
        fixture.readResults("output", 2);
        old.killWorker();
        Job next = restoreBackup("new", "new-output");

        assertRefusal(
                () -> cutOver(next, null, Risk.PROVISIONAL_RESULTS), "imports of application old are not all known");
        cutOver(next, null, Risk.PROVISIONAL_RESULTS, Risk.MISSING_IMPORTS);
    }

    @Test
    void moveIsRefusedIfTheOnePaymentAfterTheBackupHasExpired() {
        exportFirstPayment();
        sendPayment("second", 10, START_MS);
        assertThat(fixture.readResults("output", 2)).hasSize(2);
        old.killWorker();
        deleteRecords("input");

        assertRefusal(() -> moveToInput("moved", "second-input"), "followed by deleted records");
    }

    @Test
    void moveIsRefusedIfOneUnreadPaymentHasExpiredBeforeTheExport() {
        old = fixture.new Job("old", "input", "output", 1, false);
        sendPayment("first", 100, START_MS);
        assertThat(fixture.readResults("output", 1)).hasSize(1);
        old.killWorker();
        sendPayment("second", 10, START_MS);
        deleteRecords("input");
        backup = old.exportState();

        assertRefusal(() -> moveToInput("moved", "second-input"), "followed by deleted records");
    }

    @Test
    void moveIsRefusedIfOneUnreadPaymentHasExpired() {
        exportFirstPayment();
        old.killWorker();
        sendPayment("second", 10, START_MS);
        deleteRecords("input");

        assertRefusal(() -> moveToInput("moved", "second-input"), "followed by deleted records");
    }

    @Test
    void checkOfAFormerInputOutlastsARestoreAndEndsOnlyWithAnAcceptance() {
        exportFirstPayment();
        old.killWorker();
        Job moved = moveToInput("moved", "second-input");
        fixture.cluster.append(
                MigrationFixture.createPayment(new TopicPartition("second-input", 0), "m", "second", 1, START_MS));
        assertThat(fixture.readResults("output", 2)).hasSize(2);
        backup = moved.exportState();
        moved.killWorker();

        Job restored = fixture.new Job("restored", "second-input", "output", 1, true);
        restored.importBackup(backup);
        cutOver(restored, null);
        assertThat(RetiredInput.findInProperties(restored.readFirstLedger().properties()))
                .map(RetiredInput::topic)
                .hasValue("input");

        backup = restored.exportState();
        restored.killWorker();
        assertRefusal(() -> moveToInput("last", "third-input"), "Topic input of an earlier move");
    }

    private Job moveToInput(String id, String input) {
        Job job = fixture.new Job(id, input, "output", 1, true);
        job.importBackup(backup);
        fixture.runCommand(MigrationFixture.createCutover(
                new CutoverRequest(id, input, null, null, true, false, Set.of(), Set.of()), null));
        return job;
    }

    private void exportFirstPayment() {
        old = fixture.new Job("old", "input", "output", 1, false);
        exportAfterPayment(1);
    }

    private void exportAfterPayment(int resultCount) {
        sendPayment("first", 100, START_MS);
        assertThat(fixture.readResults("output", resultCount)).hasSize(resultCount);
        backup = old.exportState();
    }

    private Job restoreBackup(String id, String output) {
        Job job = fixture.new Job(id, "input", output, 1, true);
        job.importBackup(backup);
        return job;
    }

    private Job runFirstRestore() {
        exportFirstPayment();
        old.killWorker();
        Job first = restoreBackup("first", "output");
        cutOver(first, null);
        return first;
    }

    private List<String> replayAfterImport(List<Path> ids, int resultCount) {
        old.killWorker();
        Job next = restoreBackup("new", "new-output");
        next.importFiles(ids);
        cutOver(next, null, Risk.PROVISIONAL_RESULTS, Risk.LATE_EXPIRY);
        return fixture.readResults("new-output", resultCount);
    }

    /** Lets the old application accept a payment, and then imports its ID into both applications. */
    private List<Path> importAcceptedId(Job next) {
        sendPayment("second", 10, START_MS);
        assertThat(fixture.readResults("output", 2)).hasSize(2);
        List<Path> ids = writeIds("m,second," + START_MS);
        old.importFiles(ids);
        old.killWorker();
        next.importFiles(ids);
        return ids;
    }

    private List<Path> writeIds(String... rows) {
        return List.of(fixture.writeFile(fileCount++ + ".csv", "merchant_id,payment_id,timestamp_ms", Stream.of(rows)));
    }

    private void importTotal(Job job) {
        job.importFiles(List.of(fixture.writeFile(
                fileCount++ + ".csv", "merchant_id,currency,total_minor,payment_count", Stream.of("m,EUR,1000,1"))));
    }

    private void sendPayment(String id, long amount, long timestampMs) {
        fixture.cluster.append(
                MigrationFixture.createPayment(new TopicPartition("input", 0), "m", id, amount, timestampMs));
    }

    private void cutOver(Job job, @Nullable String groupId, Risk... waivedRisks) {
        fixture.runCommand(MigrationFixture.createCutover(
                new CutoverRequest(job.id, job.input, backup, null, true, false, Set.of(waivedRisks), Set.of()),
                groupId));
    }

    private void deleteRecords(String topic) {
        fixture.listPartitions(topic)
                .forEach(partition ->
                        partition.deleteBefore(partition.getOffsets().end()));
    }

    private void resetGroup(String groupId, long offset) {
        fixture.cluster.getGroupOffsets(groupId).put(new TopicPartition("input", 0), new PublishedOffset(offset, ""));
    }

    /** The command line exits with 2. */
    private static void assertRefusal(Runnable command, String... expectedPhrases) {
        assertThatThrownBy(command::run)
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll(expectedPhrases);
    }

    /** The command line exits with 1. */
    private static void assertFailure(Runnable command, String... expectedPhrases) {
        assertThatThrownBy(command::run)
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContainingAll(expectedPhrases);
    }
}
