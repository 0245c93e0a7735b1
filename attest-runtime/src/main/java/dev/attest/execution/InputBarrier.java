package dev.attest.execution;

import dev.attest.log.PublishedOffset;
import dev.attest.log.Topics;
import dev.attest.program.ExecutionContext;
import dev.attest.program.HandlerTimes;
import dev.attest.program.PublishedLayout;
import dev.attest.program.StageOffsets;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Request;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes once a task has processed all input from before the barrier's creation, and all that any task repartitions to
 * it from such input. Each round waits until all tasks have committed up to the current ends: first
 * those of the sources, then those of the stages ({@code journal/late-repartitioned-records.md}).
 */
final class InputBarrier {
    /**
     * Waits until all tasks have processed the current records of {@code topics}, and the timers and windows up to
     * {@code handlerTimeMs}, of the depths up to {@code depth}.
     */
    record Round(List<String> topics, int depth, long handlerTimeMs) {}

    /** The {@code handlerTimeMs} of a round that waits for no handler. */
    static final long NO_HANDLERS = Long.MIN_VALUE;

    private static final Logger LOGGER = LoggerFactory.getLogger(InputBarrier.class);

    /** The tasks of a worker ask at the same ticks, and so share their requests. */
    private static final long POLL_INTERVAL_MS = 250;

    private static final long WARNING_INTERVAL_MS = 60_000;

    private final List<Round> rounds;
    private final Supplier<Map<TopicPartition, Long>> limits;
    private final HeldSources heldSources;
    private final @Nullable TableDepth tableDepth;
    private final @Nullable PublishedLayout layout;
    private final List<InputQueue> queues;
    private final ExecutionContext context;
    private int roundIndex;
    private boolean hasSeenOtherLayout;
    private String waitDescription = "event time waits for the records that are on their way to a repartition stage";
    private @Nullable Request<Map<TopicPartition, Long>> endOffsets;
    private @Nullable Request<Map<TopicPartition, PublishedOffset>> committedOffsets;
    private @Nullable List<Request<Long>> ownEndOffsets;
    private long nextPollMs = Long.MIN_VALUE;
    private long nextWarningMs;
    private long nextHandlerTimeMs = Long.MAX_VALUE;

    /** {@code limits} gives offsets that replace higher ends. */
    InputBarrier(
            List<Round> rounds,
            List<InputQueue> queues,
            Supplier<Map<TopicPartition, Long>> limits,
            HeldSources heldSources,
            @Nullable TableDepth tableDepth,
            ExecutionContext context) {
        this.rounds = rounds;
        this.limits = limits;
        this.heldSources = heldSources;
        this.tableDepth = tableDepth;
        layout = tableDepth == null ? null : tableDepth.getLayout();
        this.queues = queues;
        this.context = context;
        nextWarningMs = context.clock().getMonotonicMs() + WARNING_INTERVAL_MS;
    }

    /** Creates a barrier with one round per repartition stage. */
    static InputBarrier createForAllInputs(Topics topics, List<InputQueue> queues, ExecutionContext context) {
        List<String> stages =
                topics.inputs().stream().filter(topics.outputs()::contains).toList();
        List<String> sources = topics.inputs().stream()
                .filter(topic -> !stages.contains(topic))
                .toList();
        List<Round> rounds = IntStream.range(0, stages.size())
                .mapToObj(depth -> new Round(depth > 0 || sources.isEmpty() ? stages : sources, depth, NO_HANDLERS))
                .toList();
        return new InputBarrier(rounds, queues, Map::of, new HeldSources(List.of(), context.progress()), null, context);
    }

    /** Returns false once a task has published another layout, in which its sources can wait for this task's stages. */
    boolean isInFirstRound() {
        return roundIndex == 0 && !hasSeenOtherLayout;
    }

    /** Returns the time of the first timer or window of a lower depth that any task had when a round passed. */
    long getNextHandlerTimeMs() {
        return nextHandlerTimeMs;
    }

    String describeWait() {
        return waitDescription;
    }

    /** Returns whether the barrier has passed. */
    boolean poll() {
        for (; roundIndex < rounds.size(); roundIndex++) {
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
            InputQueue queue = queues.get(index);
            String topic = queue.getPartition().topic();
            // A lookup can change a table's depth while the barrier waits.
            if (heldSources.isUnstarted(topic) || (tableDepth != null && tableDepth.isTableAtDepth1(topic))) {
                continue;
            }
            if (!endOffset.poll() || !queue.hasReached(limitOffset(queue.getPartition(), endOffset.getResult()))) {
                return false;
            }
        }
        return true;
    }

    private boolean pollRound() {
        Round round = rounds.get(roundIndex);
        long nowMs = context.clock().getMonotonicMs();
        if (endOffsets == null) {
            endOffsets = context.queries().requestEndOffsets(round.topics());
        }
        if (committedOffsets == null && nowMs >= nextPollMs) {
            committedOffsets = context.queries().requestCommittedOffsets(round.topics());
        }
        if (committedOffsets == null || !endOffsets.poll() || !committedOffsets.poll()) {
            return false;
        }
        Map<TopicPartition, PublishedOffset> committed = committedOffsets.getResult();
        committedOffsets = null;
        heldSources.recordPublishedPartitions(committed.keySet());
        hasSeenOtherLayout |= committed.values().stream().anyMatch(published -> findOtherLayout(published) != null);
        Predicate<TopicPartition> isAtHigherDepth = tableDepth == null || round.depth() > 0
                ? partition -> false
                : tableDepth.readPublishedDepths(committed);
        for (Map.Entry<TopicPartition, Long> end : endOffsets.getResult().entrySet()) {
            long endOffset = isAtHigherDepth.test(end.getKey()) ? 0 : end.getValue();
            String condition = findUnmetCondition(round, end.getKey(), endOffset, committed.get(end.getKey()));
            if (condition != null) {
                waitDescription = "event time waits until the application's consumer group shows that " + condition;
                nextPollMs = Clock.computeNextTickMs(nowMs, POLL_INTERVAL_MS);
                if (nowMs >= nextWarningMs) {
                    nextWarningMs = nowMs + WARNING_INTERVAL_MS;
                    LOGGER.warn("Task {}: {}", context.partition(), waitDescription);
                }
                return false;
            }
        }
        if (round.handlerTimeMs() != NO_HANDLERS) {
            nextHandlerTimeMs = endOffsets.getResult().keySet().stream()
                    .map(committed::get)
                    .filter(Objects::nonNull)
                    .mapToLong(published ->
                            HandlerTimes.parseMetadata(published).getNextTimeMs(translateDepth(round, published)))
                    .reduce(nextHandlerTimeMs, Math::min);
        }
        return true;
    }

    private @Nullable String findUnmetCondition(
            Round round, TopicPartition partition, long endOffset, @Nullable PublishedOffset published) {
        if (published != null && hasOtherStages(published) && !heldSources.isUnstarted(partition.topic())) {
            return "task " + partition.partition() + " has started with the repartition stages of this version";
        }
        long processedOffset =
                published == null ? 0 : StageOffsets.getProcessedOffset(published, translateDepth(round, published));
        if (processedOffset < limitOffset(partition, endOffset) && !heldSources.isUnstarted(partition.topic())) {
            return partition + " is processed up to offset " + endOffset;
        }
        if (published != null
                && round.handlerTimeMs() != NO_HANDLERS
                && HandlerTimes.parseMetadata(published)
                        .hasDueHandler(translateDepth(round, published), round.handlerTimeMs())) {
            return "task " + partition.partition() + " has no timer or window up to time " + round.handlerTimeMs();
        }
        return null;
    }

    /** Returns the layout of {@code published} if it has one that differs from {@link #layout}. */
    private @Nullable PublishedLayout findOtherLayout(PublishedOffset published) {
        PublishedLayout other = PublishedLayout.parseMetadata(published);
        return layout == null || layout.equals(other) ? null : other;
    }

    private boolean hasOtherStages(PublishedOffset published) {
        PublishedLayout other = findOtherLayout(published);
        return layout != null && other != null && other.stagesHash() != layout.stagesHash();
    }

    /** Returns the highest depth that the calls of {@code round} can have in the layout of {@code published}. */
    private int translateDepth(Round round, PublishedOffset published) {
        PublishedLayout other = findOtherLayout(published);
        return round.depth() + (layout == null || other == null ? 0 : layout.computeMaxDepthIncrease(other));
    }

    private long limitOffset(TopicPartition partition, long endOffset) {
        return Math.min(endOffset, limits.get().getOrDefault(partition, endOffset));
    }
}
