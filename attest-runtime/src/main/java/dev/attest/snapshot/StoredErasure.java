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
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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
    private static final Pattern NAME = Pattern.compile(
            StoredTask.CHANGELOG_ID_PATTERN + "-(?<partition>\\d+)(-" + StoredTask.CHANGELOG_ID_PATTERN + ")?");
    private static final int MAX_BYTES = 16 << 20;

    private static String formatPrefix(String applicationId) {
        return applicationId + "/erasures/";
    }

    /** Each changelog has its own object, because its history can be withdrawn. The key of release 0.4.0 ends with the partition. */
    private String formatKey(String applicationId) {
        return formatPrefix(applicationId) + tombstone.id() + "-" + partition + "-" + changelogId;
    }

    /** Returns one object for each tombstone in {@code erasures}: one that is {@code preferred} and has tails, as far as there is one. */
    public static List<StoredErasure> selectDistinct(List<StoredErasure> erasures, Predicate<Erasure> preferred) {
        Comparator<StoredErasure> order = Comparator.comparing(
                        (StoredErasure erasure) -> preferred.test(erasure.tombstone))
                .thenComparing(erasure -> erasure.tails.isPresent());
        return List.copyOf(erasures.stream()
                .collect(Collectors.toMap(
                        erasure -> List.of(erasure.tombstone.id(), erasure.partition),
                        erasure -> erasure,
                        BinaryOperator.maxBy(order),
                        LinkedHashMap::new))
                .values());
    }

    /** Returns the records that precede the erasure in {@code input}, if any are known. */
    public Optional<RecordTail> findTail(TopicPartition input) {
        return tails.map(known -> known.get(input.toString()))
                .filter(tail -> !tail.hashes().isEmpty());
    }

    /** Writes this object to the store at {@code uri}. */
    public CompletableFuture<?> writeTo(SnapshotService snapshots, URI uri, String applicationId) {
        return snapshots.createJob().runStep(() -> {
            writeTo(snapshots.getStore(uri), applicationId);
            return true;
        });
    }

    /** Without tails, it replaces no object. Blocks. */
    public void writeTo(ObjectStore store, String applicationId) throws IOException {
        String key = formatKey(applicationId);
        if (tails.isPresent() || !hasObject(store, key)) {
            store.putObject(key, ObjectContent.fromBytes(CODEC.encode(this)));
        }
    }

    private static boolean hasObject(ObjectStore store, String key) throws IOException {
        try {
            var unused = readObject(store, key);
            return true;
        } catch (MissingObjectException | SnapshotDamageException e) {
            return false;
        }
    }

    /**
     * Ignores other objects, such as a directory marker or an interrupted upload. Blocks.
     *
     * @throws SnapshotDamageException if a tombstone is damaged
     */
    public static List<StoredErasure> readAll(ObjectStore store, String applicationId) throws IOException {
        return readMatches(store, applicationId, partition -> true);
    }

    /** Like {@link #readAll}, for one task. */
    public static List<StoredErasure> readTask(ObjectStore store, String applicationId, int task) throws IOException {
        return readMatches(store, applicationId, Integer.toString(task)::equals);
    }

    private static List<StoredErasure> readMatches(
            ObjectStore store, String applicationId, Predicate<String> isSelectedPartition) throws IOException {
        List<StoredErasure> erasures = new ArrayList<>();
        String prefix = formatPrefix(applicationId);
        for (String key : store.listObjects(prefix).keySet()) {
            Matcher name = NAME.matcher(key.substring(prefix.length()));
            if (name.matches() && isSelectedPartition.test(name.group("partition"))) {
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
