package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.store.CommitChain;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import dev.attest.store.InputProgress;
import dev.attest.store.RebuildStart;
import dev.attest.store.StoreDefinition;
import dev.attest.store.WriteBuffer;
import dev.attest.store.commit.CommitEncoder;
import dev.attest.store.commit.EncodedCommitRecord;
import dev.attest.store.commit.TableSection;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.ByteReader;
import dev.attest.store.kv.KeyValueTable;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The changelog stays short, and the digests refuse a rebuild or a sweep that misses an entry. */
class SweepTest {
    private static final StoreDefinition TOTALS = ModelState.DEFINITIONS.get(0);
    private static final int KEY_COUNT = 500;
    private static final int ENTRY_BYTES = 2 + 8 + 40;

    private final ModelLog log = new ModelLog();
    private final SplittableRandom random = new SplittableRandom(1);
    private final SimulatedDisk disk = new SimulatedDisk(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 10, KEY_COUNT})
    void retainedChangelogStaysProportionalToTheLiveEntries(int hotKeyCount) {
        try (StoreProcess process = new StoreProcess(disk, 1)) {
            WriteBuffer buffer = loadKeys(process, List.of(TOTALS));
            long maxRetainedBytes = 0;
            for (int count = 0; count < 600; count++) {
                IntStream.range(0, 10).forEach(unused -> putKey(buffer, random.nextInt(hotKeyCount)));
                commit(process, buffer);
                maxRetainedBytes = Math.max(maxRetainedBytes, log.countBytesFrom(log.getRebuildOffset()));
            }
            // Two sweeps, and half the live size of new data before and during each.
            assertThat(maxRetainedBytes).isLessThan(4L * KEY_COUNT * ENTRY_BYTES);
            assertThat(process.store.getDiskBytes()).isLessThan(4L * KEY_COUNT * ENTRY_BYTES);
        }
    }

    /** A rebuild checks the swept entries against the digest. A checkpoint after each commit invalidates every read. */
    @ParameterizedTest
    @CsvSource({"1, 1000", "3, 1000", "2, 7", "1, 1"})
    void sweepOnASlowDiskKeepsItsPaceAndMissesNoEntry(int commitsPerRead, int commitsPerCheckpoint) {
        List<Runnable> reads = new ArrayList<>();
        try (StoreProcess process = new StoreProcess(disk, 1)) {
            WriteBuffer buffer = loadKeys(process, List.of(TOTALS));
            process.fileSystem.setLookupExecutor(reads::add);
            for (int count = 1; count <= 600; count++) {
                IntStream.range(0, 10).forEach(unused -> putKey(buffer, random.nextInt(KEY_COUNT)));
                buffer.getKeyValueStore(TOTALS.name()).delete(encodeKey(random.nextInt(KEY_COUNT)));
                commit(process, buffer);
                while (count % commitsPerRead == 0 && !reads.isEmpty()) {
                    reads.remove(0).run();
                }
                if (count % commitsPerCheckpoint == 0) {
                    process.drainBackgroundWork();
                }
                assertThat(log.countBytesFrom(log.getRebuildOffset())).isLessThan(5L * KEY_COUNT * ENTRY_BYTES);
            }
            try (StoreProcess rebuilt = new StoreProcess(new SimulatedDisk(2), 2)) {
                rebuilt.catchUp(log);
                assertThat(listEntries(rebuilt.store.openWriteBuffer(List.of(TOTALS))))
                        .isEqualTo(listEntries(buffer));
            }
        }
    }

    private static List<String> listEntries(WriteBuffer buffer) {
        return buffer.getKeyValueStore(TOTALS.name()).scan(new byte[0], null, KEY_COUNT).stream()
                .map(entry -> ModelState.decode(entry.getKey()) + ModelState.decode(entry.getValue()))
                .toList();
    }

    @Test
    void sweepsAreRareWhileAWindowKeepsTheChangelog() {
        try (StoreProcess process = new StoreProcess(disk, 1)) {
            WriteBuffer buffer = loadKeys(process, ModelState.DEFINITIONS);
            buffer.getWindowedSet(ModelState.SET_NAME).add(new byte[1], new byte[1], 0);
            long unsweptBytes = 0;
            for (int count = 0; count < 2000; count++) {
                putKey(buffer, 0);
                long startOffset = log.getEndOffset();
                commit(process, buffer);
                unsweptBytes = count == 1 ? 2000 * log.countBytesFrom(startOffset) : unsweptBytes;
            }
            assertThat(log.countBytesFrom(0) - unsweptBytes).isLessThan(8L * KEY_COUNT * ENTRY_BYTES);
        }
    }

    @Test
    void manyStoresSweepNoMorePerCommitThanOne() {
        List<StoreDefinition> definitions = IntStream.range(0, 16)
                .mapToObj(index -> new StoreDefinition("store-" + index, StoreDefinition.Kind.KEY_VALUE, 0))
                .toList();
        try (StoreProcess process = new StoreProcess(disk, 1)) {
            WriteBuffer buffer = process.store.openWriteBuffer(definitions);
            for (int index = 0; index < 300; index++) {
                for (StoreDefinition definition : definitions) {
                    buffer.getKeyValueStore(definition.name()).put(encodeKey(index), new byte[500]);
                }
                long startOffset = log.getEndOffset();
                commit(process, buffer);
                if (index > 100) {
                    assertThat(log.countBytesFrom(startOffset)).isLessThan(5L * 16 * 500);
                }
            }
            assertThat(log.getLastHeader().rebuildStart().sequence()).isGreaterThan(100);
        }
    }

    /** The erasure falls between two sweeps, or into one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rebuildStartPassesAnErasureWithoutFurtherWritesAfterAReopening(boolean isSweeping) {
        List<StoreDefinition> definitions = List.of(TOTALS, StoreDefinition.ERASURES);
        long erasureSequence = 0;
        try (StoreProcess process = new StoreProcess(disk, 1)) {
            WriteBuffer buffer = loadKeys(process, definitions);
            for (byte index = 0; index < (isSweeping ? 2 : 1); index++) {
                buffer.getKeyValueStore(TOTALS.name()).delete(encodeKey(index));
                buffer.getKeyValueStore(StoreDefinition.ERASURES.name()).put(new byte[] {index}, new byte[1]);
                commit(process, buffer);
                erasureSequence = log.getLastHeader().sequence();
                commit(process, buffer);
            }
            process.drainBackgroundWork();
        }
        try (StoreProcess process = new StoreProcess(disk, 1)) {
            process.catchUp(log);
            WriteBuffer buffer = process.store.openWriteBuffer(definitions);
            for (int count = 0; count < 10 * KEY_COUNT && buffer.isPurging(); count++) {
                commit(process, buffer);
            }
            assertThat(buffer.isPurging()).isFalse();
            assertThat(log.getLastHeader().rebuildStart().sequence()).isGreaterThan(erasureSequence);
        }
    }

    @Test
    void rebuildOffsetPassesTheRecordWithTheErasedKeys() {
        try (StoreProcess process = new StoreProcess(disk, 1)) {
            // These commits are too small for the next schema to be due by itself.
            WriteBuffer buffer = process.store.openWriteBuffer(List.of(TOTALS, StoreDefinition.ERASURES));
            putKey(buffer, 0);
            putKey(buffer, 1);
            commit(process, buffer);
            buffer.getKeyValueStore(TOTALS.name()).delete(encodeKey(0));
            buffer.getKeyValueStore(StoreDefinition.ERASURES.name()).put(new byte[1], new byte[1]);
            long erasureOffset = log.getEndOffset();
            commit(process, buffer);
            for (int count = 0; count < 10 * KEY_COUNT && buffer.isPurging(); count++) {
                commit(process, buffer);
            }
            assertThat(log.getRebuildOffset()).isGreaterThan(erasureOffset);
        }
    }

    @Test
    void sweepOvertakesAppendedKeys() {
        try (StoreProcess process = new StoreProcess(disk, 1)) {
            WriteBuffer buffer = loadKeys(process, List.of(TOTALS));
            for (int index = KEY_COUNT; index < 10 * KEY_COUNT; index++) {
                putKey(buffer, index);
                buffer.getKeyValueStore(TOTALS.name()).delete(encodeKey(index - KEY_COUNT));
                if (index % 50 == 0) {
                    commit(process, buffer);
                }
            }
            assertThat(log.countBytesFrom(log.getRebuildOffset())).isLessThan(5L * KEY_COUNT * ENTRY_BYTES);
        }
    }

    @Test
    void rebuildThatMissesAnEntryIsRefusedAtOpenAndInTheBackground() {
        EncodedCommitRecord second;
        try (StoreProcess process = new StoreProcess(disk, 1)) {
            WriteBuffer buffer = process.store.openWriteBuffer(List.of(TOTALS));
            putKey(buffer, 1);
            commit(process, buffer);
            putKey(buffer, 2);
            second = (EncodedCommitRecord) buffer.seal(new UUID(0, 0), 0, InputProgress.INITIAL);
        }
        CommitRecord falseBase = new CommitEncoder()
                .encode(
                        new CommitChain(log.getLastHeader(), log.getEndOffset(), new UUID(0, 0), 0),
                        InputProgress.INITIAL,
                        new RebuildStart(2, 0),
                        0,
                        second.getHeader().getStateDigest(),
                        second.getSections());
        try (StoreProcess process = new StoreProcess(new SimulatedDisk(2), 2)) {
            process.store.apply(new CommittedRecord(falseBase, 5));
            assertThatThrownBy(() -> process.store.openWriteBuffer(List.of(TOTALS)))
                    .isInstanceOf(CorruptionException.class)
                    .hasMessageContaining("has 1 entries");
            process.store.wipe();
            process.store.apply(new CommittedRecord(falseBase, 5));
            assertThatThrownBy(process::drainBackgroundWork)
                    .isInstanceOf(CorruptionException.class)
                    .hasMessageContaining("has 1 entries");
        }
    }

    @Test
    void sweepThatDisagreesWithTheDigestNeverAdvancesTheRebuildStart() {
        try (StoreProcess process = new StoreProcess(disk, 1)) {
            loadKeys(process, List.of(TOTALS));
            WriteBuffer lostBuffer = process.store.openWriteBuffer(List.of(TOTALS));
            putKey(lostBuffer, 7);
            TableSection section = ((EncodedCommitRecord) lostBuffer.seal(new UUID(0, 0), 0, InputProgress.INITIAL))
                    .getSections()
                    .get(0);
            // Changes the last byte of the value, but not the digest.
            section.array()[section.end() - 1]++;
            process.store.apply(log.append(
                    new CommitEncoder()
                            .encode(
                                    new CommitChain(log.getLastHeader(), log.getEndOffset(), new UUID(0, 0), 0),
                                    InputProgress.INITIAL,
                                    log.getLastHeader().rebuildStart(),
                                    0,
                                    CommitHeader.NO_DIGEST,
                                    List.of(section)),
                    null));
            WriteBuffer buffer = process.store.openWriteBuffer(List.of(TOTALS));
            RebuildStart start = log.getLastHeader().rebuildStart();
            assertThatThrownBy(() -> IntStream.range(0, 1000).forEach(unused -> commit(process, buffer)))
                    .isInstanceOf(CorruptionException.class)
                    .hasMessageContaining("the sweep of store 'totals'");
            assertThat(log.getLastHeader().rebuildStart()).isEqualTo(start);
        }
    }

    @Test
    void wrongSweepOfAnEarlierOwnerIsRepeated() {
        try (StoreProcess process = new StoreProcess(disk, 1)) {
            loadKeys(process, List.of(TOTALS));
            WriteBuffer lostBuffer = process.store.openWriteBuffer(List.of(TOTALS));
            EncodedCommitRecord record = null;
            ByteReader section;
            do {
                if (record != null) {
                    process.store.apply(log.append(record, null));
                }
                record = (EncodedCommitRecord) lostBuffer.seal(new UUID(0, 0), 0, InputProgress.INITIAL);
                section = record.getSections().get(0).openReader();
                KeyValueTable.readSummary(section);
                skipSweepStart(section);
            } while (section.readByte() == 0);
            skipSweepStart(section);
            section.readSizedBytes();
            // Changes the count of the swept entries.
            section.getArray()[section.getPosition()] ^= 1;
            CommitHeader header = record.getHeader();
            process.store.apply(log.append(
                    new CommitEncoder()
                            .encode(
                                    new CommitChain(log.getLastHeader(), log.getEndOffset(), new UUID(0, 0), 0),
                                    header.progress(),
                                    header.rebuildStart(),
                                    0,
                                    header.getStateDigest(),
                                    record.getSections()),
                    null));
            WriteBuffer buffer = process.store.openWriteBuffer(List.of(TOTALS));

            for (int count = 0;
                    count < 1000 && log.getLastHeader().rebuildStart().equals(header.rebuildStart());
                    count++) {
                assertThatNoException().isThrownBy(() -> commit(process, buffer));
            }

            assertThat(log.getLastHeader().rebuildStart().sequence()).isGreaterThan(header.sequence());
        }
    }

    @Test
    void largeRebuildIsVerifiedInTheBackgroundOnce() {
        try (StoreProcess source = new StoreProcess(new SimulatedDisk(2), 2)) {
            loadKeys(source, List.of(TOTALS));
        }
        try (StoreProcess process = new StoreProcess(disk, 1)) {
            log.readFrom(0).forEach(process.store::apply);
            assertThat(process.store.prepareWriteBuffer()).isFalse();
            IntStream.range(0, 5).forEach(unused -> process.runMaintenance(5));
            assertThat(process.store.prepareWriteBuffer()).isTrue();
            process.drainBackgroundWork();
        }
        try (StoreProcess process = new StoreProcess(disk, 3)) {
            long operationCount = process.fileSystem.getOperationCount();
            process.store.openWriteBuffer(List.of(TOTALS));
            assertThat(process.fileSystem.getOperationCount()).isEqualTo(operationCount);
        }
    }

    private WriteBuffer loadKeys(StoreProcess process, List<StoreDefinition> definitions) {
        WriteBuffer buffer = process.store.openWriteBuffer(definitions);
        IntStream.range(0, KEY_COUNT).forEach(index -> putKey(buffer, index));
        commit(process, buffer);
        return buffer;
    }

    private void putKey(WriteBuffer buffer, int index) {
        byte[] value = new byte[40];
        random.nextBytes(value);
        buffer.getKeyValueStore(TOTALS.name()).put(encodeKey(index), value);
    }

    private void commit(StoreProcess process, WriteBuffer buffer) {
        process.store.apply(log.append(buffer.seal(new UUID(0, 0), 0, InputProgress.INITIAL), null));
        process.runMaintenance(5);
    }

    private static byte[] encodeKey(long index) {
        return ByteBuffer.allocate(8).putLong(index).array();
    }

    private static void skipSweepStart(ByteReader section) {
        section.readVarLong();
        section.readVarLong();
    }
}
