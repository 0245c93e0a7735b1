package dev.attest.store.set;

import dev.attest.store.CorruptionException;
import dev.attest.store.RebuildStart;
import dev.attest.store.StoreDefinition;
import dev.attest.store.WindowedSetReader;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.FileSystem;
import dev.attest.store.table.TableCommit;
import dev.attest.store.table.TableContext;
import dev.attest.store.table.TableJob;
import dev.attest.store.table.TableSummary;
import dev.attest.store.table.WindowedSetTable;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One windowed set of a task: the runs, the memtables above them, and the buffer above those. */
final class SetTable implements WindowedSetTable {
    private final String subject;
    private final PairHasher hasher;
    private final FileSystem fileSystem;
    private final RunSet runs;
    private Memtable memtable;
    private @Nullable Memtable frozenMemtable;
    private @Nullable SetBuffer buffer;

    /** False until the first section, which can come from the middle of a chain. */
    private boolean hasState;
    /** The entries before the first section, until a flush retires them. */
    private Tally skipped = Tally.ZERO;

    private SetState state = SetState.EMPTY;
    private LiveCommits liveCommits = new LiveCommits();
    private SetState flushedState = SetState.EMPTY;
    private LiveCommits flushedLiveCommits = new LiveCommits();

    SetTable(TableContext context, PairHasher hasher, FileSystem fileSystem) {
        this.hasher = hasher;
        this.fileSystem = fileSystem;
        subject = "windowed set " + context.name();
        runs = new RunSet(context.indexMemory(), MergePolicy.forOptions(context.options()));
        memtable = new Memtable(hasher);
    }

    void readManifest(ByteReader section, List<BlockFile> files) {
        flushedState = new SetState(Tally.readFrom(section), section.readVarLong(), section.readVarLong());
        flushedLiveCommits = LiveCommits.readFrom(section);
        runs.readFrom(section, files);
        verifyRunTallies();
        state = flushedState;
        liveCommits = flushedLiveCommits.copy();
        hasState = !state.equals(SetState.EMPTY);
    }

    @Override
    public void writeManifest(ByteWriter section) {
        flushedState.inserted().writeTo(section);
        section.writeVarLong(flushedState.expiryFloor());
        section.writeVarLong(flushedState.windowSeconds());
        flushedLiveCommits.writeTo(section);
        runs.writeTo(section);
    }

    @Override
    public void apply(TableCommit commit, StoreDefinition definition, ByteReader section, boolean isSealedLayer) {
        SetState next = SectionCodec.readState(section, definition.windowSeconds());
        if (next.expiryFloor() < state.expiryFloor()) {
            throw new CorruptionException("commit %d lowers the expiry floor of %s from %d to %d"
                    .formatted(commit.sequence(), subject, state.expiryFloor(), next.expiryFloor()));
        }
        EntryLog log = memtable.getLog();
        Tally before = log.getTally();
        int previousLength = log.getLength();
        long maxStamp = SectionCodec.readEntries(section, next, log);
        Tally added = log.getTally().minus(before);
        if (hasState) {
            state.inserted().plus(added).verifyEquals(next.inserted(), subject);
        } else {
            skipped = next.inserted().minus(added);
            hasState = true;
        }
        state = next;
        liveCommits.addCommit(commit, maxStamp, next);
        if (isSealedLayer) {
            memtable.dropSealedLayer(previousLength);
        }
    }

    @Override
    public TableSummary getSummary() {
        return new TableSummary(state.inserted().count(), state.inserted().digest());
    }

    @Override
    public void openBuffer(StoreDefinition definition) {
        dropBuffer();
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
    public void discardOpenLayer() {
        memtable.discardOpenLayer();
    }

    @Override
    public RebuildStart seal(TableCommit commit, ByteWriter section) {
        SetState next = getBuffer().sealLayer(commit.streamTimeMs(), section);
        return liveCommits.findRebuildStart(next.expiryFloor(), commit);
    }

    @Override
    public WindowedSetReader getCommittedReader() {
        return (key, member, streamTimeSeconds) -> {
            PairBatch pair = new PairBatch(hasher);
            pair.addPair(key, member);
            findFrozenStamps(pair, 0, 1);
            pair.raiseStamp(0, memtable.findCommittedStamp(pair, 0));
            return pair.getStamp(0) >= state.getMinLiveStamp(streamTimeSeconds, state.windowSeconds());
        };
    }

    /** Sets the stamps of the pairs from index {@code from} up to {@code to} to their newest ones below the memtable. */
    void findFrozenStamps(PairBatch pairs, int from, int to) {
        pairs.resetStamps(from, to);
        runs.findStamps(pairs, from, to, fileSystem);
        if (frozenMemtable != null) {
            frozenMemtable.findStamps(pairs, from, to);
        }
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
        Tally consumed = log.getTally().plus(skipped);
        skipped = Tally.ZERO;
        frozenMemtable = memtable;
        memtable = memtable.createSuccessor();
        if (buffer != null) {
            buffer.setMemtable(memtable);
        }
        long expiryFloor = state.expiryFloor();
        return new RunJob(
                log.getLength(),
                context -> log.getMaxStamp() < expiryFloor ? null : LogFlusher.flushLog(log, expiryFloor, context),
                run -> {
                    runs.addFlushedRun(run, consumed);
                    frozenMemtable = null;
                    log.releaseArray();
                    flushedState = frozenState;
                    flushedLiveCommits = frozenLiveCommits;
                    verifyRunTallies();
                });
    }

    @Override
    public @Nullable TableJob prepareMerge(boolean isComplete) {
        return runs.prepareMerge(flushedState, hasher, isComplete);
    }

    @Override
    public @Nullable TableJob prepareLoad(boolean isOwner) {
        return runs.prepareLoad();
    }

    @Override
    public boolean isWarm() {
        return runs.hasLoadedFilters();
    }

    @Override
    public List<BlockFile> getFiles() {
        return runs.getRuns().stream().map(Run::getFile).toList();
    }

    @Override
    public void verifyContent() {
        verifyRunTallies();
        runs.getRuns().forEach(run -> RunAudit.verifyRun(run, hasher));
    }

    @Override
    public void exportSections(int targetBytes, Consumer<byte[]> sections) {
        List<EntryLog> logs = Stream.of(frozenMemtable, memtable)
                .filter(Objects::nonNull)
                .map(table -> Objects.requireNonNull(table).getLog())
                .toList();
        Tally held = logs.stream().map(EntryLog::getTally).reduce(RunSet.sumTallies(runs.getRuns()), Tally::plus);
        SectionExporter exporter = new SectionExporter(state, held, hasher, targetBytes, sections);
        runs.getRuns().forEach(run -> exporter.exportEntries(new RunCursor(run, hasher)));
        logs.forEach(exporter::exportLog);
        exporter.emitSection();
    }

    private void verifyRunTallies() {
        runs.getRetired().plus(RunSet.sumTallies(runs.getRuns())).verifyEquals(flushedState.inserted(), subject);
    }
}
