package dev.attest.cli.importer;

import dev.attest.migration.OldSystem;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.common.Cluster;

/** The assignor of a {@link GroupFence}. No other consumer supports it, so the broker refuses to let one join. */
public final class FenceAssignor implements ConsumerPartitionAssignor {
    /** Also the {@code group.instance.id} of the fence's member. */
    public static final String NAME = OldSystem.FENCE_MEMBER;

    @Override
    public String name() {
        return NAME;
    }

    /** Assigns no partition. The user data keeps the broker from converting the group for a newer group protocol. */
    @Override
    public GroupAssignment assign(Cluster metadata, GroupSubscription subscriptions) {
        return new GroupAssignment(subscriptions.groupSubscription().keySet().stream()
                .collect(Collectors.toMap(
                        member -> member,
                        member ->
                                new ConsumerPartitionAssignor.Assignment(List.of(), ByteBuffer.wrap(new byte[] {1})))));
    }
}
