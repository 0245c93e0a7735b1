package dev.attest.execution;

import dev.attest.api.WindowedSet;
import dev.attest.store.WindowedSetBuffer;
import java.util.function.LongSupplier;

/** A {@link WindowedSet} over serialized pairs. */
final class TypedWindowedSet<K, M> implements WindowedSet<K, M> {
    private final WindowedSetBuffer pairs;
    private final StoreCodec<K> keys;
    private final StoreCodec<M> members;
    private final long windowSeconds;
    private final LongSupplier streamTimeMs;

    TypedWindowedSet(
            WindowedSetBuffer pairs,
            StoreCodec<K> keys,
            StoreCodec<M> members,
            long windowSeconds,
            LongSupplier streamTimeMs) {
        this.pairs = pairs;
        this.keys = keys;
        this.members = members;
        this.windowSeconds = windowSeconds;
        this.streamTimeMs = streamTimeMs;
    }

    @Override
    public boolean contains(K key, M member) {
        return pairs.contains(keys.encode(key), members.encode(member), streamTimeMs.getAsLong() / 1000);
    }

    @Override
    public boolean add(K key, M member) {
        return add(key, member, Long.MAX_VALUE);
    }

    @Override
    public boolean add(K key, M member, long stampMs) {
        long streamTimeSeconds = streamTimeMs.getAsLong() / 1000;
        long stampSeconds = Math.min(Math.max(stampMs, 0) / 1000, streamTimeSeconds);
        byte[] keyBytes = keys.encode(key);
        byte[] memberBytes = members.encode(member);
        if (streamTimeSeconds - stampSeconds > windowSeconds
                || pairs.contains(keyBytes, memberBytes, streamTimeSeconds)) {
            return false;
        }
        pairs.add(keyBytes, memberBytes, stampSeconds);
        return true;
    }

    @Override
    public void prefetch(K key, M member) {
        pairs.prefetch(keys.encode(key), members.encode(member));
    }
}
