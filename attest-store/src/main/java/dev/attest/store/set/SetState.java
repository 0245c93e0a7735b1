package dev.attest.store.set;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.store.FormatVersion;
import dev.attest.store.WindowedSetReader;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a commit states about a windowed set besides its new entries.
 *
 * @param inserted all entries since the first commit, whether or not they have expired
 * @param expiryFloor the lowest timestamp that is live; it never decreases, so a longer window revives nothing
 * @param buckets null in format version 1
 * @param hasDigests whether the commit's state digest covers the buckets; false until entries of version 1 are migrated
 */
record SetState(
        DigestSummary inserted,
        long expiryFloor,
        long windowSeconds,
        @Nullable BucketLayout buckets,
        boolean hasDigests) {
    /** The highest timestamp: 46 bits. */
    static final long MAX_TIMESTAMP = WindowedSetReader.MAX_TIMESTAMP_SECONDS;

    /** The result of a lookup that finds nothing. It is below every expiry floor. */
    static final long NO_TIMESTAMP = -1;

    static final SetState EMPTY = new SetState(DigestSummary.ZERO, 0, 0, null, false);

    SetState {
        if (expiryFloor < 0 || windowSeconds < 0) {
            throw new CorruptionException(
                    "expiryFloor " + expiryFloor + " and windowSeconds " + windowSeconds + " must not be negative");
        }
    }

    /** Reads all fields but the window. */
    static SetState readFrom(ByteReader input, long windowSeconds, FormatVersion version) {
        DigestSummary inserted = DigestSummary.readFrom(input);
        long expiryFloor = input.readVarLong();
        int code = version == FormatVersion.V1 ? 0 : input.readVarIntAtMost(2 * BucketLayout.MAX_CODE + 3);
        BucketLayout buckets =
                code < 2 ? null : BucketLayout.readFrom(input, code / 2 - 1, expiryFloor - input.readVarLong());
        return new SetState(inserted, expiryFloor, windowSeconds, buckets, buckets != null && code % 2 == 1);
    }

    void writeTo(ByteWriter output, FormatVersion version) {
        inserted.writeTo(output);
        output.writeVarLong(expiryFloor);
        if (version != FormatVersion.V1) {
            output.writeVarLong(encodeBucketFields());
        }
        if (buckets != null) {
            output.writeVarLong(expiryFloor - buckets.floor());
            buckets.writeNarrowing(output);
        }
    }

    private int encodeBucketFields() {
        return buckets == null ? 0 : 2 * (buckets.getCode() + 1) + (hasDigests ? 1 : 0);
    }

    /** Returns the set's term of the state digest. {@code retained} combines the buckets, if the digest covers them. */
    long computeDigest(Supplier<DigestSummary> retained) {
        DigestSummary covered = hasDigests ? retained.get() : DigestSummary.ZERO;
        Hasher64 hasher = Hashing.xxh3_64();
        long digest = hasher.hashLongLongLongToLong(
                hasher.hashLongLongLongToLong(inserted.count(), inserted.digest(), expiryFloor),
                hasher.hashLongLongLongToLong(windowSeconds, getRetentionFloor(), encodeBucketFields()),
                hasher.hashLongLongToLong(covered.count(), covered.digest()));
        if (buckets == null || !buckets.isNarrowed()) {
            return digest;
        }
        BucketLayout.Narrowing narrowing = buckets.narrowing();
        return digest + hasher.hashLongLongLongToLong(narrowing.count(), narrowing.widthBits(), narrowing.end());
    }

    SetState withWindowSeconds(long value) {
        return new SetState(inserted, expiryFloor, value, buckets, hasDigests);
    }

    /** Returns {@code buckets}, or the layout from which a state of version 1 continues. */
    BucketLayout getOrCreateBuckets() {
        return buckets != null ? buckets : new BucketLayout(0, expiryFloor).advanceTo(expiryFloor, windowSeconds);
    }

    /** Returns the lowest timestamp that every copy and the changelog retain. */
    long getRetentionFloor() {
        return buckets == null ? expiryFloor : buckets.floor();
    }

    /** Returns the lowest timestamp that is live at {@code streamTimeSeconds} under {@code window} seconds. */
    long getMinLiveTimestamp(long streamTimeSeconds, long window) {
        return Math.max(expiryFloor, Math.max(0, streamTimeSeconds) - window);
    }

    static long requireTimestamp(long timestamp) {
        if (timestamp < 0 || timestamp > MAX_TIMESTAMP) {
            throw new CorruptionException("timestamp " + timestamp + " is outside 0 to " + MAX_TIMESTAMP);
        }
        return timestamp;
    }
}
