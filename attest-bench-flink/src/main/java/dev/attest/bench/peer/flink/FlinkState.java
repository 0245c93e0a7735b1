package dev.attest.bench.peer.flink;

import dev.attest.bench.peer.PaymentState;
import org.apache.flink.api.common.functions.RuntimeContext;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * Two RocksDB maps under the current Flink key, which stands for an input partition. Expired IDs are never deleted:
 * Flink's time to live follows processing time, not stream time. This spares Flink work that the other systems do.
 */
final class FlinkState implements PaymentState {
    private final MapState<byte[], byte[]> totals;
    private final MapState<byte[], Integer> seen;

    FlinkState(RuntimeContext context) {
        totals = context.getMapState(new MapStateDescriptor<>("totals", byte[].class, byte[].class));
        seen = context.getMapState(new MapStateDescriptor<>("seen", byte[].class, Integer.class));
    }

    @Override
    public byte @Nullable [] getTotal(byte[] key) {
        return readEntry(totals, key);
    }

    @Override
    public void putTotal(byte[] key, byte[] value) {
        writeEntry(totals, key, value);
    }

    @Override
    public long getTimestamp(byte[] key) {
        Integer timestamp = readEntry(seen, key);
        return timestamp == null ? Long.MIN_VALUE : Integer.toUnsignedLong(timestamp);
    }

    @Override
    public void putTimestamp(byte[] key, long timestampSeconds, long nowSeconds) {
        writeEntry(seen, key, (int) timestampSeconds);
    }

    private static <V> @Nullable V readEntry(MapState<byte[], V> map, byte[] key) {
        try {
            return map.get(key);
        } catch (Exception e) {
            throw new IllegalStateException("cannot read the state", e);
        }
    }

    private static <V> void writeEntry(MapState<byte[], V> map, byte[] key, V value) {
        try {
            map.put(key, value);
        } catch (Exception e) {
            throw new IllegalStateException("cannot write the state", e);
        }
    }
}
