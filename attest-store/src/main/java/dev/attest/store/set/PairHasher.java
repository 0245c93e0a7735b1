package dev.attest.store.set;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.store.io.Bytes;

/**
 * The hash of a pair, which orders runs and addresses filters, and the digest term of an entry. Both are part of the
 * stored formats.
 *
 * @param mask all ones in production; tests clear bits to force collisions
 */
record PairHasher(long mask) {
    static final PairHasher FULL = new PairHasher(-1);

    private static final Hasher64 KEY_HASHER = Hashing.xxh3_64(1);
    private static final Hasher64 MEMBER_HASHER = Hashing.xxh3_64();
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    long hashKey(byte[] array, int offset, int length) {
        return KEY_HASHER.hashBytesToLong(array, offset, length) & mask;
    }

    long hashPair(long keyHash, int shape, byte[] array, int offset) {
        // Both calls give the same result for 16 bytes; the first is small enough to be inlined.
        long memberHash = Members.getLength(shape) == Members.UUID_BYTES
                ? MEMBER_HASHER.hashLongLongToLong(Bytes.getLong(array, offset), Bytes.getLong(array, offset + 8))
                : MEMBER_HASHER.hashBytesToLong(array, offset, Members.getLength(shape));
        return (keyHash + memberHash + Members.getKind(shape) * GOLDEN_RATIO) & mask;
    }

    /** Returns the 31 bits that order a run. */
    static int getPrefix(long hash) {
        return (int) (hash >>> 33);
    }

    /** Returns the term that an entry adds to a digest. It is not linear, so exchanged keys or timestamps change the sum. */
    static long getDigestTerm(long hash, long timestamp) {
        long term = hash + (timestamp + 1) * GOLDEN_RATIO;
        term = (term ^ term >>> 30) * 0xBF58476D1CE4E5B9L;
        term = (term ^ term >>> 27) * 0x94D049BB133111EBL;
        return term ^ term >>> 31;
    }
}
