package dev.attest.task;

import dev.attest.control.PublishedCommit;
import dev.attest.log.Log;
import dev.attest.log.PublishedOffset;
import dev.attest.runtime.SharedCall;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** The offsets of all tasks in some inputs. The tasks of a worker share concurrent calls. Thread-safe. */
final class InputOffsets {
    private final Log log;
    private final List<TopicPartition> partitions;
    private final SharedCall<Map<TopicPartition, Long>> endOffsets = new SharedCall<>(this::fetchEndOffsets);
    private final SharedCall<Map<TopicPartition, PublishedOffset>> committedOffsets =
            new SharedCall<>(this::fetchCommittedOffsets);

    InputOffsets(Log log, List<String> inputs, int taskCount) {
        this.log = log;
        partitions = inputs.stream()
                .flatMap(topic -> IntStream.range(0, taskCount).mapToObj(index -> new TopicPartition(topic, index)))
                .toList();
    }

    CompletableFuture<Map<TopicPartition, Long>> requestEndOffsets() {
        return endOffsets.requestResult();
    }

    CompletableFuture<Map<TopicPartition, PublishedOffset>> requestCommittedOffsets() {
        return committedOffsets.requestResult();
    }

    private CompletableFuture<Map<TopicPartition, Long>> fetchEndOffsets() {
        List<CompletableFuture<Long>> ends =
                partitions.stream().map(log::getHighWatermark).toList();
        return CompletableFuture.allOf(ends.toArray(CompletableFuture<?>[]::new))
                .thenApply(unused -> {
                    Map<TopicPartition, Long> offsets = new LinkedHashMap<>();
                    for (int index = 0; index < ends.size(); index++) {
                        offsets.put(partitions.get(index), ends.get(index).join());
                    }
                    return offsets;
                });
    }

    /** An offset that names no commit is an operator's. */
    private CompletableFuture<Map<TopicPartition, PublishedOffset>> fetchCommittedOffsets() {
        return log.fetchPublishedOffsets(partitions).thenApply(published -> {
            Map<TopicPartition, PublishedOffset> offsets = new LinkedHashMap<>(published);
            offsets.values()
                    .removeIf(offset ->
                            PublishedCommit.decodeMetadata(offset.metadata()).isEmpty());
            return offsets;
        });
    }
}
