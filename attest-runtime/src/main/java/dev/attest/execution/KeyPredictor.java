package dev.attest.execution;

import dev.attest.log.FetchedRecords;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Prefetches for a processor that gives no hints. It samples the store keys of one record per batch. Where two samples in a
 * row are the record's key after the same prefix, it announces that key of the next batch. Changes no result.
 */
final class KeyPredictor {
    private static final int BATCH_SIZE = 32;
    private static final int MAX_PATTERN_COUNT = 8;

    @SuppressWarnings("ArrayRecordComponent")
    private record Pattern(PendingEntries store, byte[] prefix) {}

    private final InputQueue queue;
    private List<Pattern> patterns = new ArrayList<>(0);
    private List<Pattern> previousPatterns = new ArrayList<>(0);
    private int remainingCount;

    KeyPredictor(InputQueue queue) {
        this.queue = queue;
    }

    /** Returns whether the first record of the queue is a sample, which {@link #announceBatch} then follows. */
    boolean beginRecord() {
        if (--remainingCount > 0) {
            return false;
        }
        remainingCount = BATCH_SIZE;
        List<Pattern> reused = previousPatterns;
        previousPatterns = patterns;
        patterns = reused;
        patterns.clear();
        return true;
    }

    void addAccess(PendingEntries store, byte[] key) {
        byte[] recordKey =
                patterns.size() < MAX_PATTERN_COUNT ? queue.getRecords().copyKey(queue.getFirstIndex()) : null;
        int prefixLength = recordKey == null ? -1 : key.length - recordKey.length;
        if (recordKey != null
                && prefixLength >= 0
                && Arrays.equals(key, prefixLength, key.length, recordKey, 0, recordKey.length)) {
            Pattern pattern = new Pattern(store, Arrays.copyOf(key, prefixLength));
            if (!containsPattern(patterns, pattern)) {
                patterns.add(pattern);
            }
        }
    }

    void announceBatch() {
        FetchedRecords records = queue.getRecords();
        int endIndex = Math.min(records.size(), queue.getFirstIndex() + BATCH_SIZE);
        for (Pattern pattern : patterns) {
            if (containsPattern(previousPatterns, pattern)) {
                for (int index = queue.getFirstIndex(); index < endIndex; index++) {
                    byte[] key = records.copyKey(index);
                    if (key != null) {
                        pattern.store()
                                .announceKey(pattern.prefix().length == 0 ? key : concatenate(pattern.prefix(), key));
                    }
                }
            }
        }
    }

    private static boolean containsPattern(List<Pattern> candidates, Pattern pattern) {
        for (Pattern candidate : candidates) {
            if (candidate.store().equals(pattern.store()) && Arrays.equals(candidate.prefix(), pattern.prefix())) {
                return true;
            }
        }
        return false;
    }

    private static byte[] concatenate(byte[] prefix, byte[] suffix) {
        byte[] key = Arrays.copyOf(prefix, prefix.length + suffix.length);
        System.arraycopy(suffix, 0, key, prefix.length, suffix.length);
        return key;
    }
}
