package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.KnownBug;
import dev.attest.runtime.TransferSettings;
import dev.attest.task.PhaseName;
import org.junit.jupiter.api.Test;

/** A transfer advances within each timeout, but slowly. Its rate limit stands for a slow link between the workers. */
class SlowTransferTest extends LoadedFleetTestBase {
    private static final long BYTES_PER_SECOND = 200;
    private static final long CATCH_UP_TIMEOUT_MS = 60_000;

    @Override
    void addObservers() {
        configureTransfers(0, new TransferSettings(BYTES_PER_SECOND, 0));
    }

    @Test
    void standbyCatchesUpByReplay() {
        startStandby(/* minBytes= */ Long.MAX_VALUE / 128);

        assertThat(countCopies(PhaseName.STANDBY)).isEqualTo(1);
    }

    @Test
    @KnownBug("standbys after a slow transfer")
    void standbyAbandonsATransferThatIsSlowerThanTheReplay() {
        startStandby(/* minBytes= */ 0);

        assertThat(countCopies(PhaseName.STANDBY))
                .as("standbys after a slow transfer")
                .isEqualTo(1);
    }

    private void startStandby(long minBytes) {
        startWorkers(1, 1, 1, 120_000);
        configureTransfers(1, new TransferSettings(BYTES_PER_SECOND, minBytes));
        fleet.machines().get(1).setEnabled(true);
        runFor(CATCH_UP_TIMEOUT_MS);
    }

    private void configureTransfers(int machineIndex, TransferSettings settings) {
        fleet.machines()
                .get(machineIndex)
                .setOnNextStart(process -> process.configureTransfers(settings, ResponseFilter.NONE));
    }
}
