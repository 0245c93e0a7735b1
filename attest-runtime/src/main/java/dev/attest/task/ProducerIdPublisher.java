package dev.attest.task;

import dev.attest.commit.Session;
import dev.attest.control.ControlRecord.TaskProducers;
import dev.attest.protocol.OwnershipContext;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds the producer IDs of a running task's session to its {@link TaskProducers}. No commit waits for the append. */
final class ProducerIdPublisher {
    /** Four sessions. One result of a lost commit is enough for a halt, so the latest sessions matter most. */
    private static final int MAX_ID_COUNT = 12;

    private final int partition;
    private final UUID changelogId;
    private final OwnershipContext ownership;
    private CompletableFuture<?> append = CompletableFuture.completedFuture(null);
    private @Nullable UUID publishedSessionId;

    ProducerIdPublisher(int partition, UUID changelogId, OwnershipContext ownership) {
        this.partition = partition;
        this.changelogId = changelogId;
        this.ownership = ownership;
    }

    /** Starts one append for each ID of {@code session}, and repeats a failed one. */
    void publishIds(Session session) {
        if (!append.isDone() || (session.getId().equals(publishedSessionId) && !append.isCompletedExceptionally())) {
            return;
        }
        publishedSessionId = session.getId();
        List<Long> ids = Stream.concat(
                        ownership.control().getProducerIds(partition, changelogId).stream(),
                        session.listProducerIds().stream())
                .distinct()
                .toList();
        append = ownership
                .writer()
                .append(new TaskProducers(
                        partition, changelogId, ids.subList(Math.max(0, ids.size() - MAX_ID_COUNT), ids.size())));
    }
}
