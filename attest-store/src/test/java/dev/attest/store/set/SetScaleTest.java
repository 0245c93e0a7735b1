package dev.attest.store.set;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.StoreOptions;
import java.util.UUID;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the bounds on files, rewriting, disk, memory and reads. */
class SetScaleTest {
    private static final long WINDOW = 7 * 86_400;

    private SetFixture fixture = new SetFixture(WINDOW);
    private int keyCount = 100;
    private long idCount;
    private long streamTime;
    private int maxFileCount;

    @Test
    void aSteadyRateNeedsUnder26BytesPerLiveUuidAndFewFiles() {
        addBatches(256, 3000, batch -> batch * WINDOW / 128);

        assertThat(fixture.getDiskBytes()).isLessThan(26L * 128 * 3000);
        assertThat(maxFileCount).isLessThanOrEqualTo(16);
        assertThat(fixture.fileSystem.writtenBytes).isLessThan(5 * 26 * idCount);
        assertThat(countFound(0, 100 * 3000, 97)).isZero();
        assertThat(countFound(idCount - 100_000, idCount, 100)).isEqualTo(1000);
    }

    @Test
    void oneStreamTimeGivesLogarithmicFilesAndRewriting() {
        addBatches(400, 1000, batch -> WINDOW);

        assertThat(maxFileCount).isLessThanOrEqualTo(14);
        assertThat(fixture.fileSystem.writtenBytes).isLessThan(6 * 26 * idCount);
    }

    @Test
    void anImportInDescendingOrderDoesNotRewriteItsGenerationForEveryFlush() {
        addBatches(1, 10, batch -> WINDOW);
        addBatches(64, 5000, batch -> WINDOW / 2 - batch);

        assertThat(fixture.fileSystem.writtenBytes).isLessThan(5 * 26 * idCount);
    }

    @Test
    void aHundredfoldChangeOfRateKeepsFilesFew() {
        for (int batchSize : new int[] {50, 5000, 50}) {
            long start = streamTime;
            addBatches(60, batchSize, batch -> start + batch * WINDOW / 100);
        }

        assertThat(maxFileCount).isLessThanOrEqualTo(16);
    }

    @Test
    void runsAtTheSizeLimitAreNotRewritten() {
        fixture = new SetFixture(WINDOW, PairHasher.FULL, StoreOptions.forMemoryBudget(32 * 10_000), 1 << 30);
        addBatches(8, 6000, batch -> WINDOW);
        long writtenBefore = fixture.fileSystem.writtenBytes;
        addBatches(2, 10, batch -> WINDOW);

        assertThat(fixture.fileSystem.writtenBytes - writtenBefore).isLessThan(20_000);
    }

    @Test
    void allFilesAreDeletedAfterTheWindow() {
        addBatches(20, 500, batch -> batch * WINDOW / 20);
        fixture.commit(3 * WINDOW);
        fixture.checkpoint();

        assertThat(fixture.table.getFiles()).isEmpty();
        assertThat(fixture.indexPool.getUsedBytes()).isZero();
        assertThat(fixture.table.getSummary().entryCount()).isEqualTo(idCount);
        assertThat(fixture.seal(3 * WINDOW).rebuildStart().sequence()).isEqualTo(fixture.changelog.size() + 1);
    }

    @Test
    void theRebuildStartTrailsTheWindowByAtMostA64th() {
        addBatches(512, 1, batch -> batch * WINDOW / 256);

        assertThat(fixture.seal(streamTime).rebuildStart().sequence()).isBetween(251L, 256L);
    }

    @Test
    void keysBeyondTheDictionaryAreStoredInline() {
        keyCount = 90_000;
        addBatches(4, 80_000, batch -> WINDOW);

        assertThat(fixture.table.getFiles()).hasSize(1);
        assertThat(countFound(0, idCount, 160)).isEqualTo(2000);
        keyCount++;
        assertThat(countFound(keyCount, keyCount + 160_000, 160)).isZero();
        fixture.table.verifyContent();
    }

    @Test
    void aPairThatIsRenewedAfterEachExpiryFillsNoBlocks() {
        for (int count = 0; count < 100_000; count++) {
            streamTime += WINDOW + 1;
            fixture.getBuffer().add(createKey(0), createId(0), streamTime);
        }
        fixture.commit(streamTime);
        fixture.checkpoint();
        fixture.restart();
        fixture.runMaintenance();
        fixture.fileSystem.readCount = 0;

        assertThat(fixture.getBuffer().contains(createKey(0), createId(0), streamTime + WINDOW))
                .isTrue();
        assertThat(fixture.fileSystem.readCount)
                .as("the index, a block, and the key of two entries")
                .isLessThanOrEqualTo(4);
        assertThat(fixture.getBuffer().contains(createKey(0), createId(0), streamTime + WINDOW + 1))
                .isFalse();
    }

    @Test
    void openingReadsNothingAndTheFirstLookupReadsOneBlockPerRun() {
        addBatches(3, 50_000, batch -> batch * WINDOW / 4);
        fixture.fileSystem.readCount = 0;
        fixture.restart();
        assertThat(fixture.fileSystem.readCount).isZero();

        assertThat(countFound(idCount, idCount + 1, 1)).isZero();
        assertThat(fixture.fileSystem.readCount).isEqualTo(3);
    }

    @Test
    void mergesAndExpiryReleaseTheMemoryOfTheirRuns() {
        fixture = new SetFixture(WINDOW);
        addBatches(128, 1000, batch -> batch * WINDOW / 32);

        assertThat(countFound(idCount - 30_000, idCount, 100)).isEqualTo(300);
        assertThat(fixture.indexMemory.getRegionBytes()).isBetween(2L * 32_000, 2L * 42_000);
    }

    @Test
    void lessFilterMemoryCostsReadsButNoAnswers() {
        long[] readCounts = Stream.of(1 << 20, 110_000, 0)
                .mapToLong(indexBytes -> {
                    fixture =
                            new SetFixture(WINDOW, PairHasher.FULL, StoreOptions.forMemoryBudget(1 << 30), indexBytes);
                    idCount = 0;
                    addBatches(1, 100_000, batch -> WINDOW);
                    assertThat(countFound(0, idCount, 100)).isEqualTo(1000);
                    fixture.fileSystem.readCount = 0;
                    assertThat(countFound(idCount, idCount + 10_000, 1)).isZero();
                    return fixture.fileSystem.readCount;
                })
                .toArray();

        assertThat(readCounts[0]).isLessThan(30);
        assertThat(readCounts[1]).isBetween(150L, 500L);
        assertThat(readCounts[2]).isGreaterThanOrEqualTo(10_000);
    }

    @Test
    void smallRunsAddFewReadsWhenFilterMemoryIsShort() {
        // The filters need 206,000 bytes. With 2 words of 8 in every run, each run costs 1,600 reads.
        fixture = new SetFixture(WINDOW, PairHasher.FULL, StoreOptions.forMemoryBudget(1 << 30), 65_000);
        addBatches(1, 100_000, batch -> WINDOW);
        addBatches(1, 3000, batch -> WINDOW);
        addBatches(1, 64, batch -> WINDOW);
        fixture.restart();
        fixture.runMaintenance();
        assertThat(fixture.table.getFiles()).hasSize(3);
        assertThat(countFound(0, idCount, 1)).isEqualTo(idCount);
        fixture.fileSystem.readCount = 0;

        assertThat(countFound(idCount, idCount + 10_000, 1)).isZero();
        // The large run gets 2.25 words, which pass 13.6% of the lookups.
        assertThat(fixture.fileSystem.readCount).isBetween(1200L, 1600L);
    }

    @Test
    void aFifthOfTheFilterMemoryCostsLessThanOneReadPerLookup() {
        fillWithShortFilterMemory();
        fixture.restart();
        fixture.runMaintenance();
        fixture.table.verifyContent();
        assertThat(countFound(idCount - 120 * 3000, idCount, 100)).isEqualTo(3600);
        fixture.fileSystem.readCount = 0;

        assertThat(countFound(idCount, idCount + 10_000, 1)).isZero();
        // With one run per generation, these lookups read about 30,000 blocks.
        assertThat(fixture.fileSystem.readCount).isLessThan(6000);
        assertThat(fixture.getDiskBytes()).isLessThan(30L * 128 * 3000);
        assertThat(fixture.fileSystem.writtenBytes).isLessThan(12 * 26 * idCount);
    }

    @Test
    void mergedGenerationsDropTheirExpiredEntriesWithoutNewInput() {
        fillWithShortFilterMemory();
        long diskBytes = fixture.getDiskBytes();
        streamTime += WINDOW * 6 / 10;
        fixture.commit(streamTime);
        fixture.checkpoint();

        assertThat(fixture.getDiskBytes()).isLessThan(diskBytes / 2);
        assertThat(countFound(idCount - 100_000, idCount, 100)).isEqualTo(1000);
        fixture.table.verifyContent();
    }

    /** The filters need 800,000 bytes, and a merge builds one of at most 100,000 entries in memory. */
    private void fillWithShortFilterMemory() {
        fixture = new SetFixture(WINDOW, PairHasher.FULL, StoreOptions.forMemoryBudget(32 * 100_000), 170_000);
        addBatches(256, 3000, batch -> batch * WINDOW / 128);
    }

    private void addBatches(int batchCount, int batchSize, IntToLongFunction timestampOfBatch) {
        for (int batch = 0; batch < batchCount; batch++) {
            long timestamp = timestampOfBatch.applyAsLong(batch);
            streamTime = Math.max(streamTime, timestamp);
            for (int index = 0; index < batchSize; index++, idCount++) {
                fixture.getBuffer().add(createKey(idCount), createId(idCount), timestamp);
            }
            fixture.commit(streamTime);
            fixture.checkpoint();
            maxFileCount = Math.max(maxFileCount, fixture.table.getFiles().size());
        }
    }

    private int countFound(long from, long to, int step) {
        int count = 0;
        for (long id = from; id < to; id += step) {
            count += fixture.getBuffer().contains(createKey(id), createId(id), streamTime) ? 1 : 0;
        }
        return count;
    }

    private byte[] createKey(long id) {
        return ("merchant-" + id % keyCount).getBytes(US_ASCII);
    }

    private static byte[] createId(long id) {
        return new UUID(id, ~id).toString().getBytes(US_ASCII);
    }
}
