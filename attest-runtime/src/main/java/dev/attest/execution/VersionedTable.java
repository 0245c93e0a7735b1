package dev.attest.execution;

import dev.attest.api.InputMode;
import dev.attest.execution.RowVersions.Version;
import dev.attest.program.OrderKey;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.ScanPage;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The store of {@code materialize} sources, as of each call's key. Those sources can run any distance ahead of a reader, so the
 * rows that they replace are kept until every reader has passed them, even if a new version has no such source.
 */
final class VersionedTable implements KeyValueBuffer {
    /** The key of the current call, that of the table's latest record, and the lowest of any further reader. */
    record Keys(Supplier<OrderKey> call, Supplier<OrderKey> table, Supplier<OrderKey> minReader) {}

    private final long tableId;
    private final KeyValueBuffer rows;
    private final RowVersions versions;
    private final List<InputRunner<?, ?>> inputs;
    private final Keys keys;

    VersionedTable(
            String storeName, KeyValueBuffer rows, List<InputRunner<?, ?>> inputs, RowVersions versions, Keys keys) {
        tableId = BufferKeys.computeId(storeName);
        this.rows = rows;
        this.versions = versions;
        this.inputs = inputs;
        this.keys = keys;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        Version version = findVersion(key);
        return version == null ? rows.get(key) : version.value();
    }

    @Override
    public ScanPage scanPage(byte[] from, byte @Nullable [] to, int limit, int maxValueBytes) {
        ScanPage page = rows.scanPage(from, to, limit, maxValueBytes);
        if (limit <= 0 || !isCallBehind()) {
            return page;
        }
        TreeMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
        page.entries().forEach(entry -> entries.put(entry.getKey(), entry.getValue()));
        byte[] endKey = page.nextKey() == null ? to : page.nextKey();
        byte[] key = versions.findFirstKey(tableId, from, endKey);
        long byteCount = 0;
        for (int count = 0; key != null && count < limit && byteCount < ScanPage.MAX_BYTES; count++) {
            Version version = versions.findVersion(tableId, key, keys.call().get());
            byte[] value = version == null ? null : version.value();
            if (value != null) {
                entries.put(key, Arrays.copyOf(value, Math.min(value.length, maxValueBytes)));
                byteCount += key.length + value.length;
            } else if (version != null) {
                entries.remove(key);
            }
            key = versions.findFirstKey(tableId, Scans.getSuccessor(key), endKey);
        }
        byte[] nextKey = page.nextKey();
        if (key != null) {
            entries.tailMap(key).clear();
            nextKey = key;
        }
        while (entries.size() > limit) {
            nextKey = entries.pollLastEntry().getKey();
        }
        return new ScanPage(
                entries.entrySet().stream()
                        .map(entry -> Map.entry(entry.getKey(), entry.getValue()))
                        .toList(),
                nextKey);
    }

    @Override
    public void prefetch(byte[] key) {
        rows.prefetch(key);
    }

    @Override
    public long estimateEntryCount() {
        return rows.estimateEntryCount();
    }

    @Override
    public void put(byte[] key, byte[] value) {
        writeRow(key, value);
    }

    @Override
    public void delete(byte[] key) {
        writeRow(key, null);
    }

    /** A write of another processor goes to the version that it reads, so that a later record of the table replaces it. */
    private void writeRow(byte[] key, byte @Nullable [] value) {
        InputRunner<?, ?> input = findCallingInput();
        Version version = input == null ? findVersion(key) : null;
        if (version != null) {
            versions.replaceVersion(tableId, key, new Version(version.endKey(), value));
            return;
        }
        // The rows of a priority input are visible whatever their timestamps are.
        if (input != null
                && input.getMode() != InputMode.PRIORITY
                && keys.minReader().get().isBefore(keys.call().get())) {
            versions.addVersion(tableId, key, new Version(keys.call().get(), rows.get(key)));
        }
        if (value == null) {
            rows.delete(key);
        } else {
            rows.put(key, value);
        }
    }

    private @Nullable InputRunner<?, ?> findCallingInput() {
        for (InputRunner<?, ?> input : inputs) {
            if (input.findCurrentRecord() != null) {
                return input;
            }
        }
        return null;
    }

    private @Nullable Version findVersion(byte[] key) {
        return isCallBehind() ? versions.findVersion(tableId, key, keys.call().get()) : null;
    }

    /** Returns whether a record that follows the current call has written the row {@code key}. */
    boolean hasLaterRecord(byte[] key) {
        return findVersion(key) != null;
    }

    long getCallTimeMs() {
        return keys.call().get().time().ms();
    }

    /** Returns whether a record of the table that follows the current call has run. */
    boolean isCallBehind() {
        return keys.call().get().isBefore(keys.table().get());
    }
}
