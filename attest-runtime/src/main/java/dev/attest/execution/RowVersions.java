package dev.attest.execution;

import dev.attest.program.OrderKey;
import dev.attest.store.KeyValueBuffer;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The replaced rows of all {@link VersionedTable}s of a task. A <em>version</em> is the value that a row had before its <em>end key</em>. */
final class RowVersions {
    /** {@code value} is null if the row did not exist. */
    @SuppressWarnings("ArrayRecordComponent")
    record Version(OrderKey endKey, byte @Nullable [] value) {}

    private static final int ORDER_KEY_BYTES = BufferKeys.TIME_BYTES + Integer.BYTES;
    private static final byte[] NO_VALUE = new byte[0];

    private final KeyValueBuffer store;
    private final DueQueue index;
    private final KeyValueBuffer pendingEntries;
    private final KeyValueBuffer pendingIndex;

    RowVersions(KeyValueBuffer store, RecordTransaction transaction) {
        this.store = store;
        index = BufferKeys.openQueue(store, 0, BufferKeys.VERSION_END);
        pendingEntries = new PendingEntries(store, transaction);
        pendingIndex = new PendingEntries(index, transaction);
    }

    /** Adds {@code version} in the current call, unless the row has one with that end key. */
    void addVersion(long tableId, byte[] key, Version version) {
        byte[] versionKey = encodeVersionKey(tableId, key, version.endKey());
        if (pendingEntries.get(versionKey) == null) {
            pendingEntries.put(versionKey, encodeValue(version.value()));
            ByteBuffer indexKey =
                    BufferKeys.allocateKey(0, BufferKeys.VERSION_END, ORDER_KEY_BYTES + versionKey.length);
            pendingIndex.put(
                    BufferKeys.finishKey(putOrderKey(indexKey, version.endKey()).put(versionKey)), NO_VALUE);
        }
    }

    /** Removes the row's versions that end after {@code callKey}, and returns the first, or null. Their index entries expire as usual. */
    @Nullable
    Version removeVersions(long tableId, byte[] key, OrderKey callKey) {
        Version first = findVersion(tableId, key, callKey);
        for (Version version = first; version != null; version = findVersion(tableId, key, version.endKey())) {
            pendingEntries.delete(encodeVersionKey(tableId, key, version.endKey()));
        }
        return first;
    }

    void replaceVersion(long tableId, byte[] key, Version version) {
        pendingEntries.put(encodeVersionKey(tableId, key, version.endKey()), encodeValue(version.value()));
    }

    /** Returns the row's first version that ends after {@code callKey}, or null. */
    @Nullable
    Version findVersion(long tableId, byte[] key, OrderKey callKey) {
        List<Map.Entry<byte[], byte[]>> entries = pendingEntries.scan(
                encodeVersionKey(tableId, key, new OrderKey(callKey.time(), callKey.callerIndex() + 1)),
                encodeVersionKey(tableId, key, OrderKey.MAX),
                1);
        if (entries.isEmpty()) {
            return null;
        }
        byte[] versionKey = entries.get(0).getKey();
        byte[] value = entries.get(0).getValue();
        return new Version(
                getOrderKey(ByteBuffer.wrap(versionKey).position(versionKey.length - ORDER_KEY_BYTES)),
                decodeValue(value));
    }

    boolean hasVersions(long tableId) {
        byte[] prefix = BufferKeys.encodePrefix(tableId, BufferKeys.VERSION);
        return !store.scan(prefix, Scans.getPrefixEnd(prefix), 1).isEmpty();
    }

    /** Returns the first key with {@code from <= key < to} that has a version, or null. A null {@code to} is unbounded. */
    byte @Nullable [] findFirstKey(long tableId, byte[] from, byte @Nullable [] to) {
        if (to != null && Arrays.compareUnsigned(from, to) >= 0) {
            return null;
        }
        List<Map.Entry<byte[], byte[]>> entries = pendingEntries.scan(
                encodeVersionKey(tableId, from, OrderKey.MIN),
                to == null
                        ? Scans.getPrefixEnd(BufferKeys.encodePrefix(tableId, BufferKeys.VERSION))
                        : encodeVersionKey(tableId, to, OrderKey.MIN),
                1,
                0);
        return entries.isEmpty() ? null : decodeRowKey(entries.get(0).getKey(), ORDER_KEY_BYTES);
    }

    /** Deletes one version that ends by {@code minCallKey}, and returns whether there was one. No call is in progress. */
    boolean purgeVersion(OrderKey minCallKey) {
        byte[] key = index.peekKey();
        if (key == null || minCallKey.isBefore(getOrderKey(BufferKeys.wrapFields(key)))) {
            return false;
        }
        index.delete(key);
        store.delete(Arrays.copyOfRange(key, BufferKeys.PREFIX_BYTES + ORDER_KEY_BYTES, key.length));
        return true;
    }

    private static ByteBuffer putOrderKey(ByteBuffer output, OrderKey key) {
        return BufferKeys.putTime(output, key.time()).putInt(key.callerIndex());
    }

    private static OrderKey getOrderKey(ByteBuffer input) {
        return new OrderKey(BufferKeys.getTime(input), input.getInt());
    }

    /** A 1 follows each 0 of {@code key}, and two zeros end it, so that the result sorts by key and then by {@code endKey}. */
    private static byte[] encodeVersionKey(long tableId, byte[] key, OrderKey endKey) {
        ByteArrayOutputStream escaped = new ByteArrayOutputStream();
        for (byte keyByte : key) {
            escaped.write(keyByte);
            if (keyByte == 0) {
                escaped.write(1);
            }
        }
        ByteBuffer encoded =
                BufferKeys.allocateKey(tableId, BufferKeys.VERSION, escaped.size() + Short.BYTES + ORDER_KEY_BYTES);
        return BufferKeys.finishKey(
                putOrderKey(encoded.put(escaped.toByteArray()).putShort((short) 0), endKey));
    }

    /** Returns the table to which the entry with {@code key} belongs. An index key ends with the key of its version. */
    static long decodeTableId(byte[] key) {
        boolean isIndexKey = key[BufferKeys.PREFIX_BYTES - 1] == BufferKeys.VERSION_END;
        return ByteBuffer.wrap(key).getLong(isIndexKey ? BufferKeys.PREFIX_BYTES + ORDER_KEY_BYTES : 0);
    }

    static byte[] decodeRowKey(byte[] versionKey, int endKeyBytes) {
        ByteArrayOutputStream key = new ByteArrayOutputStream();
        int endIndex = versionKey.length - Short.BYTES - endKeyBytes;
        for (int offset = BufferKeys.PREFIX_BYTES; offset < endIndex; offset += versionKey[offset] == 0 ? 2 : 1) {
            key.write(versionKey[offset]);
        }
        return key.toByteArray();
    }

    static byte @Nullable [] decodeValue(byte[] value) {
        return value.length == 0 ? null : Arrays.copyOfRange(value, 1, value.length);
    }

    private static byte[] encodeValue(byte @Nullable [] value) {
        return value == null
                ? NO_VALUE
                : ByteBuffer.allocate(1 + value.length).put((byte) 1).put(value).array();
    }
}
