package dev.attest.store.set;

import dev.attest.store.io.BlockFile;
import dev.attest.store.io.FileSystem;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Looks up a batch of pairs in runs: first all filters in memory, then the reads that remain, together. */
final class RunProbe {
    private static final ThreadLocal<byte[]> BLOCK = ThreadLocal.withInitial(() -> new byte[BlockFile.BLOCK_BYTES]);

    private final List<Run> runs;
    private final PairBatch pairs;
    /** Each value is a run index and then a pair index. */
    private long[] candidates = new long[8];

    private int candidateCount;

    private RunProbe(List<Run> runs, PairBatch pairs) {
        this.runs = runs;
        this.pairs = pairs;
    }

    /** Raises the timestamps of the pairs from index {@code from} up to {@code to}. */
    static void findTimestamps(
            List<Run> runs,
            @Nullable CombinedFilter combined,
            PairBatch pairs,
            int from,
            int to,
            FileSystem fileSystem) {
        if (combined != null) {
            runs = probeCombinedFilter(runs, combined, pairs, from, to, fileSystem);
        }
        RunProbe probe = new RunProbe(runs, pairs);
        FilterProbe filterProbe = new FilterProbe(pairs.getHashes(), Math.min(FilterProbe.MAX_CHUNK_SIZE, to - from));
        for (int start = from; start < to; start += FilterProbe.MAX_CHUNK_SIZE) {
            probe.findCandidates(filterProbe, start, Math.min(FilterProbe.MAX_CHUNK_SIZE, to - start));
        }
        probe.readCandidates(fileSystem);
    }

    /** Searches the covered runs that have no filter in memory, if there are several. Returns the runs that remain. */
    private static List<Run> probeCombinedFilter(
            List<Run> runs, CombinedFilter combined, PairBatch pairs, int from, int to, FileSystem fileSystem) {
        List<Run> unloaded = new ArrayList<>();
        List<Run> remaining = new ArrayList<>(runs.size());
        for (Run run : runs) {
            (run.getFilter() == null && combined.getColumnMask(run) != 0 ? unloaded : remaining).add(run);
        }
        if (unloaded.size() < 2) {
            return runs;
        }
        int[] masks = unloaded.stream().mapToInt(combined::getColumnMask).toArray();
        int unloadedMask = Arrays.stream(masks).reduce(0, (first, second) -> first | second);
        fileSystem.runReads(to - from, read -> {
            byte[] block = BLOCK.get();
            long hash = pairs.getHashes()[from + read];
            combined.getFile().readBlock(combined.getBlockIndex(hash), block);
            int candidateMask = combined.testColumns(hash, block, unloadedMask);
            for (int index = 0; index < masks.length; index++) {
                if ((candidateMask & masks[index]) != 0) {
                    pairs.raiseTimestamp(from + read, unloaded.get(index).searchEntries(pairs, from + read));
                }
            }
        });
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

    private void readCandidates(FileSystem fileSystem) {
        long[] timestamps = new long[candidateCount];
        fileSystem.runReads(
                candidateCount,
                read -> timestamps[read] =
                        runs.get((int) (candidates[read] >>> 32)).findTimestamp(pairs, (int) candidates[read]));
        for (int read = 0; read < candidateCount; read++) {
            pairs.raiseTimestamp((int) candidates[read], timestamps[read]);
        }
    }
}
