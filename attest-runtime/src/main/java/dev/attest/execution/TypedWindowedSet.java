package dev.attest.execution;

import dev.attest.api.ByteSlice;
import dev.attest.api.WindowedSet;

/** A {@link WindowedSet} over serialized pairs. */
final class TypedWindowedSet<K, M> implements WindowedSet<K, M> {
    private final PendingMembers pairs;
    private final StoreCodec<K> keys;
    private final StoreCodec<M> members;
    private final long windowSeconds;
    private final TaskTime.StoreTime time;

    TypedWindowedSet(
            PendingMembers pairs,
            StoreCodec<K> keys,
            StoreCodec<M> members,
            long windowSeconds,
            TaskTime.StoreTime time) {
        this.pairs = pairs;
        this.keys = keys;
        this.members = members;
        this.windowSeconds = windowSeconds;
        this.time = time;
    }

    @Override
    public boolean contains(K key, M member) {
        ByteSlice keyBytes = keys.encodeSliceBefore(key, members);
        return containsPair(keyBytes, members.encodeSlice(member), time.getReadTimeMs() / 1000);
    }

    @Override
    public boolean add(K key, M member) {
        return addPair(key, member, Long.MAX_VALUE, time.getReplayBounds().minTimestampMs(), 0);
    }

    @Override
    public boolean add(K key, M member, long timestampMs) {
        return addPair(key, member, timestampMs, 0, time.getReplayBounds().endTimeMs());
    }

    @Override
    public boolean restorePair(K key, M member, long timestampMs) {
        return addPair(key, member, timestampMs, Math.max(timestampMs, 0), Long.MAX_VALUE);
    }

    /** A present pair counts as absent if it expires both by {@code replayEndTimeMs} and before the new one. */
    private boolean addPair(K key, M member, long timestampMs, long minTimestampMs, long replayEndTimeMs) {
        ByteSlice keyBytes = keys.encodeSliceBefore(key, members);
        ByteSlice memberBytes = members.encodeSlice(member);
        time.beginWrite(time.startsOwnTime() && pairs.isUnused());
        long timeSeconds = time.getTimeMs() / 1000;
        long timestampSeconds = Math.max(minTimestampMs, Math.min(timestampMs, time.getTimestampMs())) / 1000;
        long lookupTimeSeconds =
                Math.max(timeSeconds, Math.min(replayEndTimeMs / 1000, timestampSeconds + windowSeconds));
        if (timeSeconds - timestampSeconds > windowSeconds
                || Math.max(timestampMs, 0) / 1000 < pairs.getExpiryFloorSeconds()
                || containsPair(keyBytes, memberBytes, lookupTimeSeconds)) {
            return false;
        }
        pairs.add(keyBytes, memberBytes, timestampSeconds);
        return true;
    }

    @Override
    public void prefetch(K key, M member) {
        pairs.prefetch(keys.encodeSliceBefore(key, members), members.encodeSlice(member));
    }

    private boolean containsPair(ByteSlice key, ByteSlice member, long timeSeconds) {
        return time.hasCorrection()
                ? time.containsPair(pairs, key.toByteArray(), member.toByteArray(), windowSeconds, timeSeconds)
                : pairs.contains(key, member, timeSeconds);
    }
}
