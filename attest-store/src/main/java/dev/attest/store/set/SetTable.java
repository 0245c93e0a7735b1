package dev.attest.store.set;

import dev.attest.store.FormatVersion;
import dev.attest.store.RebuildStart;
import dev.attest.store.StoreDefinition;
import dev.attest.store.WindowedSetReader;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.BackgroundReads;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.FileSystem;
import dev.attest.store.table.SectionCursor;
import dev.attest.store.table.TableCommit;
import dev.attest.store.table.TableContext;
import dev.attest.store.table.TableJob;
import dev.attest.store.table.TableSummary;
import dev.attest.store.table.WindowedSetTable;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One windowed set of a task: the runs, the memtables above them, and the buffer above those. */
final class SetTable implements WindowedSetTable {
    private record RunBuckets(List<Run> runs, BucketLayout layout, DigestSummary sum) {}

    private final String subject;
    private final PairHasher hasher;
    private final FileSystem fileSystem;
    private final RunSet runs;
    private Memtable memtable;
    private @Nullable Memtable frozenMemtable;
    private @Nullable SetBuffer buffer;

    /** The digests of the committed entries of the two memtables. They are null in format version 1. */
    private @Nullable BucketDigests memtableDigests;

    private @Nullable BucketDigests frozenDigests;

    /** The earliest layout that a manifest of this table can still have, for the runs that lack digests. */
    private @Nullable BucketLayout firstBuckets;

    /** Whether a {@link Migration} has found the changelog's digests in this copy. */
    private boolean isMigrated;

    /** Whether every run has digests, and no job can add one without. */
    private boolean hasScannedRuns;

    /** The last result of {@link #combineRunBuckets}, which every commit needs. */
    private @Nullable RunBuckets runBuckets;

    /** Null unless the manifest at open counted entries as expired. */
    private @Nullable ExpiryAudit expiryAudit;

    private long sealedDigest;

    /** False until the first section, which can come from the middle of a chain. */
    private boolean hasState;
    /** The entries before the first section, until a flush retires them. */
    private DigestSummary skipped = DigestSummary.ZERO;

    private SetState state = SetState.EMPTY;
    private LiveCommits liveCommits = new LiveCommits();
    private SetState flushedState = SetState.EMPTY;
    private LiveCommits flushedLiveCommits = new LiveCommits();

    SetTable(TableContext context, PairHasher hasher, FileSystem fileSystem) {
        this.hasher = hasher;
        this.fileSystem = fileSystem;
        subject = "windowed set " + context.name();
        runs = new RunSet(context.indexMemory(), context.options());
        memtable = new Memtable(hasher);
    }

    void readManifest(ByteReader section, List<BlockFile> files, FormatVersion version) {
        flushedState = SetState.readFrom(section, 0, version).withWindowSeconds(section.readVarLong());
        flushedLiveCommits = LiveCommits.readFrom(section);
        runs.readFrom(section, files, version);
        verifyRunDigestSummaries();
        state = flushedState;
        liveCommits = flushedLiveCommits.copy();
        hasState = !state.equals(SetState.EMPTY);
        expiryAudit = runs.getRetired().equals(DigestSummary.ZERO) ? null : new ExpiryAudit(subject, hasher);
        startDigests(state.buckets());
    }

    @Override
    public void writeManifest(ByteWriter section, FormatVersion version) {
        flushedState.writeTo(section, version);
        section.writeVarLong(flushedState.windowSeconds());
        flushedLiveCommits.writeTo(section);
        runs.writeTo(section, version);
    }

    @Override
    public void apply(TableCommit commit, StoreDefinition definition, ByteReader section, boolean isSealedLayer) {
        SetState next = SetState.readFrom(section, definition.windowSeconds(), commit.version());
        if (next.expiryFloor() < state.expiryFloor()) {
            throw new CorruptionException("commit %d lowers the expiry floor of %s from %d to %d"
                    .formatted(commit.sequence(), subject, state.expiryFloor(), next.expiryFloor()));
        }
        startDigests(next.buckets());
        if (memtableDigests != null && next.buckets() != null) {
            memtableDigests = memtableDigests.followNarrowing(next.buckets());
        }
        EntryLog log = memtable.getLog();
        DigestSummary before = log.getDigestSummary();
        int previousLength = log.getLength();
        long maxTimestamp = SectionCodec.readEntries(section, next, log, memtableDigests, commit.keys());
        DigestSummary added = log.getDigestSummary().minus(before);
        if (hasState) {
            state.inserted().plus(added).verifyEquals(next.inserted(), subject);
        } else {
            skipped = next.inserted().minus(added);
            hasState = true;
        }
        state = next;
        liveCommits.addCommit(commit, maxTimestamp, next);
        if (isSealedLayer) {
            memtable.dropSealedLayer(previousLength);
        }
    }

    @Override
    public TableSummary getSummary() {
        return new TableSummary(state.inserted().count(), state.inserted().digest());
    }

    /** Computes the memtables' digests at the first commit of format version 2. */
    private void startDigests(@Nullable BucketLayout buckets) {
        if (firstBuckets == null && buckets != null) {
            firstBuckets = buckets;
            memtableDigests = new BucketDigests(buckets);
            memtableDigests.addLog(memtable.getLog());
            if (frozenMemtable != null) {
                frozenDigests = new BucketDigests(buckets);
                frozenDigests.addLog(frozenMemtable.getLog());
            }
        }
    }

    @Override
    public long computeDigest() {
        return state.computeDigest(() -> combineBuckets(state.getOrCreateBuckets()));
    }

    @Override
    public long computeSealedDigest() {
        return sealedDigest;
    }

    /** Returns the combined buckets of all committed entries. */
    private DigestSummary combineBuckets(BucketLayout buckets) {
        DigestSummary sum = memtableDigests == null ? DigestSummary.ZERO : memtableDigests.combineBuckets(buckets);
        if (frozenDigests != null) {
            sum = sum.plus(frozenDigests.combineBuckets(buckets));
        }
        if (runBuckets == null
                || !runBuckets.layout().equals(buckets)
                || !runBuckets.runs().equals(runs.getRuns())) {
            runBuckets = new RunBuckets(runs.getRuns(), buckets, combineRunBuckets(buckets));
        }
        return sum.plus(runBuckets.sum());
    }

    private DigestSummary combineRunBuckets(BucketLayout buckets) {
        DigestSummary sum = DigestSummary.ZERO;
        for (Run run : runs.getRuns()) {
            BucketDigests digests = run.getDigests();
            if (digests == null) {
                digests = run.scanDigests(Objects.requireNonNull(firstBuckets), hasher, () -> {});
                run.setDigests(digests);
            }
            sum = sum.plus(digests.combineBuckets(buckets));
        }
        return sum;
    }

    private @Nullable Run findRunWithoutDigests() {
        for (Run run : runs.getRuns()) {
            if (run.getDigests() == null) {
                return run;
            }
        }
        return null;
    }

    @Override
    public boolean isVerificationSlow() {
        return state.hasDigests() && findRunWithoutDigests() != null;
    }

    @Override
    public @Nullable Migration startMigration() {
        BucketLayout buckets = state.buckets();
        if (buckets != null && state.hasDigests()) {
            Migration search = liveCommits.startSearch(buckets.floor(), hasher);
            return search != null
                            && combineBuckets(buckets).count()
                                    < state.inserted().count()
                    ? search
                    : null;
        }
        if (buckets == null || isMigrated || !hasScannedRuns) {
            return null;
        }
        return createComparison(combineBuckets(buckets), () -> isMigrated = true);
    }

    private Migration createComparison(DigestSummary held, Runnable onMatch) {
        return new SetMigration(state.getOrCreateBuckets(), hasher, logged -> {
            held.verifyEquals(logged, "compared with the changelog, " + subject);
            onMatch.run();
        });
    }

    @Override
    public @Nullable Migration startAudit() {
        if (state.hasDigests()) {
            return null;
        }
        BucketLayout buckets = state.getOrCreateBuckets();
        BucketDigests unflushed = new BucketDigests(buckets);
        listLogs().forEach(unflushed::addLog);
        DigestSummary held = runs.getRuns().stream()
                .map(run -> run.scanDigests(buckets, hasher, () -> {}).combineBuckets(buckets))
                .reduce(unflushed.combineBuckets(buckets), DigestSummary::plus);
        return createComparison(held, () -> {});
    }

    @Override
    public boolean needsAudit() {
        return needsExpiryAudit() || runs.needsBackgroundVerification();
    }

    private boolean needsExpiryAudit() {
        return expiryAudit != null && !expiryAudit.hasPassed() && !state.hasDigests();
    }

    @Override
    public @Nullable Migration pollExpiryAudit() {
        return expiryAudit != null && needsExpiryAudit()
                ? expiryAudit.pollComparison(state, runs.getRuns(), listLogs())
                : null;
    }

    @Override
    public void discardRebuildMarks(RebuildStart loggedStart) {
        flushedLiveCommits = LiveCommits.createCoarse(loggedStart, findMaxRunTimestamp());
        liveCommits = flushedLiveCommits.copy();
    }

    @Override
    public void openBuffer(StoreDefinition definition) {
        dropBuffer();
        runs.verifyRuns(hasher);
        buffer = new SetBuffer(this, memtable, hasher, state, definition.windowSeconds());
    }

    @Override
    public void dropBuffer() {
        if (buffer != null) {
            buffer.drop();
            buffer = null;
            memtable.discardLayers();
        }
    }

    @Override
    public SetBuffer getBuffer() {
        return Objects.requireNonNull(buffer, "no write buffer is open");
    }

    @Override
    public void setExpiryTimeMs(long timeMs) {
        getBuffer().setExpiryTimeMs(timeMs);
    }

    @Override
    public long getOpenBytes() {
        return memtable.getOpenBytes();
    }

    @Override
    public @Nullable BackgroundReads startLookups() {
        return getBuffer().startLookups(fileSystem.findLookupExecutor());
    }

    @Override
    public void discardOpenLayer() {
        memtable.discardOpenLayer();
    }

    @Override
    public RebuildStart seal(TableCommit commit, ByteWriter section) {
        EntryLog entries = memtable.sealLayer();
        boolean isEmpty = state.inserted().count() == 0;
        SetState next = getBuffer()
                .advanceState(
                        commit,
                        entries.getDigestSummary(),
                        Math.min(entries.getMinTimestamp(), findMinTimestamp()),
                        () -> Math.max(entries.getMaxTimestamp(), findMaxTimestamp()),
                        state.hasDigests() || isMigrated || isEmpty);
        BucketLayout buckets = next.getOrCreateBuckets();
        BucketDigests added = new BucketDigests(buckets);
        SectionCodec.writeSection(next, entries, added, commit.keys(), section);
        sealedDigest = next.computeDigest(() -> combineBuckets(buckets).plus(added.combineBuckets(buckets)));
        return liveCommits.findRebuildStart(next.getRetentionFloor(), commit);
    }

    @Override
    public WindowedSetReader getCommittedReader() {
        return (key, member, streamTimeSeconds) -> {
            PairBatch pair = new PairBatch(hasher);
            pair.addPair(key, member);
            findFrozenTimestamps(pair, 0, 1);
            pair.raiseTimestamp(0, memtable.findCommittedTimestamp(pair, 0));
            return pair.getTimestamp(0) >= state.getMinLiveTimestamp(streamTimeSeconds, state.windowSeconds());
        };
    }

    Iterator<byte[]> iterateKeys() {
        return new KeyIterator(listLogs(), runs, hasher);
    }

    private long findMinTimestamp() {
        long timestamp = SetState.MAX_TIMESTAMP;
        for (EntryLog log : listLogs()) {
            timestamp = Math.min(timestamp, log.getMinTimestamp());
        }
        for (Run run : runs.getRuns()) {
            timestamp = Math.min(timestamp, run.getLayout().minTimestamp());
        }
        return timestamp;
    }

    private long findMaxTimestamp() {
        return listLogs().stream().mapToLong(EntryLog::getMaxTimestamp).reduce(findMaxRunTimestamp(), Math::max);
    }

    private long findMaxRunTimestamp() {
        return runs.getRuns().stream()
                .mapToLong(run -> run.getLayout().maxTimestamp())
                .max()
                .orElse(SetState.NO_TIMESTAMP);
    }

    private List<EntryLog> listLogs() {
        return frozenMemtable == null
                ? List.of(memtable.getLog())
                : List.of(frozenMemtable.getLog(), memtable.getLog());
    }

    boolean needsCombinedFilter() {
        return runs.needsCombinedFilter();
    }

    /** Sets the timestamps of the pairs from index {@code from} up to {@code to} to their newest ones below the memtable. */
    void findFrozenTimestamps(PairBatch pairs, int from, int to) {
        RunProbe probe = prepareProbe(pairs, from, to);
        fileSystem.runReads(probe.getReadCount(), probe::runRead);
        probe.raiseTimestamps();
    }

    /** Does the part of {@link #findFrozenTimestamps} that needs no read, and returns the rest. */
    RunProbe prepareProbe(PairBatch pairs, int from, int to) {
        pairs.resetTimestamps(from, to);
        if (frozenMemtable != null) {
            frozenMemtable.findTimestamps(pairs, from, to);
        }
        return runs.prepareProbe(pairs, from, to);
    }

    @Override
    public long getMemtableBytes() {
        return memtable.getCommittedBytes();
    }

    @Override
    public TableJob prepareFlush() {
        EntryLog log = memtable.getLog();
        SetState frozenState = state;
        LiveCommits frozenLiveCommits = liveCommits.copy();
        DigestSummary consumed = log.getDigestSummary().plus(skipped);
        skipped = DigestSummary.ZERO;
        frozenMemtable = memtable;
        memtable = memtable.createSuccessor();
        if (buffer != null) {
            buffer.setMemtable(memtable);
        }
        if (memtableDigests != null) {
            frozenDigests = new BucketDigests(state.getOrCreateBuckets());
            frozenDigests.addAll(memtableDigests);
            memtableDigests = new BucketDigests(state.getOrCreateBuckets());
        }
        BucketDigests digests = frozenDigests;
        long expiryFloor = state.getRetentionFloor();
        return new RunJob<Run>(
                log.getLength(),
                context -> log.getMaxTimestamp() < expiryFloor
                        ? null
                        : LogFlusher.flushLog(log, expiryFloor, digests, runs.getMemory(), context),
                run -> {
                    runs.addFlushedRun(run, consumed);
                    frozenMemtable = null;
                    frozenDigests = null;
                    log.releaseArray();
                    flushedState = frozenState;
                    flushedLiveCommits = frozenLiveCommits;
                    verifyRunDigestSummaries();
                });
    }

    @Override
    public @Nullable TableJob prepareMerge(boolean isComplete) {
        if (expiryAudit != null && expiryAudit.isScanDue()) {
            return expiryAudit.prepareScan(state, runs.getRuns(), listLogs());
        }
        if (runs.needsBackgroundVerification()) {
            return runs.prepareVerification(hasher);
        }
        if (flushedState.buckets() != null && !hasScannedRuns) {
            Run run = findRunWithoutDigests();
            if (run != null) {
                return new DigestScan(run, Objects.requireNonNull(firstBuckets), hasher);
            }
            hasScannedRuns = true;
        }
        return runs.prepareMerge(flushedState, hasher, isComplete);
    }

    @Override
    public @Nullable TableJob prepareSmallerMerge(long maxOutputBytes) {
        return runs.prepareSmallerMerge(flushedState, hasher, maxOutputBytes);
    }

    @Override
    public @Nullable TableJob prepareLoad(boolean isOwner) {
        return runs.prepareLoad();
    }

    @Override
    public void releaseExcessMemory() {
        runs.shrinkFilters();
    }

    @Override
    public boolean isWarm() {
        return runs.hasLoadedFilters();
    }

    @Override
    public List<BlockFile> getFiles() {
        return runs.getFiles();
    }

    @Override
    public void verifyContent() {
        verifyNewContent(file -> true);
    }

    @Override
    public void verifyNewContent(Predicate<BlockFile> isNew) {
        verifyRunDigestSummaries();
        CombinedFilter filter = runs.getCombinedFilter();
        boolean isFilterNew = filter != null && isNew.test(filter.getFile());
        runs.getRuns().stream()
                .filter(run -> isFilterNew || isNew.test(run.getFile()))
                .forEach(run -> RunAudit.verifyRun(run, hasher, filter));
    }

    @Override
    public SectionCursor openExport(int targetBytes, @Nullable FormatVersion version) {
        List<EntryLog> logs = listLogs();
        DigestSummary held = logs.stream()
                .map(EntryLog::getDigestSummary)
                .reduce(RunSet.sumDigestSummaries(runs.getRuns()), DigestSummary::plus);
        SetState exported = version == null || version == FormatVersion.V1
                ? state
                : new SetState(
                        state.inserted(), state.expiryFloor(), state.windowSeconds(), state.getOrCreateBuckets(), true);
        return new SectionExporter(exported, held, runs.getRuns(), logs, hasher, targetBytes);
    }

    private void verifyRunDigestSummaries() {
        runs.getRetired()
                .plus(RunSet.sumDigestSummaries(runs.getRuns()))
                .verifyEquals(flushedState.inserted(), subject);
    }
}
