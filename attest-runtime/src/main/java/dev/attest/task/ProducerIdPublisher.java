package dev.attest.task;

import dev.attest.commit.Session;
import dev.attest.control.ControlRecord.TaskProducers;
import dev.attest.protocol.OwnershipContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Adds the producer IDs of a running task's session to its {@link TaskProducers}. No commit waits for the append. */
final class ProducerIdPublisher {
    /** Four sessions. One result of a lost commit is enough for a halt, so the latest sessions matter most. */
    private static final int MAX_ID_COUNT = 12;

    private final int partition;
    private final UUID changelogId;
    private final long barrierOffset;
    private final OwnershipContext ownership;
    private CompletableFuture<?> append = CompletableFuture.completedFuture(null);
    private @Nullable UUID publishedSessionId;

    ProducerIdPublisher(int partition, UUID changelogId, long barrierOffset, OwnershipContext ownership) {
        this.barrierOffset = barrierOffset;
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
        Map<Long, Long> offsets = new LinkedHashMap<>();
        TaskProducers previous = ownership.control().findTaskProducers(partition, changelogId);
        if (previous != null) {
            previous.producerIds()
                    .forEach(id -> offsets.put(id, previous.barrierOffsets().getOrDefault(id, barrierOffset)));
        }
        session.listProducerIds().forEach(id -> offsets.put(id, barrierOffset));
        List<Long> ids = offsets.keySet().stream()
                .skip(Math.max(0, offsets.size() - MAX_ID_COUNT))
                .toList();
        offsets.keySet().retainAll(ids);
        append = ownership.writer().append(new TaskProducers(partition, changelogId, ids, offsets));
    }
}
