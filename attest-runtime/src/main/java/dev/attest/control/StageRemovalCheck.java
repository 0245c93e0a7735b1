package dev.attest.control;

import dev.attest.control.ControlRecord.Claim;
import dev.attest.runtime.Scheduling;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a repartition stage in the agreed definition while its topic has unread records, or a task can still write it. */
public final class StageRemovalCheck implements AutoCloseable {
    static final String ADVICE =
            "Start one worker of the version that has the stage, and stop it with SIGTERM once it has caught up;"
                    + " or delete the stage's topic to give up those records, including those that tasks have buffered,"
                    + " which the consumer group's lag omits";

    private static final Logger LOGGER = LoggerFactory.getLogger(StageRemovalCheck.class);
    private static final long RETRY_INTERVAL_MS = 5_000;

    private final ControlView control;
    private final IntSupplier taskCount;
    private final Function<List<String>, InputSearch> startUnreadSearch;
    private final Function<Claim, Runnable> startRemoval;
    private final Map<Claim, Runnable> removals = new HashMap<>();
    private final Scheduling scheduling;
    private @Nullable InputSearch search;
    private long taskChangePosition;
    private long nextSearchMs = Long.MIN_VALUE;

    /** {@code startRemoval} begins to fence and remove a claim, and returns what advances that. */
    public StageRemovalCheck(
            ControlView control,
            IntSupplier taskCount,
            Function<List<String>, InputSearch> startUnreadSearch,
            Function<Claim, Runnable> startRemoval,
            Scheduling scheduling) {
        this.startRemoval = startRemoval;
        this.control = control;
        this.taskCount = taskCount;
        this.startUnreadSearch = startUnreadSearch;
        this.scheduling = scheduling;
    }

    static List<String> listRemovedStages(Definition agreed, Definition next) {
        return agreed.topics().keySet().stream()
                .filter(topic ->
                        agreed.topics().get(topic) == Definition.TopicRole.INPUT_AND_OUTPUT && !next.isInput(topic))
                .toList();
    }

    /** Returns whether {@code next} may replace {@code agreed} now. */
    boolean permitsChange(Definition agreed, Definition next) {
        List<String> stages = listRemovedStages(agreed, next);
        if (stages.isEmpty()) {
            return true;
        }
        if (taskChangePosition != control.getTaskChangePosition()) {
            taskChangePosition = control.getTaskChangePosition();
            close();
        }
        if (search == null && scheduling.getNowMs() >= nextSearchMs && pollFences()) {
            search = startUnreadSearch.apply(stages);
        }
        Set<String> unread = pollSearch();
        if (unread == null) {
            return false;
        }
        close();
        if (!unread.isEmpty()) {
            nextSearchMs = scheduling.getNowMs() + RETRY_INTERVAL_MS;
            LOGGER.error(
                    "No task runs: the workers lack the repartition stage {}, which has unread records. {}",
                    unread,
                    ADVICE);
        }
        return unread.isEmpty();
    }

    /** Advances the search, and returns its result once it has one. */
    @Nullable
    Set<String> pollSearch() {
        return search == null ? null : search.poll(unread -> !unread.isEmpty());
    }

    /** Fences the former owners, which no new owner does meanwhile. An operator's claim cites no placement. */
    private boolean pollFences() {
        List<Claim> claims = IntStream.range(0, taskCount.getAsInt())
                .mapToObj(control::getTask)
                .flatMap(task -> task.claims().stream())
                .map(Logged::value)
                .filter(claim -> claim.placementOffset() >= 0)
                .toList();
        removals.keySet().retainAll(Set.copyOf(claims));
        claims.forEach(claim -> removals.computeIfAbsent(claim, startRemoval).run());
        return claims.isEmpty();
    }

    @Override
    public void close() {
        if (search != null) {
            search.close();
            search = null;
        }
    }
}
