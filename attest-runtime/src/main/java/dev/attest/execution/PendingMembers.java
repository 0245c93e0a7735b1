package dev.attest.execution;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.store.WindowedSetBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A windowed set with the additions of the current {@link RecordTransaction} on top. */
final class PendingMembers extends RecordTransaction.Participant implements WindowedSetBuffer {
    private final WindowedSetBuffer store;
    private final RecordTransaction transaction;
    private final long windowSeconds;
    // Most calls add one pair, which stays out of the map.
    private @Nullable Addition first;
    private @Nullable Map<Addition, Addition> others;

    PendingMembers(WindowedSetBuffer store, RecordTransaction transaction, long windowSeconds) {
        this.windowSeconds = windowSeconds;
        this.store = store;
        this.transaction = transaction;
    }

    @Override
    public Iterator<byte[]> iterateKeys() {
        return store.iterateKeys();
    }

    @Override
    public long getExpiryFloorSeconds() {
        return store.getExpiryFloorSeconds();
    }

    @Override
    public boolean isUnused() {
        return first == null && store.isUnused();
    }

    @Override
    public boolean contains(byte[] key, byte[] member, long streamTimeSeconds) {
        checkSize(key, member);
        if (first != null) {
            Addition probe = new Addition(key, member, 0);
            Addition pending = first.equals(probe) ? first : others == null ? null : others.get(probe);
            if (pending != null && streamTimeSeconds - pending.timestampSeconds <= windowSeconds) {
                return true;
            }
        }
        try {
            return store.contains(key, member, streamTimeSeconds);
        } catch (RuntimeException e) {
            throw transaction.recordStoreFailure(e);
        } catch (VirtualMachineError e) {
            transaction.storeInterruption = e;
            throw e;
        }
    }

    @Override
    public void prefetch(byte[] key, byte[] member) {
        checkSize(key, member);
        try {
            store.prefetch(key, member);
        } catch (RuntimeException e) {
            throw transaction.recordStoreFailure(e);
        } catch (VirtualMachineError e) {
            transaction.storeInterruption = e;
            throw e;
        }
    }

    @Override
    public void add(byte[] key, byte[] member, long timestampSeconds) {
        transaction.countWrite((long) key.length + member.length);
        Addition addition = new Addition(key, member, timestampSeconds);
        if (first == null) {
            transaction.enlist(this);
            first = addition;
            return;
        }
        // A pair is added again only with a later timestamp.
        if (first.equals(addition)) {
            first = addition;
            return;
        }
        if (others == null) {
            others = new LinkedHashMap<>();
        }
        others.put(addition, addition);
    }

    @Override
    public void applyWrites() {
        applyAddition(Objects.requireNonNull(first));
        if (others != null) {
            others.values().forEach(this::applyAddition);
        }
        discardWrites();
    }

    @Override
    public void discardWrites() {
        first = null;
        others = null;
    }

    /** An oversized pair is a bad record, not a failure of the store. Every addition follows a lookup of its pair. */
    private static void checkSize(byte[] key, byte[] member) {
        long pairBytes = (long) key.length + member.length;
        if (pairBytes > MAX_PAIR_BYTES) {
            throw new IllegalArgumentException("the key and the member of a windowed set have " + pairBytes
                    + " bytes; the limit is " + MAX_PAIR_BYTES);
        }
    }

    private void applyAddition(Addition addition) {
        store.add(addition.key, addition.member, addition.timestampSeconds);
    }

    /** Equal to another addition of the same pair, whatever its timestamp. */
    private static final class Addition {
        private final byte[] key;
        private final byte[] member;
        private final long timestampSeconds;

        Addition(byte[] key, byte[] member, long timestampSeconds) {
            this.key = key;
            this.member = member;
            this.timestampSeconds = timestampSeconds;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Addition that && Arrays.equals(member, that.member) && Arrays.equals(key, that.key);
        }

        @Override
        public int hashCode() {
            return 31 * Hashing.xxh3_64().hashBytesToInt(key)
                    + Hashing.xxh3_64().hashBytesToInt(member);
        }
    }
}
