package dev.attest.control;

import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.program.InputEnds;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** Reads the {@link InputEnds} of an application. */
final class InputEndsLookup {
    private InputEndsLookup() {}

    /** Gives offsets above every record that was acknowledged before the call. Fails if the metadata lacks a partition. */
    static CompletableFuture<InputEnds> fetchEnds(Log log, Definition definition) {
        List<String> inputs = definition.topics().keySet().stream()
                .filter(definition::isInput)
                .toList();
        return log.describeTopics(inputs).thenCompose(description -> {
            CompletableFuture<SortedMap<String, InputEnds.Topic>> result =
                    CompletableFuture.completedFuture(new TreeMap<>());
            for (Map.Entry<String, LogDescription.Topic> topic :
                    description.topics().entrySet()) {
                result = result.thenCombine(fetchTopic(log, topic.getKey(), topic.getValue()), (topics, ends) -> {
                    topics.put(topic.getKey(), ends);
                    return topics;
                });
            }
            return result.thenApply(InputEnds::new);
        });
    }

    private static CompletableFuture<InputEnds.Topic> fetchTopic(Log log, String name, LogDescription.Topic topic) {
        List<CompletableFuture<Long>> ends = IntStream.range(0, topic.getPartitionCount())
                .mapToObj(partition ->
                        log.getOffsets(new TopicPartition(name, partition)).thenApply(range -> range.end()))
                .toList();
        return log.hasMorePartitions(name, topic.getPartitionCount())
                .thenCombine(CompletableFuture.allOf(ends.toArray(CompletableFuture<?>[]::new)), (hasMore, unused) -> {
                    if (hasMore) {
                        throw new IllegalStateException("topic " + name + " has more than the "
                                + topic.getPartitionCount() + " partitions that a broker has described");
                    }
                    return new InputEnds.Topic(
                            topic.id(),
                            ends.stream().map(CompletableFuture::join).toList());
                });
    }
}
