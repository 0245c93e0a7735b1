package dev.attest.store.set;

import dev.attest.store.FormatVersion;
import dev.attest.store.StoreOptions;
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
    private static final int SEQUENTIAL_BLOCKS_PER_RANDOM_READ = 4;

    private record FilterLoad(Run run, double wordCount) {}

    private final MemoryAccount memory;
    private final StoreOptions options;
    private final FilterAllocation filters;
    private List<Run> runs = List.of();
    /** The entries that no run holds: expired, or inserted before a rebuild began. */
    private Tally retired = Tally.ZERO;

    private long lastFlushedStamp = SetState.NO_STAMP;
    /** Whether no expiry or merge was due, and neither the runs nor the flushed commit has changed since. */
    private boolean isIdle;

    private boolean wasComplete;

    RunSet(MemoryAccount memory, StoreOptions options) {
        this.options = options;
        this.memory = memory;
        filters = new FilterAllocation(memory);
    }

    void readFrom(ByteReader input, List<BlockFile> files, FormatVersion version) {
        retired = Tally.readFrom(input);
        List<Run> opened = new ArrayList<>();
        for (BlockFile file : files) {
            opened.add(Run.readFrom(input, file, version, memory));
        }
        setRuns(opened);
    }

    void writeTo(ByteWriter output, FormatVersion version) {
        retired.writeTo(output);
        runs.forEach(run -> run.writeTo(output, version));
    }

    /** The result is never modified. */
    List<Run> getRuns() {
        return runs;
    }

    MemoryAccount getMemory() {
        return memory;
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
        removed.forEach(Run::releaseMemory);
        setRuns(next);
    }

    boolean hasLoadedFilters() {
        filters.update();
        for (Run run : runs) {
            if (run.getFilterWordCount() < filters.getWordCount(run)) {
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
        List<FilterLoad> loads = runs.stream()
                .filter(run -> run.getFilterWordCount() < filters.getWordCount(run))
                .sorted(Comparator.comparingLong(Run::getEntryCount))
                .map(run -> new FilterLoad(run, filters.getWordCount(run)))
                .toList();
        return new RunJob(0, context -> loadFilters(loads, context), unused -> {});
    }

    /** Returns the expiry that is due, or else the merge, or null. */
    @Nullable
    TableJob prepareMerge(SetState flushed, PairHasher hasher, boolean isComplete) {
        isIdle &= isComplete == wasComplete;
        wasComplete = isComplete;
        if (isIdle) {
            return null;
        }
        long expiryFloor = flushed.getRetentionFloor();
        List<Run> expired = runs.stream()
                .filter(run -> run.getLayout().maxStamp() < expiryFloor)
                .toList();
        if (!expired.isEmpty()) {
            return new RunJob(0, context -> null, unused -> replaceRuns(expired, null, sumTallies(expired)));
        }
        MergePolicy policy = createPolicy();
        List<Run> inputs =
                policy.selectRuns(runs, flushed, lastFlushedStamp, isComplete, memory.getActiveElasticShare());
        if (inputs.isEmpty()) {
            isIdle = true;
            return null;
        }
        return new RunJob(
                inputs.stream().mapToLong(run -> run.getFile().getLength()).sum(),
                context -> RunMerger.mergeRuns(inputs, hasher, flushed, policy.maxEntryCount(), context),
                output -> replaceRuns(inputs, output, sumTallies(inputs)));
    }

    private static @Nullable Run loadFilters(List<FilterLoad> loads, JobContext context) {
        for (FilterLoad load : loads) {
            context.checkCancelled();
            load.run().loadFilter(load.wordCount());
        }
        return null;
    }

    /** Raises the stamps of the pairs from index {@code from} up to {@code to}. */
    void findStamps(PairBatch pairs, int from, int to, FileSystem fileSystem) {
        for (Run run : runs) {
            // Reading a small filter whole costs less than reading one block of it for each pair.
            if (run.getFilter() == null
                    && run.getLayout().getFilterBlockCount() <= SEQUENTIAL_BLOCKS_PER_RANDOM_READ * (to - from)) {
                filters.update();
                run.loadFilter(filters.getWordCount(run));
            }
        }
        RunProbe.findStamps(runs, pairs, from, to, fileSystem);
    }

    private void setRuns(List<Run> next) {
        memory.reserve(sumIndexBytes(next) - sumIndexBytes(runs));
        runs = List.copyOf(next);
        isIdle = false;
        filters.setRuns(runs, createPolicy().getMaxFilterBytes());
    }

    private MergePolicy createPolicy() {
        return MergePolicy.forOptions(options, memory.getPoolGrowthBytes());
    }

    private static long sumIndexBytes(List<Run> runs) {
        return runs.stream()
                .mapToLong(run -> RunIndex.getMemoryBytes(run.getLayout()))
                .sum();
    }
}
