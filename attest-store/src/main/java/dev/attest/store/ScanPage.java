package dev.attest.store;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The first entries of a key range. The caller owns their arrays.
 *
 * @param nextKey where the rest of the range starts, or null if it has no more entries
 */
@SuppressWarnings("ArrayRecordComponent")
public record ScanPage(List<Map.Entry<byte[], byte[]>> entries, byte @Nullable [] nextKey) {
    /** The size of the stored keys and values from which a page takes no further one. */
    public static final int MAX_BYTES = 1 << 20;

    public static final ScanPage EMPTY = new ScanPage(List.of(), null);
}
