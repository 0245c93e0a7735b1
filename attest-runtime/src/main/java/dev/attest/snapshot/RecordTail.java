package dev.attest.snapshot;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.log.FetchedRecords;
import java.util.List;

/**
 * The last committed records before an offset of one partition. They locate that offset in a mirror, which has other offsets.
 *
 * @param hashes the result of {@link #addTimestamp} for each record, oldest first
 * @param startOffset that of the first record, or 0 if the partition has never had an earlier one
 * @param maxTimestampMs the highest timestamp of the records, or -1
 * @param isExpired whether the partition had deleted the records when the snapshot was taken
 */
public record RecordTail(List<Long> hashes, long startOffset, long endOffset, long maxTimestampMs, boolean isExpired) {
    public static final int MAX_RECORD_COUNT = 1_000;
    public static final long NO_TIMESTAMP = -1;

    /** Hashes the key and the value of a record. */
    public static long hashContent(FetchedRecords records, int index) {
        int keyLength = records.getKeyLength(index);
        int valueLength = records.getValueLength(index);
        return Hashing.xxh3_64()
                .hashLongLongLongToLong(
                        (long) keyLength << Integer.SIZE | Integer.toUnsignedLong(valueLength),
                        Hashing.xxh3_64()
                                .hashBytesToLong(
                                        records.getArray(), records.getKeyStart(index), Math.max(0, keyLength)),
                        Hashing.xxh3_64()
                                .hashBytesToLong(
                                        records.getArray(), records.getValueStart(index), Math.max(0, valueLength)));
    }

    public static long addTimestamp(long contentHash, long timestampMs) {
        return Hashing.xxh3_64().hashLongLongToLong(contentHash, timestampMs);
    }

    /** Returns whether a mirror's record is the one at {@code index}. A mirror gives a record without a timestamp its own time. */
    public boolean matchesRecord(int index, long contentHash, long timestampMs) {
        long expected = hashes.get(index);
        return expected == addTimestamp(contentHash, timestampMs)
                || expected == addTimestamp(contentHash, NO_TIMESTAMP);
    }

    /** Returns whether no record precedes these. */
    public boolean isWholePartition() {
        return startOffset == 0;
    }

    /** Returns {@code earlier} if retention has deleted its records, and nothing but a transaction marker has followed them. */
    RecordTail inheritExpired(RecordTail earlier) {
        return hashes.isEmpty() && !isWholePartition() && earlier.endOffset >= endOffset - 1
                ? new RecordTail(earlier.hashes, earlier.startOffset, endOffset, earlier.maxTimestampMs, true)
                : this;
    }
}
