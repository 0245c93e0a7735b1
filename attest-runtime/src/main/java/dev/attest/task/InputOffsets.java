package dev.attest.task;

import dev.attest.log.Log;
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
    private final SharedCall<Map<TopicPartition, Long>> committedOffsets =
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

    CompletableFuture<Map<TopicPartition, Long>> requestCommittedOffsets() {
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

    private CompletableFuture<Map<TopicPartition, Long>> fetchCommittedOffsets() {
        return log.fetchPublishedOffsets(partitions).thenApply(published -> {
            Map<TopicPartition, Long> offsets = new LinkedHashMap<>();
            published.forEach((partition, offset) -> offsets.put(partition, offset.offset()));
            return offsets;
        });
    }
}
