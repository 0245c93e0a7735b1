package dev.attest.snapshot;

import java.io.IOException;
import java.net.URI;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Looks in a worker's store for proof that its application has run on a cluster whose internal topics are empty. */
public record EarlierSnapshots(SnapshotService service, String applicationId) {
    /** Gives the location of a snapshot from the cluster {@code clusterId}, unless the application has failed over from it. */
    public CompletableFuture<Optional<String>> findSnapshot(String clusterId) {
        URI uri = Objects.requireNonNull(service.getSettings().store());
        return service.createJob().runStep(() -> searchStore(uri, clusterId));
    }

    /** Throws if the store at {@code uri} cannot be listed, or would expire the application's objects. Blocks. */
    public void checkStore(URI uri) throws IOException {
        var unused = new ChangelogIndex(service.getStore(uri), applicationId).listChangelogs();
        service.getStore(uri).checkExpiryRules(applicationId + "/");
    }

    private Optional<String> searchStore(URI uri, String clusterId) throws IOException {
        for (UUID changelogId : new ChangelogIndex(service.getStore(uri), applicationId).listChangelogs()) {
            TaskObjects objects = service.openTask(uri, applicationId, changelogId, 0);
            if (new StoredTask(applicationId, changelogId, 0, objects, objects.listObjects())
                    .findLatest()
                    .filter(snapshot ->
                            snapshot.checkpoint().identity().clusterId().equals(clusterId))
                    .isPresent()) {
                return Optional.of(objects.prefix() + " in " + uri);
            }
        }
        return Optional.empty();
    }
}
