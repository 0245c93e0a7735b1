package dev.attest.bench.peer.streams;

import dev.attest.bench.peer.PaymentState;
import java.nio.ByteBuffer;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * Two key-value stores: the totals, and a map from payment ID to timestamp. An incremental scan reads three entries per
 * insert and writes a tombstone for each expired one. The scan cursor is not durable and restarts at the first key.
 */
final class StreamsState implements PaymentState {
    static final String TOTALS_STORE = "totals";
    static final String SEEN_STORE = "seen";

    private static final int INSERTS_PER_SCAN = 1024;
    private static final int ENTRIES_PER_SCAN = 3 * INSERTS_PER_SCAN;

    private final KeyValueStore<byte[], byte[]> totals;
    private final KeyValueStore<byte[], byte[]> seen;
    private final long windowSeconds;
    private byte @Nullable [] cursor;
    private long insertCount;

    StreamsState(KeyValueStore<byte[], byte[]> totals, KeyValueStore<byte[], byte[]> seen, long windowSeconds) {
        this.totals = totals;
        this.seen = seen;
        this.windowSeconds = windowSeconds;
    }

    @Override
    public byte @Nullable [] getTotal(byte[] key) {
        return totals.get(key);
    }

    @Override
    public void putTotal(byte[] key, byte[] value) {
        totals.put(key, value);
    }

    @Override
    public long getTimestamp(byte[] key) {
        byte[] value = seen.get(key);
        return value == null ? Long.MIN_VALUE : decodeTimestamp(value);
    }

    @Override
    public void putTimestamp(byte[] key, long timestampSeconds, long nowSeconds) {
        seen.put(key, StoreWriter.encodeTimestamp(timestampSeconds));
        if (++insertCount % INSERTS_PER_SCAN == 0) {
            deleteExpiredEntries(nowSeconds);
        }
    }

    static long decodeTimestamp(byte[] value) {
        return Integer.toUnsignedLong(ByteBuffer.wrap(value).getInt());
    }

    private void deleteExpiredEntries(long nowSeconds) {
        try (KeyValueIterator<byte[], byte[]> iterator = seen.range(cursor, null)) {
            for (int count = 0; count < ENTRIES_PER_SCAN && iterator.hasNext(); count++) {
                KeyValue<byte[], byte[]> entry = iterator.next();
                if (nowSeconds - decodeTimestamp(entry.value) > windowSeconds) {
                    // Unlike delete(), put(key, null) does not read the previous value.
                    seen.put(entry.key, null);
                }
            }
            cursor = iterator.hasNext() ? iterator.next().key : null;
        }
    }
}
