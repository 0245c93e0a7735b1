package dev.attest.execution;

import dev.attest.log.PublishedOffset;
import dev.attest.program.ExecutionContext;
import dev.attest.program.HandlerTimes;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Request;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges {@link HandlerTimes} with the other tasks. Their {@link InputBarrier}s wait for each handler that can still write
 * an earlier record to a stage, so a task with such a handler adopts their time, also while it gets no records.
 */
final class SharedTime {
    private static final long POLL_INTERVAL_MS = 1_000;

    private final int depthCount;
    private final List<String> inputTopics;
    private final LongSupplier localTimeMs;
    private final ExecutionContext context;
    private @Nullable Scheduler scheduler;
    private @Nullable Request<Map<TopicPartition, PublishedOffset>> published;
    private @Nullable String stagedAttribute;
    private long nextPollMs = Long.MIN_VALUE;
    private long latestTimeMs;

    /** The handlers of the depths below {@code depthCount} can write to a stage. */
    SharedTime(int depthCount, List<String> inputTopics, LongSupplier localTimeMs, ExecutionContext context) {
        this.depthCount = depthCount;
        this.inputTopics = inputTopics;
        this.localTimeMs = localTimeMs;
        this.context = context;
        stagedAttribute = context.progress().attributes().get(HandlerTimes.ATTRIBUTE_NAME);
    }

    int getDepthCount() {
        return depthCount;
    }

    /** Returns the largest local or adopted time so far. */
    long findLatestTimeMs() {
        latestTimeMs = Math.max(latestTimeMs, localTimeMs.getAsLong());
        return latestTimeMs;
    }

    /** Returns 1 if the task has new times to commit, and else 0. */
    long runStep(Scheduler dueWork) {
        if (depthCount == 0) {
            return 0;
        }
        scheduler = dueWork;
        pollOtherTasks(dueWork.findNextHandlerTimeMs(depthCount - 1));
        String attribute = formatAttribute(dueWork);
        boolean hasChanged = !attribute.equals(stagedAttribute);
        stagedAttribute = attribute;
        return hasChanged ? 1 : 0;
    }

    void saveAttribute(Map<String, String> attributes) {
        if (depthCount == 0) {
            attributes.remove(HandlerTimes.ATTRIBUTE_NAME);
        } else if (scheduler != null) {
            stagedAttribute = formatAttribute(scheduler);
            attributes.put(HandlerTimes.ATTRIBUTE_NAME, stagedAttribute);
        }
    }

    private void pollOtherTasks(long nextHandlerTimeMs) {
        long nowMs = context.clock().getMonotonicMs();
        if (published == null && nextHandlerTimeMs != Long.MAX_VALUE && nowMs >= nextPollMs) {
            published = context.queries().requestCommittedOffsets(inputTopics);
        }
        if (published != null && published.poll()) {
            for (PublishedOffset offset : published.getResult().values()) {
                long timeMs = HandlerTimes.parseMetadata(offset).latestTimeMs();
                if (timeMs >= nextHandlerTimeMs) {
                    latestTimeMs = Math.max(latestTimeMs, timeMs);
                }
            }
            published = null;
            nextPollMs = Clock.computeNextTickMs(nowMs, POLL_INTERVAL_MS);
        }
    }

    private String formatAttribute(Scheduler dueWork) {
        List<Long> nextTimesMs = IntStream.range(0, depthCount)
                .mapToObj(dueWork::findNextHandlerTimeMs)
                .toList();
        return new HandlerTimes(findLatestTimeMs(), nextTimesMs).formatAttribute();
    }
}
