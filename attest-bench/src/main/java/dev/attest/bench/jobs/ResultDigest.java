package dev.attest.bench.jobs;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** The count and the hash of a multiset of results. */
public final class ResultDigest {
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private long count;
    private long hashSum;

    public void addResult(String key, String value) {
        count++;
        hashSum += hashResult(key, value);
    }

    public void removeResult(String key, String value) {
        count--;
        hashSum -= hashResult(key, value);
    }

    private static long hashResult(String key, String value) {
        return HASHER.hashLongLongToLong(HASHER.hashCharsToLong(key), HASHER.hashCharsToLong(value));
    }

    public boolean matches(ResultDigest other) {
        return count == other.count && hashSum == other.hashSum;
    }

    long getCount() {
        return count;
    }

    public void requireEqual(ResultDigest expected) {
        if (!matches(expected)) {
            throw new IllegalStateException("the job has %d results with hash %016x; expected %d with hash %016x"
                    .formatted(count, hashSum, expected.count, expected.hashSum));
        }
    }
}
