package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.EventTimeSpec;
import dev.attest.api.KeyValueSpec;
import dev.attest.program.LogicalTime;
import dev.attest.program.OrderKey;
import dev.attest.store.InputProgress;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.ScanPage;
import dev.attest.store.StoreDefinition;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the replaced rows of the stores that {@link dev.attest.api.ApplicationBuilder#retainRows} names, for calls that read them as of an
 * earlier time ({@code journal/row-of-a-timestamp.md}). A write counts from its record's time on, also in place of earlier writes with later times.
 */
final class RowHistory {
    static final StoreDefinition STORE = new StoreDefinition("#row-history", StoreDefinition.Kind.KEY_VALUE, 0);

    /** Has the IDs of the tables that can have entries. */
    static final String ATTRIBUTE_NAME = "row-history";

    private static final int PAGE_SIZE = 256;

    private final TaskScope scope;
    private final Set<Long> tableIds = new TreeSet<>();

    /** The tables whose history only an earlier version has kept, until it is deleted. */
    private final Set<Long> formerIds = new TreeSet<>();

    private byte[] nextFormerKey = Scans.FIRST_KEY;
    private final Map<String, Table> tables = new HashMap<>();
    private long maxRetentionMs;
    private @Nullable RowVersions versions;

    /** Must precede every other filter of the stores. */
    RowHistory(Application application, TypedStores stores, TaskScope scope, InputProgress progress) {
        this.scope = scope;
        long maxDelayMs = Math.max(
                application.eventTime().getEffectiveMaxDelay().toMillis(), EventTimeSpec.DEFAULT_MAX_DELAY.toMillis());
        for (KeyValueSpec<?, ?> store : listStores(application)) {
            Duration retention = application.eventTime().rowRetentions().getOrDefault(store.name(), Duration.ZERO);
            Table table = new Table(StoreLayout.getName(store), retention.toMillis() + maxDelayMs);
            maxRetentionMs = Math.max(maxRetentionMs, table.retentionMs);
            tables.put(store.name(), table);
            stores.addFilter(StoreLayout.getName(store), rows -> new RecordingRows(rows, table));
            tableIds.add(table.id);
        }
        Stream.ofNullable(progress.attributes().get(ATTRIBUTE_NAME))
                .flatMap(ids -> Stream.of(ids.split(",", -1)))
                .map(Long::valueOf)
                .filter(id -> !tableIds.contains(id))
                .forEach(formerIds::add);
    }

    /** An erasable store has no history, which would outlast an erasure. */
    static List<KeyValueSpec<?, ?>> listStores(Application application) {
        return application.stores().stream()
                .filter(store -> application.eventTime().rowRetentions().containsKey(store.name()))
                .filter(store -> application.lifecycle().erasures().stream()
                        .noneMatch(erasure -> erasure.store().name().equals(store.name())))
                .<KeyValueSpec<?, ?>>map(store -> (KeyValueSpec<?, ?>) store)
                .toList();
    }

    @Nullable
    Table findTable(KeyValueSpec<?, ?> store) {
        return tables.get(store.name());
    }

    /** Deletes some history that no call from {@code minCallTimeMs} on can read, and returns whether there was any. */
    boolean purgeVersion(long minCallTimeMs) {
        if (!formerIds.isEmpty()) {
            purgeFormerPage();
            return true;
        }
        return minCallTimeMs > maxRetentionMs && getVersions().purgeVersion(createKey(minCallTimeMs - maxRetentionMs));
    }

    /** The table can have become erasable, so this waits for no stream time. */
    private void purgeFormerPage() {
        KeyValueBuffer store = scope.getMigrations().getStore(STORE.name());
        ScanPage page = store.scanPage(nextFormerKey, null, PAGE_SIZE, 0);
        page.entries().stream()
                .map(Map.Entry::getKey)
                .filter(key -> formerIds.contains(RowVersions.decodeTableId(key)))
                .forEach(store::delete);
        byte[] nextKey = page.nextKey();
        if (nextKey == null) {
            formerIds.clear();
        } else {
            nextFormerKey = nextKey;
        }
    }

    void saveAttribute(Map<String, String> attributes) {
        String ids = Stream.concat(tableIds.stream(), formerIds.stream())
                .map(String::valueOf)
                .collect(Collectors.joining(","));
        attributes.compute(ATTRIBUTE_NAME, (name, previous) -> ids.isEmpty() ? null : ids);
    }

    private RowVersions getVersions() {
        if (versions == null) {
            versions = new RowVersions(scope.getMigrations().getStore(STORE.name()), scope.getTransaction());
        }
        return versions;
    }

    private static OrderKey createKey(long timeMs) {
        return new OrderKey(LogicalTime.fromTimestamp(timeMs), 0);
    }

    /** The history of one store. */
    final class Table {
        private final long id;
        private final long retentionMs;
        private final byte[] writeTimeKey;

        private Table(String storeName, long retentionMs) {
            this.retentionMs = retentionMs;
            id = BufferKeys.computeId(storeName);
            writeTimeKey = BufferKeys.encodePrefix(id, BufferKeys.WRITE_TIME);
        }

        /** Returns the row {@code key} as of {@code timestampMs}, or {@code current} if that is beyond the retention, which counts as late. */
        byte @Nullable [] findRow(byte[] key, long timestampMs, byte @Nullable [] current) {
            long callTimeMs = scope.getTime().getVisibleTimeMs();
            if (timestampMs >= callTimeMs || timestampMs < 0 || timestampMs >= readWriteTimeMs()) {
                return current;
            }
            if (timestampMs < callTimeMs - retentionMs) {
                scope.countLateRecord();
                return current;
            }
            RowVersions.Version version = getVersions().findVersion(id, key, createKey(timestampMs));
            return version == null ? current : version.value();
        }

        private long readWriteTimeMs() {
            byte[] value = scope.getEntries(STORE.name()).get(writeTimeKey);
            return value == null ? 0 : ByteBuffer.wrap(value).getLong();
        }

        private void addVersion(byte[] key, byte @Nullable [] replaced) {
            long maxTimeMs = readWriteTimeMs();
            long timeMs = scope.getTime().getRecordTimeMs() < 0
                    ? maxTimeMs
                    : scope.getTime().getRecordTimeMs();
            if (timeMs > maxTimeMs) {
                scope.getEntries(STORE.name())
                        .put(
                                writeTimeKey,
                                ByteBuffer.allocate(Long.BYTES).putLong(timeMs).array());
            }
            OrderKey endKey = createKey(timeMs);
            RowVersions.Version later = timeMs < maxTimeMs ? getVersions().removeVersions(id, key, endKey) : null;
            getVersions()
                    .addVersion(id, key, new RowVersions.Version(endKey, later == null ? replaced : later.value()));
        }
    }

    private record RecordingRows(KeyValueBuffer rows, Table table) implements KeyValueBuffer {
        @Override
        public byte @Nullable [] get(byte[] key) {
            return rows.get(key);
        }

        @Override
        public ScanPage scanPage(byte[] from, byte @Nullable [] to, int limit, int maxValueBytes) {
            return rows.scanPage(from, to, limit, maxValueBytes);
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
            table.addVersion(key, rows.get(key));
            rows.put(key, value);
        }

        @Override
        public void delete(byte[] key) {
            table.addVersion(key, rows.get(key));
            rows.delete(key);
        }
    }
}
