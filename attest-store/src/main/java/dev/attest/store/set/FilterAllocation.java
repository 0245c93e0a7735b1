package dev.attest.store.set;

import dev.attest.store.table.MemoryAccount;
import java.util.Arrays;
import java.util.List;

/**
 * Divides one set's share of the filter memory among its runs. A false positive costs one read in any run, but a word per
 * line costs less memory in a small run, so small runs keep more words (journal/large-state.md).
 */
final class FilterAllocation {
    /** Filters grow only with this much to spare, so that a small change of demand does not reload them. */
    private static final double GROWTH_MARGIN = 1.03;

    private final MemoryAccount memory;
    private List<Run> runs = List.of();
    private int[] wordCounts = {};
    private long demandBytes;
    private long allocatedBytes;
    /** The memory that allows one more word in some run. */
    private double nextBytes = Double.POSITIVE_INFINITY;

    FilterAllocation(MemoryAccount memory) {
        this.memory = memory;
    }

    void setRuns(List<Run> newRuns) {
        runs = newRuns;
        long newDemandBytes = 0;
        for (Run run : runs) {
            newDemandBytes += BloomFilter.WORDS_PER_LINE * getBytesPerWord(run);
        }
        memory.addElasticDemand(newDemandBytes - demandBytes);
        demandBytes = newDemandBytes;
        allocateWords(memory.getElasticShare() * demandBytes);
        truncateFilters();
    }

    /** Follows a change of the set's share, and shrinks the filters that exceed their allocation. */
    void update() {
        double limitBytes = memory.getElasticShare() * demandBytes;
        if (limitBytes < allocatedBytes || limitBytes >= nextBytes) {
            allocateWords(limitBytes);
        }
        truncateFilters();
    }

    /** Returns the number of words per line that the filter of {@code run} may have in memory. */
    int getWordCount(Run run) {
        return allocatedBytes == demandBytes ? BloomFilter.WORDS_PER_LINE : wordCounts[runs.indexOf(run)];
    }

    private void allocateWords(double limitBytes) {
        wordCounts = new int[runs.size()];
        allocatedBytes = limitBytes >= demandBytes * GROWTH_MARGIN ? demandBytes : 0;
        nextBytes = Double.POSITIVE_INFINITY;
        // The memory that the next word of each run takes for each read that it saves.
        double[] costs = new double[runs.size()];
        Arrays.setAll(costs, index -> getBytesPerWord(runs.get(index)));
        while (allocatedBytes < demandBytes) {
            int cheapest = 0;
            for (int index = 1; index < costs.length; index++) {
                cheapest = costs[index] < costs[cheapest] ? index : cheapest;
            }
            Run run = runs.get(cheapest);
            long byteCount = allocatedBytes + getBytesPerWord(run);
            int loadedCount = run.getFilterWordCount();
            boolean needsReload = loadedCount > 0 && wordCounts[cheapest] >= loadedCount;
            if (byteCount * (needsReload ? GROWTH_MARGIN : 1) > limitBytes) {
                nextBytes = byteCount * GROWTH_MARGIN;
                return;
            }
            allocatedBytes = byteCount;
            boolean isWhole = ++wordCounts[cheapest] == BloomFilter.WORDS_PER_LINE;
            costs[cheapest] =
                    isWhole ? Double.POSITIVE_INFINITY : costs[cheapest] / BloomFilter.FALSE_POSITIVE_RATE_PER_WORD;
        }
    }

    private void truncateFilters() {
        for (Run run : runs) {
            run.truncateFilter(getWordCount(run));
        }
    }

    private static long getBytesPerWord(Run run) {
        return (long) Long.BYTES * run.getLayout().filterLineCount();
    }
}
