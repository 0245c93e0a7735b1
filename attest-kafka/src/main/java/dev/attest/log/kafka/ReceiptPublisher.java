package dev.attest.log.kafka;

import dev.attest.log.Futures;
import dev.attest.log.PublishedOffset;
import dev.attest.log.kafka.protocol.CoordinatorRoute;
import dev.attest.log.kafka.protocol.ReceiptSink;
import dev.attest.log.kafka.protocol.RequestLoop;
import dev.attest.log.kafka.protocol.Route;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;

/** Stores write receipts in the application's consumer group. */
final class ReceiptPublisher implements ReceiptSink {
    /** The ACL on the group is missing, or a consumer has joined it. The {@link OffsetPublisher} reports both. */
    private static final Set<Errors> UNUSABLE_GROUP_ERRORS =
            Set.of(Errors.GROUP_AUTHORIZATION_FAILED, Errors.UNKNOWN_MEMBER_ID);
    /** Follows the connections of the transaction coordinators, so that a commit waits behind no other request. */
    private static final int CONNECTION_INDEX = 32;

    private final RequestLoop loop;
    private final PublishedOffsetLookup lookup;
    private final Route coordinator;
    private final String groupId;
    private volatile boolean hasOffsetsTopic;

    ReceiptPublisher(RequestLoop loop, PublishedOffsetLookup lookup, String groupId) {
        this.loop = loop;
        this.lookup = lookup;
        this.groupId = groupId;
        coordinator = new CoordinatorRoute(loop, CoordinatorType.GROUP, groupId);
    }

    /** Stores nothing if the application can have no group offsets. Fails while the coordinator is unavailable. */
    @Override
    public CompletableFuture<Void> publishReceipts(Map<TopicPartition, PublishedOffset> receipts) {
        return Futures.translateFailure(
                "store a write receipt in consumer group " + groupId,
                () -> hasOffsetsTopic
                        ? commitOffsets(receipts)
                        : lookup.hasOffsetsTopic()
                                .thenCompose(exists ->
                                        exists ? commitOffsets(receipts) : CompletableFuture.completedFuture(null)));
    }

    private CompletableFuture<Void> commitOffsets(Map<TopicPartition, PublishedOffset> receipts) {
        hasOffsetsTopic = true;
        return loop.call(
                        coordinator,
                        loop.getDefaultPolicy().withConnection(CONNECTION_INDEX),
                        OffsetPublisher.createRequest(groupId, receipts),
                        response -> {
                            response.errorCounts().keySet().stream()
                                    .filter(error -> !UNUSABLE_GROUP_ERRORS.contains(error))
                                    .forEach(Errors::maybeThrow);
                            return response;
                        })
                .thenAccept(response -> {});
    }
}
