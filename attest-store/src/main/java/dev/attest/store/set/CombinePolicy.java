package dev.attest.store.set;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides when a set writes or deletes its {@link CombinedFilter}. */
final class CombinePolicy {
    /** A restart must load the filters that are not covered, so the file is rewritten once they exceed this fraction. */
    private static final int UNCOVERED_DIVISOR = 16;

    /** A run below this fraction of the set would waste more of each block than it uses. */
    private static final int SMALL_RUN_DIVISOR = 128;

    private CombinePolicy() {}

    /** Returns the runs of the file that should replace {@code current}, or none. */
    static List<Run> selectRuns(List<Run> runs, @Nullable CombinedFilter current) {
        long entryCount = sumEntries(runs.stream());
        List<Run> largest = runs.stream()
                .filter(run -> run.getEntryCount() > entryCount / SMALL_RUN_DIVISOR)
                .sorted(Comparator.comparingLong(run -> -run.getEntryCount()))
                .limit(CombinedFilter.MAX_COLUMN_COUNT)
                .toList();
        long uncoveredCount =
                sumEntries(largest.stream().filter(run -> current == null || current.getColumnMask(run) == 0));
        return largest.size() > 1 && uncoveredCount > entryCount / UNCOVERED_DIVISOR ? largest : List.of();
    }

    /** Returns whether most of {@code current} covers none of {@code runs}. */
    static boolean isObsolete(CombinedFilter current, List<Run> runs) {
        return 2 * sumEntries(runs.stream().filter(run -> current.getColumnMask(run) != 0)) < current.getEntryCount();
    }

    private static long sumEntries(Stream<Run> runs) {
        return runs.mapToLong(Run::getEntryCount).sum();
    }
}
