package dev.attest.store.memory;

import dev.attest.store.error.CorruptionException;
import java.util.zip.CRC32C;

/** A checksum for each span of some bytes that stay in memory, so that a use verifies only the bytes that it needs. Immutable. */
public final class SpanChecksums {
    public static final int SPAN_BYTES = 256;

    private final int[] checksums;
    private final int byteCount;

    public SpanChecksums(byte[] array, int start, int byteCount) {
        this.byteCount = byteCount;
        checksums = new int[(byteCount + SPAN_BYTES - 1) / SPAN_BYTES];
        for (int span = 0; span < checksums.length; span++) {
            checksums[span] = computeSpanChecksum(array, start, span);
        }
    }

    public static int computeChecksum(byte[] array, int start, int byteCount) {
        CRC32C checksum = new CRC32C();
        checksum.update(array, start, byteCount);
        return (int) checksum.getValue();
    }

    /**
     * Throws {@link CorruptionException} unless the bytes at the positions from {@code from} up to {@code to} are intact.
     * {@code array} has their whole spans, and would have position 0 at index {@code start}.
     */
    public void verifyRange(byte[] array, int start, int from, int to, String subject) {
        for (int span = from / SPAN_BYTES; span * SPAN_BYTES < to; span++) {
            if (computeSpanChecksum(array, start, span) != checksums[span]) {
                throw new CorruptionException(subject + " is damaged in memory");
            }
        }
    }

    private int computeSpanChecksum(byte[] array, int start, int span) {
        int position = span * SPAN_BYTES;
        return computeChecksum(array, start + position, Math.min(SPAN_BYTES, byteCount - position));
    }
}
