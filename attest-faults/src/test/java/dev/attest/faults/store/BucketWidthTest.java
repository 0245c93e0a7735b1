package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.CommittedRecord;
import dev.attest.store.Evidence;
import dev.attest.store.InputProgress;
import dev.attest.store.StoreDefinition;
import dev.attest.store.WriteBuffer;
import dev.attest.store.engine.TaskInspector;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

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
    void filledLongWindowDoesNotHoldTheRebuildStartBack() {
        assertThat(computeRebuildSequence(0, 3650 * 24 * HOUR_SECONDS))
                .as("rebuild start after a filled long window")
                .isGreaterThan(37);
    }

    /** Each copy compares its buckets with the log's digests, and two disks alternate, so each also replays. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void copiesAgreeWhileTheWindowChanges(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<SimulatedDisk> disks = List.of(new SimulatedDisk(seed), new SimulatedDisk(~seed));
        ModelLog log = new ModelLog();
        List<Long> timestamps = new ArrayList<>();
        long timeSeconds = START_SECONDS;
        long expiryFloor = 0;
        for (int round = 0; round < 20; round++) {
            SimulatedDisk disk = disks.get(random.nextInt(5) / 4);
            long windowSeconds = 100L << random.nextInt(16);
            try (StoreProcess process = new StoreProcess(disk, random.nextLong())) {
                if (random.nextInt(6) == 0) {
                    process.store.wipe();
                }
                process.catchUp(log);
                WriteBuffer buffer = process.store.openWriteBuffer(
                        List.of(new StoreDefinition("set", StoreDefinition.Kind.WINDOWED_SET, windowSeconds)));
                for (int remaining = random.nextInt(1, 12); remaining > 0; remaining--) {
                    timeSeconds += random.nextLong(windowSeconds >> random.nextInt(6));
                    expiryFloor = Math.max(expiryFloor, timeSeconds - windowSeconds);
                    for (int count = random.nextInt(1, 8); count > 0; count--) {
                        long timestamp =
                                random.nextBoolean() ? timeSeconds : random.nextLong(expiryFloor, timeSeconds + 50);
                        buffer.getWindowedSet("set")
                                .add(new byte[1], ModelState.encode("m" + timestamps.size()), timestamp);
                        timestamps.add(timestamp);
                    }
                    InputProgress progress = new InputProgress(new TreeMap<>(), timeSeconds * 1000);
                    process.store.apply(log.append(buffer.seal(new UUID(0, 0), 0, progress), new ModelState()));
                    if (random.nextInt(4) == 0) {
                        process.store.requestCheckpoint();
                    }
                    process.runMaintenance(random.nextInt(4));
                }
                var set = process.store.readCommitted().getWindowedSet("set");
                for (int index = 0; index < timestamps.size(); index++) {
                    assertThat(set.contains(new byte[1], ModelState.encode("m" + index), timeSeconds))
                            .isEqualTo(timestamps.get(index) >= expiryFloor);
                }
            }
            Evidence evidence = new TaskInspector(disk.mount(), StoreProcess.APPLICATION_DIRECTORY)
                    .verifyTaskContent(StoreProcess.IDENTITY)
                    .evidence();
            assertThat(evidence.kind()).as(evidence.detail()).isIn(Evidence.Kind.INTACT, Evidence.Kind.ABSENT);
        }
    }

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("attest.store.seeds", 40));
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
