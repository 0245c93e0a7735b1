package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.KeyValueBuffer;
import dev.attest.store.StoreDefinition;
import dev.attest.store.StoreOptions;
import dev.attest.store.WindowedSetBuffer;
import dev.attest.store.WriteBuffer;
import dev.attest.store.io.Bytes;
import dev.attest.testkit.simulation.SimulatedDisk;
import dev.attest.testkit.simulation.SimulatedFileSystem;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Announced keys are read from the runs in batches, with the answers of single reads. */
class KeyValuePrefetchTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<String, String> expected = new HashMap<>();

    /** Each process starts with an empty cache and adds a run. There are enough keys for false positives of its filter. */
    @ParameterizedTest
    @ValueSource(longs = {4 << 10, 64 << 20})
    void announcedKeysHaveTheirLatestValues(long budgetBytes) {
        SimulatedDisk disk = new SimulatedDisk(1);
        for (int round = 0; round < 6; round++) {
            try (StoreProcess process =
                    new StoreProcess(disk.mount(), StoreOptions.forMemoryBudget(budgetBytes), round)) {
                WriteBuffer buffer = process.store.openWriteBuffer(ModelState.DEFINITIONS);
                for (int group = 0; group < 20; group++) {
                    readAndChangeKeys(buffer.getKeyValueStore("totals"));
                    StoreLifecycleTest.commit(process.store, buffer);
                }
                process.drainBackgroundWork();
            }
        }
    }

    /** Commits, flushes, merges and evictions happen while the lookups run, and some lookups never end. */
    @Test
    void backgroundLookupsGiveTheLatestValuesAndMembers() {
        SimulatedFileSystem fileSystem = new SimulatedDisk(1).mount();
        List<Runnable> reads = new ArrayList<>();
        fileSystem.setLookupExecutor(reads::add);
        int waitCount = 0;
        try (StoreProcess process =
                new StoreProcess(fileSystem, StoreOptions.forTests().withMemoryBudgetBytes(8 << 10), 1)) {
            WriteBuffer buffer = process.store.openWriteBuffer(ModelState.DEFINITIONS);
            KeyValueBuffer totals = buffer.getKeyValueStore("totals");
            WindowedSetBuffer set = buffer.getWindowedSet(ModelState.SET_NAME);
            for (int round = 0; round < 300; round++) {
                List<String> keys = random.ints(60, 0, 100 * (1 + round))
                        .mapToObj(index -> "key" + index)
                        .toList();
                keys.forEach(key -> totals.prefetch(ModelState.encode(key)));
                keys.forEach(key -> set.prefetch(Bytes.EMPTY, ModelState.encode(key)));
                var completion = buffer.startLookups();
                boolean isUndisturbed = random.nextBoolean();
                boolean isReadFirst = isUndisturbed || random.nextBoolean();
                if (isReadFirst) {
                    runReads(reads);
                    assertThat(completion == null || completion.isDone()).isTrue();
                }
                if (!isUndisturbed) {
                    // The key is too far ahead to end the lookups, and the filler evicts it.
                    writeKey(keys.get(50), totals, set);
                    totals.put(ModelState.encode("filler"), new byte[4_000]);
                    StoreLifecycleTest.commit(process.store, buffer);
                    process.drainBackgroundWork();
                }
                if (random.nextInt(4) > 0) {
                    runReads(reads);
                }
                long startCount = fileSystem.getOperationCount();
                for (String key : keys) {
                    assertThat(ModelState.decode(totals.get(ModelState.encode(key))))
                            .isEqualTo(expected.get(key));
                    assertThat(set.contains(Bytes.EMPTY, ModelState.encode(key), 0))
                            .isEqualTo(expected.containsKey(key));
                    writeKey(key, totals, set);
                }
                if (isUndisturbed) {
                    assertThat(fileSystem.getOperationCount()).isEqualTo(startCount);
                    waitCount += completion == null ? 0 : 1;
                }
                StoreLifecycleTest.commit(process.store, buffer);
                process.runMaintenance(3);
            }
        }
        assertThat(waitCount).isGreaterThan(100);
    }

    @Test
    void storesShareALimitForTheirUnfinishedLookups() {
        SimulatedDisk disk = new SimulatedDisk(1);
        List<StoreDefinition> definitions = IntStream.range(0, 12)
                .mapToObj(index -> new StoreDefinition("store" + index, StoreDefinition.Kind.KEY_VALUE, 0))
                .toList();
        try (StoreProcess process = new StoreProcess(disk, 1)) {
            WriteBuffer buffer = process.store.openWriteBuffer(definitions);
            definitions.forEach(definition -> IntStream.range(0, 1_000)
                    .forEach(index ->
                            buffer.getKeyValueStore(definition.name()).put(createKey(index), createKey(index + 1))));
            StoreLifecycleTest.commit(process.store, buffer);
            process.drainBackgroundWork();
        }
        SimulatedFileSystem fileSystem = disk.mount();
        List<Runnable> reads = new ArrayList<>();
        fileSystem.setLookupExecutor(reads::add);
        try (StoreProcess process = new StoreProcess(fileSystem, StoreOptions.forTests(), 1)) {
            WriteBuffer buffer = process.store.openWriteBuffer(definitions);
            List<KeyValueBuffer> stores = definitions.stream()
                    .map(definition -> buffer.getKeyValueStore(definition.name()))
                    .toList();
            stores.forEach(store -> IntStream.range(0, 1_000).forEach(index -> store.prefetch(createKey(index))));

            assertThat(buffer.startLookups()).isNotNull();

            assertThat(reads).as("groups of four reads").hasSize(8_000 / 4);
            runReads(reads);
            stores.forEach(store -> IntStream.range(0, 1_000)
                    .forEach(index -> assertThat(store.get(createKey(index))).isEqualTo(createKey(index + 1))));
        }
    }

    private void writeKey(String key, KeyValueBuffer totals, WindowedSetBuffer set) {
        String value = Long.toString(random.nextLong());
        totals.put(ModelState.encode(key), ModelState.encode(value));
        if (expected.put(key, value) == null) {
            set.add(Bytes.EMPTY, ModelState.encode(key), 0);
        }
    }

    private static void runReads(List<Runnable> reads) {
        reads.forEach(Runnable::run);
        reads.clear();
    }

    /** The run has about 160 pages with 1.4 MB in all, of which the budget holds the indexes and few filters. */
    @Test
    void aStoreWhoseFiltersDoNotFitReadsOneBlockPerKey() {
        int keyCount = 650_000;
        SimulatedDisk disk = new SimulatedDisk(1);
        try (StoreProcess process = new StoreProcess(disk.mount(), StoreOptions.forMemoryBudget(1 << 30), 0)) {
            WriteBuffer buffer = process.store.openWriteBuffer(ModelState.DEFINITIONS);
            for (int index = 0; index < keyCount; index++) {
                buffer.getKeyValueStore("totals").put(createKey(index), createKey(index + 1));
            }
            StoreLifecycleTest.commit(process.store, buffer);
            process.drainBackgroundWork();
        }
        try (StoreProcess process = new StoreProcess(disk.mount(), StoreOptions.forMemoryBudget(512 << 10), 0)) {
            KeyValueBuffer store =
                    process.store.openWriteBuffer(ModelState.DEFINITIONS).getKeyValueStore("totals");
            long readCount = 0;
            for (int group = 0; group < 5; group++) {
                long startCount = process.fileSystem.getOperationCount();
                int[] indexes = random.ints(500, 0, keyCount).toArray();
                Arrays.stream(indexes).forEach(index -> store.prefetch(createKey(index)));
                Arrays.stream(indexes)
                        .forEach(
                                index -> assertThat(store.get(createKey(index))).isEqualTo(createKey(index + 1)));
                readCount = process.fileSystem.getOperationCount() - startCount;
            }
            assertThat(readCount).isBetween(450L, 510L);
            assertThat(store.get(ModelState.encode("merchant-5000x"))).isNull();
        }
    }

    private static byte[] createKey(int index) {
        return ModelState.encode("merchant-" + index);
    }

    private void readAndChangeKeys(KeyValueBuffer store) {
        List<String> keys = random.ints(random.nextInt(1, 400), 0, 8000)
                .mapToObj(index -> "key" + index)
                .toList();
        keys.forEach(key -> store.prefetch(ModelState.encode(key)));
        for (String key : keys) {
            assertThat(ModelState.decode(store.get(ModelState.encode(key))))
                    .as(key)
                    .isEqualTo(expected.get(key));
            if (random.nextInt(4) == 0) {
                store.delete(ModelState.encode(key));
                expected.remove(key);
            } else {
                String value = Long.toString(random.nextLong()).repeat(random.nextInt(200) == 0 ? 500 : 1);
                store.put(ModelState.encode(key), ModelState.encode(value));
                expected.put(key, value);
            }
        }
    }
}
