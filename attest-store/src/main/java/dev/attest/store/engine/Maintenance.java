package dev.attest.store.engine;

import dev.attest.store.TaskIdentity;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.table.TableJob;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The background work of one task. A checkpoint freezes all tables at one commit, flushes them in one job, installs the
 * results together, and then publishes a manifest. A merge changes the files of the flushed commit, never its state.
 */
final class Maintenance {
    /** The stores as of the commit that the files hold. */
    private record Checkpoint(AppliedRange range, List<TaskState.Store> stores) {}

    private record RunningJob(BackgroundJob job, List<TableJob> tableJobs) {}

    private final SharedResources shared;
    private final TaskIdentity identity;
    private final TaskDirectory directory;
    private final TaskState state;
    private final SplittableRandom random;
    private final Scrubber scrubber;
    final CheckpointPolicy policy;
    final ManifestPublisher publisher;
    private @Nullable Checkpoint flushed;
    private @Nullable Checkpoint frozen;
    private @Nullable RunningJob flush;
    private @Nullable RunningJob merge;
    private int nextMergeIndex;

    Maintenance(
            SharedResources shared,
            TaskIdentity identity,
            TaskDirectory directory,
            TaskState state,
            SplittableRandom random) {
        this.shared = shared;
        this.identity = identity;
        this.directory = directory;
        this.state = state;
        this.random = random;
        scrubber = new Scrubber(shared, directory, random);
        policy = new CheckpointPolicy(shared.options(), shared.memory().memtables(), random);
        publisher = new ManifestPublisher(directory, shared.executor());
    }

    void loadManifest(Manifest manifest) {
        state.loadManifest(manifest, reference -> publisher.addFile(directory.openFile(reference)));
        publisher.setDurableManifest(manifest);
        flushed = captureCheckpoint();
    }

    void advance(long nowMs) {
        shared.merges().advanceTime(nowMs);
        shared.scrubs().advanceTime(nowMs);
        installJobs();
        if (policy.isDue(nowMs, state.isComplete()) && flush == null) {
            startFlush();
        }
        if (merge == null) {
            startMerge();
        }
        installJobs();
        publisher.advance();
        scrubber.advance(nowMs, publisher.getLiveFiles());
        state.trimCaches();
    }

    void close() {
        if (flush != null) {
            flush.job().cancel();
        }
        if (merge != null) {
            merge.job().cancel();
        }
        scrubber.cancel();
        publisher.close();
        policy.close();
        flush = null;
        merge = null;
        flushed = null;
        frozen = null;
    }

    private void startFlush() {
        frozen = captureCheckpoint();
        flush = createJob(frozen.stores().stream()
                .map(store -> store.table().prepareFlush())
                .toList());
        policy.recordFreeze();
        shared.executor().execute(flush.job());
    }

    private void startMerge() {
        if (flushed == null) {
            return;
        }
        boolean isComplete = flushed.range().isComplete();
        for (int count = flushed.stores().size(); count > 0; count--) {
            nextMergeIndex = (nextMergeIndex + 1) % flushed.stores().size();
            TableJob tableJob = flushed.stores().get(nextMergeIndex).table().prepareMerge(isComplete);
            if (tableJob != null) {
                merge = createJob(List.of(tableJob));
                // A job without cost, such as a filter load, must not wait behind the merges of other tasks.
                if (tableJob.getCostBytes() == 0) {
                    shared.executor().execute(merge.job());
                } else {
                    shared.merges().submitJob(merge.job(), tableJob.getCostBytes());
                }
                return;
            }
        }
    }

    private void installJobs() {
        boolean isChanged = false;
        if (flush != null && installJob(flush)) {
            flush = null;
            flushed = frozen;
            policy.recordFlush();
            isChanged = true;
        }
        if (merge != null && installJob(merge)) {
            merge = null;
            isChanged = true;
        }
        if (isChanged) {
            publisher.stageManifest(describeFiles(Objects.requireNonNull(flushed)));
        }
    }

    private boolean installJob(RunningJob running) {
        if (!running.job().isDone()) {
            return false;
        }
        running.job().takeFiles().forEach(publisher::addFile);
        running.tableJobs().forEach(TableJob::install);
        return true;
    }

    private RunningJob createJob(List<TableJob> tableJobs) {
        return new RunningJob(
                new BackgroundJob(directory, random.nextLong(), context -> tableJobs.forEach(job -> job.run(context))),
                tableJobs);
    }

    private Checkpoint captureCheckpoint() {
        return new Checkpoint(Objects.requireNonNull(state.getRange()), List.copyOf(state.getStores()));
    }

    private Manifest describeFiles(Checkpoint checkpoint) {
        List<Manifest.TableEntry> tables = new ArrayList<>();
        for (TaskState.Store store : checkpoint.stores()) {
            ByteWriter section = new ByteWriter(256);
            store.table().writeManifest(section);
            tables.add(new Manifest.TableEntry(
                    store.definition(),
                    store.table().getFiles().stream()
                            .map(BlockFile::getReference)
                            .toList(),
                    section.toByteArray()));
        }
        return new Manifest(identity, checkpoint.range(), tables);
    }
}
