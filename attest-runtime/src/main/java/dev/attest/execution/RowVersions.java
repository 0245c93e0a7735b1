package dev.attest.execution;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.store.KeyValueBuffer;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The replaced rows of all {@link VersionedTable}s of a task, in the store of the {@link StageBuffer}s. A <em>version</em> is
 * the value that a row had before its <em>end time</em>.
 */
final class RowVersions {
    /** {@code value} is null if the row did not exist. */
    @SuppressWarnings("ArrayRecordComponent")
    record Version(long endTimeMs, byte @Nullable [] value) {}

    private static final byte VERSION_KEY = 4;
    private static final byte INDEX_KEY = 5;
    private static final byte LATEST_TIME_KEY = 6;
    private static final int PREFIX_BYTES = Long.BYTES + 2;
    private static final byte[] NO_VALUE = new byte[0];
    private static final byte[] INDEX_PREFIX = encodePrefix(0, INDEX_KEY);

    private final KeyValueBuffer store;
    private final DueQueue index;
    private final KeyValueBuffer pendingEntries;
    private final KeyValueBuffer pendingIndex;

    RowVersions(KeyValueBuffer store, RecordTransaction transaction) {
        this.store = store;
        index = new DueQueue(store, INDEX_PREFIX, Scans.getPrefixEnd(INDEX_PREFIX));
        pendingEntries = new PendingEntries(store, transaction);
        pendingIndex = new PendingEntries(index, transaction);
    }

    static long computeTableId(String storeName) {
        return Hashing.xxh3_64().hashBytesToLong(storeName.getBytes(UTF_8));
    }

    /** Returns the highest end time that the table has had, or 0. */
    long getLatestTimeMs(long tableId) {
        byte[] value = pendingEntries.get(encodePrefix(tableId, LATEST_TIME_KEY));
        return value == null ? 0 : TimePrefix.getTimeMs(value);
    }

    /** Adds {@code version}, whose end time is the table's highest, unless the row has one with that end time. */
    void addVersion(long tableId, byte[] key, Version version) {
        byte[] versionKey = encodeVersionKey(tableId, key, version.endTimeMs());
        if (pendingEntries.get(versionKey) == null) {
            pendingEntries.put(versionKey, encodeValue(version.value()));
            pendingEntries.put(
                    encodePrefix(tableId, LATEST_TIME_KEY), TimePrefix.prepend(version.endTimeMs(), NO_VALUE));
            pendingIndex.put(
                    ByteBuffer.allocate(PREFIX_BYTES + Long.BYTES + versionKey.length)
                            .put(INDEX_PREFIX)
                            .putLong(version.endTimeMs())
                            .put(versionKey)
                            .array(),
                    NO_VALUE);
        }
    }

    void replaceVersion(long tableId, byte[] key, Version version) {
        pendingEntries.put(encodeVersionKey(tableId, key, version.endTimeMs()), encodeValue(version.value()));
    }

    /** Returns the row's first version that ends after {@code timeMs}, or null. */
    @Nullable
    Version findVersion(long tableId, byte[] key, long timeMs) {
        List<Map.Entry<byte[], byte[]>> entries = pendingEntries.scan(
                encodeVersionKey(tableId, key, timeMs + 1), encodeVersionKey(tableId, key, Long.MAX_VALUE), 1);
        if (entries.isEmpty()) {
            return null;
        }
        byte[] versionKey = entries.get(0).getKey();
        byte[] value = entries.get(0).getValue();
        return new Version(
                ByteBuffer.wrap(versionKey).getLong(versionKey.length - Long.BYTES),
                value.length == 0 ? null : Arrays.copyOfRange(value, 1, value.length));
    }

    /** Returns the first key with {@code from <= key < to} that has a version, or null. A null {@code to} is unbounded. */
    byte @Nullable [] findFirstKey(long tableId, byte[] from, byte @Nullable [] to) {
        if (to != null && Arrays.compareUnsigned(from, to) >= 0) {
            return null;
        }
        List<Map.Entry<byte[], byte[]>> entries = pendingEntries.scan(
                encodeVersionKey(tableId, from, 0),
                to == null ? Scans.getPrefixEnd(encodePrefix(tableId, VERSION_KEY)) : encodeVersionKey(tableId, to, 0),
                1,
                0);
        return entries.isEmpty() ? null : decodeRowKey(entries.get(0).getKey());
    }

    /** Deletes one version that ends by {@code timeMs}, and returns whether there was one. No call is in progress. */
    boolean purgeVersion(long timeMs) {
        byte[] key = index.peekKey();
        if (key == null || ByteBuffer.wrap(key).getLong(PREFIX_BYTES) > timeMs) {
            return false;
        }
        index.delete(key);
        store.delete(Arrays.copyOfRange(key, PREFIX_BYTES + Long.BYTES, key.length));
        return true;
    }

    private static byte[] encodePrefix(long tableId, byte kind) {
        return ByteBuffer.allocate(PREFIX_BYTES)
                .putLong(tableId)
                .put((byte) 0)
                .put(kind)
                .array();
    }

    /** A 1 follows each 0 of {@code key}, and two zeros end it, so that the result sorts by key and then by time. */
    private static byte[] encodeVersionKey(long tableId, byte[] key, long timeMs) {
        ByteArrayOutputStream encoded = new ByteArrayOutputStream();
        encoded.writeBytes(encodePrefix(tableId, VERSION_KEY));
        for (byte keyByte : key) {
            encoded.write(keyByte);
            if (keyByte == 0) {
                encoded.write(1);
            }
        }
        encoded.writeBytes(ByteBuffer.allocate(Short.BYTES + Long.BYTES)
                .putLong(Short.BYTES, timeMs)
                .array());
        return encoded.toByteArray();
    }

    private static byte[] decodeRowKey(byte[] versionKey) {
        ByteArrayOutputStream key = new ByteArrayOutputStream();
        int endIndex = versionKey.length - Short.BYTES - Long.BYTES;
        for (int offset = PREFIX_BYTES; offset < endIndex; offset += versionKey[offset] == 0 ? 2 : 1) {
            key.write(versionKey[offset]);
        }
        return key.toByteArray();
    }

    private static byte[] encodeValue(byte @Nullable [] value) {
        return value == null
                ? NO_VALUE
                : ByteBuffer.allocate(1 + value.length).put((byte) 1).put(value).array();
    }
}
