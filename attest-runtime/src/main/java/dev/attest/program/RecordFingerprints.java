package dev.attest.program;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.log.FetchedRecords;
import java.util.Objects;

/** Tells an input record from another that gets its offset after the partition has lost its tail. */
public final class RecordFingerprints {
    /** Matches every record. */
    public static final long UNKNOWN = 0;

    private RecordFingerprints() {}

    /** Returns {@link #UNKNOWN} for an unreadable record, since readers with other limits can read it. */
    public static long computeFingerprint(FetchedRecords records, int index) {
        return records.getDefect() != null
                ? UNKNOWN
                : Hashing.xxh3_64()
                        .hashStream()
                        .putLong(records.getTimestamp(index))
                        .putByteArray(Objects.requireNonNullElse(records.copyKey(index), new byte[0]))
                        .putByteArray(Objects.requireNonNullElse(records.copyValue(index), new byte[0]))
                        .getAsLong();
    }

    public static boolean matchesRecord(long fingerprint, FetchedRecords records, int index) {
        return fingerprint == UNKNOWN
                || records.getDefect() != null
                || fingerprint == computeFingerprint(records, index);
    }
}
