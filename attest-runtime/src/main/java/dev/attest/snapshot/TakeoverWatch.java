package dev.attest.snapshot;

import dev.attest.runtime.Scheduling;
import java.net.URI;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds out from a worker's store that the application has failed over. Kafka's fences do not cross clusters. */
public final class TakeoverWatch {
    private static final long POLL_INTERVAL_MS = 10_000;

    private final SnapshotService service;
    private final String applicationId;
    private @Nullable CompletableFuture<Optional<String>> read;
    private long nextReadMs = Long.MIN_VALUE;

    public TakeoverWatch(SnapshotService service, String applicationId) {
        this.service = service;
        this.applicationId = applicationId;
    }

    /** Returns the reason for a halt after each read that finds a takeover of {@code changelogId}, and else null. */
    public @Nullable String pollTakeover(UUID changelogId, Scheduling scheduling) {
        URI uri = service.getSettings().store();
        if (read == null && uri != null && scheduling.hasReached(nextReadMs)) {
            nextReadMs = scheduling.getNowMs() + POLL_INTERVAL_MS;
            read = scheduling.watch(service.createJob().runStep(() -> {
                ChangelogIndex index = new ChangelogIndex(service.getStore(uri), applicationId);
                return index.findTakeover(changelogId)
                        .map(takeover -> "the application has failed over to the Kafka cluster " + takeover.clusterId()
                                + ", as " + index.formatTakeoverKey(changelogId) + " in " + uri
                                + " records. To return to this cluster, fail back (docs/regions.md)");
            }));
        }
        if (read == null || !read.isDone()) {
            return null;
        }
        String reason = read.isCompletedExceptionally() ? null : read.join().orElse(null);
        read = null;
        return reason;
    }
}
