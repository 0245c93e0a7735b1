package dev.attest.store.set;

import dev.attest.store.io.FileSystem;
import java.util.Arrays;
import java.util.List;

/** Looks up a batch of pairs in runs: first all filters in memory, then the reads that remain, together. */
final class RunProbe {
    private static final int CHUNK_SIZE = 128;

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
        long[] firstWords = new long[Math.min(CHUNK_SIZE, to - from)];
        int[] survivors = new int[firstWords.length];
        for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
            BloomFilter filter = runs.get(runIndex).getFilter();
            if (filter == null) {
                for (int index = from; index < to; index++) {
                    probe.addCandidate(runIndex, index);
                }
                continue;
            }
            for (int start = from; start < to; start += CHUNK_SIZE) {
                int count = testChunk(
                        filter, pairs.getHashes(), start, Math.min(CHUNK_SIZE, to - start), firstWords, survivors);
                for (int index = 0; index < count; index++) {
                    probe.addCandidate(runIndex, survivors[index]);
                }
            }
        }
        probe.readCandidates(fileSystem);
    }

    /** Writes the indexes of the hashes that pass to {@code survivors} and returns their number. */
    private static int testChunk(
            BloomFilter filter, long[] hashes, int start, int size, long[] firstWords, int[] survivors) {
        for (int index = 0; index < size; index++) {
            firstWords[index] = filter.loadFirstWord(hashes[start + index]);
        }
        int firstCount = 0;
        for (int index = 0; index < size; index++) {
            survivors[firstCount] = start + index;
            firstCount += BloomFilter.testFirstWord(firstWords[index], hashes[start + index]);
        }
        int count = 0;
        for (int index = 0; index < firstCount; index++) {
            int survivor = survivors[index];
            survivors[count] = survivor;
            count += filter.testAllWords(hashes[survivor]);
        }
        return count;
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
