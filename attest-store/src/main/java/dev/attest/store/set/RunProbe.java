package dev.attest.store.set;

import dev.attest.store.io.BlockFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Looks up a batch of pairs in runs. Creating it tests all filters in memory. The reads that remain can run on any threads, and change
 * nothing but this object.
 */
final class RunProbe {
    private static final ThreadLocal<byte[]> BLOCK = ThreadLocal.withInitial(() -> new byte[BlockFile.BLOCK_BYTES]);

    /** The run index of a search of all {@link #unloaded} runs. */
    private static final int COMBINED = -1;

    private final List<Run> runs;
    private final PairBatch pairs;
    private final @Nullable CombinedFilter combined;

    /** The covered runs that have no filter in memory, if there are several, and their columns in {@link #combined}. */
    private final List<Run> unloaded = new ArrayList<>(0);

    private final int[] columnMasks;
    private final long[] timestamps;

    /** Each value is a run index and then a pair index. */
    private long[] candidates = new long[8];

    private int candidateCount;

    /** Covers the pairs from index {@code from} up to {@code to}. */
    RunProbe(List<Run> allRuns, @Nullable CombinedFilter combined, PairBatch pairs, int from, int to) {
        this.pairs = pairs;
        this.combined = combined;
        runs = combined == null ? allRuns : selectUnloadedRuns(allRuns, combined);
        columnMasks = new int[unloaded.size()];
        if (!unloaded.isEmpty()) {
            Arrays.setAll(columnMasks, index -> Objects.requireNonNull(combined).getColumnMask(unloaded.get(index)));
            for (int index = from; index < to; index++) {
                addCandidate(COMBINED, index);
            }
        }
        FilterProbe filterProbe = new FilterProbe(pairs.getHashes(), Math.min(FilterProbe.MAX_CHUNK_SIZE, to - from));
        for (int start = from; start < to; start += FilterProbe.MAX_CHUNK_SIZE) {
            findCandidates(filterProbe, start, Math.min(FilterProbe.MAX_CHUNK_SIZE, to - start));
        }
        timestamps = new long[candidateCount];
    }

    /** Fills {@link #unloaded}, and returns the other runs. */
    private List<Run> selectUnloadedRuns(List<Run> allRuns, CombinedFilter filter) {
        List<Run> remaining = new ArrayList<>(allRuns.size());
        for (Run run : allRuns) {
            (run.getFilter() == null && filter.getColumnMask(run) != 0 ? unloaded : remaining).add(run);
        }
        if (unloaded.size() < 2) {
            unloaded.clear();
            return allRuns;
        }
        return remaining;
    }

    private void findCandidates(FilterProbe filterProbe, int start, int size) {
        filterProbe.selectChunk(start, size);
        for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
            BloomFilter filter = runs.get(runIndex).getFilter();
            int count = filter == null ? size : filterProbe.testFilter(filter);
            // A load can have replaced the filter meanwhile.
            boolean isFiltered = filter != null && filter.isValid();
            for (int index = 0; index < (isFiltered ? count : size); index++) {
                addCandidate(runIndex, isFiltered ? filterProbe.getSurvivor(index) : start + index);
            }
        }
    }

    private void addCandidate(int runIndex, int pairIndex) {
        if (candidateCount == candidates.length) {
            candidates = Arrays.copyOf(candidates, 2 * candidateCount);
        }
        candidates[candidateCount++] = (long) runIndex << 32 | pairIndex;
    }

    int getReadCount() {
        return candidateCount;
    }

    void runRead(int read) {
        int runIndex = (int) (candidates[read] >> 32);
        int pairIndex = (int) candidates[read];
        timestamps[read] = runIndex == COMBINED
                ? searchUnloadedRuns(Objects.requireNonNull(combined), pairIndex)
                : runs.get(runIndex).findTimestamp(pairs, pairIndex);
    }

    private long searchUnloadedRuns(CombinedFilter filter, int pairIndex) {
        byte[] block = BLOCK.get();
        long hash = pairs.getHashes()[pairIndex];
        filter.getFile().readBlock(filter.getBlockIndex(hash), block);
        int unloadedMask = 0;
        for (int mask : columnMasks) {
            unloadedMask |= mask;
        }
        int candidateMask = filter.testColumns(hash, block, unloadedMask);
        long timestamp = SetState.NO_TIMESTAMP;
        for (int index = 0; index < columnMasks.length; index++) {
            if ((candidateMask & columnMasks[index]) != 0) {
                timestamp = Math.max(timestamp, unloaded.get(index).searchEntries(pairs, pairIndex));
            }
        }
        return timestamp;
    }

    /** Passes the results to the pairs, after all reads. */
    void raiseTimestamps() {
        for (int read = 0; read < candidateCount; read++) {
            pairs.raiseTimestamp((int) candidates[read], timestamps[read]);
        }
    }
}
