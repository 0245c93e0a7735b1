package dev.attest.store.set;

import dev.attest.store.FormatVersion;
import dev.attest.store.StoreOptions;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.table.JobContext;
import dev.attest.store.table.MemoryAccount;
import dev.attest.store.table.TableJob;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The runs of the flushed commit, and their memory. Invariant: {@code retired} plus the runs' digest summaries equals everything
 * inserted up to that commit.
 */
final class RunSet {
    private static final int SEQUENTIAL_BLOCKS_PER_RANDOM_READ = 4;

    /** A worker with fewer filters than this many memtables (256 MiB) loads them quickly, and combines none. */
    private static final int MIN_COMBINED_MEMTABLE_COUNT = 16;

    private record FilterLoad(Run run, double wordCount) {}

    private final MemoryAccount memory;
    private final StoreOptions options;
    private final FilterAllocation filters;
    private List<Run> runs = List.of();
    private @Nullable CombinedFilter combined;
    /** The entries that no run holds: expired, or inserted before a rebuild began. */
    private DigestSummary retired = DigestSummary.ZERO;

    private long lastFlushedTimestamp = SetState.NO_TIMESTAMP;
    /** Whether no expiry or merge was due, and neither the runs nor the flushed commit has changed since. */
    private boolean isIdle;

    private boolean wasComplete;
    private boolean couldCombine;

    RunSet(MemoryAccount memory, StoreOptions options) {
        this.options = options;
        this.memory = memory;
        filters = new FilterAllocation(memory);
    }

    void readFrom(ByteReader input, List<BlockFile> files, FormatVersion version) {
        retired = DigestSummary.readFrom(input);
        List<Run> opened = new ArrayList<>();
        for (BlockFile file : files) {
            if (version != FormatVersion.V1 && opened.size() == files.size() - 1 && CombinedFilter.isNextEntry(input)) {
                combined = CombinedFilter.readFrom(input, file, opened);
            } else {
                opened.add(Run.readFrom(input, file, version, memory));
            }
        }
        setRuns(opened);
    }

    void writeTo(ByteWriter output, FormatVersion version) {
        retired.writeTo(output);
        runs.forEach(run -> run.writeTo(output, version));
        if (combined != null) {
            combined.writeTo(output, runs);
        }
    }

    List<BlockFile> getFiles() {
        return Stream.concat(
                        runs.stream().map(Run::getFile),
                        Stream.ofNullable(combined).map(CombinedFilter::getFile))
                .toList();
    }

    @Nullable
    CombinedFilter getCombinedFilter() {
        return combined;
    }

    /** The result is never modified. */
    List<Run> getRuns() {
        return runs;
    }

    MemoryAccount getMemory() {
        return memory;
    }

    DigestSummary getRetired() {
        return retired;
    }

    static DigestSummary sumDigestSummaries(List<Run> runs) {
        return runs.stream()
                .map(run -> run.getLayout().digestSummary())
                .reduce(DigestSummary.ZERO, DigestSummary::plus);
    }

    /** Adds the result of a flush that read {@code consumed}, which is null if all of it had expired. */
    void addFlushedRun(@Nullable Run run, DigestSummary consumed) {
        if (run != null) {
            lastFlushedTimestamp = run.getLayout().maxTimestamp();
        }
        replaceRuns(List.of(), run, consumed);
    }

    /**
     * Replaces {@code removed} by {@code added}, and retires the entries of {@code consumed} that {@code added} lacks.
     *
     * @param consumed everything that the writer of {@code added} read
     */
    private void replaceRuns(List<Run> removed, @Nullable Run added, DigestSummary consumed) {
        List<Run> next = new ArrayList<>(runs);
        next.removeAll(removed);
        retired = retired.plus(consumed);
        if (added != null) {
            next.add(added);
            retired = retired.minus(added.getLayout().digestSummary());
        }
        if (combined != null) {
            int columnMask = combined.removeRuns(removed);
            if (added != null) {
                combined.offerRun(added, columnMask);
            }
            combined = CombinePolicy.isObsolete(combined, next) ? null : combined;
        }
        removed.forEach(Run::releaseMemory);
        setRuns(next);
    }

    /** Returns whether {@link #verifyRuns} would block the task's thread for too long. */
    boolean needsBackgroundVerification() {
        long entryCount = 0;
        for (Run run : runs) {
            entryCount += run.isVerified() ? 0 : run.getEntryCount();
        }
        return entryCount > ExpiryAudit.MAX_INLINE_SCAN_COUNT;
    }

    /** Returns the verification of one run, while {@link #needsBackgroundVerification}. */
    TableJob prepareVerification(PairHasher hasher) {
        Run source = runs.stream().filter(run -> !run.isVerified()).findFirst().orElseThrow();
        return new RunJob<Run>(
                source.getFile().getLength(),
                context -> {
                    source.verifyEntries(hasher, context::checkCancelled);
                    return null;
                },
                unused -> {});
    }

    void verifyRuns(PairHasher hasher) {
        runs.stream().filter(run -> !run.isVerified()).forEach(run -> run.verifyEntries(hasher, () -> {}));
    }

    void shrinkFilters() {
        filters.update();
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

    /** Returns a job that loads missing filters, smallest first, or null. Those of covered runs get a later job, with a cost. */
    @Nullable
    TableJob prepareLoad() {
        if (hasLoadedFilters()) {
            return null;
        }
        List<FilterLoad> missing = runs.stream()
                .filter(run -> run.getFilterWordCount() < filters.getWordCount(run))
                .sorted(Comparator.comparingLong(Run::getEntryCount))
                .map(run -> new FilterLoad(run, filters.getWordCount(run)))
                .toList();
        List<FilterLoad> uncovered =
                missing.stream().filter(load -> !isCovered(load.run())).toList();
        if (!uncovered.isEmpty()) {
            return new RunJob<Run>(0, context -> loadFilters(uncovered, context), unused -> {});
        }
        List<Run> covered = missing.stream().map(FilterLoad::run).toList();
        return new RunJob<Run>(
                sumFilterBytes(covered),
                context -> {
                    covered.forEach(Run::loadIndex);
                    return loadFilters(missing, context);
                },
                unused -> {});
    }

    /** Returns whether a covered run has no filter in memory. */
    boolean needsCombinedFilter() {
        for (Run run : runs) {
            if (run.getFilter() == null && isCovered(run)) {
                return true;
            }
        }
        return false;
    }

    private boolean isCovered(Run run) {
        return combined != null && combined.getColumnMask(run) != 0;
    }

    private @Nullable TableJob prepareCombinedFilter() {
        List<Run> inputs = CombinePolicy.selectRuns(runs, combined);
        return inputs.isEmpty()
                ? null
                : RunJob.<CombinedFilter>createMerge(
                        sumFilterBytes(inputs),
                        context -> CombinedFilter.combineFilters(inputs, context),
                        output -> combined = output);
    }

    private static long sumFilterBytes(List<Run> runs) {
        return runs.stream()
                .mapToLong(run -> (long) run.getLayout().filterLineCount() * BloomFilter.LINE_BYTES)
                .sum();
    }

    /** Returns the expiry that is due, or else the merge, or else the combined filter, or null. */
    @Nullable
    TableJob prepareMerge(SetState flushed, PairHasher hasher, boolean isComplete) {
        boolean mayCombine = isComplete
                && flushed.buckets() != null
                && memory.getPoolDemandBytes() > MIN_COMBINED_MEMTABLE_COUNT * options.memtableBytes();
        isIdle &= isComplete == wasComplete && mayCombine == couldCombine;
        couldCombine = mayCombine;
        wasComplete = isComplete;
        if (isIdle) {
            return null;
        }
        long expiryFloor = flushed.getRetentionFloor();
        List<Run> expired = runs.stream()
                .filter(run -> run.getLayout().maxTimestamp() < expiryFloor)
                .toList();
        if (!expired.isEmpty()) {
            return new RunJob<Run>(
                    0, context -> null, unused -> replaceRuns(expired, null, sumDigestSummaries(expired)));
        }
        MergePolicy policy = createPolicy();
        List<Run> inputs =
                policy.selectRuns(runs, flushed, lastFlushedTimestamp, isComplete, memory.getActiveElasticShare());
        if (inputs.isEmpty()) {
            TableJob job = mayCombine ? prepareCombinedFilter() : null;
            isIdle = job == null;
            return job;
        }
        return createMerge(inputs, flushed, hasher);
    }

    /** Leaves out the largest input of the due merge until its output is at most {@code maxOutputBytes}. */
    @Nullable
    TableJob prepareSmallerMerge(SetState flushed, PairHasher hasher, long maxOutputBytes) {
        List<Run> candidates = new ArrayList<>(runs);
        while (true) {
            List<Run> inputs = createPolicy()
                    .selectRuns(candidates, flushed, lastFlushedTimestamp, wasComplete, memory.getActiveElasticShare());
            if (inputs.isEmpty()) {
                return null;
            }
            if (sumFileBytes(inputs) <= maxOutputBytes) {
                return createMerge(inputs, flushed, hasher);
            }
            candidates.remove(Collections.max(
                    inputs, Comparator.comparingLong(run -> run.getFile().getLength())));
        }
    }

    private static long sumFileBytes(List<Run> runs) {
        return runs.stream().mapToLong(run -> run.getFile().getLength()).sum();
    }

    private TableJob createMerge(List<Run> inputs, SetState flushed, PairHasher hasher) {
        long maxEntryCount = createPolicy().maxEntryCount();
        return RunJob.<Run>createMerge(
                sumFileBytes(inputs),
                context -> RunMerger.mergeRuns(inputs, hasher, flushed, maxEntryCount, context),
                output -> replaceRuns(inputs, output, sumDigestSummaries(inputs)));
    }

    private static @Nullable Run loadFilters(List<FilterLoad> loads, JobContext context) {
        for (FilterLoad load : loads) {
            context.checkCancelled();
            load.run().loadFilter(load.wordCount(), context::yieldToLookups);
        }
        return null;
    }

    /** Returns the lookup of the pairs from index {@code from} up to {@code to}. */
    RunProbe prepareProbe(PairBatch pairs, int from, int to) {
        boolean isAllocationUpdated = false;
        for (Run run : runs) {
            // Reading a small filter whole costs less than reading one block of it for each pair.
            if (run.getFilter() == null
                    && !isCovered(run)
                    && run.getLayout().getFilterBlockCount() <= SEQUENTIAL_BLOCKS_PER_RANDOM_READ * (to - from)) {
                if (!isAllocationUpdated) {
                    filters.update();
                    isAllocationUpdated = true;
                }
                run.loadFilter(filters.getWordCount(run), () -> {});
            }
        }
        return new RunProbe(runs, combined, pairs, from, to);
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
