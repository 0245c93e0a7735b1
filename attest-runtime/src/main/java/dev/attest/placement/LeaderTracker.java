package dev.attest.placement;

import dev.attest.log.LogDescription;
import dev.attest.log.Topics;
import dev.attest.membership.MembershipContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the leaders of each task's changelog and output partitions, often enough to notice a broker failure before the
 * progress timeout. Tasks are grouped by their preferred leaders, which the restart of a broker does not change.
 */
final class LeaderTracker {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaderTracker.class);
    private static final long REFRESH_INTERVAL_MS = 2_000;

    /** Tasks are grouped by both leaders only if that leaves groups of at least this mean size. */
    private static final int MIN_GROUP_SIZE = 4;

    private final MembershipContext context;

    /** The changelog, then the output topic whose replicas it was given, if there is one. */
    private final List<String> topicNames;

    private @Nullable CompletableFuture<LogDescription> request;
    private long requestMs = Long.MIN_VALUE / 2;
    private long lastChangeMs = Long.MIN_VALUE / 2;
    private List<Integer> leaders = List.of();

    private List<TaskView.Brokers> brokers = List.of();
    private @Nullable LogDescription accepted;

    private boolean hasLoggedSplit;

    LeaderTracker(MembershipContext context) {
        this.context = context;
        Topics topics = context.topics();
        topicNames = Stream.concat(
                        Stream.of(topics.getChangelog()),
                        topics.outputs().stream()
                                .filter(name -> !topics.managed().contains(name))
                                .limit(1))
                .toList();
    }

    void refresh(long nowMs) {
        if (leaders.isEmpty()) {
            accept(context.description().get(), nowMs);
        }
        if (request != null && request.isDone()) {
            if (!request.isCompletedExceptionally()) {
                accept(request.join(), nowMs);
            }
            request = null;
        }
        if (request == null && nowMs - requestMs >= REFRESH_INTERVAL_MS) {
            request = context.log()
                    .describeTopics(Stream.concat(topicNames.stream(), context.topics().inputs().stream())
                            .distinct()
                            .toList());
            requestMs = nowMs;
        }
    }

    private void accept(LogDescription description, long nowMs) {
        LogDescription.Topic changelog = description.topics().get(topicNames.get(0));
        LogDescription.Topic output = description.topics().get(topicNames.get(topicNames.size() - 1));
        if (changelog == null || description.equals(accepted)) {
            return;
        }
        accepted = description;
        if (output == null || output.getPartitionCount() != changelog.getPartitionCount()) {
            output = changelog;
        }

        List<Integer> nextLeaders = Stream.concat(changelog.leaders().stream(), output.leaders().stream())
                .toList();
        lastChangeMs = hasMoved(leaders, nextLeaders) ? nowMs : lastChangeMs;
        leaders = nextLeaders;
        brokers = computeBrokers(description, changelog, output);
    }

    private List<TaskView.Brokers> computeBrokers(
            LogDescription description, LogDescription.Topic changelog, LogDescription.Topic output) {
        List<Integer> changelogLeaders =
                changelog.replicas().stream().map(ids -> ids.get(0)).toList();
        List<Integer> outputLeaders =
                output.replicas().stream().map(ids -> ids.get(0)).toList();
        if (!changelogLeaders.equals(outputLeaders) && !hasLoggedSplit) {
            LOGGER.warn(
                    "Partitions have different leaders in topics {}, so transactions touch more brokers. Assign both topics the same replicas",
                    topicNames);
        }
        hasLoggedSplit = !changelogLeaders.equals(outputLeaders);
        int[] groupIds = computeGroupIds(changelogLeaders, outputLeaders);
        List<TaskView.Brokers> result = new ArrayList<>();
        for (int partition = 0; partition < groupIds.length; partition++) {
            Set<Integer> taskLeaders = new HashSet<>();
            long replicaMask = 0;
            for (LogDescription.Topic topic : List.of(changelog, output)) {
                taskLeaders.add(topic.leaders().get(partition));
                for (int id : topic.replicas().get(partition)) {
                    replicaMask |= 1L << id;
                }
            }
            for (String name : context.topics().inputs()) {
                LogDescription.Topic input = description.topics().get(name);
                for (int index = partition;
                        input != null && index < input.getPartitionCount();
                        index += changelog.getPartitionCount()) {
                    taskLeaders.add(input.leaders().get(index));
                }
            }
            result.add(new TaskView.Brokers(groupIds[partition], replicaMask, taskLeaders));
        }
        return result;
    }

    /** The first leaders of a new topic are no change. */
    private static boolean hasMoved(List<Integer> previous, List<Integer> next) {
        return IntStream.range(0, Math.min(previous.size(), next.size()))
                .anyMatch(i -> previous.get(i) >= 0 && !previous.get(i).equals(next.get(i)));
    }

    /** Gives equal IDs to the partitions with the same two leaders, or with the same changelog leader if those are few. */
    static int[] computeGroupIds(List<Integer> leaders, List<Integer> outputLeaders) {
        List<Integer> brokers = Stream.concat(leaders.stream(), outputLeaders.stream())
                .distinct()
                .sorted()
                .toList();
        int[] pairIds = new int[leaders.size()];
        for (int partition = 0; partition < pairIds.length; partition++) {
            int first = brokers.indexOf(leaders.get(partition));
            int second = brokers.indexOf(outputLeaders.get(partition));
            pairIds[partition] = Math.min(first, second) * brokers.size() + Math.max(first, second);
        }
        return Arrays.stream(pairIds).distinct().count() * MIN_GROUP_SIZE <= pairIds.length
                ? pairIds
                : leaders.stream().mapToInt(Integer::intValue).toArray();
    }

    TaskView.Brokers getBrokers(int partition) {
        return partition < brokers.size() ? brokers.get(partition) : new TaskView.Brokers(-1, 0, Set.of());
    }

    /** Returns when a leader last moved or was missing. */
    long getLastFailureMs(long nowMs) {
        return leaders.contains(-1) ? nowMs : lastChangeMs;
    }
}
