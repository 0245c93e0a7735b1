package dev.attest.execution;

import dev.attest.api.ByteSlice;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.StoreSpec;
import dev.attest.api.TimerSpec;
import dev.attest.api.WindowSpec;
import dev.attest.program.EventTimeState;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.StoreDefinition;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.serialization.Serde;

/** Creates the typed views of a task's stores, for user code that processes input or reads committed state. */
final class TypedStores {
    private final String applicationId;
    private final List<StoreDefinition> definitions;
    private final Function<String, KeyValueBuffer> keyValueStores;
    private final Map<String, VersionedTable> versionedTables = new HashMap<>();
    private final Map<String, Function<KeyValueBuffer, KeyValueBuffer>> filters = new HashMap<>();
    private final ToLongFunction<WindowSpec<?, ?>> closedEndsMs;
    private final TaskTime time;
    private final AccessScope access;

    TypedStores(
            String applicationId,
            List<StoreDefinition> definitions,
            Function<String, KeyValueBuffer> keyValueStores,
            ToLongFunction<WindowSpec<?, ?>> closedEndsMs,
            TaskTime time,
            AccessScope access) {
        this.closedEndsMs = closedEndsMs;
        this.applicationId = applicationId;
        this.definitions = definitions;
        this.keyValueStores = keyValueStores;
        this.time = time;
        this.access = access;
    }

    /** Routes all access to the store {@code name} through {@code table}. Must precede every view of that store. */
    void addVersionedTable(String name, VersionedTable table) {
        versionedTables.put(name, table);
    }

    /** Wraps the entries of the store {@code name} for user code. Must precede every view of that store. */
    void addFilter(String name, Function<KeyValueBuffer, KeyValueBuffer> filter) {
        filters.merge(name, filter, Function::andThen);
    }

    @SuppressWarnings("unchecked") // The Serdes prove the types.
    <K, V> TypedKeyValueStore<K, V> openKeyValueStore(KeyValueSpec<K, V> spec) {
        Duration timeToLive = spec.timeToLive();
        if (timeToLive != null) {
            return openExpiringStore(spec, timeToLive);
        }
        if (spec.keySerde().equals(ByteSlice.SERDE) && spec.valueSerde().equals(ByteSlice.SERDE)) {
            return (TypedKeyValueStore<K, V>) new SliceKeyValueStore(
                    getEntries(StoreLayout.getName(spec)), bindKeys(spec, ByteSlice.SERDE), access);
        }
        return new TypedKeyValueStore<>(
                getEntries(StoreLayout.getName(spec)),
                bindKeys(spec, spec.keySerde()),
                bind(spec, spec.valueSerde()),
                access);
    }

    private <K, V> ExpiringKeyValueStore<K, V> openExpiringStore(KeyValueSpec<K, V> spec, Duration timeToLive) {
        return new ExpiringKeyValueStore<>(
                getEntries(StoreLayout.getName(spec)),
                bindKeys(spec, spec.keySerde()),
                bind(spec, spec.valueSerde()),
                timeToLive.toMillis(),
                time.getStoreTime(spec.name()),
                access);
    }

    /** The purge of a {@link VersionedTable} bypasses its versions, because it follows the slowest reader. */
    ExpiryPurge openPurge(KeyValueSpec<?, ?> spec, Duration timeToLive) {
        return new ExpiryPurge(
                keyValueStores.apply(StoreLayout.getName(spec)),
                keyValueStores.apply(StoreLayout.getExpiryIndexName(spec)),
                timeToLive.toMillis());
    }

    <K> TypedTimers<K> openTimers(TimerSpec<K> spec) {
        return new TypedTimers<>(getEntries(StoreLayout.getName(spec)), bindKeys(spec, spec.keySerde()));
    }

    <K, V> TypedWindowStore<K, V> openWindowStore(WindowSpec<K, V> spec, TypedWindowStore.LateListener lateListener) {
        return new TypedWindowStore<>(
                getEntries(StoreLayout.getName(spec)),
                bindKeys(spec, spec.keySerde()),
                bind(spec, spec.valueSerde()),
                spec,
                closedEndsMs.applyAsLong(spec),
                time.getStoreTime(spec.name()),
                lateListener);
    }

    <T> StoreCodec<T> bindKeys(StoreSpec spec, Serde<T> serde) {
        return createCodec(spec, serde, /* hasKeys= */ true);
    }

    <T> StoreCodec<T> bind(StoreSpec spec, Serde<T> serde) {
        return createCodec(spec, serde, /* hasKeys= */ false);
    }

    private <T> StoreCodec<T> createCodec(StoreSpec spec, Serde<T> serde, boolean hasKeys) {
        return new StoreCodec<>(
                applicationId + "-" + spec.name(), EventTimeState.nameStore(spec.name()), serde, hasKeys, access);
    }

    /** Returns the declared definition, or throws {@link IllegalArgumentException}. */
    StoreDefinition getDefinition(String name, StoreDefinition.Kind kind) {
        access.checkAccess();
        for (StoreDefinition definition : definitions) {
            if (definition.name().equals(name) && definition.kind() == kind) {
                return definition;
            }
        }
        throw new IllegalArgumentException("the application does not declare the " + kind + " store " + name);
    }

    private KeyValueBuffer getEntries(String name) {
        KeyValueBuffer table = versionedTables.get(
                getDefinition(name, StoreDefinition.Kind.KEY_VALUE).name());
        return filters.getOrDefault(name, Function.identity())
                .apply(table == null ? keyValueStores.apply(name) : table);
    }
}
