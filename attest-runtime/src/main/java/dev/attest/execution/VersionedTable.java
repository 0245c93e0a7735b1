package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.KeyValueSpec;
import dev.attest.execution.RowVersions.Version;
import dev.attest.program.ExecutionContext;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.ScanPage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The store of merged {@code materialize} inputs, as of each call's time. Those inputs can run any distance ahead of a higher
 * {@linkplain StreamClocks depth}, so the rows that they replace are kept until every depth has reached their time
 * ({@code journal/store-shared-by-depths.md}).
 */
final class VersionedTable implements KeyValueBuffer {
    private final long tableId;
    private final KeyValueBuffer rows;
    private final RowVersions versions;
    private final List<InputRunner<?, ?>> inputs;
    private final TaskTime time;
    private final int firstInputIndex;

    VersionedTable(String storeName, List<InputRunner<?, ?>> inputs, RowVersions versions, TaskScope scope) {
        tableId = RowVersions.computeTableId(storeName);
        rows = scope.getEntries(storeName);
        this.versions = versions;
        this.inputs = inputs;
        time = scope.getTime();
        firstInputIndex = scope.findInputIndex(inputs.get(0).getTopic());
    }

    /** Versions the store of each merged {@code materialize} input among {@code sources}, and returns the replaced rows. */
    static RowVersions addTables(List<InputRunner<?, ?>> sources, TaskScope scope, ExecutionContext context) {
        RowVersions versions = new RowVersions(
                context.state().getKeyValueStore(StageBuffer.DEFINITION.name()), scope.getTransaction());
        Map<String, List<InputRunner<?, ?>>> inputsByStore = new LinkedHashMap<>();
        for (InputRunner<?, ?> source : sources) {
            KeyValueSpec<?, ?> table = source.getBinding().findMaterializedStore();
            if (table != null && source.getMode() == InputMode.MERGED) {
                scope.getLookups().excludeStore(table.name());
                inputsByStore
                        .computeIfAbsent(StoreLayout.getName(table), name -> new ArrayList<>())
                        .add(source);
            }
        }
        inputsByStore.forEach((name, inputs) ->
                scope.getStores().addVersionedTable(name, new VersionedTable(name, inputs, versions, scope)));
        if (!inputsByStore.isEmpty()) {
            scope.getTime().restoreTieIndex(context.progress());
        }
        return versions;
    }

    static boolean hasMergedTable(Application application) {
        return application.inputs().stream()
                .anyMatch(input -> input.mode() == InputMode.MERGED && input.findMaterializedStore() != null);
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
            Version version = versions.findVersion(tableId, key, getReadTimeMs());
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
            versions.replaceVersion(tableId, key, new Version(version.endTimeMs(), value));
            return;
        }
        if (input != null) {
            retainRow(key, input.getQueue().getFirstTimestampMs());
        }
        if (value == null) {
            rows.delete(key);
        } else {
            rows.put(key, value);
        }
    }

    /** As in a merge, a record follows the table's earlier ones, and only those if its timestamp is invalid. */
    private void retainRow(byte[] key, long timestampMs) {
        long endTimeMs =
                Math.max(versions.getLatestTimeMs(tableId), timestampMs <= time.getStreamTimeMs() ? timestampMs : 0);
        StreamClocks clocks = time.getClocks();
        if (endTimeMs > clocks.getTimeMs(clocks.getMaxDepth())) {
            versions.addVersion(tableId, key, new Version(endTimeMs, rows.get(key)));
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
        return isCallBehind() ? versions.findVersion(tableId, key, getReadTimeMs()) : null;
    }

    private boolean isCallBehind() {
        return versions.getLatestTimeMs(tableId) > getReadTimeMs();
    }

    /** Excludes the rows of the write time if a merge would process them after the current call. */
    private long getReadTimeMs() {
        return time.getWriteTimeMs() - (time.getTieIndex() <= firstInputIndex ? 1 : 0);
    }
}
