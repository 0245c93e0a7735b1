package dev.attest.execution;

import dev.attest.store.KeyValueReader;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Key ranges, and lazy scans over them. */
final class Scans {
    static final byte[] FIRST_KEY = new byte[0];

    private static final int FIRST_PAGE_SIZE = 8;
    private static final int MAX_PAGE_SIZE = 1024;

    private Scans() {}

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

    /** Reads the range in pages of increasing size, so that a consumer that stops early reads little. Each step first runs {@code accessCheck}. */
    static Stream<Map.Entry<byte[], byte[]>> streamRange(
            KeyValueReader store, byte[] from, byte @Nullable [] to, Runnable accessCheck) {
        boolean isEmpty = to != null && Arrays.compareUnsigned(from, to) >= 0;
        var entries =
                new Spliterators.AbstractSpliterator<Map.Entry<byte[], byte[]>>(Long.MAX_VALUE, Spliterator.ORDERED) {
                    private List<Map.Entry<byte[], byte[]>> page =
                            isEmpty ? List.of() : store.scan(from, to, FIRST_PAGE_SIZE);
                    private int pageSize = FIRST_PAGE_SIZE;
                    private int index;

                    /** Keeps a parallel stream on the calling thread. */
                    @Override
                    public @Nullable Spliterator<Map.Entry<byte[], byte[]>> trySplit() {
                        return null;
                    }

                    @Override
                    public boolean tryAdvance(Consumer<? super Map.Entry<byte[], byte[]>> action) {
                        accessCheck.run();
                        if (index == pageSize) {
                            pageSize = Math.min(4 * pageSize, MAX_PAGE_SIZE);
                            page = store.scan(getSuccessor(page.get(index - 1).getKey()), to, pageSize);
                            index = 0;
                        }
                        if (index == page.size()) {
                            return false;
                        }
                        action.accept(page.get(index++));
                        return true;
                    }
                };
        return StreamSupport.stream(entries, false);
    }
}
