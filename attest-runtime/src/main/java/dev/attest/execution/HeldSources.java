package dev.attest.execution;

import dev.attest.api.InputMode;
import dev.attest.store.InputProgress;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds the {@link InputMode#HELD} sources whose handover no task has begun, for which no stage waits. Once one task has
 * begun, the stages wait for all, or that task's backlog would make the others' records late.
 */
final class HeldSources {
    private static final String ATTRIBUTE_PREFIX = "stage-handover:";

    private final List<InputRunner<?, ?>> heldSources;
    private final Set<String> startedTopics = new HashSet<>();

    HeldSources(List<InputRunner<?, ?>> sources, InputProgress progress) {
        heldSources = sources.stream()
                .filter(source -> source.getMode() == InputMode.HELD)
                .toList();
        for (InputRunner<?, ?> source : heldSources) {
            if (progress.attributes().containsKey(ATTRIBUTE_PREFIX + source.getTopic())) {
                startedTopics.add(source.getTopic());
            }
        }
    }

    boolean isUnstarted(String topic) {
        for (InputRunner<?, ?> source : heldSources) {
            if (source.getTopic().equals(topic)) {
                return source.getQueue().getPosition().offset() < 0 && !startedTopics.contains(topic);
            }
        }
        return false;
    }

    /** A stage's record can arrive before its source task has published a position. */
    void recordOrigin(StageOrigin origin) {
        for (InputRunner<?, ?> source : heldSources) {
            if (source.getChecks().getInputId() == (int) origin.sourceId()) {
                startedTopics.add(source.getTopic());
            }
        }
    }

    void recordPublishedPartitions(Set<TopicPartition> partitions) {
        for (InputRunner<?, ?> source : heldSources) {
            if (partitions.stream().anyMatch(partition -> partition.topic().equals(source.getTopic()))) {
                startedTopics.add(source.getTopic());
            }
        }
    }

    void saveAttributes(Map<String, String> attributes) {
        startedTopics.forEach(topic -> attributes.put(ATTRIBUTE_PREFIX + topic, "1"));
    }
}
