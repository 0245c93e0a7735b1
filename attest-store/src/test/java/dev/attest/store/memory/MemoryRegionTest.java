package dev.attest.store.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class MemoryRegionTest {
    private record FilledRegion(MemoryRegion region, ByteBuffer expected) {}

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void regionsOfAnySizeKeepTheirBytesWhileOthersAreReleased() {
        List<FilledRegion> regions = new ArrayList<>();
        for (int step = 0; step < 3000; step++) {
            regions.add(fillRegion(8 + random.nextInt(1 << random.nextInt(18))));
            if (regions.size() > 100) {
                FilledRegion filled = regions.remove(random.nextInt(regions.size()));
                int byteCount = filled.expected().capacity();
                int index = random.nextInt(byteCount / 4);
                assertThat(filled.region().copyBytes(0, byteCount))
                        .isEqualTo(filled.expected().array());
                assertThat(filled.region().getInt(index))
                        .isEqualTo(filled.expected().getInt(4 * index));
                assertThat(filled.region().isValid()).isTrue();
                filled.region().release();
            }
        }
    }

    /** In a new process, the large region spans the first slab and the second. */
    @Test
    void gathersTheWordsOfSmallAndLargeRegions() {
        for (int byteCount : new int[] {8, 100_000, 10 << 20}) {
            FilledRegion filled = fillRegion(byteCount);
            int[] indexes = random.ints(256, 0, byteCount / 8).toArray();
            long[] words = new long[indexes.length];

            filled.region().gatherLongs(indexes, indexes.length, words);

            for (int position = 0; position < indexes.length; position++) {
                assertThat(words[position]).isEqualTo(filled.expected().getLong(8 * indexes[position]));
            }
            filled.region().release();
        }
    }

    @Test
    void anAppendAfterTheReleaseChangesNoOtherRegion() {
        MemoryRegion released = new MemoryRegion(1024, region -> {});
        released.appendBytes(ByteBuffer.allocate(8), 0, 8);
        released.release();
        FilledRegion successor = fillRegion(1024);

        released.appendBytes(ByteBuffer.allocate(512), 0, 512);
        released.release();

        assertThat(released.isValid()).isFalse();
        assertThat(successor.region().copyBytes(0, 1024))
                .isEqualTo(successor.expected().array());
    }

    @Test
    void aReadThatRacesWithTheReleaseIsCorrectOrInvalid() {
        AtomicReference<FilledRegion> current = new AtomicReference<>(fillRegion(64));
        CompletableFuture<Void> replacements = CompletableFuture.runAsync(() -> {
            for (int count = 0; count < 200_000; count++) {
                current.getAndSet(fillRegion(64)).region().release();
            }
        });
        long wrongCount = 0;
        while (!replacements.isDone()) {
            FilledRegion filled = current.get();
            boolean isWrong = filled.region().getLong(0) != filled.expected().getLong(0);
            wrongCount += filled.region().isValid() && isWrong ? 1 : 0;
        }
        replacements.join();
        assertThat(wrongCount).isZero();
    }

    private FilledRegion fillRegion(int byteCount) {
        ByteBuffer bytes = ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
        random.nextBytes(bytes.array());
        MemoryRegion region = new MemoryRegion(byteCount, released -> {});
        int split = random.nextInt(byteCount);
        region.appendBytes(bytes, 0, split);
        region.appendBytes(bytes, split, byteCount - split);
        return new FilledRegion(region, bytes);
    }
}
