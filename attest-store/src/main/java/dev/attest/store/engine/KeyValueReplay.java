package dev.attest.store.engine;

import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import dev.attest.store.KeyValueReader;
import dev.attest.store.RebuildStart;
import dev.attest.store.StateReader;
import dev.attest.store.StoreDefinition;
import dev.attest.store.WindowedSetReader;
import dev.attest.store.commit.EncodedCommitRecord;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.LocalFileSystem;
import dev.attest.store.kv.KeyValueTable;
import dev.attest.store.set.WindowedSetFactory;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Replays only the key-value stores of a changelog partition, on the heap, for tools that have no state directory.
 * Windowed sets read as empty.
 */
public final class KeyValueReplay implements StateReader {
    private TaskState state = createState();

    /** Returns an offset from which a replay up to {@code lastCommit} or later yields all key-value entries. */
    public static long findStartOffset(CommitRecord lastCommit) {
        CommitHeader header = lastCommit.getHeader();
        long sweepOffset = RebuildPlan.fromCommit(lastCommit).sweepStarts().values().stream()
                .mapToLong(RebuildStart::offset)
                .min()
                .orElse(0);
        return Math.max(sweepOffset, header.rebuildStart().offset());
    }

    /** Returns the value that {@code commit} itself writes under {@code key}, or null. */
    public static byte @Nullable [] findWrittenValue(CommittedRecord commit, String storeName, byte[] key) {
        KeyValueReplay replay = new KeyValueReplay();
        replay.apply(commit);
        return replay.state.getKeyValueStore(storeName).get(key);
    }

    /** Returns the digest of the key-value store {@code storeName} after {@code commit}, if that commit states it. */
    public static OptionalLong findDigest(CommittedRecord commit, String storeName) {
        EncodedCommitRecord record = (EncodedCommitRecord) commit.record();
        return record.getSections().stream()
                .filter(section ->
                        !record.isContinued() && section.definition().name().equals(storeName))
                .mapToLong(section ->
                        KeyValueTable.readSummary(section.openReader()).digest())
                .findFirst();
    }

    /** Returns whether {@code commit} itself adds {@code member} of {@code key} to a windowed set. */
    public static boolean hasWrittenPair(CommittedRecord commit, byte[] key, byte[] member) {
        EncodedCommitRecord record = (EncodedCommitRecord) commit.record();
        return record.getSections().stream()
                .filter(section -> section.definition().kind() != StoreDefinition.Kind.KEY_VALUE)
                .anyMatch(section -> WindowedSetFactory.hasPair(
                        section.openReader(), record.getHeader().getVersion(), key, member));
    }

    /** Applies the child of the last applied commit; the first call accepts any commit. */
    public void apply(CommittedRecord committed) {
        EncodedCommitRecord record = (EncodedCommitRecord) committed.record();
        state.requireChild(record.getHeader());
        if (record.isReset()) {
            state = createState();
        }
        state.apply(record, committed.offset(), /* isKeyValueOnly= */ true, null);
    }

    public @Nullable CommitPoint getLastCommit() {
        return state.getLastCommit();
    }

    /** @throws CorruptionException unless the replayed entries match the digest of the last applied commit */
    @Override
    public KeyValueReader getKeyValueStore(String name) {
        state.getStores().forEach(store -> ((KeyValueTable) store.table()).verifyRebuild());
        return state.getKeyValueStore(name);
    }

    @Override
    public WindowedSetReader getWindowedSet(String name) {
        return state.getWindowedSet(name);
    }

    private static TaskState createState() {
        return new TaskState(TableFactories.createForTool(new LocalFileSystem()));
    }
}
