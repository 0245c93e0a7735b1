package dev.attest.store.set;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.store.FormatVersion;
import dev.attest.store.StoreOptions;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.BlockFileWriter;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.table.TableJob;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CombinedFilterTest {
    private static final int WINDOW_SECONDS = 6400;
    private static final int BATCHES_PER_WINDOW = 64;
    private static final int BATCH_SIZE = 2000;
    private static final byte[] KEY = {1};

    private final SetFixture fixture = new SetFixture(
            WINDOW_SECONDS,
            PairHasher.FULL,
            StoreOptions.forMemoryBudget(1 << 30).withMemtableBytes(1024),
            1 << 30);
    private int batchCount;

    @BeforeEach
    void fillOneWindow() {
        addBatches(BATCHES_PER_WINDOW);
    }

    @Test
    void aRestartedSetAnswersWithOneReadAtAnyTimeOfAGeneration() {
        for (int restart = 0; restart < 16; restart++) {
            addBatches(1);
            fixture.restart();
            TableJob urgentLoad = fixture.table.prepareLoad(true);
            if (urgentLoad.getCostBytes() == 0) {
                fixture.finishJob(urgentLoad);
            }
            assertThat(fixture.indexMemory.getRegionBytes()).isLessThan(2L * BATCHES_PER_WINDOW * BATCH_SIZE / 10);
            int endId = batchCount * BATCH_SIZE;
            fixture.fileSystem.readCount = 0;

            assertThat(countFound(endId, endId + 2000, 1)).isZero();
            assertThat(fixture.fileSystem.readCount).isBetween(2000L, 2200L);
            assertThat(countFound(endId - 120_000, endId, 10)).isEqualTo(12_000);
        }
    }

    @Test
    void aBatchOfLookupsLoadsNoCoveredFilter() {
        fixture.restart();
        for (int id = -512; id < 0; id++) {
            fixture.getBuffer().prefetch(KEY, createId(id));
        }
        assertThat(countFound(-512, 0, 1)).isZero();
        assertThat(fixture.indexMemory.getRegionBytes()).isLessThan(2L * BATCHES_PER_WINDOW * BATCH_SIZE / 10);
    }

    @Test
    void loadedFiltersReplaceItsReads() {
        fixture.restart();
        fixture.runMaintenance();
        fixture.fileSystem.readCount = 0;

        assertThat(countFound(-2000, 0, 1)).isZero();
        assertThat(fixture.fileSystem.readCount).isLessThan(50);
    }

    @Test
    void itIsDeletedWhenItsRunsExpire() {
        fixture.commit(3L * WINDOW_SECONDS);
        fixture.checkpoint();

        assertThat(fixture.table.getFiles()).isEmpty();
    }

    @Test
    void aFileForOtherRunsIsRefusedAtOpen() {
        BlockFile older = getCombinedFile();
        addBatches(8);

        assertThatThrownBy(() -> openWithCombinedFile(older)).isInstanceOf(CorruptionException.class);
    }

    @Test
    void aRunWithTheColumnsOfAnotherIsRefusedAtOpen() {
        ByteWriter manifest = writeManifest();
        manifest.getArray()[manifest.getLength() - 1] ^= 1;

        assertThatThrownBy(() -> fixture.open(manifest, fixture.table.getFiles()))
                .isInstanceOf(CorruptionException.class)
                .hasMessageContaining("combined filter");
    }

    @Test
    void verificationFindsAMissingBitBehindValidChecksums() {
        fixture.table.verifyContent();
        BlockFile original = getCombinedFile();
        byte[] payload = original.read(0, (int) original.getLength()).readBytes((int) original.getLength());
        Arrays.fill(payload, 0, 8, (byte) 0);
        BlockFileWriter writer = fixture.createFile();
        writer.write(payload, 0, payload.length);
        BlockFile changed = writer.finish(label -> {});
        // The footer ends in the label (8) and a checksum of the blocks (4).
        ByteWriter source = getContent(original);
        int labelOffset = source.getLength() - 12;
        System.arraycopy(source.getArray(), labelOffset, getContent(changed).getArray(), labelOffset, 8);
        openWithCombinedFile(BlockFile.open(fixture.fileSystem, Path.of(""), changed.getReference()));

        assertThatThrownBy(fixture.table::verifyContent).hasMessageContaining("contradicts");
    }

    private ByteWriter getContent(BlockFile file) {
        return fixture.fileSystem.files.get(Path.of(file.getReference().getFileName()));
    }

    private BlockFile getCombinedFile() {
        return fixture.table.getFiles().get(fixture.table.getFiles().size() - 1);
    }

    private ByteWriter writeManifest() {
        ByteWriter manifest = new ByteWriter(0);
        fixture.table.writeManifest(manifest, FormatVersion.V2);
        return manifest;
    }

    private void openWithCombinedFile(BlockFile file) {
        List<BlockFile> files = new ArrayList<>(fixture.table.getFiles());
        files.set(files.size() - 1, file);
        fixture.open(writeManifest(), files);
    }

    private void addBatches(int count) {
        for (int batch = 0; batch < count; batch++) {
            int firstId = BATCH_SIZE * batchCount++;
            for (int id = firstId; id < firstId + BATCH_SIZE; id++) {
                fixture.getBuffer().add(KEY, createId(id), getStreamTime());
            }
            fixture.commit(getStreamTime());
            fixture.checkpoint();
        }
    }

    private int countFound(int from, int to, int step) {
        int count = 0;
        for (int id = from; id < to; id += step) {
            count += fixture.getBuffer().contains(KEY, createId(id), getStreamTime()) ? 1 : 0;
        }
        return count;
    }

    private long getStreamTime() {
        return (long) batchCount * WINDOW_SECONDS / BATCHES_PER_WINDOW;
    }

    private static byte[] createId(int id) {
        return new UUID(id, ~id).toString().getBytes(US_ASCII);
    }
}
