package dev.attest.store.set;

import dev.attest.store.io.FileSystem;
import java.util.Arrays;
import java.util.List;

/** Looks up a batch of pairs in runs: first all filters in memory, then the reads that remain, together. */
final class RunProbe {
    private final List<Run> runs;
    private final PairBatch pairs;
    /** Each value is a run index and then a pair index. */
    private long[] candidates = new long[8];

    private int candidateCount;

    private RunProbe(List<Run> runs, PairBatch pairs) {
        this.runs = runs;
        this.pairs = pairs;
    }

    /** Raises the stamps of the pairs from index {@code from} up to {@code to}. */
    static void findStamps(List<Run> runs, PairBatch pairs, int from, int to, FileSystem fileSystem) {
        RunProbe probe = new RunProbe(runs, pairs);
        FilterProbe filterProbe = new FilterProbe(pairs.getHashes(), Math.min(FilterProbe.MAX_CHUNK_SIZE, to - from));
        for (int start = from; start < to; start += FilterProbe.MAX_CHUNK_SIZE) {
            probe.findCandidates(filterProbe, start, Math.min(FilterProbe.MAX_CHUNK_SIZE, to - start));
        }
        probe.readCandidates(fileSystem);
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

    private void readCandidates(FileSystem fileSystem) {
        long[] stamps = new long[candidateCount];
        fileSystem.runReads(
                candidateCount,
                read -> stamps[read] =
                        runs.get((int) (candidates[read] >>> 32)).findStamp(pairs, (int) candidates[read]));
        for (int read = 0; read < candidateCount; read++) {
            pairs.raiseStamp((int) candidates[read], stamps[read]);
        }
    }
}
