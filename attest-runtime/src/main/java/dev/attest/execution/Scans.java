package dev.attest.execution;

import dev.attest.store.KeyValueReader;
import dev.attest.store.ScanPage;
import java.util.Arrays;
import java.util.Map;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Key ranges, and the lazy scans of one store. */
final class Scans {
    static final byte[] FIRST_KEY = new byte[0];

    private static final int MAX_FIRST_PAGE_SIZE = 64;
    private static final int SCANS_PER_DECAY = 64;
    private static final int MAX_PAGE_SIZE = 1024;

    interface Decoder<T> {
        @Nullable
        T decodeEntry(Map.Entry<byte[], byte[]> entry);
    }

    /** The most entries that the consumer of a recent scan has asked for. */
    private int firstPageSize = 8;

    private int scanCount;

    /** Returns the smallest key above {@code key}. */
    static byte[] getSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    /** Returns the smallest key above all keys that start with {@code prefix}, or null if there is none. */
    static byte @Nullable [] getPrefixEnd(byte[] prefix) {
        for (int index = prefix.length - 1; index >= 0; index--) {
            if (prefix[index] != (byte) 0xff) {
                byte[] end = Arrays.copyOf(prefix, index + 1);
                end[index]++;
                return end;
            }
        }
        return null;
    }

    /**
     * Reads the range in pages of increasing size, so that a consumer that stops early reads little. Each step first runs
     * {@code accessCheck}. {@code decoder} returns null to skip an entry.
     */
    <T> Stream<T> streamRange(
            KeyValueReader store, byte[] from, byte @Nullable [] to, Runnable accessCheck, Decoder<T> decoder) {
        if (++scanCount % SCANS_PER_DECAY == 0) {
            firstPageSize -= firstPageSize / 4;
        }
        boolean isEmpty = to != null && Arrays.compareUnsigned(from, to) >= 0;
        var entries = new Spliterators.AbstractSpliterator<T>(Long.MAX_VALUE, Spliterator.ORDERED) {
            private ScanPage page =
                    isEmpty ? ScanPage.EMPTY : store.scanPage(from, to, firstPageSize, Integer.MAX_VALUE);
            private int pageSize = firstPageSize;
            private int readCount;
            private int index;

            /** Keeps a parallel stream on the calling thread. */
            @Override
            public @Nullable Spliterator<T> trySplit() {
                return null;
            }

            @Override
            public boolean tryAdvance(Consumer<? super T> action) {
                for (Map.Entry<byte[], byte[]> entry = readEntry(); entry != null; entry = readEntry()) {
                    T decoded = decoder.decodeEntry(entry);
                    if (decoded != null) {
                        action.accept(decoded);
                        return true;
                    }
                }
                return false;
            }

            private Map.@Nullable Entry<byte[], byte[]> readEntry() {
                accessCheck.run();
                readCount = Math.min(MAX_FIRST_PAGE_SIZE, readCount + 1);
                firstPageSize = Math.max(firstPageSize, readCount);
                while (index == page.entries().size()) {
                    byte[] nextKey = page.nextKey();
                    if (nextKey == null) {
                        return null;
                    }
                    pageSize = Math.min(2 * pageSize, MAX_PAGE_SIZE);
                    page = store.scanPage(nextKey, to, pageSize, Integer.MAX_VALUE);
                    index = 0;
                }
                return page.entries().get(index++);
            }
        };
        return StreamSupport.stream(entries, false);
    }
}
