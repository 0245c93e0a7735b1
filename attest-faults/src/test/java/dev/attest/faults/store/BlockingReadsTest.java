package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.KnownBug;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.StoreOptions;
import dev.attest.store.WindowedSetBuffer;
import dev.attest.store.WriteBuffer;
import dev.attest.store.io.Bytes;
import dev.attest.testkit.simulation.SimulatedDisk;
import dev.attest.testkit.simulation.SimulatedFileSystem;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** Counts the file operations on the task's thread, for which all of that thread's tasks wait. */
class BlockingReadsTest {
    private static final StoreOptions OPTIONS = StoreOptions.forMemoryBudget(64 << 20);
    private static final int ID_COUNT = 20_000;
    private static final int LOOKUP_COUNT = 1_000;

    @Test
    void newOrdinaryIdsRarelyPassTheFilters() {
        assertThat(countReadsOfNewIds(index -> encodeId(0, index))).isLessThan(LOOKUP_COUNT / 10);
    }

    @Test
    @KnownBug("reads for colliding IDs")
    void newCraftedIdsRarelyPassTheFilters() {
        assertThat(countReadsOfNewIds(BlockingReadsTest::createCollidingId))
                .as("reads for colliding IDs")
                .isLessThan(LOOKUP_COUNT / 10);
    }

    @Test
    void sweepLeavesItsReadsToTheBackgroundOnASlowDisk() {
        SimulatedFileSystem fileSystem = new SimulatedDisk(1).mount();
        try (StoreProcess process = new StoreProcess(fileSystem, StoreOptions.forTests(), 1)) {
            WriteBuffer buffer = process.store.openWriteBuffer(ModelState.DEFINITIONS.subList(0, 1));
            KeyValueBuffer totals = buffer.getKeyValueStore("totals");
            for (int index = 0; index < 500; index++) {
                totals.put(encodeId(0, index), new byte[100]);
            }
            StoreLifecycleTest.commit(process.store, buffer);
            process.drainBackgroundWork();
            // A file system has this executor only while its disk is slow.
            fileSystem.setLookupExecutor(read -> {});
            var unused = totals.get(encodeId(1, 0));
            totals.put(encodeId(1, 0), new byte[1_000]);
            StoreLifecycleTest.commit(process.store, buffer);
            long startCount = fileSystem.getOperationCount();

            for (int count = 0; count < 200; count++) {
                totals.put(encodeId(1, 0), new byte[1_000]);
                StoreLifecycleTest.commit(process.store, buffer);
            }

            assertThat(fileSystem.getOperationCount() - startCount)
                    .as("reads of sweeps")
                    .isZero();
        }
    }

    @Test
    @KnownBug("reads of scans")
    void scanLeavesItsReadsToTheBackgroundOnASlowDisk() {
        SimulatedFileSystem fileSystem = new SimulatedDisk(1).mount();
        try (StoreProcess process = new StoreProcess(fileSystem, StoreOptions.forTests(), 1)) {
            WriteBuffer buffer = process.store.openWriteBuffer(ModelState.DEFINITIONS.subList(0, 1));
            KeyValueBuffer totals = buffer.getKeyValueStore("totals");
            for (int index = 0; index < 500; index++) {
                totals.put(encodeId(0, index), new byte[100]);
            }
            StoreLifecycleTest.commit(process.store, buffer);
            process.drainBackgroundWork();
            fileSystem.setLookupExecutor(read -> {});
            long startCount = fileSystem.getOperationCount();

            assertThat(totals.scan(Bytes.EMPTY, null, 500)).hasSize(500);

            assertThat(fileSystem.getOperationCount() - startCount)
                    .as("reads of scans")
                    .isZero();
        }
    }

    /** Stores the IDs with even indexes, and looks up some with odd ones. */
    private static long countReadsOfNewIds(IntFunction<byte[]> ids) {
        try (StoreProcess process = new StoreProcess(new SimulatedDisk(1).mount(), OPTIONS, 1)) {
            WriteBuffer buffer = process.store.openWriteBuffer(ModelState.DEFINITIONS);
            WindowedSetBuffer set = buffer.getWindowedSet(ModelState.SET_NAME);
            for (int index = 0; index < ID_COUNT; index++) {
                set.add(Bytes.EMPTY, ids.apply(2 * index), 0);
            }
            StoreLifecycleTest.commit(process.store, buffer);
            process.drainBackgroundWork();
            long startCount = process.fileSystem.getOperationCount();
            for (int index = 0; index < LOOKUP_COUNT; index++) {
                assertThat(set.contains(Bytes.EMPTY, ids.apply(2 * index + 1), 0))
                        .isFalse();
            }
            return process.fileSystem.getOperationCount() - startCount;
        }
    }

    /** Returns 16 bytes whose XXH3 hash is {@code index}. The first half cancels its secret, so the hash's product is 0. */
    private static byte[] createCollidingId(int index) {
        long inverse = BigInteger.valueOf(0x165667919E3779F9L)
                .modInverse(BigInteger.ONE.shiftLeft(Long.SIZE))
                .longValue();
        long mixed = index * inverse;
        return encodeId(0x6782737BEA4239B9L, ((mixed ^ (mixed >>> 37)) - 16) ^ 0xAF56BC3B0996523AL);
    }

    private static byte[] encodeId(long firstHalf, long secondHalf) {
        return ByteBuffer.allocate(16)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(firstHalf)
                .putLong(secondHalf)
                .array();
    }
}
