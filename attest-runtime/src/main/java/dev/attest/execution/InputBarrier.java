package dev.attest.execution;

import dev.attest.log.Topics;
import dev.attest.program.ExecutionContext;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Request;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes once a task has processed all input from before the barrier's creation, and all that any task repartitions to
 * it from such input. One round per repartition stage waits until all tasks have committed up to the current ends: first
 * those of the sources, then those of the stages ({@code journal/late-repartitioned-records.md}).
 */
final class InputBarrier {
    private static final Logger LOGGER = LoggerFactory.getLogger(InputBarrier.class);

    /** The tasks of a worker ask at the same ticks, and so share their requests. */
    private static final long POLL_INTERVAL_MS = 250;

    private static final long WARNING_INTERVAL_MS = 60_000;

    private final List<String> sources;
    private final List<String> stages;
    private final List<InputQueue> queues;
    private final ExecutionContext context;
    private int roundIndex;
    private @Nullable Request<Map<TopicPartition, Long>> endOffsets;
    private @Nullable Request<Map<TopicPartition, Long>> committedOffsets;
    private @Nullable List<Request<Long>> ownEndOffsets;
    private long nextPollMs = Long.MIN_VALUE;
    private long nextWarningMs;

    InputBarrier(Topics topics, List<InputQueue> queues, ExecutionContext context) {
        stages = topics.inputs().stream().filter(topics.outputs()::contains).toList();
        sources = topics.inputs().stream()
                .filter(topic -> !stages.contains(topic))
                .toList();
        this.queues = queues;
        this.context = context;
        nextWarningMs = context.clock().getMonotonicMs() + WARNING_INTERVAL_MS;
    }

    /** Returns whether the barrier has passed. */
    boolean poll() {
        for (; roundIndex < stages.size(); roundIndex++) {
            if (!pollRound()) {
                return false;
            }
            endOffsets = null;
        }
        if (ownEndOffsets == null) {
            ownEndOffsets =
                    queues.stream().map(queue -> queue.requestEndOffset(null)).toList();
        }
        for (int index = 0; index < queues.size(); index++) {
            Request<Long> endOffset = ownEndOffsets.get(index);
            if (!endOffset.poll() || !queues.get(index).hasReached(endOffset.getResult())) {
                return false;
            }
        }
        return true;
    }

    private boolean pollRound() {
        long nowMs = context.clock().getMonotonicMs();
        if (endOffsets == null) {
            endOffsets = context.queries().requestEndOffsets(listRoundTopics());
        }
        if (committedOffsets == null && nowMs >= nextPollMs) {
            committedOffsets = context.queries().requestCommittedOffsets(listRoundTopics());
        }
        if (committedOffsets == null || !endOffsets.poll() || !committedOffsets.poll()) {
            return false;
        }
        Map<TopicPartition, Long> committed = committedOffsets.getResult();
        committedOffsets = null;
        for (Map.Entry<TopicPartition, Long> end : endOffsets.getResult().entrySet()) {
            if (committed.getOrDefault(end.getKey(), 0L) < end.getValue()) {
                nextPollMs = Clock.computeNextTickMs(nowMs, POLL_INTERVAL_MS);
                if (nowMs >= nextWarningMs) {
                    nextWarningMs = nowMs + WARNING_INTERVAL_MS;
                    LOGGER.warn(
                            "Task {}: windows or timers wait until the application's consumer group reaches offset {} of {}",
                            context.partition(),
                            end.getValue(),
                            end.getKey());
                }
                return false;
            }
        }
        return true;
    }

    private List<String> listRoundTopics() {
        return roundIndex > 0 || sources.isEmpty() ? stages : sources;
    }
}
