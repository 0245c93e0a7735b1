package dev.attest.cli.status;

import dev.attest.changelog.Changelog;
import dev.attest.changelog.LogDamageException;
import dev.attest.changelog.RebuildStartSearch;
import dev.attest.log.InputLag;
import dev.attest.log.InputNames;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.LogException;
import dev.attest.log.LogReader;
import dev.attest.program.StageOffsets;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputProgress;
import dev.attest.store.error.StoreException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;

/** Measures input lags without any worker: from each task's last commit to the high watermarks of its inputs. */
final class CommittedLags {
    private static final long TIMEOUT_MS = 4_000;
    private static final long UNKNOWN = -1;

    private CommittedLags() {}

    /** Returns the lags by partition. A partition is absent or -1 if its changelog or an input cannot be read in time. */
    static Map<Integer, Long> measureLags(
            Log log, String changelog, Collection<String> declaredInputs, int taskCount, List<Integer> partitions) {
        if (partitions.isEmpty()) {
            return Map.of();
        }
        Map<Integer, InputProgress> positions = readPositions(log, changelog, partitions);
        Set<String> inputs = new TreeSet<>(declaredInputs);
        if (inputs.isEmpty()) {
            positions
                    .values()
                    .forEach(progress ->
                            progress.positions().keySet().forEach(name -> inputs.add(InputNames.getTopic(name))));
        }
        if (inputs.isEmpty()) {
            return Map.of();
        }
        Map<Integer, CompletableFuture<Long>> requests = new HashMap<>();
        CompletableFuture<LogDescription> description = log.describeTopics(List.copyOf(inputs));
        positions.forEach((partition, progress) -> requests.put(
                partition,
                description
                        .thenCompose(topics -> InputLag.requestLag(
                                log,
                                listInputs(topics, inputs, partition, taskCount),
                                input -> StageOffsets.getProcessedOffset(
                                        progress, InputNames.formatName(input, partition))))
                        .exceptionally(failure -> UNKNOWN)
                        .completeOnTimeout(UNKNOWN, TIMEOUT_MS, TimeUnit.MILLISECONDS)));
        Map<Integer, Long> lags = new HashMap<>();
        requests.forEach((partition, request) -> lags.put(partition, request.join()));
        return lags;
    }

    private static List<TopicPartition> listInputs(
            LogDescription description, Set<String> inputs, int task, int taskCount) {
        List<TopicPartition> partitions = new ArrayList<>();
        for (String input : inputs) {
            LogDescription.Topic topic = description.topics().get(input);
            partitions.addAll(
                    InputNames.listPartitions(input, task, taskCount, topic == null ? 0 : topic.getPartitionCount()));
        }
        return partitions;
    }

    private static Map<Integer, InputProgress> readPositions(Log log, String changelog, List<Integer> partitions) {
        Map<Integer, InputProgress> positions = new HashMap<>();
        BlockingScheduling scheduling = new BlockingScheduling();
        long deadlineMs = scheduling.getNowMs() + TIMEOUT_MS;
        try (LogReader reader = log.openReader(LogReader.Purpose.CHANGELOG)) {
            Map<Integer, RebuildStartSearch> searches = new HashMap<>();
            partitions.forEach(partition -> searches.put(
                    partition,
                    new RebuildStartSearch(
                            new Changelog(new TopicPartition(changelog, partition), log, reader, scheduling), 0)));
            scheduling.waitUntil("the last commits", () -> {
                reader.deliverWakeups();
                searches.entrySet().removeIf(entry -> pollSearch(entry.getKey(), entry.getValue(), positions));
                return searches.isEmpty() || scheduling.hasReached(deadlineMs);
            });
        }
        return positions;
    }

    private static boolean pollSearch(int partition, RebuildStartSearch search, Map<Integer, InputProgress> positions) {
        try {
            if (!search.pollLastStableCommit()) {
                return false;
            }
            CommitHeader last = search.getLastCommit();
            positions.put(partition, last == null ? InputProgress.INITIAL : last.progress());
        } catch (LogDamageException | LogException | StoreException e) {
            // The lag stays unknown. The task's own halt names the damage.
        }
        search.close();
        return true;
    }
}
