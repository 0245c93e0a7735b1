package dev.attest.execution;

import java.nio.ByteBuffer;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeader;

/**
 * The call that wrote a record to a repartition stage, as a header that user code never sees.
 *
 * @param depth 1 more than the {@linkplain StreamClocks depth} of that call
 * @param sourceId identifies the task in its high 32 bits, and the input in the low ones
 * @param layoutId identifies the {@link StageDepths.Layout} in which {@code depth} is valid
 * @param dueTimeMs the due time of the timer or window that caused the record, also through earlier stages, or 0
 */
record StageOrigin(int depth, long sourceId, int layoutId, long dueTimeMs) {
    static final int NO_LAYOUT = 0;
    static final String HEADER_KEY = "attest.source";

    /** The origin of a record without the header. */
    static final StageOrigin UNKNOWN = new StageOrigin(1, 0, NO_LAYOUT, 0);

    private static final byte VERSION = 1;
    private static final int VALUE_BYTES = 2 + Long.BYTES + Integer.BYTES;

    static StageOrigin create(int depth, int partition, int inputId, int layoutId, long dueTimeMs) {
        return new StageOrigin(
                Math.min(depth, Byte.MAX_VALUE),
                ((partition + 1L) << Integer.SIZE) | Integer.toUnsignedLong(inputId),
                layoutId,
                dueTimeMs);
    }

    /** Removes the header from {@code headers}, and returns its content. */
    static StageOrigin extractOrigin(Headers headers) {
        Header header = headers.lastHeader(HEADER_KEY);
        headers.remove(HEADER_KEY);
        byte[] value = header == null ? null : header.value();
        return value == null
                        || (value.length != VALUE_BYTES && value.length != VALUE_BYTES + Long.BYTES)
                        || value[0] != VERSION
                ? UNKNOWN
                : new StageOrigin(
                        Math.max(1, value[1]),
                        ByteBuffer.wrap(value).getLong(2),
                        ByteBuffer.wrap(value).getInt(2 + Long.BYTES),
                        value.length == VALUE_BYTES ? 0 : ByteBuffer.wrap(value).getLong(VALUE_BYTES));
    }

    Header encodeHeader() {
        ByteBuffer value = ByteBuffer.allocate(VALUE_BYTES + (dueTimeMs > 0 ? Long.BYTES : 0))
                .put(VERSION)
                .put((byte) depth)
                .putLong(sourceId)
                .putInt(layoutId);
        if (dueTimeMs > 0) {
            value.putLong(dueTimeMs);
        }
        return new RecordHeader(HEADER_KEY, value.array());
    }
}
