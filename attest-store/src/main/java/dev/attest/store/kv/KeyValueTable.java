package dev.attest.store.kv;

import dev.attest.store.FormatVersion;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.KeyValueReader;
import dev.attest.store.RebuildStart;
import dev.attest.store.StoreDefinition;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.BackgroundReads;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.Bytes;
import dev.attest.store.io.FileSystem;
import dev.attest.store.table.JobContext;
import dev.attest.store.table.SectionCursor;
import dev.attest.store.table.Table;
import dev.attest.store.table.TableCommit;
import dev.attest.store.table.TableContext;
import dev.attest.store.table.TableJob;
import dev.attest.store.table.TableSummary;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A table of kind {@link StoreDefinition.Kind#KEY_VALUE}. Its commit section is the {@link SweepState}, the length and
 * entries of the delta, and then the swept entries. In format version 2 it has no bytes if the store is empty and unchanged.
 */
public final class KeyValueTable implements Table {
    private final TableContext context;
    private final CommittedEntries committed;
    private final SweepReader sweepReader;
    private SweepState state = new SweepState(new ContentSummary(), new RebuildStart(0, 0));
    private SweepState flushedState = state;

    private FormatVersion version = FormatVersion.V1;
    private long lastSequence;
    private long firstNeededSequence;

    /** The first commit whose section is applied, or 0 before the first section. It is ahead while a rebuild skips. */
    private long baseSequence;

    /** Whether the entries were written here, or were compared with the digest after a rebuild. */
    private boolean isVerified = true;

    private @Nullable UncommittedLayers layers;
    private long otherBytes;
    private long windowStartSequence;
    private long maxSweptBytes = Long.MAX_VALUE;
    private int sweptBytes;
    private boolean wasOwner;
    private boolean hasUnflushedPurge;

    private boolean isErasing;

    private KeyValueTable(TableContext context, FileSystem fileSystem, long seed) {
        this.context = context;
        committed = new CommittedEntries(context, fileSystem, seed);
        sweepReader = new SweepReader(committed, context.sweepPermits());
    }

    /** Returns a factory whose hash tables depend on {@code seed}, so that no fixed set of keys collides. */
    public static Factory createFactory(FileSystem fileSystem, long seed) {
        return new Factory() {
            @Override
            public Table createTable(TableContext context) {
                return new KeyValueTable(context, fileSystem, seed);
            }

            @Override
            public Table openTable(
                    TableContext context, ByteReader section, List<BlockFile> files, FormatVersion version) {
                KeyValueTable table = new KeyValueTable(context, fileSystem, seed);
                table.readManifest(section, files, version);
                return table;
            }
        };
    }

    /** Returns the start of the last complete sweep, from the section of {@code commit}. */
    public static RebuildStart readRebuildStart(ByteReader section, TableCommit commit) {
        return readState(section, commit).getRebuildStart();
    }

    private static SweepState readState(ByteReader section, TableCommit commit) {
        return section.getRemaining() == 0
                ? new SweepState(new ContentSummary(), commit.asRebuildStart())
                : SweepState.readFrom(section, commit.sequence());
    }

    /** Returns the manifest's {@code section} of a complete table, as if its last sweep had begun at {@code start} and ended. */
    public static byte[] replaceSweep(byte[] section, RebuildStart start) {
        ByteReader input = new ByteReader(section);
        ByteWriter output = new ByteWriter(section.length);
        output.writeVarLong(Math.min(input.readVarLong(), start.sequence()));
        output.writeByte(input.readVarIntAtMost(1));
        new SweepState(SweepState.readFrom(input, 0).content, start).writeTo(output, 0);
        output.writeBytes(section, input.getPosition(), input.getRemaining());
        return output.toByteArray();
    }

    /** Returns the count and digest that {@code section} states. */
    public static TableSummary readSummary(ByteReader section) {
        ContentSummary content = section.getRemaining() == 0 ? new ContentSummary() : ContentSummary.readFrom(section);
        return new TableSummary(content.entryCount, content.digest);
    }

    /** Makes a new table ignore the sections before commit {@code sequence}, at which a complete sweep starts. */
    public void skipSectionsBefore(long sequence) {
        firstNeededSequence = sequence;
    }

    /** Returns whether sections from {@code copyBaseSequence} on were skipped, and no sweep has replaced them yet. */
    public boolean lacksSkippedChanges(long copyBaseSequence) {
        return baseSequence > copyBaseSequence && !isComplete();
    }

    private boolean isComplete() {
        return baseSequence != 0 && baseSequence <= state.getRebuildStart().sequence();
    }

    @Override
    public boolean isVerificationSlow() {
        return !isVerified && state.content.byteCount > context.options().memtableBytes() / 4;
    }

    /** Compares replayed entries with the committed digest, once. */
    public void verifyRebuild() {
        if (!isVerified) {
            verifyEntries(committed.openCursor(Bytes.EMPTY), state);
            isVerified = true;
        }
    }

    /** Throws unless {@code section}, which {@code commit} has for this store, proves the sweep state. */
    public void verifySweep(ByteReader section, TableCommit commit) {
        if (section.getRemaining() == 0) {
            verifySweepBound(commit.asRebuildStart());
        } else if (!state.hasSameEncoding(readState(section, commit))) {
            throw describeUnprovenSweep();
        }
    }

    /** Throws unless no sweep is running, and the last one began at or before {@code loggedStart}. */
    public void verifySweepBound(RebuildStart loggedStart) {
        if (!state.isIdleSince(loggedStart)) {
            throw describeUnprovenSweep();
        }
    }

    private CorruptionException describeUnprovenSweep() {
        return new CorruptionException(
                "the checkpoint's commit does not prove the sweep state of store '" + context.name() + "'");
    }

    public KeyValueBuffer getBuffer() {
        return getLayers();
    }

    public KeyValueReader getCommittedReader() {
        return committed;
    }

    /** Makes merges remove every deleted or replaced entry so far from the files. */
    public void requestPurge() {
        if (lastSequence == 0) {
            committed.runs.requestFullMerge();
        } else {
            hasUnflushedPurge = true;
        }
    }

    /** Returns whether the merge of {@link #requestPurge} is still to come, unless a flush is running. */
    public boolean needsPurgeMerge() {
        return hasUnflushedPurge || committed.runs.isFullMergeRequested();
    }

    /** Evicts cached entries if other tasks need the memory. */
    public void trimCache() {
        committed.trimCache(state.content.byteCount);
    }

    /**
     * Gives the next {@link #seal} what paces its sweep.
     *
     * @param newOtherBytes the size of the rest of the commit record, without swept entries
     * @param newWindowStartSequence the oldest commit that the task's windowed sets need
     * @param newMaxSweptBytes the size of the swept entries from which no further one is added
     * @param hasErasure whether the commit erases a subject, so that the rebuild start must pass it soon
     */
    public void planSweep(long newOtherBytes, long newWindowStartSequence, long newMaxSweptBytes, boolean hasErasure) {
        isErasing = hasErasure;
        maxSweptBytes = newMaxSweptBytes;
        otherBytes = newOtherBytes;
        windowStartSequence = newWindowStartSequence;
    }

    /** Returns whether the open layer has a write. */
    public boolean hasOpenWrites() {
        return getLayers().hasOpenWrites();
    }

    /** Returns whether the rebuild start has yet to pass an erasure, as of the last seal. */
    public boolean isPurging() {
        return getLayers().getSealedState().isPurging();
    }

    public boolean isSweeping() {
        return state.isSweeping();
    }

    /** Returns the first commit of the last complete sweep. */
    public long getLastSweepSequence() {
        return state.getRebuildStart().sequence();
    }

    /** Returns the size of the swept entries in the last sealed section. */
    public int getSweptBytes() {
        return sweptBytes;
    }

    @Override
    public void apply(TableCommit commit, StoreDefinition definition, ByteReader section, boolean isSealedLayer) {
        boolean wasComplete = isComplete();
        if (baseSequence == 0) {
            baseSequence = Math.max(commit.sequence(), firstNeededSequence);
            isVerified = isSealedLayer;
        } else if (commit.version() != version) {
            // The transitions of runs of version 1 are only assumed.
            isVerified = false;
        }
        version = commit.version();
        lastSequence = commit.sequence();
        if (isSealedLayer) {
            state = getLayers().commitSealedLayer();
        } else if (commit.sequence() >= baseSequence) {
            state = readState(section, commit);
            ByteReader delta = section.getRemaining() == 0 ? section : section.readSizedSlice();
            committed.applyEntries(
                    commit.keys().getKeyCount() == 0 ? delta : PackedEntries.unpackEntries(delta, commit.keys()));
            if (!wasComplete) {
                committed.applyEntries(section);
                if (isComplete() && committed.getMemtableBytes() == 0) {
                    committed.rewriteFirstEntry();
                }
            }
        }
    }

    @Override
    public TableSummary getSummary() {
        return new TableSummary(state.content.entryCount, state.content.digest);
    }

    @Override
    public long computeDigest() {
        return state.content.computeHash();
    }

    @Override
    public long computeSealedDigest() {
        return getLayers().getSealedState().content.computeHash();
    }

    @Override
    public void openBuffer(StoreDefinition definition) {
        verifyRebuild();
        layers = new UncommittedLayers(committed, state);
    }

    @Override
    public void dropBuffer() {
        if (layers != null) {
            sweepReader.cancelRead();
            layers.drop();
            layers = null;
        }
    }

    @Override
    public long getOpenBytes() {
        return getLayers().getOpenBytes();
    }

    @Override
    public @Nullable BackgroundReads startLookups() {
        return getLayers().startLookups();
    }

    @Override
    public void discardOpenLayer() {
        getLayers().discardOpenLayer();
    }

    @Override
    public RebuildStart seal(TableCommit commit, ByteWriter section) {
        ByteWriter entries = new ByteWriter((int) getOpenBytes());
        SweepState next = getLayers().seal(entries, open -> {
            int deltaBytes = entries.getLength();
            open.advanceSweep(
                    context, commit, sweepReader, otherBytes + deltaBytes, windowStartSequence, maxSweptBytes, entries);
            sweptBytes = entries.getLength() - deltaBytes;
            // An empty section has no sweep state, and is a rebuild start itself.
            if (isErasing && (open.content.entryCount > 0 || deltaBytes > 0)) {
                open.requestPurge();
            }
        });
        if (commit.version() == FormatVersion.V1 || next.content.entryCount > 0 || entries.getLength() > 0) {
            int deltaBytes = entries.getLength() - sweptBytes;
            ByteReader delta = new ByteReader(entries.getArray(), 0, deltaBytes);
            if (commit.keys().getKeyCount() > 0) {
                delta = PackedEntries.packEntries(delta, commit.keys());
            }
            next.writeTo(section, commit.sequence());
            section.writeVarLong(delta.getRemaining());
            section.writeBytes(delta.getArray(), 0, delta.getRemaining());
            section.writeBytes(entries.getArray(), deltaBytes, sweptBytes);
        }
        return next.getRebuildStart();
    }

    @Override
    public long getMemtableBytes() {
        return committed.getMemtableBytes();
    }

    @Override
    public TableJob prepareFlush() {
        SweepState frozenState = state;
        // The digest of a partly rebuilt store is unknown. Any value that no other run has links the runs.
        long digest = isComplete() ? state.content.digest : lastSequence;
        boolean needsPurge = hasUnflushedPurge;
        hasUnflushedPurge = false;
        return committed.prepareFlush(digest, version, () -> {
            flushedState = frozenState;
            if (needsPurge) {
                committed.runs.requestFullMerge();
            }
        });
    }

    @Override
    public @Nullable TableJob prepareMerge(boolean isComplete) {
        return isComplete && !isVerified ? new VerificationJob() : prepareSmallerMerge(Long.MAX_VALUE);
    }

    @Override
    public @Nullable TableJob prepareSmallerMerge(long maxOutputBytes) {
        return committed.runs.prepareMerge(flushedState.content.byteCount, maxOutputBytes);
    }

    /** A standby reads no entries, so its runs can have left the page cache by the time of its promotion. */
    @Override
    public @Nullable TableJob prepareLoad(boolean isOwner) {
        boolean isPromoted = isOwner && !wasOwner;
        wasOwner = isOwner;
        return isPromoted ? committed.runs.preparePreload() : null;
    }

    @Override
    public List<BlockFile> getFiles() {
        return committed.runs.copyRuns().stream().map(Run::getFile).toList();
    }

    @Override
    public void writeManifest(ByteWriter section, FormatVersion manifestVersion) {
        section.writeVarLong(baseSequence);
        section.writeByte(isVerified && (manifestVersion == FormatVersion.V1 || version == manifestVersion) ? 1 : 0);
        flushedState.writeTo(section, 0);
        committed.runs.copyRuns().forEach(run -> run.writeTo(section, manifestVersion));
    }

    @Override
    public void verifyContent() {
        verifyEntries(AuditingCursor.mergeRuns(committed.runs.copyRuns()), flushedState);
    }

    @Override
    public SectionCursor openExport(int targetBytes, @Nullable FormatVersion exportVersion) {
        return new SectionExporter(committed.openIndependentCursor(), state.content, context.name(), targetBytes);
    }

    /** Counts the rewrite that began at {@code start} as a complete sweep. */
    public void endSweepWithRewrite(RebuildStart start, long endSequence) {
        if (baseSequence > endSequence) {
            // The rebuild has skipped the rewrite for a later sweep.
            return;
        }
        baseSequence = Math.min(baseSequence, start.sequence());
        state = new SweepState(state.content.copy(), start);
        if (layers != null) {
            layers.endSweep(start);
        }
    }

    private void readManifest(ByteReader section, List<BlockFile> files, FormatVersion manifestVersion) {
        version = manifestVersion;
        baseSequence = section.readVarLong();
        // A run of version 1 has no label that proves its transition, so only a scan shows that it has the logged
        // digest.
        isVerified = section.readVarIntAtMost(1) == 1
                && version != FormatVersion.V1
                && files.stream().allMatch(BlockFile::hasLabel);
        state = SweepState.readFrom(section, 0);
        flushedState = state;
        long digest = state.content.digest;
        for (int index = 0; index < files.size(); index++) {
            long olderDigest = index + 1 == files.size()
                    ? StateTransition.EMPTY_DIGEST
                    : files.get(index + 1).getReference().id();
            StateTransition assumed = version == FormatVersion.V1 ? new StateTransition(olderDigest, digest) : null;
            committed.runs.insertRun(index, Run.readFrom(section, files.get(index), assumed));
            digest = olderDigest;
        }
        section.requireEnd();
        committed.runs.verifyTransitions();
        if (isComplete() && committed.runs.getLastDigest() != state.content.digest) {
            throw new CorruptionException("the runs of store '%s' have digest %016x, expected %016x"
                    .formatted(context.name(), committed.runs.getLastDigest(), state.content.digest));
        }
    }

    private void verifyEntries(EntryCursor entries, SweepState expected) {
        ContentSummary.summarize(entries).requireEqual(expected.content, "store '" + context.name() + "'");
    }

    private UncommittedLayers getLayers() {
        return Objects.requireNonNull(layers, "no write buffer is open");
    }

    /** Verifies a rebuild in the background, so that a standby does not have to when it is promoted. */
    private final class VerificationJob implements TableJob {
        private final List<Run> runs = committed.runs.copyRuns();
        private final SweepState expected = flushedState;

        @Override
        public long getCostBytes() {
            return RunList.sumBytes(runs);
        }

        @Override
        public void run(JobContext jobContext) {
            EntryCursor entries = RunList.mergeRuns(runs);
            verifyEntries(
                    new EntryCursor() {
                        @Override
                        boolean advance() {
                            jobContext.checkCancelled();
                            return entries.advance() && setEntry(entries);
                        }
                    },
                    expected);
        }

        @Override
        public void install() {
            isVerified = true;
        }
    }
}
