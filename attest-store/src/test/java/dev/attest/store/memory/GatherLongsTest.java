package dev.attest.store.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Random;
import org.junit.jupiter.api.Test;

class GatherLongsTest {
    @Test
    void readsTheFirstIndexesAcrossPagesAndSlabs() {
        Random random = new Random(1);
        ByteBuffer source = ByteBuffer.allocate((5 << 20) + 72).order(ByteOrder.LITTLE_ENDIAN);
        random.nextBytes(source.array());
        int wordCount = source.capacity() / Long.BYTES;
        int[] indexes = random.ints(2_000, 0, wordCount).toArray();
        indexes[0] = 0;
        indexes[1] = wordCount - 1;
        int count = indexes.length - 1;
        long[] expected = new long[indexes.length];
        for (int position = 0; position < count; position++) {
            expected[position] = source.getLong(Long.BYTES * indexes[position]);
        }
        MemoryRegion region = new MemoryRegion(source.capacity(), released -> {});
        region.appendBytes(source, 0, source.capacity());

        long[] actual = new long[indexes.length];
        region.gatherLongs(indexes, count, actual);
        region.release();

        assertThat(actual).isEqualTo(expected);
    }
}
