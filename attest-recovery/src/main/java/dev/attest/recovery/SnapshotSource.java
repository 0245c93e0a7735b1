package dev.attest.recovery;

import dev.attest.objectstore.ObjectStore;
import dev.attest.snapshot.StoredTask;
import java.net.URI;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The store of a restore.
 *
 * @param uri where the workers find it, unless their own store has the same objects
 * @param tasks those of the application
 * @param changelogId the operator's choice of the application's last changelog, or null
 */
public record SnapshotSource(
        URI uri,
        ObjectStore store,
        List<StoredTask> tasks,
        @Nullable UUID changelogId) {}
