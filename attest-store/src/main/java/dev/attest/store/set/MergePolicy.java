package dev.attest.store.set;

import dev.attest.store.StoreOptions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;

/**
 * Chooses runs to merge. A run belongs to the <em>generation</em>, an eighth of the window, of its highest timestamp. An older
 * generation becomes one run, with one filter, and is deleted when that timestamp expires. The newest generation is merged by
 * size tiers, so the number of runs stays logarithmic however many entries share one stream time.
 *
 * <p>While the filters do not fit the memory, each run adds reads to a lookup, so older generations are merged with each other
 * too (journal/large-state.md).
 *
 * @param maxEntryCount bounds the filter that a merge builds in memory
 */
record MergePolicy(int fanIn, long maxEntryCount) {
    private static final int GENERATIONS_PER_WINDOW = 8;
    private static final int MAX_INPUT_COUNT = 32;
    /** Runs below this size merge across generations, which saves files; those merges drop the expired entries. */
    private static final int SMALL_RUN_ENTRY_COUNT = 4096;
    /** A run of an older generation is rewritten only to absorb at least this fraction of its size. */
    private static final int MAX_SIZE_RATIO = 64;

    /** Below this share of the filter memory, reads for false positives cost more than rewriting every generation. */
    private static final double MIN_FILTER_SHARE = 0.5;
    /** Generations are rewritten only to absorb at least this fraction of their size. */
    private static final int MAX_GENERATION_SIZE_RATIO = 16;

    private static final long MAX_RUN_ENTRY_COUNT = 1 << 28;

    /** {@code growthBytes} is the memory that filters have beyond the budget. */
    static MergePolicy forOptions(StoreOptions options, long growthBytes) {
        return new MergePolicy(
                Math.min(MAX_INPUT_COUNT, options.mergeFanIn()),
                Math.max(
                        2 * SMALL_RUN_ENTRY_COUNT,
                        Math.min(MAX_RUN_ENTRY_COUNT, (options.memoryBudgetBytes() + growthBytes) / 32)));
    }

    /** Bounds one filter in memory, which exists twice while its size changes: twice that of {@code maxEntryCount}. */
    long getMaxFilterBytes() {
        return 2L * BloomFilter.LINE_BYTES * BloomFilter.computeLineCount(maxEntryCount);
    }

    /**
     * Returns the inputs of the merge that is due, or none.
     *
     * @param lastFlushedTimestamp the highest timestamp of the last flush; an import can keep adding to an older generation
     * @param isComplete false during a rebuild, which has no lookups to speed up and so merges as little as possible
     * @param filterShare the memory for the filters of the running tasks, divided by their size
     */
    List<Run> selectRuns(
            List<Run> runs, SetState state, long lastFlushedTimestamp, boolean isComplete, double filterShare) {
        List<Run> inputs = selectWithinGenerations(runs, state.windowSeconds(), lastFlushedTimestamp, isComplete);
        return inputs.isEmpty() && isComplete
                ? selectAcrossGenerations(runs, state, lastFlushedTimestamp, filterShare)
                : inputs;
    }

    private List<Run> selectWithinGenerations(
            List<Run> runs, long windowSeconds, long lastFlushedTimestamp, boolean isComplete) {
        long generationSeconds = getGenerationSeconds(windowSeconds);
        TreeMap<Long, List<Run>> generations = new TreeMap<>();
        List<Run> smallRuns = new ArrayList<>();
        for (Run run : runs.stream()
                .sorted(Comparator.comparingLong(Run::getEntryCount))
                .toList()) {
            generations
                    .computeIfAbsent(run.getLayout().maxTimestamp() / generationSeconds, unused -> new ArrayList<>())
                    .add(run);
            if (run.getEntryCount() < SMALL_RUN_ENTRY_COUNT) {
                smallRuns.add(run);
            }
        }
        int minInputCount = isComplete ? fanIn : MAX_INPUT_COUNT;
        if (smallRuns.size() >= minInputCount) {
            return takeSmallest(smallRuns);
        }
        for (Map.Entry<Long, List<Run>> generation : generations.entrySet()) {
            boolean isGrowing = !isComplete
                    || generation.getKey().equals(generations.lastKey())
                    || generation.getKey() == Math.floorDiv(lastFlushedTimestamp, generationSeconds);
            List<Run> inputs = isGrowing
                    ? selectTier(generation.getValue(), minInputCount)
                    : selectGeneration(generation.getValue());
            if (!inputs.isEmpty() && !(isGrowing && canWaitForGenerationEnd(inputs, generationSeconds))) {
                return inputs;
            }
        }
        return List.of();
    }

    /**
     * Returns consecutive runs of finished generations if {@code filterShare} is low, or one run with many expired
     * entries, or none.
     */
    private List<Run> selectAcrossGenerations(
            List<Run> runs, SetState state, long lastFlushedTimestamp, double filterShare) {
        long generationSeconds = getGenerationSeconds(state.windowSeconds());
        boolean isShort = filterShare < MIN_FILTER_SHARE;
        if (isShort) {
            long maxTimestamp = runs.stream()
                    .mapToLong(run -> run.getLayout().maxTimestamp())
                    .max()
                    .orElse(0);
            List<Run> finished = runs.stream()
                    .filter(run -> {
                        long generation = run.getLayout().maxTimestamp() / generationSeconds;
                        return generation != maxTimestamp / generationSeconds
                                && generation != Math.floorDiv(lastFlushedTimestamp, generationSeconds);
                    })
                    .sorted(Comparator.comparingLong(run -> -run.getLayout().maxTimestamp()))
                    .toList();
            double entryLimit = maxEntryCount / Math.max(filterShare, 1.0 / BloomFilter.WORDS_PER_LINE);
            List<Run> inputs = selectConsecutive(finished, Math.min(MAX_RUN_ENTRY_COUNT, (long) entryLimit));
            if (!inputs.isEmpty()) {
                return inputs;
            }
        }
        long minKeptTimestamp = state.getRetentionFloor() - state.windowSeconds() / (isShort ? 4 : 2);
        return runs.stream()
                .filter(run -> run.getEntryCount() >= SMALL_RUN_ENTRY_COUNT
                        && run.getLayout().minTimestamp() < minKeptTimestamp)
                .limit(1)
                .toList();
    }

    private static List<Run> selectConsecutive(List<Run> runs, long entryLimit) {
        for (int start = 0; start < runs.size(); start++) {
            LongSummaryStatistics sizes = new LongSummaryStatistics();
            int end = start;
            while (end < Math.min(runs.size(), start + MAX_INPUT_COUNT)
                    && sizes.getSum() + runs.get(end).getEntryCount() <= entryLimit) {
                sizes.accept(runs.get(end++).getEntryCount());
            }
            if (end > start && (sizes.getSum() - sizes.getMax()) * MAX_GENERATION_SIZE_RATIO >= sizes.getMax()) {
                return runs.subList(start, end);
            }
        }
        return List.of();
    }

    private static long getGenerationSeconds(long windowSeconds) {
        return windowSeconds / GENERATIONS_PER_WINDOW + 1;
    }

    /**
     * Returns whether the generation ends before the filter probes that merging {@code tier} saves would repay the merge,
     * if the rate stays as it was. Merging an entry costs about as much as four probes.
     */
    private boolean canWaitForGenerationEnd(List<Run> tier, long generationSeconds) {
        LongSummaryStatistics timestamps =
                tier.stream().mapToLong(run -> run.getLayout().maxTimestamp()).summaryStatistics();
        long remainingSeconds = generationSeconds - timestamps.getMax() % generationSeconds;
        return tier.size() < Math.min(MAX_INPUT_COUNT, 3 * fanIn)
                && remainingSeconds < 2 * (timestamps.getMax() - timestamps.getMin());
    }

    /** Returns the smallest group of at least {@code minInputCount} runs whose sizes are similar. */
    private List<Run> selectTier(List<Run> ascending, int minInputCount) {
        for (int start = 0, end = 0; start < ascending.size(); start++) {
            long limit = Math.min(maxEntryCount / 2, ascending.get(start).getEntryCount() * Math.max(2, fanIn * 3 / 4));
            while (end < ascending.size() && ascending.get(end).getEntryCount() <= limit) {
                end++;
            }
            if (end - start >= minInputCount) {
                // Smaller runs cost little to include, and would otherwise remain after the rate has risen.
                return takeSmallest(ascending.subList(0, end));
            }
        }
        return List.of();
    }

    private List<Run> selectGeneration(List<Run> ascending) {
        int end = 0;
        long entryCount = 0;
        for (int index = 0; index < ascending.size(); index++) {
            long size = ascending.get(index).getEntryCount();
            if (entryCount + size > maxEntryCount) {
                break;
            }
            if (size < SMALL_RUN_ENTRY_COUNT || size <= entryCount * MAX_SIZE_RATIO) {
                end = index + 1;
            }
            entryCount += size;
        }
        return takeSmallest(ascending.subList(0, end));
    }

    private List<Run> takeSmallest(List<Run> ascending) {
        int end = 0;
        for (long entryCount = 0; end < Math.min(MAX_INPUT_COUNT, ascending.size()); end++) {
            entryCount += ascending.get(end).getEntryCount();
            if (entryCount > maxEntryCount) {
                break;
            }
        }
        return end < 2 ? List.of() : List.copyOf(ascending.subList(0, end));
    }
}
