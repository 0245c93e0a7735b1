package dev.attest.store.set;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.FormatVersion;
import dev.attest.store.RebuildStart;
import dev.attest.store.StoreDefinition;
import dev.attest.store.StoreOptions;
import dev.attest.store.WindowedSetBuffer;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.BlockFileWriter;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.table.JobContext;
import dev.attest.store.table.MemoryAccount;
import dev.attest.store.table.MemoryPool;
import dev.attest.store.table.TableCommit;
import dev.attest.store.table.TableContext;
import dev.attest.store.table.TableJob;
import dev.attest.store.table.WindowedSetTable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Drives one table as a task store does, and keeps the changelog of its sections. */
final class SetFixture implements JobContext {
    @SuppressWarnings("ArrayRecordComponent")
    record Section(
            TableCommit commit, StoreDefinition definition, byte[] bytes, RebuildStart rebuildStart, long digest) {}

    final HeapFileSystem fileSystem = new HeapFileSystem();
    final List<Section> changelog = new ArrayList<>();
    final MemoryPool indexPool;
    MemoryAccount indexMemory;
    WindowedSetTable table;
    StoreDefinition definition;

    private final StoreOptions options;
    private final WindowedSetFactory factory;
    private long nextFileId;
    private int frozenCommitCount;
    private int flushedCommitCount;

    SetFixture(long windowSeconds) {
        this(windowSeconds, PairHasher.FULL, StoreOptions.forMemoryBudget(1 << 30), 1 << 30);
    }

    SetFixture(long windowSeconds, PairHasher hasher, StoreOptions options, long indexBytes) {
        this.options = options;
        factory = new WindowedSetFactory(fileSystem, hasher);
        indexPool = new MemoryPool(indexBytes);
        table = factory.createTable(createContext());
        openBuffer(windowSeconds);
    }

    void openBuffer(long windowSeconds) {
        definition = new StoreDefinition("seen", StoreDefinition.Kind.WINDOWED_SET, windowSeconds);
        table.openBuffer(definition);
    }

    WindowedSetBuffer getBuffer() {
        return table.getBuffer();
    }

    Section seal(long streamTimeSeconds) {
        TableCommit commit = new TableCommit(
                changelog.size() + 1, 2L * changelog.size(), streamTimeSeconds * 1000 + 999, FormatVersion.V2);
        ByteWriter output = new ByteWriter(0);
        RebuildStart start = table.seal(commit, output);
        return new Section(commit, definition, output.toByteArray(), start, table.computeSealedDigest());
    }

    void applySealed(Section section) {
        changelog.add(section);
        table.apply(section.commit(), section.definition(), new ByteReader(section.bytes()), true);
        assertDigestIsLogged();
    }

    void commit(long streamTimeSeconds) {
        applySealed(seal(streamTimeSeconds));
    }

    TableJob prepareFlush() {
        frozenCommitCount = changelog.size();
        return table.prepareFlush();
    }

    void finishFlush(TableJob flush) {
        finishJob(flush);
        flushedCommitCount = frozenCommitCount;
    }

    void finishJob(TableJob job) {
        job.run(this);
        job.install();
        assertDigestIsLogged();
    }

    /** Flushes, and then runs maintenance until none is due. */
    void checkpoint() {
        finishFlush(prepareFlush());
        runMaintenance();
    }

    /** Returns the filter load that is due, or else the expiry or merge, or null. */
    TableJob prepareMaintenance(boolean isComplete) {
        TableJob load = table.prepareLoad(true);
        return load != null ? load : table.prepareMerge(isComplete);
    }

    void runMaintenance() {
        for (TableJob job = prepareMaintenance(true); job != null; job = prepareMaintenance(true)) {
            finishJob(job);
        }
        List<String> names = table.getFiles().stream()
                .map(file -> file.getReference().getFileName())
                .toList();
        fileSystem.files.keySet().removeIf(path -> !names.contains(path.toString()));
    }

    long getDiskBytes() {
        return table.getFiles().stream()
                .mapToLong(file -> file.getReference().getDiskBytes())
                .sum();
    }

    void open(ByteWriter manifest, List<BlockFile> files) {
        table = factory.openTable(createContext(), new ByteReader(manifest.toByteArray()), files, FormatVersion.V2);
    }

    /** Opens the flushed commit and replays the rest of the changelog. */
    void restart() {
        ByteWriter manifest = new ByteWriter(0);
        table.writeManifest(manifest, FormatVersion.V2);
        open(manifest, table.getFiles());
        replay(changelog.subList(flushedCommitCount, changelog.size()));
    }

    /** Replaces the table by one that has applied only {@code sections}, which must end in the last commit's state. */
    void rebuild(List<Section> sections) {
        table = factory.createTable(createContext());
        replay(sections);
        finishFlush(prepareFlush());
    }

    @Override
    public BlockFileWriter createFile() {
        return new BlockFileWriter(fileSystem, Path.of(""), nextFileId++, () -> {});
    }

    @Override
    public void checkCancelled() {}

    private void replay(List<Section> sections) {
        for (Section section : sections) {
            table.apply(section.commit(), section.definition(), new ByteReader(section.bytes()), false);
        }
        assertDigestIsLogged();
        table.openBuffer(definition);
    }

    private void assertDigestIsLogged() {
        if (!changelog.isEmpty()) {
            assertThat(table.computeDigest())
                    .isEqualTo(changelog.get(changelog.size() - 1).digest());
        }
    }

    private TableContext createContext() {
        if (indexMemory != null) {
            indexMemory.close();
        }
        indexMemory = indexPool.openAccount();
        indexMemory.setPriority(MemoryAccount.Priority.ACTIVE);
        return new TableContext("seen", options, indexMemory, new MemoryPool(0).openAccount());
    }
}
