package dev.attest.execution;

import dev.attest.program.ExecutionContext;
import dev.attest.runtime.Request;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The offsets at which the sources of all tasks stop while their worker empties the repartition stages. They are the ends
 * at about one moment, so no source keeps a backlog for which the stages would have to wait.
 */
final class SourceLimits {
    private final List<String> sources;
    private final ExecutionContext context;
    private @Nullable Request<Map<TopicPartition, Long>> offsets;

    SourceLimits(List<String> sources, ExecutionContext context) {
        this.sources = sources;
        this.context = context;
    }

    /** Returns the limits, of which there are none unless the worker drains. */
    Map<TopicPartition, Long> pollOffsets() {
        if (!context.queries().isDraining()) {
            return Map.of();
        }
        if (offsets == null) {
            offsets = context.queries().requestDrainOffsets(sources);
        }
        return offsets.poll() ? offsets.getResult() : Map.of();
    }

    boolean isReached(InputRunner<?, ?> source) {
        Long limit = pollOffsets().get(new TopicPartition(source.getTopic(), context.partition()));
        return limit != null && source.getQueue().hasReached(limit);
    }
}
