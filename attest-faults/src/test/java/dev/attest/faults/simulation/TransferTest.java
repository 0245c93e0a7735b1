package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.control.WireWriter;
import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.invariant.EvidenceIsTrue;
import dev.attest.faults.simulation.invariant.ExactlyOnce;
import dev.attest.faults.simulation.invariant.VerifiedStateIsLastCommit;
import dev.attest.faults.simulation.workload.OrdersWorkload;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.peer.PeerService;
import dev.attest.runtime.TransferSettings;
import dev.attest.store.CommitHeader;
import dev.attest.store.io.Bytes;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.SimulatedPeerNetwork;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker with an empty or outdated disk joins the owner of all tasks. */
class TransferTest extends LoadedFleetTestBase {
    private static final long UNLIMITED = 1L << 30;

    private final Set<Long> commitHashes = new HashSet<>();
    private ResponseFilter responseFilter = ResponseFilter.NONE;
    private long sourceBytesPerSecond = UNLIMITED;
    private long writeBufferBytes = 1 << 20;
    private int taskCount = TASK_COUNT;
    private long minTransferBytes;
    private long receivedBytes;
    private int responseCount;
    private boolean hasReplayedRebuildStart;
    private long offerDelayMs;
    private long checkpointBytes;
    private boolean hasStage;
    private int publishedCount;
    private int failedCount;
    private long lowestReplayedSequence = Long.MAX_VALUE;

    @Override
    long getWriteBufferBytes() {
        return writeBufferBytes;
    }

    @Override
    Workload createWorkload(int partitionCount) {
        return hasStage ? new OrdersWorkload(scheduler) : super.createWorkload(partitionCount);
    }

    @Override
    void addObservers() {
        configureMachine(0, sourceBytesPerSecond);
        History history = new History(environment.workload(), taskCount);
        environment.cluster().setListener(new LogObserver(environment, history));
        recorder.addInvariant(new ExactlyOnce(history));
        recorder.addInvariant(new VerifiedStateIsLastCommit(history));
        recorder.addInvariant(new EvidenceIsTrue(history));
        recorder.addInvariant(event -> {
            if (event instanceof Event.Noted noted) {
                publishedCount += noted.name().equals(ProcessObserver.PUBLISHED_TRANSFER_NOTE) ? 1 : 0;
                failedCount += noted.name().equals(ProcessObserver.FAILED_TRANSFER_NOTE) ? 1 : 0;
            } else if (event instanceof Event.Applying applying) {
                commitHashes.add(applying.commit().header().hash().low());
                if (applying.copy()
                        .disk()
                        .device()
                        .equals(getMachine(1).getDisk().device())) {
                    lowestReplayedSequence = Math.min(
                            lowestReplayedSequence, applying.commit().header().sequence());
                    CommitHeader last =
                            history.getLastCommit(applying.copy().partition()).header();
                    hasReplayedRebuildStart |= applying.commit().header().sequence()
                            <= last.rebuildStart().sequence();
                }
            } else if (event instanceof Event.Transitioned transition) {
                assertThat(transition.to()).isNotEqualTo(PhaseName.HALTED);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newCopiesReadOnlyTheTailOfTheChangelog(boolean isIdle) {
        startSource();
        if (isIdle) {
            producer.stop();
            runFor(10_000);
        }
        startTarget(UNLIMITED);
        runFor(20_000);

        assertCopiesAreComplete(taskCount);
        assertThat(lowestReplayedSequence).isGreaterThan(1);
        for (int partition = 0; partition < taskCount; partition++) {
            assertThat(environment
                            .getPartition(environment.getTopics().getChangelog(), partition)
                            .readCommitted(0))
                    .filteredOn(record -> Arrays.equals(record.key(), "anchor".getBytes(StandardCharsets.UTF_8)))
                    .hasSize(1);
        }
    }

    @Test
    void workerGetsNoTaskWhileItReceivesFiles() {
        startSource();
        startTarget(getSourceBytes() / 20);
        // The duration of the transfers depends on how much of the source's disk its checkpoints hold.
        long deferredMs = 0;
        for (long elapsedMs = 0; elapsedMs < 15_000; elapsedMs += 100) {
            runFor(100);
            List<CopyReport> copies = receivedBytes == 0 ? List.of() : listTargetCopies();
            if (copies.stream().anyMatch(copy -> copy.transfer() != null)) {
                assertThat(copies)
                        .allMatch(CopyReport::isRestoringOrWarmingUp)
                        .noneMatch(copy -> copy.phase() == PhaseName.RUNNING);
                deferredMs += copies.stream().anyMatch(CopyReport::isCaughtUpStandby) ? 100 : 0;
            }
        }
        assertThat(deferredMs).isGreaterThan(5_000);

        runFor(30_000);
        assertThat(listTargetCopies()).anyMatch(copy -> copy.phase() == PhaseName.RUNNING);
    }

    @Test
    void damagedTaskIsTransferredAfterARestart() {
        startSource();
        startTarget(UNLIMITED);
        runFor(20_000);
        killTarget();
        listTargetFiles().stream()
                .filter(file -> file.endsWith("3/MANIFEST"))
                .forEach(file -> getMachine(1).getDisk().device().writeFile(file, new byte[1]));
        getMachine(1).getDisk().damagedPartitions().add(3);
        startTarget(UNLIMITED);
        runFor(20_000);

        assertThat(wipes).hasSize(1);
        wipes.clear();
        assertCopiesAreComplete(taskCount + 1);
        assertThat(lowestReplayedSequence).isGreaterThan(1);
    }

    @Test
    void transferResumesAfterARestartOfTheTarget() {
        taskCount = 1;
        startSource();
        producer.stop();
        runFor(60_000);
        startTarget(getSourceBytes() / 5);
        while (listTargetFiles().stream().noneMatch(file -> file.toString().endsWith(".run"))) {
            runFor(1);
        }
        killTarget();
        assertThat(listTargetFiles()).noneMatch(file -> file.endsWith("MANIFEST"));
        startTarget(UNLIMITED);
        runFor(20_000);

        assertThat(receivedBytes).isLessThan(getSourceBytes());
        assertCopiesAreComplete(1);
    }

    @Test
    void transfersTogetherDoNotFillTheDisk() {
        startSource();
        producer.stop();
        long capacityBytes = getSourceBytes() / 2;
        getMachine(1).getDisk().device().setCapacityBytes(capacityBytes);
        startTarget(capacityBytes / 8);
        runFor(3_000);

        assertThat(listTargetCopies().stream()
                        .filter(copy -> copy.transfer() != null)
                        .mapToLong(copy -> copy.transfer().totalBytes())
                        .sum())
                .isBetween(1L, capacityBytes * 8 / 9);
    }

    @Test
    void invalidOfferReleasesItsDiskReservation() {
        taskCount = 1;
        responseFilter = (service, response) -> {
            if (service == PeerService.CHECKPOINT && response.length > 0 && failedCount == 0) {
                // The anchor's offset must exceed the commit's.
                Bytes.putLong(response, 0, 0);
            }
            return response;
        };
        startSource();
        producer.stop();
        runFor(60_000);
        getMachine(1).getDisk().device().setCapacityBytes(getSourceBytes() * 3 / 2);
        startTarget(UNLIMITED);
        runUntil(() -> getMachine(1).getProcess() != null);
        getMachine(1).getProcess().getConnection().setMaxLatencyMs(100);
        runFor(20_000);

        assertThat(failedCount).isEqualTo(1);
        assertCopiesAreComplete(1);
    }

    @Test
    void emptyCopyWaitsForDiskSpaceWithoutRebuilding() {
        taskCount = 1;
        startSource();
        getMachine(1).getDisk().device().setCapacityBytes(getSourceBytes() / 4);
        startTarget(UNLIMITED);
        runFor(20_000);
        assertThat(failedCount).isEqualTo(1);
        assertThat(lowestReplayedSequence).isEqualTo(Long.MAX_VALUE);

        getMachine(1).getDisk().device().setCapacityBytes(1L << 30);
        runFor(120_000);
        assertCopiesAreComplete(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void transfersSlowDownWhileEitherSideHasABacklog(int machineIndex) {
        // The runs are identical until their backlog, so this one tells when their transfers would begin.
        TransferTest unloaded = new TransferTest();
        long unloadedDurationMs = unloaded.replaceLostWorker(machineIndex, 0, 0);

        // At most one of the two begins in the period that is exempt from the pause.
        assertThat(Math.max(
                        new TransferTest().replaceLostWorker(machineIndex, 50_000, unloaded.offerDelayMs - 2_000),
                        new TransferTest().replaceLostWorker(machineIndex, 50_000, unloaded.offerDelayMs - 1_000)))
                .isGreaterThan(3 * unloadedDurationMs);
    }

    /** Returns the time from the first offer until the second machine has all copies. The other one gets no files. */
    private long replaceLostWorker(int backloggedIndex, int backlogCount, long backlogDelayMs) {
        writeBufferBytes = 2_000;
        startWorkers(2, 1, taskCount, 0);
        getMachine(0)
                .setOnNextStart(process -> process.configureTransfers(
                        new TransferSettings(UNLIMITED, Long.MAX_VALUE), ResponseFilter.NONE));
        configureMachine(1, UNLIMITED);
        getMachine(2).setEnabled(true);
        runFor(40_000);
        getMachine(2).setEnabled(false);
        getMachine(2).crash(false);
        long crashMs = scheduler.getMonotonicMs();
        runFor(backlogDelayMs);
        getMachine(backloggedIndex).getProcess().getConnection().setMaxLatencyMs(30);
        int partition = getMachine(backloggedIndex).getProcess().getStatus().report().copies().stream()
                .filter(copy -> copy.phase() == PhaseName.RUNNING)
                .findFirst()
                .orElseThrow()
                .partition();
        for (int count = 0; count < backlogCount; count++) {
            environment.cluster().append(environment.workload().createInput(partition, Workload.START_TIME_MS));
        }
        responseCount = 0;
        runUntil(() -> responseCount > 0);
        long startMs = scheduler.getMonotonicMs();
        offerDelayMs = startMs - crashMs;
        runUntil(() -> listTargetFiles().stream()
                        .filter(file -> file.endsWith("MANIFEST"))
                        .count()
                == taskCount);
        return scheduler.getMonotonicMs() - startMs;
    }

    private void runUntil(BooleanSupplier condition) {
        for (int elapsedMs = 0; !condition.getAsBoolean(); elapsedMs += 5) {
            assertThat(elapsedMs).isLessThan(60_000);
            runFor(5);
        }
    }

    @Test
    void transferResumesAfterLostConnections() {
        startSource();
        startTarget(getSourceBytes() / 10);
        runFor(5_000);
        SimulatedPeerNetwork network = getMachine(0).getProcess().getPeers();
        network.setFault(SimulatedPeerNetwork.Fault.RESET);
        runFor(2_000);
        assertThat(publishedCount).isLessThan(taskCount);
        network.setFault(SimulatedPeerNetwork.Fault.NONE);
        runFor(30_000);

        assertCopiesAreComplete(taskCount);
        assertThat(failedCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eitherSideLimitsTheRate(boolean isSourceLimited) {
        long bytesPerSecond = 15_000;
        sourceBytesPerSecond = isSourceLimited ? bytesPerSecond : UNLIMITED;
        startSource();
        startTarget(isSourceLimited ? UNLIMITED : bytesPerSecond);
        long startMs = scheduler.getMonotonicMs();
        while (publishedCount < taskCount && scheduler.getMonotonicMs() < startMs + 600_000) {
            runFor(100);
        }

        assertThat(publishedCount).isEqualTo(taskCount);
        assertThat(1000.0 * receivedBytes / (scheduler.getMonotonicMs() - startMs))
                .isBetween(0.7 * bytesPerSecond, 1.3 * bytesPerSecond);
    }

    /** Returns the owner, after SIGTERM, while its successor receives at a rate that needs {@code transferSeconds}. */
    private WorkerProcess stopOwnerDuringTransfer(int transferSeconds) {
        taskCount = 4;
        startSource();
        producer.stop();
        // The last checkpoints and merges end, so that each transfer has the bytes that the copies report.
        runFor(60_000);
        checkpointBytes = getMachine(0).getProcess().getStatus().report().copies().stream()
                .mapToLong(CopyReport::diskBytes)
                .sum();
        startTarget(checkpointBytes / transferSeconds);
        runFor(5_000);
        WorkerProcess leaving = getMachine(0).getProcess();
        getMachine(0).setEnabled(false);
        leaving.requestStop();
        return leaving;
    }

    @Test
    void stoppingOwnerWaitsForAChunkThatOutlastsItsTimeout() {
        WorkerProcess leaving = stopOwnerDuringTransfer(/* transferSeconds= */ 1_400);

        runFor(200_000);

        assertThat(leaving.isAlive()).as("the stopping owner is alive").isTrue();
    }

    @Test
    void stoppingOwnerWaitsForATransferThatOutlastsItsTimeout() {
        WorkerProcess leaving = stopOwnerDuringTransfer(/* transferSeconds= */ 70);

        for (int second = 0; second < 110; second++) {
            runFor(1_000);
            assertThat(countCopies(PhaseName.RUNNING)).isGreaterThanOrEqualTo(taskCount - 1);
            if (second == 40) {
                assertThat(leaving.isAlive()).isTrue();
                assertThat(listTargetCopies()).anyMatch(copy -> copy.transfer() != null);
            }
        }
        assertThat(leaving.isAlive()).isFalse();
        assertThat(publishedCount).isEqualTo(taskCount);
        assertThat(receivedBytes).isCloseTo(checkpointBytes, withinPercentage(5));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stoppingOwnerProcessesInputDuringTheTransfer(boolean isStaged) {
        hasStage = isStaged;
        taskCount = 2;
        startSource();
        startTarget(getSourceBytes() / 70);
        runFor(5_000);
        WorkerProcess leaving = getMachine(0).getProcess();
        getMachine(0).setEnabled(false);
        leaving.requestStop();
        runFor(10_000);
        producer.stop();
        runFor(3_000);

        assertThat(leaving.getStatus().report().copies())
                .hasSize(taskCount)
                .allMatch(copy -> copy.phase() == PhaseName.RUNNING && copy.inputLag() == 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void eitherSideCanLosePowerAtEveryResponse(int machineIndex) {
        int crashIndex = 1;
        while (new TransferTest().crashAtResponse(machineIndex, crashIndex)) {
            crashIndex++;
        }
        assertThat(crashIndex).isGreaterThan(5);
    }

    /** Returns false if the transfers had fewer than {@code crashIndex} responses. */
    private boolean crashAtResponse(int machineIndex, int crashIndex) {
        taskCount = 2;
        responseFilter = (service, response) -> {
            if (responseCount == crashIndex) {
                scheduler.schedule(0, () -> {
                    configureMachine(machineIndex, UNLIMITED);
                    getMachine(machineIndex).crash(true);
                });
            }
            return response;
        };
        startSource();
        startTarget(UNLIMITED);
        runFor(30_000);
        assertCopiesAreComplete(publishedCount);
        return responseCount >= crashIndex;
    }

    @Test
    void changelogReplacesASourceThatIsGone() {
        startSource();
        startTarget(getSourceBytes() / 20);
        runFor(5_000);
        getMachine(0).setEnabled(false);
        getMachine(0).crash(true);
        runFor(5_000);

        assertThat(publishedCount).isLessThan(taskCount);
        assertThat(countCopies(PhaseName.RUNNING)).isEqualTo(taskCount);
        assertThat(listTargetFiles()).noneMatch(file -> file.endsWith("TRANSFER"));
    }

    @ParameterizedTest
    @EnumSource(names = {"DROP", "RESET"})
    void changelogReplacesASourceBehindAFirewall(SimulatedPeerNetwork.Fault fault) {
        startSource();
        getMachine(0).getProcess().getPeers().setFault(fault);
        startTarget(UNLIMITED);
        runFor(4_000);
        assertThat(hasReplayedRebuildStart).isTrue();
        runFor(20_000);

        assertCopiesAreComplete(0);
    }

    @Test
    void standbyIsTheSourceIfTheOwnerSendsNoFiles() {
        sourceBytesPerSecond = 0;
        startWorkers(2, 2, taskCount, 0);
        configureMachine(1, UNLIMITED);
        runFor(30_000);
        assertThat(listTargetCopies()).anyMatch(copy -> copy.phase() == PhaseName.STANDBY);
        int earlierCount = publishedCount;
        configureMachine(2, UNLIMITED);
        getMachine(2).setEnabled(true);
        runFor(20_000);

        assertThat(countCopies(PhaseName.STANDBY)).isEqualTo(2L * taskCount);
        assertThat(publishedCount - earlierCount).isEqualTo(taskCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {2_000, 600_000})
    void onlyACopyThatIsFarBehindIsReplaced(int absenceMs) {
        restartTargetAfter(absenceMs, 0);

        assertCopiesAreComplete(absenceMs > 2_000 ? 1 : 0);
    }

    /** The checkpoint is above the minimum size. */
    @Test
    void replayThatEndsWithinTheSetupOfATransferIsNotReplaced() {
        restartTargetAfter(120_000, 0.25);

        assertCopiesAreComplete(0);
    }

    private void restartTargetAfter(int absenceMs, double minShareOfSource) {
        taskCount = 1;
        startSource();
        runFor(100_000);
        startTarget(UNLIMITED);
        runFor(20_000);
        killTarget();
        runFor(absenceMs);
        publishedCount = 0;
        minTransferBytes = (long) (minShareOfSource * getSourceBytes());
        startTarget(UNLIMITED);
        while (getMachine(1).getProcess() == null) {
            runFor(1);
        }
        getMachine(1).getProcess().getConnection().setMaxLatencyMs(100);
        runFor(40_000);
    }

    @Test
    void changelogReplacesACorruptSource() {
        assertEveryTransferFails((service, response) -> {
            if (service == PeerService.FILE) {
                response[0] ^= 1;
            }
            return response;
        });
    }

    @Test
    void manifestWithoutItsAnchorIsRefusedBeforeItsFilesAreRead() {
        taskCount = 1;
        assertEveryTransferFails((service, response) -> response.length > 0 && service == PeerService.CHECKPOINT
                ? replaceAnchor(response, new byte[1])
                : response);
        assertThat(receivedBytes).isZero();
    }

    @Test
    void forkedSourceIsRefusedBeforeItsFilesAreRead() {
        taskCount = 1;
        assertEveryTransferFails((service, response) ->
                response.length > 0 && service == PeerService.CHECKPOINT ? forkOffer(response) : response);
        assertThat(receivedBytes).isZero();
    }

    /** Changes the commit hashes in the manifest, which follows the anchor's offset and ends in a checksum. */
    private byte[] forkOffer(byte[] offer) {
        int checksumOffset = offer.length - Long.BYTES;
        for (int offset = 0; offset < checksumOffset; offset++) {
            if (commitHashes.contains(Bytes.getLong(offer, offset))) {
                offer[offset] ^= 1;
            }
        }
        Bytes.putLong(
                offer,
                checksumOffset,
                Hashing.xxh3_64().hashBytesToLong(offer, Long.BYTES, checksumOffset - Long.BYTES));
        return replaceAnchor(offer, Arrays.copyOfRange(offer, Long.BYTES, offer.length));
    }

    /** Appends the anchor of {@code manifest} to the changelog of task 0, and lets {@code offer} name it. */
    private byte[] replaceAnchor(byte[] offer, byte[] manifest) {
        try {
            byte[] value = new WireWriter(1)
                    .writeBytes(MessageDigest.getInstance("SHA-256").digest(manifest))
                    .toByteArray();
            ProducerRecord<byte[], byte[]> anchor = new ProducerRecord<>(
                    environment.getTopics().getChangelog(), 0, "anchor".getBytes(StandardCharsets.UTF_8), value);
            Bytes.putLong(offer, 0, environment.cluster().append(anchor));
            return offer;
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError(e);
        }
    }

    private void assertEveryTransferFails(ResponseFilter filter) {
        responseFilter = filter;
        startSource();
        startTarget(UNLIMITED);
        runFor(20_000);

        assertThat(failedCount).isGreaterThanOrEqualTo(taskCount);
        assertCopiesAreComplete(0);
    }

    /** Ends with a failover, at which the invariants compare each of the target's copies with the model. */
    private void assertCopiesAreComplete(int transferCount) {
        assertThat(countCopies(PhaseName.RUNNING)).isEqualTo(taskCount);
        assertThat(countCopies(PhaseName.STANDBY)).isEqualTo(taskCount);
        assertThat(publishedCount).isEqualTo(transferCount);
        assertThat(listTargetFiles()).noneMatch(file -> file.endsWith("TRANSFER"));
        getMachine(0).setEnabled(false);
        getMachine(0).crash(false);
        runFor(10_000);
        assertThat(countCopies(PhaseName.RUNNING)).isEqualTo(taskCount);
        assertThat(wipes).isEmpty();
    }

    private void startSource() {
        startWorkers(1, 1, taskCount, 20_000);
    }

    private void startTarget(long bytesPerSecond) {
        configureMachine(1, bytesPerSecond);
        getMachine(1).setEnabled(true);
    }

    private void killTarget() {
        getMachine(1).setEnabled(false);
        getMachine(1).crash(false);
    }

    private void configureMachine(int index, long bytesPerSecond) {
        getMachine(index)
                .setOnNextStart(process -> process.configureTransfers(
                        new TransferSettings(bytesPerSecond, minTransferBytes), this::observeResponse));
    }

    private byte[] observeResponse(PeerService service, byte[] response) {
        responseCount += service == PeerService.FILE || service == PeerService.CHECKPOINT ? 1 : 0;
        receivedBytes += service == PeerService.FILE ? response.length : 0;
        return responseFilter.filterResponse(service, response);
    }

    private Machine getMachine(int index) {
        return fleet.machines().get(index);
    }

    private long getSourceBytes() {
        return getMachine(0).getDisk().device().getUsedBytes();
    }

    private List<Path> listTargetFiles() {
        return getMachine(1).getDisk().device().listFiles();
    }

    private List<CopyReport> listTargetCopies() {
        return getMachine(1).getProcess().getStatus().report().copies();
    }
}
