package dev.attest.store.engine;

import dev.attest.store.CheckpointSummary;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecord;
import dev.attest.store.DigestMigration;
import dev.attest.store.Evidence;
import dev.attest.store.RebuildStart;
import dev.attest.store.StoreDefinition;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskReport;
import dev.attest.store.commit.EncodedCommitRecord;
import dev.attest.store.commit.TableSection;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.FileReference;
import dev.attest.store.io.FileSystem;
import dev.attest.store.kv.KeyValueTable;
import dev.attest.store.set.WindowedSetFactory;
import dev.attest.store.table.TableSummary;
import dev.attest.store.table.WindowedSetTable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads task directories without locking or changing them. Meant for the disk of a stopped worker. */
public final class TaskInspector {

    public static final String MANIFEST_NAME = Manifest.FILE_NAME;

    private final FileSystem fileSystem;
    private final Path applicationDirectory;

    public TaskInspector(FileSystem fileSystem, Path applicationDirectory) {
        this.fileSystem = fileSystem;
        this.applicationDirectory = applicationDirectory.toAbsolutePath();
    }

    /** Decodes {@code bytes}, or throws {@link CorruptionException}. */
    public static CheckpointSummary summarizeManifest(byte[] bytes) {
        Manifest manifest = Manifest.decode(bytes);
        return new CheckpointSummary(manifest.identity(), manifest.getCommit());
    }

    /**
     * Returns the manifest of the same files as the state at {@code adoption}, a commit of {@code identity}. Only a {@link
     * dev.attest.store.CheckpointReceiver} may publish it, which proves that and replaces the rebuild marks.
     */
    public static byte[] adoptManifest(byte[] bytes, TaskIdentity identity, CommitPoint adoption) {
        RebuildStart start = adoption.header().rebuildStart();
        List<Manifest.TableEntry> tables = Manifest.decode(bytes).tables().stream()
                .map(table -> table.definition().kind() == StoreDefinition.Kind.KEY_VALUE
                        ? new Manifest.TableEntry(
                                table.definition(), table.files(), KeyValueTable.replaceSweep(table.section(), start))
                        : table)
                .toList();
        return new Manifest(identity, new AppliedRange(start.sequence(), adoption, /* isPartial= */ false), tables)
                .encode();
    }

    /** Returns the partitions that have a manifest, in ascending order. */
    public List<Integer> listPartitions() {
        return TaskDirectory.listPartitions(fileSystem, applicationDirectory, Manifest.FILE_NAME::equals);
    }

    /** Checks the manifest and the length and footer of each file, and accepts any cluster ID and topic ID. */
    public TaskReport inspectTask(int partition) {
        return checkTask(
                partition, actual -> new TaskIdentity(actual.clusterId(), actual.changelogTopicId(), partition), null);
    }

    /** Returns the evidence that a worker would find for {@code identity}. */
    public TaskReport verifyTask(TaskIdentity identity) {
        return checkTask(identity.partition(), actual -> identity, null);
    }

    /** Like {@link #verifyTask}, but also reads every block and, if the state is complete, recomputes the digests. */
    public TaskReport verifyTaskContent(TaskIdentity identity) {
        return verifyTaskContent(identity, audit -> {});
    }

    /** {@code onAudit} receives the comparison with the changelog that a set with entries of format version 1 still needs. */
    public TaskReport verifyTaskContent(TaskIdentity identity, Consumer<DigestMigration> onAudit) {
        return checkTask(identity.partition(), actual -> identity, onAudit);
    }

    /**
     * Compares what a copy states about its last commit with {@code logged}, the log's record with that commit's hash.
     *
     * @throws CorruptionException if the header, which has the state digest, or a store's count and digest differs
     */
    public static void verifyAgainstLog(TaskReport.Content content, CommitRecord logged) {
        if (!content.commit().header().equals(logged.getHeader())) {
            throw new CorruptionException(
                    "the copy has " + content.commit().header() + ", but the log has " + logged.getHeader());
        }
        Map<StoreDefinition, TableSummary> summaries = new HashMap<>();
        content.stores()
                .forEach(store ->
                        summaries.put(store.definition(), new TableSummary(store.entryCount(), store.digest())));
        // A section inside a rewrite summarizes only the entries up to it.
        boolean hasSummaries = content.isComplete() && !logged.isInsideRewrite();
        for (TableSection section :
                hasSummaries ? ((EncodedCommitRecord) logged).getSections() : List.<TableSection>of()) {
            TableSummary expected = section.definition().kind() == StoreDefinition.Kind.KEY_VALUE
                    ? KeyValueTable.readSummary(section.openReader())
                    : WindowedSetFactory.readSummary(section.openReader());
            TableSummary actual = summaries.get(section.definition());
            if (!expected.equals(actual)) {
                throw new CorruptionException(
                        "store '" + section.definition().name() + "' has " + actual + ", but the log has " + expected);
            }
        }
    }

    /** Reads every block unless {@code onAudit} is null. */
    private TaskReport checkTask(
            int partition,
            Function<TaskIdentity, TaskIdentity> expectedIdentity,
            @Nullable Consumer<DigestMigration> onAudit) {
        TaskDirectory directory = new TaskDirectory(fileSystem, applicationDirectory, partition);
        AtomicReference<TaskReport.@Nullable Content> content = new AtomicReference<>();
        Evidence evidence = EvidenceCheck.checkDirectory(
                directory,
                expectedIdentity,
                manifest -> content.set(verifyFiles(fileSystem, manifest, directory::openFile, state -> {
                    if (onAudit != null) {
                        auditState(state, onAudit);
                    }
                })));
        return new TaskReport(partition, evidence, content.get());
    }

    /** Throws {@link CorruptionException} unless the files match {@code manifest} and pass {@code contentCheck}. */
    static TaskReport.Content verifyFiles(
            FileSystem fileSystem,
            Manifest manifest,
            Function<FileReference, BlockFile> fileOpener,
            Consumer<TaskState> contentCheck) {
        List<BlockFile> files = new ArrayList<>();
        try (TaskState state = new TaskState(TableFactories.createForTool(fileSystem))) {
            state.loadManifest(manifest, reference -> {
                BlockFile file = fileOpener.apply(reference);
                files.add(file);
                return file;
            });
            state.verifyDigest();
            contentCheck.accept(state);
            return state.describeContent(manifest.identity());
        } finally {
            files.forEach(BlockFile::close);
        }
    }

    private static void auditState(TaskState state, Consumer<DigestMigration> onAudit) {
        state.getStores().stream()
                .flatMap(store -> store.table().getFiles().stream())
                .forEach(file -> file.verifyBlocks(0, file.getReference().getBlockCount()));
        if (state.isComplete()) {
            verifyEntries(state);
            Optional.ofNullable(TaskMigration.startMigration(state, WindowedSetTable::startAudit))
                    .ifPresent(onAudit);
        }
    }

    /** Recomputes the digests of a complete state from its entries, and checks that a lookup reaches each entry. */
    static void verifyEntries(TaskState state) {
        state.getStores().forEach(store -> store.table().verifyContent());
    }

    static TaskReport.StoreContent describeStore(TaskState.Store store) {
        List<BlockFile> files = store.table().getFiles();
        TableSummary summary = store.table().getSummary();
        return new TaskReport.StoreContent(
                store.definition(),
                summary.entryCount(),
                summary.digest(),
                files.size(),
                files.stream()
                        .mapToLong(file -> file.getReference().getDiskBytes())
                        .sum());
    }
}
