package dev.attest.snapshot;

import dev.attest.objectstore.MissingObjectException;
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
import java.util.Optional;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.apache.kafka.common.TopicPartition;

/**
 * A task's tombstone in the snapshot store, for the restore of a snapshot that precedes it.
 *
 * @param changelogId with {@code replacedChangelogs}, it tells this application from one that had its ID before a reset
 * @param tails the records before its positions, by {@link TopicPartition#toString}. Release 0.4.0 stores none
 */
public record StoredErasure(
        int partition,
        Erasure tombstone,
        UUID changelogId,
        List<UUID> replacedChangelogs,
        Optional<SortedMap<String, RecordTail>> tails) {
    private static final RecordCodec<StoredErasure> CODEC = new RecordCodec<>(StoredErasure.class);
    private static final Pattern NAME = Pattern.compile(StoredTask.CHANGELOG_ID_PATTERN + "-\\d+");
    private static final int MAX_BYTES = 16 << 20;

    private static String formatPrefix(String applicationId) {
        return applicationId + "/erasures/";
    }

    private static String formatKey(String applicationId, UUID id, int partition) {
        return formatPrefix(applicationId) + id + "-" + partition;
    }

    /** Returns the records that precede the erasure in {@code input}, if any are known. */
    public Optional<RecordTail> findTail(TopicPartition input) {
        return tails.map(known -> known.get(input.toString()))
                .filter(tail -> !tail.hashes().isEmpty());
    }

    /** Writes this object to the store at {@code uri}. Without tails, it replaces no object. */
    public CompletableFuture<?> writeTo(SnapshotService snapshots, URI uri, String applicationId) {
        return snapshots.createJob().runStep(() -> {
            ObjectStore store = snapshots.getStore(uri);
            String key = formatKey(applicationId, tombstone.id(), partition);
            if (tails.isPresent() || !hasObject(store, key)) {
                store.putObject(key, ObjectContent.fromBytes(CODEC.encode(this)));
            }
            return true;
        });
    }

    private static boolean hasObject(ObjectStore store, String key) throws IOException {
        try {
            var unused = readObject(store, key);
            return true;
        } catch (MissingObjectException | SnapshotDamageException e) {
            return false;
        }
    }

    /** Reads the tombstone {@code id} of task {@code partition}. Blocks. */
    public static StoredErasure readErasure(ObjectStore store, String applicationId, UUID id, int partition)
            throws IOException {
        return readObject(store, formatKey(applicationId, id, partition));
    }

    /**
     * Ignores other objects, such as a directory marker or an interrupted upload. Blocks.
     *
     * @throws SnapshotDamageException if a tombstone is damaged
     */
    public static List<StoredErasure> readAll(ObjectStore store, String applicationId) throws IOException {
        List<StoredErasure> erasures = new ArrayList<>();
        String prefix = formatPrefix(applicationId);
        for (String key : store.listObjects(prefix).keySet()) {
            if (NAME.matcher(key.substring(prefix.length())).matches()) {
                erasures.add(readObject(store, key));
            }
        }
        return erasures;
    }

    private static StoredErasure readObject(ObjectStore store, String key) throws IOException {
        try (InputStream input = store.openObject(key, 0, MAX_BYTES)) {
            return CODEC.decode(input.readNBytes(MAX_BYTES));
        } catch (CorruptionException e) {
            throw new SnapshotDamageException("the tombstone " + key
                    + " is damaged. Delete that object alone, and repeat its erasure after a restore: "
                    + e.getMessage());
        }
    }
}
