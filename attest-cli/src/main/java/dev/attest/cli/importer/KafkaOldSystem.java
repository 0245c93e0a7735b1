package dev.attest.cli.importer;

import dev.attest.migration.OldSystem;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Combines the {@link GroupFence} and the {@link ProducerFence} of one old system. */
record KafkaOldSystem(String groupId, GroupFence group, ProducerFence producers) implements OldSystem {
    /** {@code reporter} receives the lines for the operator. */
    KafkaOldSystem(KafkaCluster cluster, String groupId, String inputTopic, Consumer<String> reporter) {
        this(groupId, new GroupFence(cluster, groupId, inputTopic), new ProducerFence(cluster, groupId, reporter));
    }

    @Override
    public String getGroupId() {
        return groupId;
    }

    @Override
    public void reportFenceGap(String outputTopic) {
        producers.reportGap(outputTopic);
    }

    @Override
    public Optional<Map<Integer, Long>> pollFinalOffsets(@Nullable String outputTopic, boolean isKnownStopped) {
        return group.pollFinalOffsets(() -> outputTopic == null || producers.pollFence(outputTopic, isKnownStopped));
    }
}
