package dev.attest.execution;

import dev.attest.program.DrainLimit;
import dev.attest.program.ExecutionContext;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/** The offsets at which the {@link DrainLimit} has stopped the sources, while their worker empties the repartition stages. */
final class SourceLimits {
    private final List<String> sources;
    private final ExecutionContext context;
    private final DrainLimit limit;

    SourceLimits(List<String> sources, ExecutionContext context) {
        this.sources = sources;
        this.context = context;
        limit = context.queries().getDrainLimit();
    }

    /** Returns the limits, of which there are none unless the worker drains. */
    Map<TopicPartition, Long> pollOffsets() {
        return context.queries().isDraining() ? limit.getStopOffsets() : Map.of();
    }

    /** Returns the latest time up to {@code timeMs} that stream time may reach without passing a stopped source. */
    long admitTime(long timeMs) {
        return context.queries().isDraining() ? limit.admitTime(timeMs) : timeMs;
    }

    /** Returns a number that changes whenever stopped sources resume. */
    int getResetCount() {
        return limit.getResetCount();
    }

    /** Returns whether {@code input} is a source whose first record is above the limit. Any other record is admitted for good. */
    boolean isReached(InputRunner<?, ?> input) {
        InputQueue queue = input.getQueue();
        return context.queries().isDraining()
                && sources.contains(input.getTopic())
                && queue.fill()
                && !limit.admitRecord(
                        queue.getPartition(),
                        queue.getPosition().offset(),
                        queue.getFirstOffset(),
                        input.getChecks().getMergeTimeMs());
    }
}
