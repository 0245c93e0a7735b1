package dev.attest.store.engine;

import dev.attest.store.CommitPoint;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.FileReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Owns a task's open files. Publishes manifests one at a time, and deletes the files that they have replaced. */
final class ManifestPublisher {
    private final TaskDirectory directory;
    private final JobQueue jobs;
    private final Map<FileReference, BlockFile> openFiles = new LinkedHashMap<>();

    /** The files that the last staged manifest does not name. */
    private final List<BlockFile> replacedFiles = new ArrayList<>();

    /** The files that no manifest can name any more. */
    private final List<BlockFile> obsoleteFiles = new ArrayList<>();

    private final List<CheckpointPin> pins = new ArrayList<>();
    private @Nullable Manifest staged;
    private @Nullable Manifest durable;
    private @Nullable BackgroundJob job;
    private Runnable onJobDone = () -> {};

    ManifestPublisher(TaskDirectory directory, JobQueue jobs) {
        this.directory = directory;
        this.jobs = jobs;
    }

    @Nullable
    CommitPoint getDurableCommit() {
        return durable == null ? null : durable.getCommit();
    }

    void setDurableManifest(Manifest manifest) {
        durable = manifest;
    }

    /** Keeps the files of the durable manifest until the result is closed. Returns null unless it is provable. */
    @Nullable
    CheckpointPin pinCheckpoint() {
        if (durable == null || !durable.isProvable()) {
            return null;
        }
        CheckpointPin pin = new CheckpointPin(directory, durable);
        pins.add(pin);
        return pin;
    }

    /** Returns the files that the tables use. */
    Map<FileReference, BlockFile> getLiveFiles() {
        return openFiles;
    }

    /** Takes over all of {@code files}, even if it throws. */
    void addFiles(List<BlockFile> files) {
        List<BlockFile> duplicates = new ArrayList<>();
        for (BlockFile file : files) {
            if (openFiles.putIfAbsent(file.getReference(), file) != null) {
                file.close();
                duplicates.add(file);
            }
        }
        if (!duplicates.isEmpty()) {
            throw new CorruptionException(duplicates.get(0).getReference().getFileName() + " is named twice");
        }
    }

    /** Makes {@code manifest} the next one to publish. */
    void stageManifest(Manifest manifest) {
        staged = manifest;
        Set<FileReference> namedFiles = new HashSet<>(manifest.listFiles());
        openFiles.values().removeIf(file -> !namedFiles.contains(file.getReference()) && replacedFiles.add(file));
    }

    /** Finishes and starts jobs.  */
    void advance() {
        while (job == null ? startJob() : job.isDone()) {
            if (job != null && job.isDone()) {
                job.takeFiles();
                job = null;
                onJobDone.run();
            }
        }
    }

    /** Returns whether the last {@link #advance} left no job running. */
    boolean isIdle() {
        return job == null;
    }

    void close() {
        pins.forEach(CheckpointPin::close);
        if (job != null) {
            job.cancel();
        }
        Stream.of(openFiles.values(), replacedFiles, obsoleteFiles).forEach(files -> {
            files.forEach(BlockFile::close);
            files.clear();
        });
    }

    private boolean startJob() {
        Manifest manifest = staged;
        pins.removeIf(CheckpointPin::isClosed);
        List<BlockFile> unusedFiles = new ArrayList<>(obsoleteFiles);
        for (CheckpointPin pin : pins) {
            unusedFiles.removeIf(file -> pin.containsFile(file.getReference()));
        }
        if (!unusedFiles.isEmpty()) {
            onJobDone = () -> obsoleteFiles.removeAll(unusedFiles);
            job = new BackgroundJob(
                    directory,
                    0,
                    context -> unusedFiles.forEach(file -> {
                        file.close();
                        directory.deleteFile(file.getReference());
                    }));
        } else if (manifest != null) {
            staged = null;
            byte[] bytes = manifest.encode();
            if (replacedFiles.isEmpty() && durable != null && Arrays.equals(bytes, durable.encode())) {
                return false;
            }
            List<BlockFile> unnamedFiles = List.copyOf(replacedFiles);
            onJobDone = () -> {
                durable = manifest;
                replacedFiles.removeAll(unnamedFiles);
                obsoleteFiles.addAll(unnamedFiles);
            };
            job = new BackgroundJob(directory, 0, context -> directory.publishManifest(bytes));
        } else {
            return false;
        }
        jobs.submitJob(job, JobQueue.Priority.CHECKPOINT, 0);
        return true;
    }
}
