package dev.attest.snapshot;

import dev.attest.objectstore.ObjectStores;
import dev.attest.store.SnapshotCatalog;
import dev.attest.store.SnapshotCatalog.Entry;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * The state in the store of the snapshots that a commit names.
 *
 * @param latest the manifest of the last one
 * @param lengths the listing of the task's objects
 */
record SnapshotCheck(TaskObjects objects, SnapshotCatalog catalog, SnapshotManifest latest, Map<String, Long> lengths) {

    /** Throws {@link SnapshotDamageException} unless the store lists every object of the snapshots, of which there is at least one. */
    static SnapshotCheck checkSnapshots(TaskObjects objects, SnapshotCatalog catalog) throws IOException {
        objects.store().checkExpiryRules(objects.prefix());
        Map<String, Long> lengths = objects.listObjects();
        SnapshotManifest manifest = null;
        for (Entry entry : catalog.snapshots()) {
            manifest = objects.readManifest(entry);
            objects.requireFiles(manifest, lengths);
        }
        return new SnapshotCheck(objects, catalog, Objects.requireNonNull(manifest), lengths);
    }

    /** Returns whether a worker has failed to prove the latest snapshot. */
    boolean isSuspected() {
        return hasObject(ObjectKind.SUSPECTED, getLatestEntry());
    }

    private boolean hasObject(ObjectKind kind, Entry entry) {
        return lengths.containsKey(kind.formatName(entry));
    }

    private Entry getLatestEntry() {
        return Objects.requireNonNull(catalog.findLatest());
    }

    /** An earlier owner can have ended between its commit and this step. */
    CompletableFuture<?> confirmSnapshots(Job job) {
        return job.runSteps(
                catalog.snapshots().stream()
                        .filter(entry -> !hasObject(ObjectKind.CONFIRMED, entry))
                        .toList(),
                entry -> objects.writeEntry(ObjectKind.CONFIRMED, entry));
    }

    /** Follows {@link #confirmSnapshots}. Confirmations go first, so that a reader finds no partly deleted snapshot. */
    CompletableFuture<?> deleteGarbage(Job job) {
        Predicate<String> isGarbage = latest.selectGarbage(getLatestEntry());
        List<String> names = lengths.keySet().stream()
                .filter(isGarbage)
                .sorted(Comparator.comparing(name -> !ObjectKind.CONFIRMED.matches(name)))
                .toList();
        String prefix = objects.prefix();
        return job.runSteps(names, name -> objects.store().deleteObject(prefix + name))
                .thenCompose(deleted -> job.runStep(() -> {
                    objects.store().abortUploads(prefix, key -> isGarbage.test(key.substring(prefix.length())));
                    return true;
                }));
    }

    /** Shows the owner that the worker with the state directory {@code readerId} sees the snapshots that others have written. */
    void markAsRead(UUID readerId) throws IOException {
        for (Entry entry : catalog.snapshots()) {
            if (!hasObject(ObjectKind.READ, entry)
                    && !objects.readManifest(entry).writerId().equals(readerId)) {
                objects.writeEntry(ObjectKind.READ, entry);
            }
        }
    }

    /**
     * Returns the offset up to which the snapshots permit a truncation, or 0. It is that of a snapshot whose successor was taken at
     * or before {@code maxTimeMs}, so the commit that names it is as old, and no tail that an election loses has it.
     */
    long findTruncationOffset(long maxTimeMs) {
        boolean isShared = catalog.location().isShared()
                && (!ObjectStores.isDirectory(URI.create(catalog.location().uri()))
                        || hasObject(ObjectKind.READ, catalog.snapshots().get(0)));
        if (!isShared || catalog.snapshots().size() < 2 || isSuspected()) {
            return 0;
        }
        List<Entry> retained = new ArrayList<>(latest.earlier());
        retained.add(getLatestEntry());
        for (int index = retained.size() - 1; index > 0; index--) {
            if (retained.get(index).timeMs() <= maxTimeMs) {
                return retained.get(index - 1).start().offset();
            }
        }
        return 0;
    }
}
