package dev.attest.bench.jobs;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** The count and the hash of a multiset of results. */
final class ResultDigest {
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private long count;
    private long hashSum;

    void addResult(String key, String value) {
        count++;
        hashSum += HASHER.hashLongLongToLong(HASHER.hashCharsToLong(key), HASHER.hashCharsToLong(value));
    }

    long getCount() {
        return count;
    }

    void requireEqual(ResultDigest expected) {
        if (count != expected.count || hashSum != expected.hashSum) {
            throw new IllegalStateException("the job has %d results with hash %016x; expected %d with hash %016x"
                    .formatted(count, hashSum, expected.count, expected.hashSum));
        }
    }
}
