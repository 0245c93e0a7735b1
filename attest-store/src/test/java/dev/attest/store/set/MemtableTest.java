package dev.attest.store.set;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.FormatVersion;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.table.SharedKeys;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One pair has the timestamps 1, 2 and 3 in the committed log, the sealed layer and the open layer. */
class MemtableTest {
    private final Memtable memtable = new Memtable(PairHasher.FULL);
    private final PairBatch pair = new PairBatch(PairHasher.FULL);

    @BeforeEach
    void fillLayers() {
        pair.addPair("key".getBytes(UTF_8), "member".getBytes(UTF_8));
        memtable.addPair(pair, 0, 1);
        ByteWriter section = new ByteWriter(0);
        SectionCodec.writeSection(
                SetState.EMPTY, memtable.sealLayer(), new BucketDigests(new BucketLayout(0, 0)), section);
        ByteReader input = new ByteReader(section.toByteArray());
        SectionCodec.readEntries(
                input, SetState.readFrom(input, 1, FormatVersion.V1), memtable.getLog(), null, new SharedKeys());
        memtable.dropSealedLayer(0);
        memtable.addPair(pair, 0, 2);
        memtable.sealLayer();
        memtable.addPair(pair, 0, 3);
        assertThat(memtable.findTimestamp(pair, 0)).isEqualTo(3);
    }

    @Test
    void aCommittedLookupIgnoresTheLayers() {
        assertThat(memtable.findCommittedTimestamp(pair, 0)).isEqualTo(1);
    }

    @Test
    void discardingALayerRevealsTheEntryBelowIt() {
        memtable.discardOpenLayer();
        assertThat(memtable.findTimestamp(pair, 0)).isEqualTo(2);
        memtable.discardLayers();
        assertThat(memtable.findTimestamp(pair, 0)).isEqualTo(1);
    }

    @Test
    void theLayersMoveToTheSuccessor() {
        Memtable successor = memtable.createSuccessor();
        assertThat(memtable.findTimestamp(pair, 0)).isEqualTo(1);
        assertThat(successor.findTimestamp(pair, 0)).isEqualTo(3);
        assertThat(successor.findCommittedTimestamp(pair, 0)).isEqualTo(SetState.NO_TIMESTAMP);
    }
}
