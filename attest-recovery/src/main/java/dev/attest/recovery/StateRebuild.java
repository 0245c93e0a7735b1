package dev.attest.recovery;

import dev.attest.protocol.ScratchReplay;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.snapshot.SnapshotLoad;
import dev.attest.store.CheckpointReceiver;
import dev.attest.store.CommittedRecord;
import dev.attest.store.SnapshotCatalog;
import dev.attest.store.StateDirectory;
import dev.attest.store.TaskStore;
import dev.attest.store.TransferProgress;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Gives a command the store from which a {@link ScratchReplay} reaches a commit. */
final class StateRebuild {
    private StateRebuild() {}

    /**
     * Returns an empty store, or one with a snapshot if the changelog no longer has the rebuild start of {@code target}. Blocks.
     *
     * @param scratch has no files of the task
     */
    static TaskStore openStart(
            ChangelogSource source, int partition, StateDirectory scratch, @Nullable CommittedRecord target) {
        SnapshotCatalog catalog = target == null
                ? null
                : SnapshotCatalog.findNeeded(
                        target.record().getHeader(),
                        source.getOffsets(partition).start());
        if (catalog != null) {
            loadSnapshot(source, partition, scratch, catalog);
        }
        return scratch.openTask(source.getIdentity(partition));
    }

    private static void loadSnapshot(
            ChangelogSource source, int partition, StateDirectory scratch, SnapshotCatalog catalog) {
        BlockingScheduling scheduling = source.getScheduling();
        SnapshotLoad.Target target = new SnapshotLoad.Target() {
            @Override
            public CheckpointReceiver pollReceiver(byte[] checkpoint) {
                return scratch.receiveCheckpoint(source.getIdentity(partition), checkpoint, scheduling::wake);
            }

            @Override
            public void deleteReceivedFiles() {
                scratch.deleteReceivedFiles(partition);
            }
        };
        try (SnapshotLoad load = source.openSnapshotLoad(partition, catalog, target)) {
            AtomicBoolean isPublished = new AtomicBoolean();
            while (!isPublished.get()) {
                TransferProgress previous = load.getProgress();
                scheduling.waitUntil("a snapshot of task " + partition, () -> {
                    isPublished.set(load.poll());
                    return isPublished.get() || load.isQueued() || !Objects.equals(load.getProgress(), previous);
                });
                if (load.isQueued()) {
                    scheduling.sleepMs(1);
                }
            }
        }
        scratch.deleteReceivedFiles(partition);
    }
}
