package dev.attest.payments;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The entry of {@link Payments#IMPORTED_TOTALS} with the offset and the key of the last opening {@link ImportMarker}. Its
 * expiry makes that key unique, so it identifies a position in a mirror of the import topic.
 */
final class LastOpening {
    private LastOpening() {}

    /** Returns a key that is shorter than that of any total. */
    static byte[] getStoreKey() {
        return new byte[] {2};
    }

    static byte[] encodeValue(long offset, byte[] markerKey) {
        return ByteBuffer.allocate(Long.BYTES + markerKey.length)
                .putLong(offset)
                .put(markerKey)
                .array();
    }

    static Map.@Nullable Entry<Long, byte[]> decodeValue(byte @Nullable [] value) {
        return value == null
                ? null
                : Map.entry(ByteBuffer.wrap(value).getLong(), Arrays.copyOfRange(value, Long.BYTES, value.length));
    }
}
