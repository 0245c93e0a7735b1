package dev.attest.worker;

import dev.attest.changelog.UnreadInputSearch;
import dev.attest.log.Topics;
import dev.attest.runtime.Scheduling;
import dev.attest.task.WorkerContext;
import dev.attest.watermark.OrderedStop;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets the owner of all tasks empty the repartition topics before it stops, because the next version of the application can
 * lack their processors. A timeout loses no record: the coordinator removes no stage that has unread records.
 */
final class StageDrain {
    private static final long TIMEOUT_MS = 15_000;

    private final WorkerContext context;
    private final Scheduling scheduling;
    private final List<String> drainedTopics;
    private final OrderedStop orderedStop;
    private @Nullable UnreadInputSearch search;
    private long startMs;
    private long deadlineMs = Long.MAX_VALUE;
    private long nextSearchMs;
    private boolean hasEnded;
    private boolean hasReceiver;

    StageDrain(WorkerContext context, Scheduling scheduling) {
        this.context = context;
        this.scheduling = scheduling;
        orderedStop = new OrderedStop(context.queries().getMailbox());
        Topics topics = context.program().getTopics();
        drainedTopics = topics.inputs().stream()
                .filter(topic ->
                        topics.managed().contains(topic) || topics.outputs().contains(topic))
                .toList();
    }

    /**
     * Returns whether the worker may leave.
     *
     * @param handoverProgressMs when another worker's copy of one of the tasks last advanced
     */
    boolean poll(LongSupplier handoverProgressMs) {
        // The receiver has the stages too, and can take much longer than the sources may wait.
        hasReceiver |= deadlineMs != Long.MAX_VALUE && handoverProgressMs.getAsLong() > startMs;
        if (!hasEnded && (!isNeeded() || scheduling.hasReached(deadlineMs) || pollDrained())) {
            hasEnded = true;
            closeSearch();
        }
        if (hasEnded && !isNeeded()) {
            context.queries().setDraining(false);
            orderedStop.resumeCalls();
        }
        return hasEnded;
    }

    private boolean isNeeded() {
        return !drainedTopics.isEmpty()
                && !hasReceiver
                && context.monitor().isStarted()
                && context.monitor().getFault() == null
                && IntStream.range(0, context.monitor().getChangelog().getPartitionCount())
                        .mapToObj(context.ownership().control()::getTask)
                        .flatMap(task -> task.claims().stream())
                        .allMatch(claim -> claim.value()
                                .worker()
                                .equals(context.ownership().worker()));
    }

    /** Records wait for the maximum delay, which can be long. Only a removal that other workers wait for is worth that. */
    private long computeTimeoutMs() {
        boolean isRemovalPending = context.ownership().control().getRoster().listDefinitions().stream()
                .anyMatch(definition -> !drainedTopics.stream().allMatch(definition::isInput));
        return TIMEOUT_MS + (isRemovalPending ? context.program().getMaxDelayMs() : 0);
    }

    private boolean pollDrained() {
        if (deadlineMs == Long.MAX_VALUE) {
            startMs = scheduling.getNowMs();
            deadlineMs = startMs + computeTimeoutMs();
            postponeSearch();
        }
        if (context.program().hasOrderedStages()) {
            return orderedStop.pollStopped(context.monitor().getChangelog().getPartitionCount());
        }
        // Stopping the sources helps only with topics that they write.
        context.queries()
                .setDraining(!Collections.disjoint(
                        drainedTopics, context.program().getTopics().outputs()));

        if (search == null && scheduling.hasReached(nextSearchMs)) {
            Topics topics = context.program().getTopics();
            search = new UnreadInputSearch(context.log(), topics.getChangelog(), drainedTopics, scheduling);
        }
        Set<String> unread = search == null ? null : search.poll(topics -> !topics.isEmpty());
        if (unread != null) {
            closeSearch();
            postponeSearch();
        }
        return unread != null && unread.isEmpty();
    }

    /** Lets the records that are already processed commit. */
    private void postponeSearch() {
        nextSearchMs = scheduling.getNowMs() + 3 * context.settings().commitIntervalMs();
    }

    private void closeSearch() {
        if (search != null) {
            search.close();
            search = null;
        }
    }
}
