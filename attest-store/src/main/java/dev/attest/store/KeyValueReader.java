package dev.attest.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads a key-value store. */
public interface KeyValueReader {
    /** Returns the value in an array that the caller owns, or null. */
    byte @Nullable [] get(byte[] key);

    /** Returns the first {@code limit} entries with {@code from <= key < to} in unsigned byte order; null is unbounded. The caller owns their arrays. */
    default List<Map.Entry<byte[], byte[]>> scan(byte[] from, byte @Nullable [] to, int limit) {
        return scan(from, to, limit, Integer.MAX_VALUE);
    }

    /** Like {@link #scan(byte[], byte[], int)}, but cuts each value off after {@code maxValueBytes}. */
    default List<Map.Entry<byte[], byte[]>> scan(byte[] from, byte @Nullable [] to, int limit, int maxValueBytes) {
        List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>();
        for (byte[] start = from; start != null && entries.size() < limit; ) {
            ScanPage page = scanPage(start, to, limit - entries.size(), maxValueBytes);
            entries.addAll(page.entries());
            start = page.nextKey();
        }
        return entries;
    }

    /** Like {@link #scan(byte[], byte[], int, int)}, but can end at any entry, and does at {@link ScanPage#MAX_BYTES}. */
    ScanPage scanPage(byte[] from, byte @Nullable [] to, int limit, int maxValueBytes);
}
