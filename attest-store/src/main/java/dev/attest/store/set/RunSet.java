package dev.attest.store.set;

import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.FileSystem;
import dev.attest.store.table.JobContext;
import dev.attest.store.table.MemoryAccount;
import dev.attest.store.table.TableJob;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The runs of the flushed commit, and their memory. Invariant: {@code retired} plus the runs' tallies equals everything
 * inserted up to that commit.
 */
final class RunSet {
    /** Filters grow only with this much to spare, so that a small change of demand does not reload them. */
    private static final double GROWTH_MARGIN = 1.03;

    private static final int SEQUENTIAL_BLOCKS_PER_RANDOM_READ = 4;

    private final MemoryAccount memory;
    private List<Run> runs = List.of();
    /** The entries that no run holds: expired, replaced by a newer stamp, or inserted before a rebuild began. */
    private Tally retired = Tally.ZERO;

    private long lastFlushedStamp = SetState.NO_STAMP;
    private long filterBytes;
    private int filterWordCount;
    /** Whether no expiry or merge was due, and neither the runs nor the flushed commit has changed since. */
    private boolean isIdle;

    private boolean wasComplete;

    RunSet(MemoryAccount memory) {
        this.memory = memory;
    }

    void readFrom(ByteReader input, List<BlockFile> files) {
        retired = Tally.readFrom(input);
        List<Run> opened = new ArrayList<>();
        for (BlockFile file : files) {
            opened.add(new Run(file, RunLayout.readFrom(input, file), null));
        }
        setRuns(opened);
    }

    void writeTo(ByteWriter output) {
        retired.writeTo(output);
        runs.forEach(run -> run.getLayout().writeTo(output));
    }

    /** The result is never modified. */
    List<Run> getRuns() {
        return runs;
    }

    Tally getRetired() {
        return retired;
    }

    static Tally sumTallies(List<Run> runs) {
        return runs.stream().map(run -> run.getLayout().tally()).reduce(Tally.ZERO, Tally::plus);
    }

    /** Adds the result of a flush that read {@code consumed}, which is null if all of it had expired. */
    void addFlushedRun(@Nullable Run run, Tally consumed) {
        if (run != null) {
            lastFlushedStamp = run.getLayout().maxStamp();
        }
        replaceRuns(List.of(), run, consumed);
    }

    /**
     * Replaces {@code removed} by {@code added}, and retires the entries of {@code consumed} that {@code added} lacks.
     *
     * @param consumed everything that the writer of {@code added} read
     */
    private void replaceRuns(List<Run> removed, @Nullable Run added, Tally consumed) {
        List<Run> next = new ArrayList<>(runs);
        next.removeAll(removed);
        retired = retired.plus(consumed);
        if (added != null) {
            next.add(added);
            retired = retired.minus(added.getLayout().tally());
        }
        setRuns(next);
    }

    boolean hasLoadedFilters() {
        int wordCount = updateFilterWordCount();
        for (Run run : runs) {
            if (run.getFilterWordCount() < wordCount) {
                return false;
            }
        }
        return true;
    }

    /** Returns a job that loads the missing filters, smallest first, or null. */
    @Nullable
    TableJob prepareLoad() {
        if (hasLoadedFilters()) {
            return null;
        }
        int wordCount = filterWordCount;
        List<Run> unloaded = runs.stream()
                .filter(run -> run.getFilterWordCount() < wordCount)
                .sorted(Comparator.comparingLong(Run::getEntryCount))
                .toList();
        return new RunJob(0, context -> loadFilters(unloaded, wordCount, context), unused -> {});
    }

    /** Returns the expiry that is due, or else the merge, or null. */
    @Nullable
    TableJob prepareMerge(SetState flushed, MergePolicy policy, PairHasher hasher, boolean isComplete) {
        isIdle &= isComplete == wasComplete;
        wasComplete = isComplete;
        if (isIdle) {
            return null;
        }
        long expiryFloor = flushed.expiryFloor();
        List<Run> expired = runs.stream()
                .filter(run -> run.getLayout().maxStamp() < expiryFloor)
                .toList();
        if (!expired.isEmpty()) {
            return new RunJob(0, context -> null, unused -> replaceRuns(expired, null, sumTallies(expired)));
        }
        List<Run> inputs = policy.selectRuns(runs, flushed.windowSeconds(), lastFlushedStamp, isComplete);
        if (inputs.isEmpty()) {
            isIdle = true;
            return null;
        }
        return new RunJob(
                inputs.stream().mapToLong(run -> run.getFile().getLength()).sum(),
                context -> RunMerger.mergeRuns(inputs, hasher, expiryFloor, context),
                output -> replaceRuns(inputs, output, sumTallies(inputs)));
    }

    private static @Nullable Run loadFilters(List<Run> unloaded, int wordCount, JobContext context) {
        for (Run run : unloaded) {
            context.checkCancelled();
            run.loadFilter(wordCount);
        }
        return null;
    }

    /** Shrinks the filters to this set's share of the memory. Returns the number of words per line that they may have. */
    private int updateFilterWordCount() {
        double affordable = BloomFilter.WORDS_PER_LINE * memory.getElasticShare();
        boolean canGrow =
                filterWordCount < BloomFilter.WORDS_PER_LINE && affordable >= (filterWordCount + 1) * GROWTH_MARGIN;
        if (affordable < filterWordCount || canGrow) {
            filterWordCount = (int) Math.min(BloomFilter.WORDS_PER_LINE, affordable);
        }
        for (Run run : runs) {
            run.truncateFilter(filterWordCount);
        }
        return filterWordCount;
    }

    /** Raises the stamps of the pairs from index {@code from} up to {@code to}. */
    void findStamps(PairBatch pairs, int from, int to, FileSystem fileSystem) {
        for (Run run : runs) {
            // Reading a small filter whole costs less than reading one block of it for each pair.
            if (run.getFilter() == null
                    && run.getLayout().getFilterBlockCount() <= SEQUENTIAL_BLOCKS_PER_RANDOM_READ * (to - from)) {
                run.loadFilter(updateFilterWordCount());
            }
        }
        RunProbe.findStamps(runs, pairs, from, to, fileSystem);
    }

    private void setRuns(List<Run> next) {
        memory.reserve(sumIndexBytes(next) - sumIndexBytes(runs));
        runs = List.copyOf(next);
        isIdle = false;
        long nextFilterBytes = BloomFilter.LINE_BYTES
                * runs.stream()
                        .mapToLong(run -> run.getLayout().filterLineCount())
                        .sum();
        memory.addElasticDemand(nextFilterBytes - filterBytes);
        filterBytes = nextFilterBytes;
        updateFilterWordCount();
    }

    private static long sumIndexBytes(List<Run> runs) {
        return runs.stream()
                .mapToLong(run -> RunIndex.getHeapBytes(run.getLayout()))
                .sum();
    }
}
