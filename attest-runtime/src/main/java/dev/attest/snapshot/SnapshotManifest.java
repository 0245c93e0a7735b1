package dev.attest.snapshot;

import dev.attest.store.SnapshotCatalog.Entry;
import dev.attest.store.io.FileReference;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One snapshot, and all that the task retains with it. The latest manifest therefore decides alone what can be deleted.
 *
 * @param prefix that of its objects, which names the application, the changelog and the task
 * @param writerId the ID of the state directory that it was taken from
 * @param checkpoint the manifest of the checkpoint, which has the commit's header
 * @param inventory the files of this snapshot and of {@code earlier}
 * @param earlier the snapshots that are retained, oldest first
 * @param firstKnownNumber the objects with a lower number can belong to snapshots that {@code earlier} lacks
 * @param replacedChangelogs the topic IDs of the changelogs that restores had replaced, whose snapshots are therefore older
 * @param tails by {@code <topic>-<partition>}, the last records that the commit has read from each input that the application does
 *     not manage, and those that it has written to each output partition of its own
 * @param managedInputs the inputs that the application creates itself, and that no mirror has
 */
@SuppressWarnings("ArrayRecordComponent") // Manifests are compared by their hashes.
public record SnapshotManifest(
        String prefix,
        long number,
        UUID writerId,
        int taskCount,
        byte[] checkpoint,
        List<StoredFile> inventory,
        List<Entry> earlier,
        long firstKnownNumber,
        List<UUID> replacedChangelogs,
        SortedMap<String, RecordTail> tails,
        List<String> managedInputs) {

    /**
     * The object with the bytes of {@code file}.
     *
     * @param lastNumber that of the last snapshot that has the object
     */
    public record StoredFile(FileReference file, String name, String sha256, long lastNumber) {
        StoredFile withLastNumber(long value) {
            return new StoredFile(file, name, sha256, value);
        }
    }

    /** Returns the files of this snapshot. */
    public List<StoredFile> listFiles() {
        return inventory.stream().filter(file -> file.lastNumber() == number).toList();
    }

    /**
     * Selects the names of the objects that no snapshot needs, now or later, once a commit names this one as {@code own}. A
     * later snapshot uses only objects of this inventory, and uploads of its own, which have higher numbers.
     */
    Predicate<String> selectGarbage(Entry own) {
        Set<String> neededNames = Stream.concat(
                        inventory.stream().map(StoredFile::name),
                        Stream.concat(earlier.stream(), Stream.of(own))
                                .flatMap(entry -> Stream.of(ObjectKind.values()).map(kind -> kind.formatName(entry))))
                .collect(Collectors.toSet());
        return name -> {
            long objectNumber = TaskObjects.parseNumber(name);
            return objectNumber >= firstKnownNumber && objectNumber <= number && !neededNames.contains(name);
        };
    }
}
