package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.workload.OrdersWorkload;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.log.OffsetRange;
import dev.attest.peer.PeerService;
import dev.attest.runtime.TransferSettings;
import dev.attest.store.io.Bytes;
import dev.attest.task.PhaseName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A standby is slower than the truncation of the changelog, whose delay is 0. */
class SlowStandbyTest extends LoadedFleetTestBase {
    private static final long TRANSFER_SECONDS = 150;

    private final List<Long> failureTimesMs = new ArrayList<>();
    private int publishedCount;

    @Override
    long getTruncationDelayMs() {
        return 0;
    }

    /** Its rebuild start advances steadily. */
    @Override
    Workload createWorkload(int taskCount) {
        return new OrdersWorkload(scheduler);
    }

    @Override
    void addObservers() {
        fleet.machines()
                .get(0)
                .setOnNextStart(
                        process -> process.configureTransfers(new TransferSettings(1L << 30, 0), ResponseFilter.NONE));
        recorder.addInvariant(event -> {
            if (event instanceof Event.Noted noted) {
                publishedCount += noted.name().equals(ProcessObserver.PUBLISHED_TRANSFER_NOTE) ? 1 : 0;
                if (noted.name().equals(ProcessObserver.FAILED_TRANSFER_NOTE)) {
                    failureTimesMs.add(scheduler.getMonotonicMs());
                }
            }
        });
    }

    @Test
    void truncationWaitsForATransfer() {
        startWorkers(1, 1, 1, 120_000);
        long firstEnd = getChangelogOffsets().end();
        startStandby(computeSlowBytesPerSecond(), ResponseFilter.NONE);
        runFor(400_000);

        assertThat(failureTimesMs).isEmpty();
        assertThat(publishedCount).isOne();
        assertThat(wipes).isEmpty();
        assertThat(countCopies(PhaseName.STANDBY)).isOne();
        assertThat(getChangelogOffsets().start()).isGreaterThan(firstEnd);
    }

    @Test
    void standbyDefersTruncationForAtMostAnHour() {
        startWorkers(1, 1, 1, 120_000);
        WorkerProcess standby = startStandby(1L << 30, ResponseFilter.NONE);
        runFor(20_000);
        long neededOffset = getChangelogOffsets().end();
        byte[] response = new byte[Long.BYTES];
        Bytes.putLong(response, 0, neededOffset);
        standby.getPeers()
                .registerHandler(
                        PeerService.STANDBY_OFFSET, (caller, request) -> CompletableFuture.completedFuture(response));
        runFor(200_000);
        producer.stop();

        runFor(Duration.ofMinutes(45).toMillis());
        assertThat(getChangelogOffsets().start()).isEqualTo(neededOffset);
        runFor(Duration.ofMinutes(25).toMillis());
        assertThat(getChangelogOffsets().start()).isGreaterThan(neededOffset);
    }

    /** A standby of 0.2.0 has no such service, so nothing defers the truncation. */
    @Test
    void rebuildReplacesTransfersThatTheTruncationPasses() {
        startWorkers(1, 1, 1, 120_000);
        WorkerProcess standby = startStandby(computeSlowBytesPerSecond(), ResponseFilter.NONE);
        standby.getConnection().setMaxLatencyMs(200);
        standby.getPeers().registerHandler(PeerService.STANDBY_OFFSET, (caller, request) -> {
            throw new IllegalStateException("the worker does not offer this service");
        });
        runFor(400_000);

        assertThat(failureTimesMs).isNotEmpty();
        assertThat(countCopies(PhaseName.STANDBY)).isOne();
    }

    @Test
    void corruptTransferIsNotRepeatedBeforeTheReplayHasRun() {
        startWorkers(1, 1, 1, 120_000);
        startStandby(10 * computeSlowBytesPerSecond(), (service, response) -> {
                    if (service == PeerService.FILE) {
                        response[0] ^= 1;
                    }
                    return response;
                })
                .getConnection()
                .setMaxLatencyMs(200);
        runFor(100_000);

        assertThat(failureTimesMs).hasSize(1);
        assertThat(countCopies(PhaseName.STANDBY)).isOne();
    }

    private long computeSlowBytesPerSecond() {
        return fleet.listCopies(0).get(0).diskBytes() / TRANSFER_SECONDS;
    }

    private WorkerProcess startStandby(long bytesPerSecond, ResponseFilter filter) {
        Machine machine = fleet.machines().get(1);
        machine.setOnNextStart(process -> process.configureTransfers(new TransferSettings(bytesPerSecond, 0), filter));
        machine.setEnabled(true);
        assertThat(scheduler.runUntil(
                        () -> !machine.getDisk().device().listFiles().isEmpty(), 60_000))
                .isTrue();
        return machine.getProcess();
    }

    private OffsetRange getChangelogOffsets() {
        return environment
                .getPartition(environment.getTopics().getChangelog(), 0)
                .getOffsets();
    }
}
