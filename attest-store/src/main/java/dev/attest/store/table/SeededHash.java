package dev.attest.store.table;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.security.SecureRandom;

/**
 * A universal hash with a secret seed. Anyone can compute inputs that collide in XXH3, so a hash table in
 * memory switches to this slower hash after an improbably long probe. It affects no result and no stored byte.
 */
public final class SeededHash {
    private static final Hasher64 HASHER = Hashing.polymurHash2_0(0, new SecureRandom().nextLong());

    private SeededHash() {}

    public static long hashBytes(byte[] array, int offset, int length) {
        return HASHER.hashBytesToLong(array, offset, length);
    }

    public static long hashPair(long keyHash, long memberHash) {
        return HASHER.hashLongLongToLong(keyHash, memberHash);
    }
}
