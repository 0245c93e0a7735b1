package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.KeyValueBuffer;
import dev.attest.store.KeyValueReader;
import dev.attest.store.StoreOptions;
import dev.attest.store.WriteBuffer;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.util.HexFormat;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares reads with a sorted map of hexadecimal strings, whose order is that of the bytes. */
class KeyValueScanTest {
    private static final HexFormat HEX = HexFormat.of();
    private static final String STORE = "totals";

    /** Keys share long prefixes, extend each other with zeros, and differ in the sign bit. */
    private static final String[] KEY_PARTS = {"00", "01", "7f", "80", "ff", "0000000000000000", "616263646566676869"};

    static LongStream listSeeds() {
        return LongStream.range(0, 12);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void readsMatchTheModelAcrossCommitsDiscardsFlushesAndMerges(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        StoreOptions options = StoreOptions.forTests()
                .withMemoryBudgetBytes(seed % 2 == 0 ? 64 << 20 : 256 << 10)
                .withMemtableBytes(8L << (10 + 3 * (seed % 3)))
                .withCheckpointIntervalMs(12_000);
        NavigableMap<String, String> committed = new TreeMap<>();
        try (StoreProcess process = new StoreProcess(new SimulatedDisk(seed).mount(), options, seed)) {
            WriteBuffer buffer = process.store.openWriteBuffer(ModelState.DEFINITIONS);
            StoreLifecycleTest.commit(process.store, buffer);
            KeyValueBuffer store = buffer.getKeyValueStore(STORE);
            for (int round = 0; round < 60; round++) {
                NavigableMap<String, String> latest = new TreeMap<>(committed);
                if (random.nextInt(10) == 0) {
                    // Empties whole leaves of the key order.
                    Map<String, String> deleted = latest.tailMap(drawKey(random));
                    deleted.keySet().forEach(key -> store.delete(HEX.parseHex(key)));
                    deleted.clear();
                }
                int scanInterval = 1 << random.nextInt(8);
                for (int count = random.nextInt(400); count > 0; count--) {
                    changeKey(store, latest, random);
                    if (random.nextInt(scanInterval) == 0) {
                        assertScanMatches(store, latest, random);
                        assertScanMatches(process.store.readCommitted().getKeyValueStore(STORE), committed, random);
                    }
                }
                if (random.nextInt(8) == 0) {
                    buffer.discardOpenLayer();
                } else {
                    StoreLifecycleTest.commit(process.store, buffer);
                    committed = latest;
                }
                process.runMaintenance(random.nextInt(4));
            }
        }
    }

    @Test
    void repeatedScansMergeTheRunsAndThenReadNoFile() {
        try (StoreProcess process = new StoreProcess(
                new SimulatedDisk(1).mount(),
                new StoreOptions(64 << 20, 1 << 20, 30_000, 64 << 20, 1, 0, 4, 1 << 20),
                1)) {
            WriteBuffer buffer = process.store.openWriteBuffer(ModelState.DEFINITIONS);
            KeyValueBuffer store = buffer.getKeyValueStore(STORE);
            for (int run = 0; run < 3; run++) {
                for (int card = 0; card < 1_000; card++) {
                    store.put(ModelState.encode(card + "/" + run), new byte[20]);
                }
                StoreLifecycleTest.commit(process.store, buffer);
                process.drainBackgroundWork();
            }
            assertThat(countReadsPerSeek(process, store)).isEqualTo(3);
            scanAllCards(store);
            process.drainBackgroundWork();
            assertThat(countReadsPerSeek(process, store)).isEqualTo(1);
            scanAllCards(store);
            long operationCount = process.fileSystem.getOperationCount();
            scanAllCards(store);
            assertThat(process.fileSystem.getOperationCount()).isEqualTo(operationCount);
        }
    }

    private static long countReadsPerSeek(StoreProcess process, KeyValueReader store) {
        assertThat(store.scan(ModelState.encode("1"), null, 1)).hasSize(1);
        long startCount = process.fileSystem.getOperationCount();
        assertThat(store.scan(ModelState.encode("8"), null, 1)).hasSize(1);
        return process.fileSystem.getOperationCount() - startCount;
    }

    private static void scanAllCards(KeyValueReader store) {
        for (int card = 0; card < 1_000; card++) {
            assertThat(store.scan(ModelState.encode(card + "/"), ModelState.encode(card + "/9"), 10))
                    .hasSize(3);
        }
    }

    private static void changeKey(KeyValueBuffer store, NavigableMap<String, String> model, SplittableRandom random) {
        String key = random.nextInt(5) == 0 ? "ff".repeat(8) + HEX.toHexDigits(model.size()) : drawKey(random);
        byte[] stored = store.get(HEX.parseHex(key));
        assertThat(stored == null ? null : HEX.formatHex(stored)).isEqualTo(model.get(key));
        if (random.nextInt(4) == 0) {
            String deleted = model.tailMap(key).isEmpty() ? key : model.ceilingKey(key);
            store.delete(HEX.parseHex(deleted));
            model.remove(deleted);
        } else {
            byte[] value = new byte[random.nextInt(random.nextInt(300) == 0 ? 70_000 : 30)];
            random.nextBytes(value);
            store.put(HEX.parseHex(key), value);
            model.put(key, HEX.formatHex(value));
        }
    }

    private static void assertScanMatches(
            KeyValueReader store, NavigableMap<String, String> model, SplittableRandom random) {
        String from = drawKey(random);
        String to = random.nextInt(4) == 0 ? null : (random.nextBoolean() ? from : "") + drawKey(random);
        int limit = 1 << random.nextInt(8);
        assertThat(store.scan(HEX.parseHex(from), to == null ? null : HEX.parseHex(to), limit).stream()
                        .map(entry -> Map.entry(HEX.formatHex(entry.getKey()), HEX.formatHex(entry.getValue())))
                        .toList())
                .as("from %s to %s", from, to)
                .isEqualTo(model.tailMap(from).entrySet().stream()
                        .limit(limit)
                        .filter(entry -> to == null || entry.getKey().compareTo(to) < 0)
                        .toList());
    }

    private static String drawKey(SplittableRandom random) {
        StringBuilder key = new StringBuilder();
        for (int count = random.nextInt(7); count > 0; count--) {
            key.append(KEY_PARTS[random.nextInt(KEY_PARTS.length)]);
        }
        return key.toString();
    }
}
