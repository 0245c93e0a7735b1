package dev.attest.store.set;

import dev.attest.store.table.MemoryAccount;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;

/**
 * Divides one set's share of the filter memory among its runs. A false positive costs one read in any run, but a word per
 * line costs less memory in a small run, so small runs keep more words (journal/large-state.md).
 */
final class FilterAllocation {
    /** Filters grow only with this much to spare, so that a small change of demand does not reload them. */
    private static final double GROWTH_MARGIN = 1.03;

    /** Until its runs change, a set ignores a smaller rise of its share, or each merge of any task would reload all filters. */
    private static final double MIN_SHARE_GROWTH = 1.25;

    /** One word of a large run can exceed the rest of the set's share. */
    private static final int STEPS_PER_WORD = 8;
    /** A part of a later word saves too few reads to repay copying the filter at each step. */
    private static final int DIVIDED_WORD_COUNT = 3;

    private final MemoryAccount memory;
    private long maxFilterBytes;
    private List<Run> runs = List.of();
    private final IdentityHashMap<Run, Integer> runIndexes = new IdentityHashMap<>();
    private double[] wordCounts = {};
    private long demandBytes;
    /** The part of the demand that {@code maxFilterBytes} allows. */
    private long usableBytes;

    private long allocatedBytes;
    /** The memory at which some run gets more words. */
    private double nextBytes = Double.POSITIVE_INFINITY;

    FilterAllocation(MemoryAccount memory) {
        this.memory = memory;
    }

    void setRuns(List<Run> newRuns, long newMaxFilterBytes) {
        maxFilterBytes = newMaxFilterBytes;
        runs = newRuns;
        long newDemandBytes = 0;
        usableBytes = 0;
        runIndexes.clear();
        for (Run run : runs) {
            runIndexes.put(run, runIndexes.size());
            newDemandBytes += BloomFilter.WORDS_PER_LINE * getBytesPerWord(run);
            usableBytes += getMaxWordCount(run) * getBytesPerWord(run);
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
    double getWordCount(Run run) {
        return allocatedBytes == usableBytes
                ? getMaxWordCount(run)
                : wordCounts[Objects.requireNonNull(runIndexes.get(run))];
    }

    private void allocateWords(double limitBytes) {
        wordCounts = new double[runs.size()];
        allocatedBytes = limitBytes >= usableBytes * GROWTH_MARGIN ? usableBytes : 0;
        nextBytes = Double.POSITIVE_INFINITY;
        // The memory that the next word of each run takes for each read that it saves.
        double[] costs = new double[runs.size()];
        Arrays.setAll(costs, index -> getBytesPerWord(runs.get(index)));
        while (allocatedBytes < usableBytes) {
            int cheapest = 0;
            for (int index = 1; index < costs.length; index++) {
                cheapest = costs[index] < costs[cheapest] ? index : cheapest;
            }
            Run run = runs.get(cheapest);
            int stepCount = wordCounts[cheapest] < DIVIDED_WORD_COUNT ? STEPS_PER_WORD : 1;
            long byteCount = allocatedBytes + getBytesPerWord(run) / stepCount;
            double loadedCount = run.getFilterWordCount();
            boolean needsReload = loadedCount > 0 && wordCounts[cheapest] >= loadedCount;
            if (byteCount * (needsReload ? GROWTH_MARGIN : 1) > limitBytes) {
                nextBytes = Math.max(
                        byteCount * GROWTH_MARGIN,
                        Math.min(limitBytes * MIN_SHARE_GROWTH, usableBytes * GROWTH_MARGIN));
                return;
            }
            allocatedBytes = byteCount;
            wordCounts[cheapest] += 1.0 / stepCount;
            if (wordCounts[cheapest] == getMaxWordCount(run)) {
                costs[cheapest] = Double.POSITIVE_INFINITY;
            } else if (wordCounts[cheapest] % 1 == 0) {
                costs[cheapest] /= BloomFilter.FALSE_POSITIVE_RATE_PER_WORD;
            }
        }
    }

    private void truncateFilters() {
        for (Run run : runs) {
            run.truncateFilter(getWordCount(run));
        }
    }

    private int getMaxWordCount(Run run) {
        return (int) Math.max(1, Math.min(BloomFilter.WORDS_PER_LINE, maxFilterBytes / getBytesPerWord(run)));
    }

    private static long getBytesPerWord(Run run) {
        return (long) Long.BYTES * run.getLayout().filterLineCount();
    }
}
