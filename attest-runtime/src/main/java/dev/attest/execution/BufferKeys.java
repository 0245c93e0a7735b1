package dev.attest.execution;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.program.LogicalTime;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.StoreDefinition;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** The keys of the internal store of a job with ordered stages. Their byte order is the order of their fields. */
final class BufferKeys {
    static final StoreDefinition STORE = new StoreDefinition("#stage-buffer", StoreDefinition.Kind.KEY_VALUE, 0);

    // Feature level 3 has the kinds below 16.
    static final byte RECORD = 16;
    static final byte RECORD_OFFSET = 17;
    static final byte VERSION = 18;
    static final byte VERSION_END = 19;
    static final byte MERGE_TIME = 20;

    /** Only in the store of {@link RowHistory}. */
    static final byte WRITE_TIME = 21;

    static final int PREFIX_BYTES = Long.BYTES + 2;
    static final int TIME_BYTES = Long.BYTES + 2 * Integer.BYTES;

    private BufferKeys() {}

    /** Returns the ID of a stage's topic or of a table's store. */
    static long computeId(String name) {
        return Hashing.xxh3_64().hashBytesToLong(name.getBytes(StandardCharsets.UTF_8));
    }

    /** Returns a buffer that holds the prefix, and has {@code fieldBytes} remaining. */
    static ByteBuffer allocateKey(long id, byte kind, int fieldBytes) {
        return ByteBuffer.allocate(PREFIX_BYTES + fieldBytes)
                .putLong(id)
                .put((byte) 0)
                .put(kind);
    }

    @SuppressWarnings("ByteBufferBackingArray") // allocateKey() has allocated it.
    static byte[] finishKey(ByteBuffer key) {
        return key.array();
    }

    static byte[] encodePrefix(long id, byte kind) {
        return finishKey(allocateKey(id, kind, 0));
    }

    static DueQueue openQueue(KeyValueBuffer store, long id, byte kind) {
        return new DueQueue(store, encodePrefix(id, kind), Scans.getPrefixEnd(encodePrefix(id, kind)));
    }

    static ByteBuffer wrapFields(byte[] key) {
        return ByteBuffer.wrap(key).position(PREFIX_BYTES);
    }

    static ByteBuffer putTime(ByteBuffer key, LogicalTime time) {
        return key.putLong(time.ms()).putInt(time.round() + 1).putInt(time.pass());
    }

    static LogicalTime getTime(ByteBuffer key) {
        return new LogicalTime(key.getLong(), key.getInt() - 1, key.getInt());
    }
}
