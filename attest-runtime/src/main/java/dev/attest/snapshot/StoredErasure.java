package dev.attest.snapshot;

import dev.attest.objectstore.ObjectContent;
import dev.attest.objectstore.ObjectStore;
import dev.attest.program.Erasure;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.RecordCodec;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * A task's tombstone in the snapshot store, for the restore of a snapshot that precedes it.
 *
 * @param changelogId with {@code replacedChangelogs}, it tells this application from one that had its ID before a reset
 */
public record StoredErasure(int partition, Erasure tombstone, UUID changelogId, List<UUID> replacedChangelogs) {
    private static final RecordCodec<StoredErasure> CODEC = new RecordCodec<>(StoredErasure.class);

    private static String formatPrefix(String applicationId) {
        return applicationId + "/erasures/";
    }

    /** Writes this object to the worker's store, if it has one. */
    public CompletableFuture<?> writeTo(SnapshotService snapshots, String applicationId) {
        URI uri = snapshots.getSettings().store();
        return uri == null
                ? CompletableFuture.completedFuture(true)
                : snapshots.createJob().runStep(() -> {
                    snapshots
                            .getStore(uri)
                            .putObject(
                                    formatPrefix(applicationId) + tombstone.id() + "-" + partition,
                                    ObjectContent.fromBytes(CODEC.encode(this)));
                    return true;
                });
    }

    /** Blocks. */
    public static List<StoredErasure> readAll(ObjectStore store, String applicationId) throws IOException {
        List<StoredErasure> erasures = new ArrayList<>();
        for (Map.Entry<String, Long> object :
                store.listObjects(formatPrefix(applicationId)).entrySet()) {
            try (InputStream input = store.openObject(object.getKey(), 0, object.getValue())) {
                erasures.add(CODEC.decode(input.readNBytes(object.getValue().intValue())));
            } catch (CorruptionException e) {
                throw new IOException(
                        "the tombstone " + object.getKey()
                                + " is damaged. Delete it, and repeat that erasure after the restore",
                        e);
            }
        }
        return erasures;
    }
}
