package dev.attest.store.kv;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.Bytes;
import dev.attest.store.io.FileSystem;
import dev.attest.store.table.JobContext;
import dev.attest.store.table.TableContext;
import dev.attest.store.table.TableJob;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The runs of one store, newest first, and the policy that merges them. */
final class RunList {
    /** Reading this much in sequence takes about as long as the random reads of a thousand lookups. */
    private static final long MAX_PRELOAD_BYTES = 64 << 20;

    /** Each seek in a run pays for merging this much. That takes about twice as long, but scans tend to continue. */
    private static final int MERGED_BYTES_PER_SEEK = 1024;

    private final List<RunReader> readers = new ArrayList<>();
    private final TableContext context;
    private final FileSystem fileSystem;
    private final PageBudget pageBudget;
    private final ChunkCache.Budget chunkBudget = new ChunkCache.Budget();

    /** The number of calls of {@link #requestFullMerge}, and of those that preceded the start of an installed merge of all runs. */
    private long requestedMergeCount;

    private long satisfiedMergeCount;

    RunList(TableContext context, FileSystem fileSystem) {
        this.fileSystem = fileSystem;
        this.context = context;
        pageBudget = new PageBudget(context.indexMemory());
    }

    /** Returns a cursor of its own, for any thread. */
    static EntryCursor mergeRuns(List<Run> newestFirst) {
        return new MergingCursor(newestFirst.stream()
                .<EntryCursor>map(run -> new RunReader(run, () -> 0, null).seek(Bytes.EMPTY))
                .toList());
    }

    static long sumBytes(List<Run> runs) {
        return runs.stream().mapToLong(run -> run.getFile().getLength()).sum();
    }

    List<Run> copyRuns() {
        return readers.stream().map(RunReader::getRun).toList();
    }

    /** Returns the digest that the newest run leads to. */
    long getLastDigest() {
        return readers.isEmpty()
                ? StateTransition.EMPTY_DIGEST
                : readers.get(0).getRun().getTransition().after();
    }

    /** Throws unless each run continues the next older one, and the oldest starts from the empty store. */
    void verifyTransitions() {
        long digest = StateTransition.EMPTY_DIGEST;
        for (int index = readers.size() - 1; index >= 0; index--) {
            Run run = readers.get(index).getRun();
            if (run.getTransition().before() != digest) {
                throw new CorruptionException("%s of store '%s' continues digest %016x, but the older runs have %016x"
                        .formatted(
                                run.getFile().getReference().getFileName(),
                                context.name(),
                                run.getTransition().before(),
                                digest));
            }
            digest = run.getTransition().after();
        }
    }

    void insertRun(int index, Run run) {
        pageBudget.updateDemand(run.getPageBytes());
        readers.add(index, new RunReader(run, () -> computeCacheBytes(run), context.indexMemory()));
    }

    /**
     * Newer runs come first: every lookup passes them, and they are the smaller ones. The indexes of the oldest run save as
     * many reads as the pages of another, so they come before the pages of any run that has more of them.
     */
    private double computeCacheBytes(Run run) {
        double byteCount = pageBudget.getLimitBytes();
        Run oldest = readers.get(readers.size() - 1).getRun();
        double oldestIndexBytes = Math.floor(PageCache.TYPICAL_INDEX_SHARE * oldest.getPageBytes());
        double reservedBytes = 0;
        for (int index = 0; index < readers.size() - 1; index++) {
            Run newer = readers.get(index).getRun();
            if (reservedBytes == 0 && newer.getPageBytes() > oldestIndexBytes) {
                reservedBytes = Math.min(byteCount, oldestIndexBytes);
                byteCount -= reservedBytes;
            }
            if (newer.equals(run)) {
                return byteCount;
            }
            byteCount = Math.max(0, byteCount - newer.getPageBytes());
        }
        return byteCount + reservedBytes;
    }

    byte @Nullable [] findValue(byte[] key, long keyHash) {
        for (RunReader reader : readers) {
            if (reader.findEntry(key, keyHash)) {
                return reader.copyValue();
            }
        }
        return null;
    }

    /**
     * Looks up {@code keys} with reads that overlap when the disk is slow, and passes each value, or null for an absent
     * key, to {@code consumer}. It omits the keys that {@link #findValue} serves better: those with a
     * large value, and those in the chunk of their predecessor.
     */
    void findValues(List<byte[]> keys, BiConsumer<byte[], byte @Nullable []> consumer) {
        List<KeyLookup> lookups =
                findLookupExecutor() == null ? selectLookups(keys, consumer) : prepareLookups(keys, consumer);
        fileSystem.runReads(lookups.size(), index -> lookups.get(index).searchRuns());
        finishLookups(lookups, consumer);
    }

    private List<KeyLookup> selectLookups(List<byte[]> keys, BiConsumer<byte[], byte @Nullable []> consumer) {
        List<KeyLookup> lookups = new ArrayList<>();
        int lastRunIndex = -1;
        long lastLocation = RunReader.ABSENT;
        long[] keyHashes = new long[keys.size()];
        Arrays.setAll(keyHashes, position -> Entries.hashKey(keys.get(position)));
        int[] excludingRunCounts = countExcludingRuns(keys, keyHashes);
        for (int position = 0; position < keyHashes.length; position++) {
            byte[] key = keys.get(position);
            long keyHash = keyHashes[position];
            int runIndex = excludingRunCounts[position] - 1;
            long location = RunReader.ABSENT;
            while (location == RunReader.ABSENT && ++runIndex < readers.size()) {
                location = readers.get(runIndex).locateKey(key, keyHash);
            }
            if (location == RunReader.ABSENT) {
                consumer.accept(key, null);
            } else if (runIndex != lastRunIndex || location != lastLocation) {
                lookups.add(new KeyLookup(key, keyHash, readers.subList(runIndex, readers.size())));
                lastRunIndex = runIndex;
                lastLocation = location;
            }
        }
        return lookups;
    }

    /**
     * Returns for each key how many of the newest runs exclude it by a filter in memory. The tests of one run have a loop of
     * their own, so that their cache misses overlap.
     */
    private int[] countExcludingRuns(List<byte[]> keys, long[] keyHashes) {
        int[] runCounts = new int[keyHashes.length];
        int[] pageIndexes = new int[keyHashes.length];
        int[] positions = new int[keyHashes.length];
        Arrays.setAll(positions, position -> position);
        int remainingCount = positions.length;
        for (RunReader reader : readers) {
            for (int index = 0; index < remainingCount; index++) {
                pageIndexes[index] = reader.getRun().getTopIndex().findPart(keys.get(positions[index]));
            }
            int excludedCount = 0;
            for (int index = 0; index < remainingCount; index++) {
                int position = positions[index];
                if (reader.getCache().excludesKey(pageIndexes[index], keyHashes[position])) {
                    runCounts[position]++;
                    positions[excludedCount++] = position;
                }
            }
            remainingCount = excludedCount;
        }
        return runCounts;
    }

    /** See {@link FileSystem#findLookupExecutor}. */
    @Nullable
    Executor findLookupExecutor() {
        return readers.isEmpty() ? null : fileSystem.findLookupExecutor();
    }

    Semaphore getLookupPermits() {
        return context.lookupPermits();
    }

    /** Like {@link #selectLookups}, for a slow disk: it leaves every read to the result, and omits no key. */
    List<KeyLookup> prepareLookups(List<byte[]> keys, BiConsumer<byte[], byte @Nullable []> consumer) {
        List<KeyLookup> lookups = new ArrayList<>();
        for (byte[] key : keys) {
            KeyLookup lookup = new KeyLookup(key, Entries.hashKey(key), readers);
            if (lookup.needsRead()) {
                lookups.add(lookup);
            } else {
                consumer.accept(key, null);
            }
        }
        return lookups;
    }

    /** Follows the searches of {@code lookups}. */
    void finishLookups(List<KeyLookup> lookups, BiConsumer<byte[], byte @Nullable []> consumer) {
        for (KeyLookup lookup : lookups) {
            lookup.offerPages(readers);
            if (lookup.isDecided()) {
                consumer.accept(lookup.key, lookup.getValue());
            }
        }
    }

    /** Returns the entries from {@code from} on, below those of {@code overlay}. Valid until the next read of this list. */
    EntryCursor openCursor(EntryCursor overlay, byte[] from, boolean isCached) {
        List<EntryCursor> cursors = new ArrayList<>(readers.size() + 1);
        cursors.add(overlay);
        for (RunReader reader : readers) {
            cursors.add(reader.openCursor(from, isCached ? chunkBudget : null));
        }
        return new MergingCursor(cursors);
    }

    long getChunkBytes() {
        return chunkBudget.usedBytes;
    }

    /** If the cached chunks exceed their new limit by a quarter, drops those of the oldest runs. */
    void limitChunks(long limitBytes) {
        chunkBudget.limitBytes = limitBytes;
        for (int index = readers.size() - 1; index >= 0 && chunkBudget.usedBytes > limitBytes / 4 * 5; index--) {
            readers.get(index).releaseChunks();
        }
    }

    void trimPages() {
        readers.forEach(RunReader::releaseWindow);
        pageBudget.updateDemand(0);
        if (pageBudget.isShort()) {
            readers.forEach(reader -> reader.getCache().trimPages());
        }
    }

    void requestFullMerge() {
        // A single run has no deleted entry.
        requestedMergeCount += readers.size() > 1 ? 1 : 0;
    }

    boolean isFullMergeRequested() {
        return readers.size() > 1 && requestedMergeCount > satisfiedMergeCount;
    }

    /** Returns the first due merge that writes at most {@code maxOutputBytes}, given the size of the live entries. */
    @Nullable
    TableJob prepareMerge(long liveBytes, long maxOutputBytes) {
        return listDueMerges(liveBytes).stream()
                .filter(job -> job.getOutputBytes() <= maxOutputBytes)
                .findFirst()
                .orElse(null);
    }

    private List<TableJob> listDueMerges(long liveBytes) {
        List<TableJob> merges = new ArrayList<>();
        int runCount = readers.size();
        long totalBytes = 0;
        for (int index = 0; index < runCount; index++) {
            totalBytes += getLength(index);
        }
        if (runCount > 1
                && (totalBytes > 3 * liveBytes + context.options().memtableBytes() / 16
                        || canGainLabel()
                        || requestedMergeCount > satisfiedMergeCount)) {
            merges.add(new MergeJob(0, runCount, liveBytes));
        }
        int scannedRunCount = countRunsWorthMergingForScans();
        if (scannedRunCount > 1) {
            merges.add(new MergeJob(0, scannedRunCount, liveBytes));
        }
        int fanIn = context.options().mergeFanIn();
        for (int start = 0; start + fanIn <= runCount; start++) {
            long byteCount = getLength(start);
            int end = start + 1;
            while (end < runCount && getLength(end) <= byteCount + byteCount / 4) {
                byteCount += getLength(end++);
            }
            if (end - start >= fanIn) {
                merges.add(new MergeJob(start, end, liveBytes));
            }
        }
        if (runCount > 4 * fanIn) {
            merges.add(new MergeJob(0, fanIn, liveBytes));
        }
        return merges;
    }

    /** Returns whether a merge of all runs would end the scan that each opening of a run without a label needs. */
    private boolean canGainLabel() {
        return readers.get(0).getRun().getFile().hasLabel()
                && !readers.get(readers.size() - 1).getRun().getFile().hasLabel();
    }

    /** No filter helps a scan, so it reads every run. Counts the newest runs whose avoidable seeks have paid for their merge. */
    private int countRunsWorthMergingForScans() {
        int runCount = 0;
        long balanceBytes = 0;
        for (int index = 0; index < readers.size(); index++) {
            balanceBytes -= getLength(index);
            runCount = balanceBytes >= 0 ? index + 1 : runCount;
            balanceBytes += MERGED_BYTES_PER_SEEK * readers.get(index).getSeekCount();
        }
        return runCount;
    }

    /** Returns a job that reads the newest runs into the page cache, or null if there is none. */
    @Nullable
    TableJob preparePreload() {
        List<BlockFile> files = new ArrayList<>();
        long byteCount = 0;
        for (Run run : copyRuns()) {
            byteCount += run.getFile().getLength();
            if (byteCount <= MAX_PRELOAD_BYTES) {
                files.add(run.getFile());
            }
        }
        return files.isEmpty() ? null : new PreloadJob(files);
    }

    private long getLength(int index) {
        return readers.get(index).getRun().getFile().getLength();
    }

    private record PreloadJob(List<BlockFile> files) implements TableJob {
        @Override
        public long getCostBytes() {
            return 0;
        }

        @Override
        public void run(JobContext jobContext) {
            for (BlockFile file : files) {
                jobContext.checkCancelled();
                file.preload();
            }
        }

        @Override
        public void install() {}
    }

    private final class MergeJob implements TableJob {
        private final List<Run> inputs;
        private final boolean hasOlderRuns;
        private final long liveBytes;
        private final long requestCount;
        private @Nullable Run output;

        MergeJob(int start, int end, long liveBytes) {
            requestCount = end - start == readers.size() ? requestedMergeCount : 0;
            this.liveBytes = liveBytes;
            inputs = copyRuns().subList(start, end);
            hasOlderRuns = end < readers.size();
        }

        @Override
        public long getCostBytes() {
            return sumBytes(inputs);
        }

        /** Without tombstones, the output has only live entries. A quarter is added for their filter and index. */
        @Override
        public long getOutputBytes() {
            return hasOlderRuns ? sumBytes(inputs) : Math.min(sumBytes(inputs), liveBytes + liveBytes / 4);
        }

        @Override
        public void run(JobContext jobContext) {
            Run newest = inputs.get(0);
            StateTransition transition = new StateTransition(
                    inputs.get(inputs.size() - 1).getTransition().before(),
                    newest.getTransition().after());
            output = RunWriter.writeRun(
                    jobContext,
                    mergeRuns(inputs),
                    hasOlderRuns,
                    transition,
                    newest.getFile().hasLabel());
            if (output == null && transition.after() != StateTransition.EMPTY_DIGEST) {
                // The first runs of a rebuild hold only tombstones, and the next run continues their transition.
                output = RunWriter.writeRun(
                        jobContext,
                        mergeRuns(inputs),
                        true,
                        transition,
                        newest.getFile().hasLabel());
            }
        }

        @Override
        public void install() {
            satisfiedMergeCount = Math.max(satisfiedMergeCount, requestCount);
            int start = copyRuns().indexOf(inputs.get(0));
            List<RunReader> replaced = readers.subList(start, start + inputs.size());
            replaced.forEach(reader -> reader.getCache().releasePages());
            replaced.forEach(RunReader::releaseChunks);
            replaced.clear();
            inputs.forEach(run -> pageBudget.updateDemand(-run.getPageBytes()));
            if (output != null) {
                insertRun(start, output);
            }
        }
    }
}
