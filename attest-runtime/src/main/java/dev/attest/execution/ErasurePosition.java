package dev.attest.execution;

import dev.attest.api.InputMode;
import dev.attest.program.Erasure;
import dev.attest.program.ExecutionContext;
import dev.attest.program.InputEnds;
import dev.attest.runtime.Request;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The point in one task's input at which an erasure applies. A priority input must reach it too, but is never held there. */
final class ErasurePosition {
    /**
     * Selects the one position that holds the inputs. Two could deadlock, because concurrent requests do not read their end offsets
     * at one instant. A tombstone comes first, because its replay must be exact.
     */
    static final Comparator<ErasurePosition> HOLD_ORDER = Comparator.comparing(
                    (ErasurePosition position) -> !position.isRecorded)
            .thenComparing(position -> position.offsets.isEmpty())
            .thenComparingLong(ErasurePosition::sumOffsets);

    /** Whether a tombstone has these offsets. */
    private final boolean isRecorded;

    /** The offset of the first record that follows the erasure, for each input for which that is known. */
    private final Map<InputRunner<?, ?>, Long> offsets = new LinkedHashMap<>();

    /** These apply to an input without an offset, and to one that has lost its tail. */
    private final Map<InputRunner<?, ?>, Request<Long>> currentEnds = new LinkedHashMap<>();

    private long streamTimeMs = Long.MAX_VALUE;
    private @Nullable Request<Boolean> partitionProbe;
    private boolean hasUnreadPartition;

    private ErasurePosition(boolean isRecorded) {
        this.isRecorded = isRecorded;
    }

    static ErasurePosition createForTombstone(
            Erasure tombstone, List<InputRunner<?, ?>> inputs, ExecutionContext context) {
        ErasurePosition position = new ErasurePosition(inputs.stream().allMatch(input -> {
            Erasure.Position recorded = tombstone.positions().get(input.getName());
            return recorded == null || recorded.topicId().equals(getTopicId(input, context));
        }));
        for (InputRunner<?, ?> input : inputs) {
            Erasure.Position recorded = tombstone.positions().get(input.getName());
            if (position.isRecorded) {
                position.offsets.put(input, recorded == null ? 0 : recorded.offset());
            } else {
                position.currentEnds.put(input, input.getQueue().requestEndOffset(null));
                position.streamTimeMs = tombstone.streamTimeMs();
            }
        }
        return position;
    }

    static ErasurePosition createForRequest(
            @Nullable InputEnds ends, List<InputRunner<?, ?>> inputs, TaskScope scope, ExecutionContext context) {
        ErasurePosition position = new ErasurePosition(false);
        for (InputRunner<?, ?> input : inputs) {
            position.currentEnds.put(input, input.getQueue().requestEndOffset(null));
            InputEnds.Topic topic = ends == null ? null : ends.topics().get(input.getTopic());
            if (topic != null && topic.id().equals(getTopicId(input, context))) {
                position.offsets.put(
                        input, topic.getOffset(input.getQueue().getPartition().partition()));
                position.hasUnreadPartition |= scope.getInputLayout().hasUnreadRecords(input.getTopic(), topic);
            }
        }
        if (ends == null) {
            position.partitionProbe = scope.getInputLayout().requestProbe();
        }
        return position;
    }

    static UUID getTopicId(InputRunner<?, ?> input, ExecutionContext context) {
        return Destination.describeTopic(context, input.getTopic()).id();
    }

    boolean isRecorded() {
        return isRecorded;
    }

    private long sumOffsets() {
        return offsets.entrySet().stream()
                .filter(entry -> entry.getKey().getMode() != InputMode.PRIORITY)
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    /** Returns whether a record with {@code timeMs} follows a tombstone whose offsets are those of other topics. */
    boolean precedesTime(long timeMs) {
        return timeMs > streamTimeMs;
    }

    /** Returns whether the task has processed each record that precedes this position. Only a new execution reads an added partition. */
    boolean isReached() {
        if (isRecorded) {
            // An input that has lost its tail ends below its offset.
            return offsets.entrySet().stream().allMatch(entry -> {
                InputQueue queue = entry.getKey().getQueue();
                return queue.hasReplayed(entry.getValue())
                        || queue.hasReached(queue.isCaughtUp() ? 0 : entry.getValue());
            });
        }
        return !hasUnreadPartition
                && (partitionProbe == null || partitionProbe.poll())
                && currentEnds.entrySet().stream().allMatch(entry -> hasReachedEnd(entry.getKey(), entry.getValue()));
    }

    private boolean hasReachedEnd(InputRunner<?, ?> input, Request<Long> currentEnd) {
        InputQueue queue = input.getQueue();
        return !isReplaying(queue)
                && (queue.hasReached(offsets.getOrDefault(input, Long.MAX_VALUE))
                        || (currentEnd.poll() && queue.hasReached(currentEnd.getResult())));
    }

    /** A request follows a handover and its replay, whose results exist without it. A lost tail ends a replay early. */
    private static boolean isReplaying(InputQueue queue) {
        return !queue.hasReached(0) || (queue.isReplayingBelow(Long.MAX_VALUE) && !queue.isCaughtUp());
    }

    /** Returns whether the first record of {@code input}, whose queue is not empty, must wait for the erasure. */
    boolean holdsInput(InputRunner<?, ?> input) {
        return isFollowedBy(input) && !isOvertakenBy(input);
    }

    /**
     * Returns whether later records of {@code input} may precede the deletion unless they use the subject's entries. A request waits
     * for a producer's open transaction in another topic, which must not delay them.
     */
    boolean isOvertakenBy(InputRunner<?, ?> input) {
        if (isRecorded) {
            return false;
        }
        for (Map.Entry<InputRunner<?, ?>, Long> entry : offsets.entrySet()) {
            InputQueue queue = entry.getKey().getQueue();
            if (entry.getKey().getMode() != InputMode.PRIORITY
                    && !entry.getKey().getTopic().equals(input.getTopic())
                    && !queue.hasReached(entry.getValue())
                    && !queue.fill()
                    && queue.isBlockedByTransaction()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the first record of {@code input}, whose queue is not empty, follows this position. */
    boolean isFollowedBy(InputRunner<?, ?> input) {
        return input.getMode() != InputMode.PRIORITY
                && input.getQueue().getFirstOffset() >= offsets.getOrDefault(input, Long.MAX_VALUE)
                && (isRecorded || currentEnds.keySet().stream().noneMatch(other -> isReplaying(other.getQueue())));
    }
}
