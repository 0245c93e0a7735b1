package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.KnownBug;
import dev.attest.store.CommittedRecord;
import dev.attest.store.InputProgress;
import dev.attest.store.StoreDefinition;
import dev.attest.store.WriteBuffer;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A set has 40 hourly commits and a window of an hour, apart from one commit with a window of ten years. */
class BucketWidthTest {
    private static final long HOUR_SECONDS = 3_600;
    private static final long START_SECONDS = 1L << 30;

    @Test
    void brieflyLongerWindowDoesNotHoldTheRebuildStartBack() {
        assertThat(computeRebuildSequence(1, 0)).isGreaterThan(37);
    }

    @Test
    void longFirstWindowDoesNotHoldTheRebuildStartBack() {
        assertThat(computeRebuildSequence(0, 0))
                .as("rebuild start after a long first window")
                .isGreaterThan(37);
    }

    @Test
    @KnownBug("rebuild start after a filled long window")
    void filledLongWindowDoesNotHoldTheRebuildStartBack() {
        assertThat(computeRebuildSequence(0, 3650 * 24 * HOUR_SECONDS))
                .as("rebuild start after a filled long window")
                .isGreaterThan(37);
    }

    private static long computeRebuildSequence(int longWindowHour, long firstEntryAgeSeconds) {
        try (StoreProcess process = new StoreProcess(new SimulatedDisk(1), 1)) {
            for (int hour = 0; hour < 40; hour++) {
                long windowSeconds = hour == longWindowHour ? 3650 * 24 * HOUR_SECONDS : HOUR_SECONDS;
                long timeSeconds = START_SECONDS + hour * HOUR_SECONDS;
                WriteBuffer buffer = process.store.openWriteBuffer(
                        List.of(new StoreDefinition("set", StoreDefinition.Kind.WINDOWED_SET, windowSeconds)));
                buffer.getWindowedSet("set")
                        .add(
                                new byte[1],
                                new byte[] {(byte) hour},
                                timeSeconds - (hour == 0 ? firstEntryAgeSeconds : 0));
                InputProgress progress = new InputProgress(new TreeMap<>(), timeSeconds * 1000);
                process.store.apply(new CommittedRecord(buffer.seal(new UUID(0, 0), 0, progress), hour));
            }
            return process.store.getLastCommit().header().rebuildStart().sequence();
        }
    }
}
