package dev.attest.testkit.simulation;

import dev.attest.log.LogDescription;
import dev.attest.log.OffsetRange;
import dev.attest.log.PublishedOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * A broker that has lost its controller, and answers clients from its view at that instant. It affects the requests whose
 * answers no replica confirms.
 */
public final class StaleBroker {
    /** What a deposed leader reports. */
    record Leader(OffsetRange offsets, long stableOffset) {}

    private final Scheduler scheduler;
    private final long startMs;
    private final double probability;
    private boolean isAlone = true;
    private long idleCheckDelayMs = 5_000;
    private final LogDescription description;
    private final Map<TopicPartition, Leader> leaders = new HashMap<>();
    private final @Nullable Map<TopicPartition, PublishedOffset> groupOffsets;
    private long answerCount;

    /**
     * Takes the present view of {@code cluster}.
     *
     * @param isLeader selects the partitions that the broker has led
     * @param coordinatesGroup whether it has coordinated the default consumer group
     * @param probability the share of the requests about these, and for metadata, that reach this broker
     */
    public StaleBroker(
            SimulatedCluster cluster,
            Predicate<TopicPartition> isLeader,
            boolean coordinatesGroup,
            double probability) {
        scheduler = cluster.getScheduler();
        startMs = scheduler.getMonotonicMs();
        this.probability = probability;
        description = cluster.describeTopics(List.copyOf(cluster.listTopics()));
        cluster.listPartitions().stream()
                .filter(partition -> isLeader.test(partition.getName()))
                .forEach(partition -> leaders.put(
                        partition.getName(), new Leader(partition.getOffsets(), partition.getLastStableOffset())));
        groupOffsets = coordinatesGroup ? Map.copyOf(cluster.getGroupOffsets()) : null;
    }

    /** Gives a second broker the same view, so that a comparison of two brokers can be stale too. */
    public StaleBroker withSecondBroker() {
        isAlone = false;
        return this;
    }

    /** The default is the real reader's shortest delay. That can be twice as long, and grows by 10 ms for each partition beyond 500. */
    public StaleBroker withIdleCheckDelayMs(long delayMs) {
        idleCheckDelayMs = delayMs;
        return this;
    }

    boolean isAlone() {
        return isAlone;
    }

    public long getAnswerCount() {
        return answerCount;
    }

    /** Like the other lookups, returns null if the request reaches another broker. */
    @Nullable
    LogDescription describeTopics(List<String> names) {
        SortedMap<String, LogDescription.Topic> topics = new TreeMap<>(description.topics());
        topics.keySet().retainAll(names);
        return drawAnswer(new LogDescription(description.clusterId(), topics));
    }

    @Nullable
    Leader findLeader(TopicPartition partition) {
        return drawAnswer(leaders.get(partition));
    }

    /** A reader looks the leader of an idle cursor up again after {@link #idleCheckDelayMs}. */
    @Nullable
    Leader findFetchLeader(TopicPartition partition) {
        return scheduler.getMonotonicMs() - startMs < idleCheckDelayMs ? findLeader(partition) : null;
    }

    @Nullable
    Map<TopicPartition, PublishedOffset> findGroupOffsets() {
        return drawAnswer(groupOffsets);
    }

    private <T> @Nullable T drawAnswer(@Nullable T answer) {
        if (answer == null || !scheduler.drawChance(probability)) {
            return null;
        }
        answerCount++;
        return answer;
    }
}
