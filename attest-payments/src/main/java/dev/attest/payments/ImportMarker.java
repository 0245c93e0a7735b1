package dev.attest.payments;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Opens or closes an import in one task. While one is open, payments wait for the batches that were written before them.
 * Markers are the key of a record on {@link Payments#IMPORTS}: a format version byte, then 16 bytes for each.
 *
 * @param importId equal only for imports of the same rows
 * @param expiryMs the import is open while the stream time is below this
 */
public record ImportMarker(long importId, long expiryMs) {
    /** Closes an import that was killed and never resumed. */
    private static final long TIMEOUT_MS = Duration.ofDays(7).toMillis();

    private static final byte FORMAT_VERSION = 1;
    private static final int SIZE_BYTES = 2 * Long.BYTES;

    public static ImportMarker createOpening(long importId, long nowMs) {
        return new ImportMarker(importId, nowMs + TIMEOUT_MS);
    }

    public static ImportMarker createClosing(long importId) {
        return new ImportMarker(importId, Long.MIN_VALUE);
    }

    /** Returns the key of a task's open markers in the store of the {@link ImportLedger}. It is shorter than that of any total. */
    public static byte[] getStoreKey() {
        return new byte[] {0};
    }

    public byte[] encodeKey() {
        return encodeMarkers(List.of(this));
    }

    /** Gives an opening marker its whole timeout from {@code streamTimeMs}, even if the command's clock is behind. */
    ImportMarker extendFrom(long streamTimeMs) {
        return expiryMs == Long.MIN_VALUE
                ? this
                : new ImportMarker(importId, Math.max(expiryMs, streamTimeMs + TIMEOUT_MS));
    }

    boolean isOpen(long streamTimeMs) {
        return streamTimeMs < expiryMs;
    }

    static byte[] encodeMarkers(Collection<ImportMarker> markers) {
        ByteBuffer output = ByteBuffer.allocate(1 + SIZE_BYTES * markers.size()).put(FORMAT_VERSION);
        markers.forEach(marker -> output.putLong(marker.importId).putLong(marker.expiryMs));
        return output.array();
    }

    /** Returns a mutable list. */
    public static List<ImportMarker> decodeMarkers(byte[] bytes) {
        if (bytes.length % SIZE_BYTES != 1 || bytes[0] != FORMAT_VERSION) {
            throw new IllegalArgumentException("import markers of " + bytes.length
                    + " bytes are malformed or not of format version " + FORMAT_VERSION);
        }
        List<ImportMarker> markers = new ArrayList<>();
        for (ByteBuffer input = ByteBuffer.wrap(bytes).position(1); input.hasRemaining(); ) {
            markers.add(new ImportMarker(input.getLong(), input.getLong()));
        }
        return markers;
    }
}
