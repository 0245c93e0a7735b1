package dev.attest.snapshot;

import dev.attest.objectstore.ObjectContent;
import dev.attest.snapshot.SnapshotManifest.StoredFile;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitRecord;
import dev.attest.store.PinnedCheckpoint;
import dev.attest.store.RebuildStart;
import dev.attest.store.SnapshotCatalog.Entry;
import dev.attest.store.io.FileReference;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Uploads the files of a checkpoint that the store lacks, reads them back, proves them against the commit, and writes the manifest. */
final class SnapshotUpload {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotUpload.class);

    /** Snapshots share their old objects, so each of those is read again once in this many snapshots. */
    private static final int SCRUB_PERIOD = 24;

    /**
     * What to upload.
     *
     * @param logged the changelog's record of the checkpoint's commit
     * @param uploadId random, so that no other upload has the same names
     * @param named the snapshots of the last commit in this store
     * @param isDeep whether every reused object is read again
     */
    record Source(
            PinnedCheckpoint checkpoint,
            CommitRecord logged,
            UUID uploadId,
            UUID writerId,
            int taskCount,
            List<UUID> replacedChangelogs,
            List<Entry> named,
            SortedMap<String, RecordTail> tails,
            List<String> managedInputs,
            long timeMs,
            long retentionMs,
            boolean isDeep,
            BooleanSupplier isThrottled) {}

    /** {@code snapshots} are those for the catalog, and end with the new one. */
    record Result(List<Entry> snapshots, long uploadedBytes) {}

    private final TaskObjects objects;
    private final Source source;
    private final Map<FileReference, StoredFile> unnamedFiles;
    private final List<StoredFile> files = new ArrayList<>();
    private final Set<FileReference> provenFiles = new HashSet<>();
    private final List<String> damagedNames = new ArrayList<>();
    private long uploadedBytes;

    /** {@code unnamedFiles} has the objects of this owner's failed attempts since its last snapshot, and gets those of this one. */
    SnapshotUpload(TaskObjects objects, Source source, Map<FileReference, StoredFile> unnamedFiles) {
        this.objects = objects;
        this.source = source;
        this.unnamedFiles = unnamedFiles;
    }

    CompletableFuture<Result> start(Job job, Job.Step<?> registration) {
        return job.runStep(registration)
                .thenCompose(registered -> job.runStep(this::fetchPlan))
                .thenCompose(plan -> job.runSteps(source.checkpoint().listFiles(), file -> storeFile(file, plan))
                        .thenCompose(stored -> job.runStep(() -> writeManifest(plan))));
    }

    private UploadPlan fetchPlan() throws IOException {
        objects.store().checkExpiryRules(objects.prefix());
        UploadPlan plan = UploadPlan.fetchPlan(objects, source.named());
        // An owner that has lost the commits of two snapshots must find a confirmation of the first.
        for (Entry entry : source.named()) {
            if (!plan.lengths().containsKey(ObjectKind.CONFIRMED.formatName(entry))) {
                objects.writeEntry(ObjectKind.CONFIRMED, entry);
            }
        }
        return plan;
    }

    private void storeFile(FileReference file, UploadPlan plan) throws IOException {
        StoredFile named = plan.streamReusableFiles()
                .filter(candidate -> candidate.file().equals(file))
                .findFirst()
                .orElse(null);
        StoredFile unnamed = unnamedFiles.remove(file);
        boolean isScrubDue = source.isDeep() || Math.floorMod(file.id() + plan.number(), SCRUB_PERIOD) == 0;
        if (named != null && (!isScrubDue || isIntact(named))) {
            provenFiles.add(file);
            files.add(named.withLastNumber(plan.number()));
            return;
        }
        StoredFile stored = unnamed != null && TaskObjects.isListed(unnamed, plan.lengths()) && isIntact(unnamed)
                ? unnamed.withLastNumber(plan.number())
                : uploadFile(file, plan.number());
        unnamedFiles.put(file, stored);
        files.add(stored);
    }

    private boolean isIntact(StoredFile file) throws IOException {
        try {
            objects.verifyFile(file);
            return true;
        } catch (SnapshotDamageException e) {
            LOGGER.error("Replacing an object of a snapshot: {}", e.getMessage());
            damagedNames.add(file.name());
            return false;
        }
    }

    /** The hash comes from a read of its own, so that the comparison also finds a read that the disk has garbled. */
    private StoredFile uploadFile(FileReference file, long number) throws IOException {
        ObjectContent content = new PinnedFile(source.checkpoint(), file);
        StoredFile stored = new StoredFile(
                file,
                TaskObjects.formatNumber(number) + source.uploadId() + "-" + file.getFileName(),
                TaskObjects.computeHash(content.openRange(0, content.getLength())),
                number);
        objects.store().putObject(objects.prefix() + stored.name(), content);
        objects.verifyFile(stored);
        uploadedBytes += content.getLength();
        return stored;
    }

    private Result writeManifest(UploadPlan plan) throws IOException {
        PinnedCheckpoint checkpoint = source.checkpoint();
        // This comes last, so that it also finds damage that appeared before a file was hashed.
        checkpoint.verifyFiles(source.logged(), provenFiles, source.isThrottled());
        byte[] bytes = TaskObjects.encodeManifest(plan.createManifest(
                objects.prefix(),
                source.writerId(),
                source.taskCount(),
                source.replacedChangelogs(),
                checkpoint.encodeManifest(),
                files,
                source.tails(),
                source.managedInputs(),
                source.timeMs() - source.retentionMs()));
        CommitHeader commit = checkpoint.getCommit().header();
        Entry entry = new Entry(
                plan.number(),
                new RebuildStart(
                        commit.sequence(),
                        Objects.requireNonNull(commit.extension()).schemaOffset()),
                source.timeMs(),
                TaskObjects.computeHash(new ByteArrayInputStream(bytes)));
        objects.store()
                .putObject(objects.prefix() + ObjectKind.MANIFEST.formatName(entry), ObjectContent.fromBytes(bytes));
        var unused = objects.readManifest(entry);
        return new Result(
                Stream.concat(plan.streamIntactBase(damagedNames), Stream.of(entry))
                        .toList(),
                uploadedBytes);
    }
}
