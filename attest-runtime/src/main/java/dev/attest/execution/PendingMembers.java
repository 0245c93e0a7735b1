package dev.attest.execution;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.api.ByteSlice;
import dev.attest.store.WindowedSetBuffer;
import dev.attest.store.WindowedSetReader;
import dev.attest.store.io.ByteWriter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A windowed set with the additions of the current {@link RecordTransaction} on top. It keeps no array that is passed in. */
final class PendingMembers extends RecordTransaction.Participant implements WindowedSetReader {
    private static final int NONE = -1;

    private final WindowedSetBuffer store;
    private final RecordTransaction transaction;
    private final long windowSeconds;

    // Most calls add one pair, which stays out of the map: at most one of onlyPair and timestamps is in use.
    private final ByteWriter onlyPair = new ByteWriter(0);
    private int onlyKeyLength = NONE;
    private long onlyTimestampSeconds;
    private @Nullable Map<Pair, Long> timestamps;

    PendingMembers(WindowedSetBuffer store, RecordTransaction transaction, long windowSeconds) {
        this.windowSeconds = windowSeconds;
        this.store = store;
        this.transaction = transaction;
    }

    /** See {@link WindowedSetBuffer#getExpiryFloorSeconds}. */
    long getExpiryFloorSeconds() {
        return store.getExpiryFloorSeconds();
    }

    /** See {@link WindowedSetBuffer#isUnused}. */
    boolean isUnused() {
        return !hasAdditions() && store.isUnused();
    }

    @Override
    public boolean contains(byte[] key, byte[] member, long streamTimeSeconds) {
        return contains(ByteSlice.wrap(key), ByteSlice.wrap(member), streamTimeSeconds);
    }

    boolean contains(ByteSlice key, ByteSlice member, long streamTimeSeconds) {
        checkSize(key, member);
        if (hasAdditions()) {
            Long pending = moveOnlyPairToMap().get(new Pair(key.toByteArray(), member.toByteArray()));
            if (pending != null && streamTimeSeconds - pending <= windowSeconds) {
                return true;
            }
        }
        try {
            return store.contains(
                    key.getArray(),
                    key.getStart(),
                    key.getLength(),
                    member.getArray(),
                    member.getStart(),
                    member.getLength(),
                    streamTimeSeconds);
        } catch (RuntimeException e) {
            throw transaction.recordStoreFailure(e);
        } catch (VirtualMachineError e) {
            transaction.storeInterruption = e;
            throw e;
        }
    }

    void prefetch(ByteSlice key, ByteSlice member) {
        checkSize(key, member);
        try {
            store.prefetch(
                    key.getArray(),
                    key.getStart(),
                    key.getLength(),
                    member.getArray(),
                    member.getStart(),
                    member.getLength());
        } catch (RuntimeException e) {
            throw transaction.recordStoreFailure(e);
        } catch (VirtualMachineError e) {
            transaction.storeInterruption = e;
            throw e;
        }
    }

    /** A pair is added again only with a later timestamp. */
    void add(ByteSlice key, ByteSlice member, long timestampSeconds) {
        if (timestampSeconds > MAX_TIMESTAMP_SECONDS) {
            throw new IllegalArgumentException("the timestamp of a windowed set's pair is " + timestampSeconds
                    + " s; the limit is " + MAX_TIMESTAMP_SECONDS + " s. Pass it in milliseconds");
        }
        transaction.countWrite((long) key.getLength() + member.getLength());
        if (hasAdditions()) {
            moveOnlyPairToMap().put(new Pair(key.toByteArray(), member.toByteArray()), timestampSeconds);
            return;
        }
        transaction.enlist(this);
        onlyPair.truncate(0);
        onlyPair.writeBytes(key.getArray(), key.getStart(), key.getLength());
        onlyPair.writeBytes(member.getArray(), member.getStart(), member.getLength());
        onlyTimestampSeconds = timestampSeconds;
        onlyKeyLength = key.getLength();
    }

    @Override
    void applyWrites() {
        if (timestamps != null) {
            timestamps.forEach((pair, timestampSeconds) -> store.add(pair.key, pair.member, timestampSeconds));
        } else if (onlyKeyLength != NONE) {
            byte[] pair = onlyPair.getArray();
            store.add(
                    pair,
                    0,
                    onlyKeyLength,
                    pair,
                    onlyKeyLength,
                    onlyPair.getLength() - onlyKeyLength,
                    onlyTimestampSeconds);
        }
        discardWrites();
    }

    @Override
    void discardWrites() {
        onlyKeyLength = NONE;
        timestamps = null;
    }

    private boolean hasAdditions() {
        return onlyKeyLength != NONE || timestamps != null;
    }

    private Map<Pair, Long> moveOnlyPairToMap() {
        if (timestamps == null) {
            Map<Pair, Long> moved = new LinkedHashMap<>();
            moved.put(
                    new Pair(
                            Arrays.copyOf(onlyPair.getArray(), onlyKeyLength),
                            Arrays.copyOfRange(onlyPair.getArray(), onlyKeyLength, onlyPair.getLength())),
                    onlyTimestampSeconds);
            timestamps = moved;
            onlyKeyLength = NONE;
        }
        return timestamps;
    }

    /** An oversized pair is a bad record, not a failure of the store. Every addition follows a lookup of its pair. */
    private static void checkSize(ByteSlice key, ByteSlice member) {
        long pairBytes = (long) key.getLength() + member.getLength();
        if (pairBytes > MAX_PAIR_BYTES) {
            throw new IllegalArgumentException("the key and the member of a windowed set have " + pairBytes
                    + " bytes; the limit is " + MAX_PAIR_BYTES);
        }
    }

    @SuppressWarnings("ArrayRecordComponent") // It compares the contents.
    private record Pair(byte[] key, byte[] member) {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Pair that && Arrays.equals(member, that.member) && Arrays.equals(key, that.key);
        }

        @Override
        public int hashCode() {
            return 31 * Hashing.xxh3_64().hashBytesToInt(key)
                    + Hashing.xxh3_64().hashBytesToInt(member);
        }
    }
}
