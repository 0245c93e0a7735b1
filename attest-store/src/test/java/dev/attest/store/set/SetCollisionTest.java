package dev.attest.store.set;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.StoreOptions;
import dev.attest.store.table.MemoryAccount;
import dev.attest.store.table.MemoryPool;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Colliding hashes change no answer, and make no lookup linear in the number of pairs. */
class SetCollisionTest {
    private static final int PAIR_COUNT = 80_000;

    private int keyCount = 10;

    /** The last row has four prefixes, and more keys than a dictionary holds. */
    @ParameterizedTest
    @CsvSource({"0, 10", "0x6000000000000000, 70001"})
    void aLookupInAMergedRunReadsFewBlocks(long hashMask, int distinctKeyCount) {
        keyCount = distinctKeyCount;
        SetFixture fixture =
                new SetFixture(100, new PairHasher(hashMask), StoreOptions.forMemoryBudget(1 << 30), 1 << 30);
        for (int flush = 0; flush < 4; flush++) {
            for (int id = flush; id < PAIR_COUNT; id += 4) {
                fixture.getBuffer().add(createKey(id), createMember(id), 0);
            }
            fixture.commit(0);
            fixture.checkpoint();
        }
        assertThat(fixture.table.getFiles()).hasSize(1);
        fixture.restart();
        fixture.fileSystem.readCount = 0;

        int lookupCount = 0;
        for (int id = 0; id < PAIR_COUNT + 5000; id += 13, lookupCount++) {
            assertThat(fixture.getBuffer().contains(createKey(id), createMember(id), 0))
                    .isEqualTo(id < PAIR_COUNT);
        }
        // Each prefix fills at least 90 blocks. A step of the search reads one of them, and its first key.
        assertThat(fixture.fileSystem.readCount).isLessThan(30L * lookupCount);
        fixture.table.verifyContent();
    }

    @Test
    void aRunWithUnsortedCollisionsIsSearchedWhole() {
        PairBatch pairs = createPairs(new PairHasher(0), 4000);
        MemoryAccount memory = new MemoryPool(1 << 20).openAccount();
        RunWriter writer = new RunWriter(
                new SetFixture(100).createFile(),
                0,
                0,
                new DigestSummary(pairs.getSize(), 0),
                new KeyDictionary(),
                keyCount,
                FilterBuilder.forUnsortedHashes(pairs.getSize(), memory));
        for (int index = 0; index < pairs.getSize(); index++) {
            int keyCode = writer.assignKeyCode(0, pairs.copyKey(index), 0, pairs.copyKey(index).length);
            writer.writeEntry(0, 0, keyCode, pairs.getShape(index), pairs.getArray(), pairs.getMemberOffset(index));
        }
        writer.addHashes(pairs.getHashes(), pairs.getSize());
        Run run = writer.finishRun(null, memory);

        assertThat(run.getLayout().dataBlockCount()).isGreaterThan(2 * CollisionSearch.MIN_BLOCK_COUNT);
        for (int index = 0; index < pairs.getSize(); index++) {
            assertThat(run.findTimestamp(pairs, index)).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyCollisionsSwitchTablesInMemoryToTheSeededHash(boolean hasCollisions) {
        keyCount = 5000;
        PairHasher hasher = hasCollisions ? new PairHasher(0) : PairHasher.FULL;
        PairBatch pairs = createPairs(hasher, 20_000);
        Memtable memtable = new Memtable(hasher);
        for (int index = 0; index < pairs.getSize(); index++) {
            assertThat(memtable.findTimestamp(pairs, index)).isEqualTo(SetState.NO_TIMESTAMP);
            memtable.addPair(pairs, index, index);
            assertThat(memtable.findTimestamp(pairs, index / 2)).isEqualTo(index / 2);
        }

        assertThat(memtable.isSeeded()).isEqualTo(hasCollisions);
        KeyDictionary keys = memtable.sealLayer().getKeys();
        assertThat(keys.getKeyCount()).isEqualTo(keyCount);
        assertThat(keys.isSeeded()).isEqualTo(hasCollisions);
    }

    private PairBatch createPairs(PairHasher hasher, int pairCount) {
        PairBatch pairs = new PairBatch(hasher);
        for (int id = 0; id < pairCount; id++) {
            pairs.addPair(createKey(id), createMember(id));
        }
        return pairs;
    }

    private byte[] createKey(int id) {
        return ("merchant-" + id % keyCount).getBytes(US_ASCII);
    }

    /** Each member occurs with two keys, and members do not ascend. */
    private static byte[] createMember(int id) {
        return new UUID(id / 2 * 0x9E3779B97F4A7C15L, 0).toString().getBytes(US_ASCII);
    }
}
