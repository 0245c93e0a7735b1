package dev.attest.faults.simulation;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Computes the results of one step of {@link JobFeatures} from all input. */
interface StepModel {
    /** Returns the values of one key's results by their times. Its events have the ascending {@code timestampsMs}. */
    SortedMap<Long, String> computeResults(List<Long> timestampsMs);

    default String getKey(String account) {
        return account;
    }

    /** Returns how far before its time a result can depend on input. */
    default long getLookbackMs() {
        return 0;
    }

    private static void incrementCount(Map<Long, String> results, long timeMs) {
        results.merge(timeMs, "1", (count, one) -> Long.toString(Long.parseLong(count) + 1));
    }

    /** A running count. */
    record Totals() implements StepModel {
        @Override
        public SortedMap<Long, String> computeResults(List<Long> timestampsMs) {
            SortedMap<Long, String> results = new TreeMap<>();
            timestampsMs.forEach(timeMs -> results.put(timeMs, Integer.toString(results.size() + 1)));
            return results;
        }
    }

    /** One result with {@code value} for each event. */
    record Constant(String value) implements StepModel {
        @Override
        public SortedMap<Long, String> computeResults(List<Long> timestampsMs) {
            SortedMap<Long, String> results = new TreeMap<>();
            timestampsMs.forEach(timeMs -> results.put(timeMs, value));
            return results;
        }
    }

    /** A count for each tumbling window. */
    record Windows(long sizeMs, boolean isByAccount) implements StepModel {
        @Override
        public SortedMap<Long, String> computeResults(List<Long> timestampsMs) {
            SortedMap<Long, String> results = new TreeMap<>();
            timestampsMs.forEach(timeMs -> incrementCount(results, timeMs / sizeMs * sizeMs));
            return results;
        }

        @Override
        public String getKey(String account) {
            return isByAccount ? account : "all";
        }
    }

    /** A count for each session. */
    record Sessions(long gapMs) implements StepModel {
        @Override
        public SortedMap<Long, String> computeResults(List<Long> timestampsMs) {
            SortedMap<Long, String> results = new TreeMap<>();
            long previousMs = Long.MIN_VALUE;
            for (long timeMs : timestampsMs) {
                incrementCount(results, timeMs - gapMs > previousMs ? timeMs : results.lastKey());
                previousMs = timeMs;
            }
            return results;
        }

        @Override
        public long getLookbackMs() {
            return gapMs + 1;
        }
    }
}
