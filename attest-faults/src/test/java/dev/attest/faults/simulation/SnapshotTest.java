package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.backup.SnapshotCreation;
import dev.attest.backup.SnapshotVerification;
import dev.attest.faults.simulation.SimulatedBucket.Operation;
import dev.attest.faults.simulation.SnapshotsKeepNeededData.Named;
import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.recovery.ChangelogSource;
import dev.attest.recovery.TaskSnapshot;
import dev.attest.runtime.SnapshotSettings;
import dev.attest.snapshot.StoredTask;
import dev.attest.task.PhaseName;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotTest extends SnapshotTestBase {
    private static final SimulatedBucket.Interceptor OUTAGE = (process, operation, key, call) -> {
        throw new IOException("the store is unavailable");
    };

    private final List<String> notes = new ArrayList<>();

    @Override
    void addObservers() {
        recorder.addInvariant(event -> {
            if (event instanceof Event.Noted noted) {
                notes.add(noted.name());
            }
        });
    }

    private RecoverProcess createCommand() {
        return new RecoverProcess(environment, fleet, history, StateDisk.createEmpty(9));
    }

    private void createSnapshots(boolean isDeep) {
        SnapshotCreation.createSnapshots(createCommand(), isDeep, Duration.ofMinutes(2));
    }

    private List<String> verifyStore() throws IOException {
        List<SnapshotVerification> results = new ArrayList<>();
        for (StoredTask task : bucket.listTasks()) {
            results.add(SnapshotVerification.verifyTask(
                    task, StateDisk.createEmpty(9).device().mount(), Path.of("/scratch")));
        }
        assertThat(results).isNotEmpty();
        return SnapshotVerification.listFindings(results);
    }

    /** Returns the key of a file of the latest snapshot, which the next ones reuse as long as no input arrives. */
    private String stopInputAndSelectFile() {
        waitForAllResults();
        runFor(3 * INTERVAL_MS);
        waitForNextSnapshot();
        return getLatest().keys().stream()
                .filter(key -> key.endsWith(".run"))
                .sorted()
                .findFirst()
                .orElseThrow();
    }

    private void flipByte(String key) {
        byte[] bytes = bucket.objects.get(key).clone();
        bytes[0] ^= 1;
        bucket.objects.put(key, bytes);
    }

    @Test
    void lostDisksAreLoadedFromASnapshotAndTheChangelogsTail() {
        startUntilTruncated(2);
        loseAllDisks();
        waitForAllResults();

        assertThat(notes).contains("snapshot: loaded").doesNotContain(ProcessObserver.TRUNCATION_NOTE);
    }

    @Test
    void outageStopsTruncationAndNeitherProcessingNorANewStandby() {
        startUntilTruncated(2);
        bucket.setInterceptor(OUTAGE);
        runFor(1_000);
        long logStart = getLogStart();
        findMachine(PhaseName.STANDBY).replaceDisk(StateDisk.createEmpty(3));
        runFor(40_000);
        waitForAllResults();

        assertThat(getLogStart()).isEqualTo(logStart);
        assertThat(fleet.countCopies(0, PhaseName.STANDBY)).isOne();
        bucket.setInterceptor(SimulatedBucket.Interceptor.NONE);
        runUntil(() -> getLogStart() > logStart);
    }

    @Test
    void ownerWithoutFilesReportsAnOutageAndOutlastsIt() {
        startUntilTruncated(1);
        bucket.setInterceptor(OUTAGE);
        loseAllDisks();
        runFor(30_000);

        assertThat(fleet.listCopies(0).get(0).stall().detail())
                .contains("needs a snapshot", "the store is unavailable");
        bucket.setInterceptor(SimulatedBucket.Interceptor.NONE);
        waitForAllResults();
    }

    @Test
    void unchangedFilesAreUploadedOnceAndUnusedObjectsAreDeleted() {
        startUntilTruncated(1);
        stopInputAndSelectFile();
        Set<String> uploaded = Set.copyOf(bucket.writtenObjects.keySet());
        runFor(2 * RETENTION_MS);

        assertThat(bucket.writtenObjects.keySet())
                .filteredOn(key -> !uploaded.contains(key))
                .isNotEmpty()
                .noneMatch(key -> key.endsWith(".run"));
        assertThat(bucket.objects.keySet().stream().filter(key -> key.endsWith(".run")))
                .allMatch(getLatest().keys()::contains);
        assertThat(bucket.objects.keySet())
                .filteredOn(key -> key.endsWith(".confirmed"))
                .hasSizeBetween(5, 8);
    }

    @Test
    void truncationWaitsForItsDelayAfterTheNextSnapshot() {
        truncationDelayMs = 45_000;
        startWorkers(1, 0, 1, 120_000);

        Named first = listSnapshots().stream()
                .filter(named -> named.commitOffset() >= getLogStart())
                .findFirst()
                .orElseThrow();
        long successorMs =
                listSnapshots().get(listSnapshots().indexOf(first) + 1).entry().timeMs();
        assertThat(getLatest().entry().timeMs() - successorMs)
                .isBetween(truncationDelayMs - INTERVAL_MS - 1_000, truncationDelayMs + 2 * INTERVAL_MS);
    }

    @Test
    void missingObjectStopsTruncationUntilTwoSnapshotsAreIntact() {
        truncationDelayMs = 3_000;
        startUntilTruncated(1);
        String key = stopInputAndSelectFile();
        runFor(500);
        bucket.objects.remove(key);
        long logStart = getLogStart();

        runUntil(() -> getLogStart() > logStart);
        assertThat(listSnapshots()
                        .subList(listSnapshots().size() - 2, listSnapshots().size()))
                .allMatch(invariant::isIntact);
    }

    @Test
    void lostStoreIsFilledAgainBeforeTheNextSnapshotIsDue() {
        settings = new SnapshotSettings(settings.store(), false, 60_000, RETENTION_MS);
        startWorkers(1, 0, 1, 10_000);
        waitForNextSnapshot();
        runFor(1_000);
        bucket.objects.clear();
        runFor(20_000);

        assertThat(invariant.isIntact(getLatest())).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void alteredObjectIsReplacedByTheScrubOrADeepRequest(boolean isRequested) throws IOException {
        startUntilTruncated(1);
        String key = stopInputAndSelectFile();
        runFor(500);
        assertThat(verifyStore()).isEmpty();
        flipByte(key);
        assertThat(verifyStore()).anyMatch(line -> line.contains(key + " has the SHA-256"));

        if (isRequested) {
            createSnapshots(/* isDeep= */ true);
        } else {
            runFor(25 * INTERVAL_MS);
        }
        assertThat(invariant.isIntact(getLatest())).isTrue();
    }

    @Test
    void garbledUploadIsNeverNamed() {
        startUntilTruncated(1);
        bucket.setInterceptor((process, operation, key, call) -> {
            call.apply();
            if (operation == Operation.PUT && key.endsWith(".run")) {
                flipByte(key);
            }
        });
        runFor(4 * INTERVAL_MS);

        assertThat(invariant.isIntact(getLatest())).isTrue();
        assertThatThrownBy(() -> createSnapshots(false)).hasMessage("1 of 1 tasks have taken no snapshot");
    }

    @Test
    void damagedLocalFileIsNeverNamed() {
        startUntilTruncated(2);
        StateDisk disk = findMachine(PhaseName.RUNNING).getDisk();
        waitForAllResults();
        waitForNextSnapshot();
        // An upload begins with that write, and then reads what the checkpoint of the next input has written.
        bucket.setInterceptor((process, operation, key, call) -> {
            if (operation == Operation.PUT && key.contains("/changelogs/") && damageNewFile(disk)) {
                bucket.setInterceptor(SimulatedBucket.Interceptor.NONE);
            }
            call.apply();
        });
        producer.appendToAll();
        waitForNextSnapshot();
        assertThat(disk.damagedPartitions().isEmpty() && wipes.isEmpty()).isFalse();

        runFor(500);
        loseAllDisks();
        waitForAllResults();
        assertThat(notes).doesNotContain("snapshot: not loaded");
        assertThat(bucket.objects.keySet()).noneMatch(key -> key.endsWith(".suspected"));
    }

    private boolean damageNewFile(StateDisk disk) {
        Set<String> uploaded = bucket.writtenObjects.keySet().stream()
                .map(key -> key.substring(key.lastIndexOf('-') + 1))
                .collect(Collectors.toSet());
        List<Path> files = disk.device().listFiles().stream()
                .filter(file -> file.toString().endsWith(".run")
                        && !uploaded.contains(file.getFileName().toString()))
                .toList();
        for (Path file : files) {
            byte[] bytes = disk.device().readFile(file);
            bytes[0] ^= 1;
            disk.device().writeFile(file, bytes);
            disk.damagedPartitions().add(0);
        }
        return !files.isEmpty();
    }

    @Test
    void olderSnapshotServesIfTheLatestIsDamaged() {
        startUntilTruncated(1);
        waitForNextSnapshot();
        Set<String> olderKeys = listSnapshots().get(listSnapshots().size() - 2).keys();
        getLatest().keys().stream()
                .filter(key -> key.endsWith(".run") && !olderKeys.contains(key))
                .forEach(this::flipByte);
        loseAllDisks();

        runUntil(() -> bucket.objects.keySet().stream().anyMatch(key -> key.endsWith(".suspected")));
        waitForAllResults();
    }

    @Test
    void outdatedCopyIsKeptWhileNoSnapshotCanReplaceIt() {
        startUntilTruncated(1);
        StateDisk outdated = fleet.machines().get(0).getDisk().copy(4);
        runFor(6 * INTERVAL_MS);
        bucket.setInterceptor(OUTAGE);
        fleet.machines().get(0).replaceDisk(outdated);
        runFor(30_000);
        assertThat(wipes).isEmpty();

        bucket.setInterceptor(SimulatedBucket.Interceptor.NONE);
        waitForAllResults();
    }

    @ParameterizedTest
    @CsvSource({"true, true, true", "false, true, false", "true, false, false"})
    void directoryPermitsTruncationIfItIsDeclaredSharedAndAStandbySeesIt(
            boolean isDeclared, boolean isVisible, boolean truncates) {
        settings = new SnapshotSettings(URI.create("file:///snapshots/"), isDeclared, INTERVAL_MS, RETENTION_MS);
        startWorkers(2, 1, 1, 0);
        bucket.setInterceptor((process, operation, key, call) -> {
            if (!isVisible
                    && process.getStatus().report().copies().stream()
                            .anyMatch(copy -> copy.phase() == PhaseName.STANDBY)) {
                throw new IOException("no such directory");
            }
            call.apply();
        });
        runFor(40_000);

        assertThat(listSnapshots()).hasSizeGreaterThan(5);
        assertThat(isTruncated()).isEqualTo(truncates);
    }

    @Test
    void unsharedDirectoryDoesNotReplaceSnapshotsThatTheChangelogNeeds() {
        startUntilTruncated(1);
        settings = new SnapshotSettings(URI.create("file:///local/"), false, INTERVAL_MS, RETENTION_MS);
        fleet.crashAll(false);
        Named latest = getLatest();
        runFor(4 * INTERVAL_MS);

        assertThat(getLatest()).isEqualTo(latest);
        loseAllDisks();
        waitForAllResults();
    }

    @Test
    void workerWithoutAStoreLoadsFromTheRecordedOneAndRefusesRequests() {
        startUntilTruncated(1);
        settings = SnapshotSettings.DEFAULT;
        loseAllDisks();
        waitForAllResults();

        assertThatThrownBy(() -> createSnapshots(false)).hasMessage("1 of 1 tasks have taken no snapshot");
    }

    @Test
    void requestCoversEveryEarlierCommit() throws IOException {
        settings = new SnapshotSettings(settings.store(), false, 3_600_000, RETENTION_MS);
        startWorkers(1, 0, 1, 20_000);
        long offset = history.getLastCommit(0).offset();
        assertThat(getLatest().commitOffset()).isLessThan(offset);

        createSnapshots(false);

        assertThat(getLatest().commitOffset()).isGreaterThanOrEqualTo(offset);
        assertThat(bucket.objects.keySet())
                .anyMatch(key -> key.endsWith(getLatest().entry().manifestSha256() + ".confirmed"));
        assertThat(verifyStore()).isEmpty();
    }

    @Test
    void taskWithoutInputHasASnapshotToo() throws IOException {
        startWorkers(1, 0, 1, 0);
        producer.stop();
        runFor(30_000);

        assertThat(verifyStore()).isEmpty();
        loseAllDisks();
        waitForAllResults();
    }

    @Test
    void snapshotWaitsForTheAuditOfItsResults() {
        startUntilTruncated(1);
        waitForNextSnapshot();
        runFor(2_000);
        waitForAllResults();
        // Without its markers, the last transaction would block the next commit.
        runFor(50);
        var output = environment.getPartition(environment.getTopics().outputs().get(0), 0);
        output.beginOutage();
        Named latest = getLatest();
        runFor(4 * INTERVAL_MS);
        assertThat(getLatest()).isEqualTo(latest);

        output.endOutage();
        waitForNextSnapshot();
    }

    @Test
    void electionsAfterATruncationHaltNothing() {
        startUntilTruncated(2);
        for (int count = 0; count < 3; count++) {
            getChangelog().electLeader();
            runFor(4 * INTERVAL_MS);
            findMachine(PhaseName.RUNNING).crash(false);
            runFor(35_000);
        }
        waitForAllResults();
    }

    @Test
    void commandRebuildsATaskFromItsSnapshot() {
        startUntilTruncated(1);
        assertCommandRebuildsTask();
    }

    @Test
    void commandRebuildsATaskWhoseOwnerTruncatesPastTheSelectedSnapshots() {
        startUntilTruncated(1);
        AtomicBoolean isFirstCall = new AtomicBoolean(true);
        bucket.setInterceptor((process, operation, key, call) -> {
            if (process == null && isFirstCall.getAndSet(false)) {
                runFor(10 * INTERVAL_MS);
            }
            call.apply();
        });
        assertCommandRebuildsTask();
        assertThat(isFirstCall).isFalse();
    }

    private void assertCommandRebuildsTask() {
        RecoverProcess command = createCommand();
        command.useScratchDirectory(scratch -> {
            try (ChangelogSource source = command.openChangelog();
                    TaskSnapshot task = TaskSnapshot.rebuildTask(
                            source,
                            0,
                            scratch,
                            environment.workload().getProgram().getStores())) {
                assertThat(task.getCommit().offset()).isGreaterThan(getLogStart());
                history.checkState(0, task.getReader(), task.getCommit());
            }
        });
    }
}
