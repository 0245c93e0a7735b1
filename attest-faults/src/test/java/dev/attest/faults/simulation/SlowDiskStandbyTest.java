package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.peer.PeerService;
import dev.attest.runtime.TransferSettings;
import dev.attest.task.PhaseName;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Both workers have equally slow disks, whose flushes limit the owner's commits and the standby's replay. */
class SlowDiskStandbyTest extends LoadedFleetTestBase {
    private static final long CATCH_UP_TIMEOUT_MS = 120_000;

    @Override
    long getMemtableBytes() {
        return 200;
    }

    @Override
    long getMaxJobDelayMs() {
        return 2_000;
    }

    @Override
    void addObservers() {
        fleet.machines()
                .get(0)
                .setOnNextStart(
                        process -> process.configureTransfers(new TransferSettings(1L << 30, 0), ResponseFilter.NONE));
    }

    @Test
    void standbyCatchesUpUnderLoadByATransfer() {
        startStandby(ResponseFilter.NONE);

        assertThat(waitForStandby(CATCH_UP_TIMEOUT_MS)).isTrue();
    }

    @Test
    void smallFilesOfATransferShareBackgroundJobs() {
        List<Long> responseTimesMs = new ArrayList<>();
        startOwner();
        // Merges make the number of files vary.
        for (int second = 0; second < 600 && countOwnerRuns() < 20; second++) {
            runFor(1_000);
        }
        enableStandby((service, response) -> {
            if (service == PeerService.FILE) {
                if (responseTimesMs.isEmpty()) {
                    // Any wait for a write job then exceeds the limit, whatever the random delays are.
                    fleet.machines().get(1).getProcess().pauseJobs(2 * getMaxJobDelayMs());
                }
                responseTimesMs.add(scheduler.getMonotonicMs());
            }
            return response;
        });

        assertThat(waitForStandby(CATCH_UP_TIMEOUT_MS)).isTrue();
        assertThat(responseTimesMs).hasSizeGreaterThan(8);
        assertThat(responseTimesMs.get(responseTimesMs.size() - 1) - responseTimesMs.get(0))
                .as("duration of the download")
                .isLessThan(getMaxJobDelayMs());
    }

    @Test
    void standbyCatchesUpUnderLoadByReplay() {
        startStandby((service, response) -> {
            if (service == PeerService.FILE) {
                response[0] ^= 1;
            }
            return response;
        });

        boolean hasCaughtUpUnderLoad = waitForStandby(CATCH_UP_TIMEOUT_MS);
        producer.stop();

        assertThat(waitForStandby(5 * CATCH_UP_TIMEOUT_MS))
                .as("catch-up without load")
                .isTrue();
        assertThat(wipes).isEmpty();
        assertThat(hasCaughtUpUnderLoad).as("catch-up under load").isTrue();
    }

    private void startStandby(ResponseFilter filter) {
        startOwner();
        enableStandby(filter);
    }

    private void startOwner() {
        startWorkers(1, 1, 1, 120_000);
    }

    private long countOwnerRuns() {
        return fleet.machines().get(0).getDisk().device().listFiles().stream()
                .filter(file -> file.toString().endsWith(".run"))
                .count();
    }

    private void enableStandby(ResponseFilter filter) {
        Machine machine = fleet.machines().get(1);
        machine.setOnNextStart(process -> process.configureTransfers(new TransferSettings(1L << 30, 0), filter));
        machine.setEnabled(true);
    }

    /** Returns whether the standby has caught up within {@code timeoutMs}. */
    private boolean waitForStandby(long timeoutMs) {
        for (long elapsedMs = 0; elapsedMs < timeoutMs; elapsedMs += 1_000) {
            runFor(1_000);
            if (countCopies(PhaseName.STANDBY) == 1) {
                return true;
            }
        }
        return false;
    }
}
