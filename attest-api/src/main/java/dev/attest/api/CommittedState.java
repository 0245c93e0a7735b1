package dev.attest.api;

import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** One task's state as of one commit. It and its scans are valid only inside the function that receives it. */
public interface CommittedState {
    /** Returns the commit's sequence number, which increases with each commit of the task. */
    long getCommitSequence();

    /**
     * Returns, by topic name, the offset of the first input record that the state does not reflect. An ordered repartition
     * stage is not processed by offset: the state reflects all records below its offset, and can reflect further ones.
     */
    SortedMap<String, Long> getInputOffsets();

    /** Returns the stream time of the commit, by which entries are expired. The stores of a repartition stage can be behind it. */
    long getStreamTimeMs();

    /** Returns the number of the task's {@linkplain LateRecord late records} so far. */
    long getLateRecordCount();

    /** Returns the committed entries of a key-value store. */
    <K, V> ReadOnlyKeyValueStore<K, V> getKeyValueStore(KeyValueSpec<K, V> spec);

    /** Returns whether the windowed set has the pair. */
    <K, M> boolean containsMember(WindowedSetSpec<K, M> spec, K key, M member);

    /** Returns the value so far of the open window that starts at {@code startMs}, or null. */
    <K, V> @Nullable V getWindowValue(WindowSpec<K, V> spec, K key, long startMs);
}
