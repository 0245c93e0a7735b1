package dev.attest.store.kv;

import dev.attest.store.KeyValueBuffer;
import dev.attest.store.KeyValueReader;
import dev.attest.store.RebuildStart;
import dev.attest.store.StoreDefinition;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.Bytes;
import dev.attest.store.io.FileSystem;
import dev.attest.store.table.JobContext;
import dev.attest.store.table.Table;
import dev.attest.store.table.TableCommit;
import dev.attest.store.table.TableContext;
import dev.attest.store.table.TableJob;
import dev.attest.store.table.TableSummary;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A table of kind {@link StoreDefinition.Kind#KEY_VALUE}. Its commit section is the {@link SweepState}, the length and
 * entries of the delta, and then the swept entries.
 */
public final class KeyValueTable implements Table {
    private final TableContext context;
    private final CommittedEntries committed;
    private SweepState state = new SweepState(new ContentSummary(), new RebuildStart(0, 0));
    private SweepState flushedState = state;

    private long firstNeededSequence;

    /** The first commit whose section is applied, or 0 before the first section. It is ahead while a rebuild skips. */
    private long baseSequence;

    /** Whether the entries were written here, or were compared with the digest after a rebuild. */
    private boolean isVerified = true;

    private @Nullable UncommittedLayers layers;
    private long otherBytes;
    private long windowStartSequence;
    private int sweptBytes;
    private boolean wasOwner;

    private KeyValueTable(TableContext context, FileSystem fileSystem, long seed) {
        this.context = context;
        committed = new CommittedEntries(context, fileSystem, seed);
    }

    /** Returns a factory whose hash tables depend on {@code seed}, so that no fixed set of keys collides. */
    public static Factory createFactory(FileSystem fileSystem, long seed) {
        return new Factory() {
            @Override
            public Table createTable(TableContext context) {
                return new KeyValueTable(context, fileSystem, seed);
            }

            @Override
            public Table openTable(TableContext context, ByteReader section, List<BlockFile> files) {
                KeyValueTable table = new KeyValueTable(context, fileSystem, seed);
                table.readManifest(section, files);
                return table;
            }
        };
    }

    /** Returns the start of the last complete sweep, from the section of commit {@code sequence}. */
    public static RebuildStart readRebuildStart(ByteReader section, long sequence) {
        return SweepState.readFrom(section, sequence).getRebuildStart();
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

    /** Returns whether {@link #verifyRebuild} would delay the other tasks of this thread noticeably. */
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

    public KeyValueBuffer getBuffer() {
        return getLayers();
    }

    public KeyValueReader getCommittedReader() {
        return committed;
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
     */
    public void planSweep(long newOtherBytes, long newWindowStartSequence) {
        otherBytes = newOtherBytes;
        windowStartSequence = newWindowStartSequence;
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
        }
        if (isSealedLayer) {
            state = getLayers().commitSealedLayer();
        } else if (commit.sequence() >= baseSequence) {
            state = SweepState.readFrom(section, commit.sequence());
            committed.applyEntries(section.readSizedSlice());
            if (!wasComplete) {
                committed.applyEntries(section);
            }
        }
    }

    @Override
    public TableSummary getSummary() {
        return new TableSummary(state.content.entryCount, state.content.digest);
    }

    @Override
    public void openBuffer(StoreDefinition definition) {
        verifyRebuild();
        layers = new UncommittedLayers(committed, state);
    }

    @Override
    public void dropBuffer() {
        if (layers != null) {
            layers.drop();
            layers = null;
        }
    }

    @Override
    public long getOpenBytes() {
        return getLayers().getOpenBytes();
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
            open.advanceSweep(context, commit, committed, otherBytes + deltaBytes, windowStartSequence, entries);
            sweptBytes = entries.getLength() - deltaBytes;
        });
        next.writeTo(section, commit.sequence());
        section.writeVarLong(entries.getLength() - sweptBytes);
        section.writeBytes(entries.getArray(), 0, entries.getLength());
        return next.getRebuildStart();
    }

    @Override
    public long getMemtableBytes() {
        return committed.getMemtableBytes();
    }

    @Override
    public TableJob prepareFlush() {
        SweepState frozenState = state;
        return committed.prepareFlush(() -> flushedState = frozenState);
    }

    @Override
    public @Nullable TableJob prepareMerge(boolean isComplete) {
        return isComplete && !isVerified
                ? new VerificationJob()
                : committed.runs.prepareMerge(flushedState.content.byteCount);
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
    public void writeManifest(ByteWriter section) {
        section.writeVarLong(baseSequence);
        section.writeByte(isVerified ? 1 : 0);
        flushedState.writeTo(section, 0);
        committed.runs.copyRuns().forEach(run -> run.writeTo(section));
    }

    @Override
    public void verifyContent() {
        verifyEntries(RunList.mergeRuns(committed.runs.copyRuns()), flushedState);
    }

    @Override
    public void exportSections(int targetBytes, Consumer<byte[]> sections) {
        SectionExporter.exportSections(committed.openCursor(Bytes.EMPTY), targetBytes, sections)
                .requireEqual(state.content, "the export of store '" + context.name() + "'");
    }

    private void readManifest(ByteReader section, List<BlockFile> files) {
        baseSequence = section.readVarLong();
        isVerified = section.readVarIntAtMost(1) == 1;
        state = SweepState.readFrom(section, 0);
        flushedState = state;
        for (int index = 0; index < files.size(); index++) {
            committed.runs.insertRun(index, Run.readFrom(section, files.get(index)));
        }
        section.requireEnd();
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
                            return entries.advance() && setEntry(entries.getKey(), entries.getValue());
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
