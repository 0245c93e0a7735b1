package dev.attest.api;

import org.jspecify.annotations.Nullable;

/**
 * Processes one input of one task, on one thread at a time. Its writes to stores and outputs take effect exactly once.
 * The method itself can run again for a record after a crash, and fields do not survive, so keep all state in stores.
 */
@FunctionalInterface
public interface Processor<K, V> {
    /**
     * Processes one record. If it throws, none of the record's writes take effect, and it is retried. If it still
     * fails after five seconds, the task halts or {@linkplain ApplicationBuilder#setDeadLetterTopic dead-letters} it.
     */
    void process(InputRecord<K, V> record) throws Exception;

    /**
     * Called instead of {@link #process} for a record in the {@linkplain StartPosition#withLookback lookback} before the start of the
     * input. It can write the state that later records need, such as seen IDs. A failure is treated as in {@link #process}.
     */
    default void processLookback(InputRecord<K, V> record) throws Exception {}

    /**
     * Like {@link #processLookback}, for the {@linkplain StartPosition#withExtension extension} before the lookback. Its records
     * show which of the lookback's are retries.
     */
    default void processLookbackExtension(InputRecord<K, V> record) throws Exception {}

    /**
     * Sees each record up to a few hundred records before {@link #process} does, to call {@link WindowedSet#prefetch}.
     * It must not write. If it throws, the record is treated as if {@link #process} had thrown.
     */
    default void prefetch(InputRecord<K, V> record) {}

    /**
     * Called instead of {@link #process}, with the serialized record, if an operator removes it or if it is too large to
     * decode, in which case it has no key, value or headers. It can write, for example a result that reports the loss.
     *
     * @return whether it has dealt with the record. If not, an undecodable record fails like any other
     */
    default boolean reject(InputRecord<byte[], byte[]> record, String reason) throws Exception {
        return false;
    }

    /**
     * For an {@link InputMode#PRIORITY} input, returns whether the other inputs must wait for it now. It can read stores,
     * and must not write. After a result of false, it is called again only after the next record of this input or a
     * restart. If it throws, the task halts.
     */
    default boolean hasPriority() {
        return true;
    }

    /**
     * For an {@link InputMode#PRIORITY} input, returns a serialized value that {@link #process} ignores, or null. The task
     * appends it, with a null key and timestamp 0, to prove where the partition ends. With null it asks the leader and
     * the other replicas, which takes two round trips and needs no Write ACL.
     */
    default byte @Nullable [] createBarrier() {
        return null;
    }
}
