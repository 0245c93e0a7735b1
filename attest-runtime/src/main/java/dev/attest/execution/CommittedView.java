package dev.attest.execution;

import dev.attest.api.CommittedState;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.ReadOnlyKeyValueStore;
import dev.attest.api.StateLifecycle;
import dev.attest.api.WindowSpec;
import dev.attest.api.WindowedSetSpec;
import dev.attest.program.RecordCounts;
import dev.attest.program.StageOffsets;
import dev.attest.store.CommitPoint;
import dev.attest.store.InputProgress;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.KeyValueReader;
import dev.attest.store.ScanPage;
import dev.attest.store.StateReader;
import dev.attest.store.StoreDefinition;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** {@link CommittedState} over the task store's last commit. */
final class CommittedView implements CommittedState {
    private final StateReader reader;
    private final long sequence;
    private final InputProgress progress;
    private final TypedStores stores;
    private final TaskTime time;
    private final AccessScope access;

    CommittedView(
            String applicationId,
            List<StateLifecycle.Migration> declared,
            List<StoreDefinition> definitions,
            StateReader reader,
            @Nullable CommitPoint commit,
            AccessScope access) {
        this.access = access;
        this.reader = reader;
        sequence = commit == null ? 0 : commit.header().sequence();
        progress = commit == null ? InputProgress.INITIAL : commit.header().progress();
        time = TaskTime.readCommitted(progress);
        // A store that the state lacks is empty.
        var migrations = new StoreMigrations(
                applicationId,
                declared,
                progress,
                name -> new ReadOnlyEntries(reader.getKeyValueStore(name)),
                name -> true,
                (migration, storeTimeMs) -> storeTimeMs);
        stores = new TypedStores(
                applicationId, definitions, migrations::getStore, migrations::getClosedEndMs, time, access);
    }

    @Override
    public long getCommitSequence() {
        access.checkAccess();
        return sequence;
    }

    @Override
    public SortedMap<String, Long> getInputOffsets() {
        access.checkAccess();
        SortedMap<String, Long> offsets = new TreeMap<>();
        progress.positions()
                .keySet()
                .forEach(topic -> offsets.put(topic, StageOffsets.getProcessedOffset(progress, topic)));
        return offsets;
    }

    @Override
    public long getStreamTimeMs() {
        access.checkAccess();
        return progress.streamTimeMs();
    }

    @Override
    public long getLateRecordCount() {
        access.checkAccess();
        return RecordCounts.fromProgress(progress).lateCount();
    }

    @Override
    public <K, V> ReadOnlyKeyValueStore<K, V> getKeyValueStore(KeyValueSpec<K, V> spec) {
        access.checkAccess();
        return stores.openKeyValueStore(spec);
    }

    @Override
    public <K, M> boolean containsMember(WindowedSetSpec<K, M> spec, K key, M member) {
        access.checkAccess();
        StoreDefinition definition = stores.getDefinition(spec.name(), StoreDefinition.Kind.WINDOWED_SET);
        TaskTime.StoreTime storeTime = time.getStoreTime(spec.name());
        return storeTime.containsPair(
                reader.getWindowedSet(definition.name()),
                stores.bind(spec, spec.keySerde()).encode(key),
                stores.bind(spec, spec.memberSerde()).encode(member),
                definition.windowSeconds(),
                storeTime.getTimeMs() / 1000);
    }

    @Override
    public <K, V> @Nullable V getWindowValue(WindowSpec<K, V> spec, K key, long startMs) {
        access.checkAccess();
        return stores.openWindowStore(spec, TypedWindowStore.LateListener.NONE).get(key, startMs);
    }

    private record ReadOnlyEntries(KeyValueReader entries) implements KeyValueBuffer {
        @Override
        public byte @Nullable [] get(byte[] key) {
            return entries.get(key);
        }

        @Override
        public ScanPage scanPage(byte[] from, byte @Nullable [] to, int limit, int maxValueBytes) {
            return entries.scanPage(from, to, limit, maxValueBytes);
        }

        @Override
        public void put(byte[] key, byte[] value) {
            delete(key);
        }

        @Override
        public void delete(byte[] key) {
            throw new UnsupportedOperationException("committed state is read-only");
        }
    }
}
