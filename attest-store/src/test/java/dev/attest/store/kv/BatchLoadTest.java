package dev.attest.store.kv;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.RebuildStart;
import dev.attest.store.StoreOptions;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.LocalFileSystem;
import dev.attest.store.table.MemoryPool;
import dev.attest.store.table.TableContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A batch of reads can name a key that is in memory. The value of the runs must not become a second version of it. */
class BatchLoadTest {
    /** With this seed, a tag of the index is the high half of the key's hash. */
    private static final long SEED = 1;

    private static final byte[] VALUE = {7};

    private final CommittedEntries committed = new CommittedEntries(
            new TableContext(
                    "totals",
                    StoreOptions.forTests(),
                    new MemoryPool(0).openAccount(),
                    new MemoryPool(0).openAccount()),
            new LocalFileSystem(),
            SEED);
    private final UncommittedLayers layers =
            new UncommittedLayers(committed, new SweepState(new ContentSummary(), new RebuildStart(0, 0)));

    @Test
    void aChangedKeyBehindAnEvictedKeyWithItsTagKeepsItsValue() {
        List<byte[]> keys = findKeysWithEqualTags();
        assertThat(layers.get(keys.get(0))).isNull();
        layers.seal(new ByteWriter(0), state -> {});
        layers.commitSealedLayer();
        layers.put(keys.get(1), VALUE);
        committed.log.dropBelow(committed.getCommittedEnd());

        announceRepeatedly(keys.get(1));

        assertThat(layers.get(keys.get(1))).isEqualTo(VALUE);
    }

    @Test
    void aRepeatedlyAnnouncedKeyIsLoadedOnce() {
        assertThat(layers.get(new byte[] {1})).isNull();
        long versionBytes = layers.getOpenBytes();

        announceRepeatedly(new byte[] {2});

        assertThat(layers.get(new byte[] {2})).isNull();
        assertThat(layers.getOpenBytes()).isEqualTo(2 * versionBytes);
    }

    private void announceRepeatedly(byte[] key) {
        for (int count = 0; count < 16; count++) {
            layers.prefetch(key);
        }
    }

    private static List<byte[]> findKeysWithEqualTags() {
        Map<Long, byte[]> keysByTag = new HashMap<>();
        for (int index = 0; ; index++) {
            byte[] key = ("key" + index).getBytes(US_ASCII);
            byte[] other = keysByTag.put(Entries.hashKey(key) >>> 32, key);
            if (other != null) {
                return List.of(other, key);
            }
        }
    }
}
