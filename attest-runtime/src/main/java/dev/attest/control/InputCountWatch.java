package dev.attest.control;

import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.Topics;
import dev.attest.runtime.Scheduling;
import dev.attest.runtime.Stall;
import dev.attest.store.FeatureLevel;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Holds the partition counts with which the tasks read the inputs, and looks for added partitions twice a second. One thread
 * calls {@link #poll} and {@link #admitCounts}; the rest is thread-safe.
 */
public final class InputCountWatch {
    /** A record in an added partition waits for this interval, and then for a new acquisition of its task. */
    static final long INTERVAL_MS = 500;

    private static final long MIN_STALL_MS = 5_000;

    private static final Stall UPGRADE_PENDING = new Stall(
            Stall.Cause.UPGRADE_PENDING, "added input partitions need feature level 4. See 'attest upgrade'", 0);

    private final Log log;
    private final Scheduling scheduling;
    private final Runnable checkRequester;
    private final Map<String, Integer> counts = new ConcurrentHashMap<>();

    private volatile long startedProbeCount;
    private volatile long passedProbeNumber;
    private volatile boolean isAwaitingLevel;
    private volatile long unconfirmedSinceMs = Long.MAX_VALUE;

    private @Nullable CompletableFuture<Boolean> probe;
    private long nextProbeMs = Long.MIN_VALUE;

    /** {@code checkRequester} asks for a new description of the topics. */
    InputCountWatch(Log log, Scheduling scheduling, Runnable checkRequester) {
        this.log = log;
        this.scheduling = scheduling;
        this.checkRequester = checkRequester;
    }

    /** Returns the count with which the tasks read {@code topic}, or 0 if it cannot grow. It never decreases. */
    public int getPartitionCount(String topic) {
        return counts.getOrDefault(topic, 0);
    }

    /** Returns how many probes have started. They are numbered from 1. */
    public long getStartedProbeCount() {
        return startedProbeCount;
    }

    /** Returns the number of the latest probe that has found no partition beyond {@link #getPartitionCount}. */
    public long getPassedProbeNumber() {
        return passedProbeNumber;
    }

    /** Returns a stall if an input has partitions that the feature level keeps the tasks from reading. */
    public @Nullable Stall findUpgradeStall() {
        return isAwaitingLevel ? UPGRADE_PENDING : null;
    }

    /** Returns a stall if no probe has passed for a while, so that an idle task can have input in a partition that it does not know. */
    public @Nullable Stall findStall(long nowMs) {
        long sinceMs = unconfirmedSinceMs;
        return sinceMs > nowMs - MIN_STALL_MS
                ? null
                : new Stall(
                        Stall.Cause.INPUT_UNREACHABLE,
                        "no broker confirms the partition counts of the inputs",
                        nowMs - sinceMs);
    }

    /** Lets the tasks read the described partitions of the inputs, as far as {@code level} permits. Returns whether a count has changed. */
    boolean admitCounts(Topics topics, LogDescription description, FeatureLevel level) {
        ToIntFunction<String> describedCounts =
                topic -> Objects.requireNonNull(description.topics().get(topic)).getPartitionCount();
        int maxCount = level.isAtLeast(FeatureLevel.LEVEL_4)
                ? Integer.MAX_VALUE
                : describedCounts.applyAsInt(topics.getChangelog());
        isAwaitingLevel =
                topics.listSourceInputs().stream().anyMatch(input -> describedCounts.applyAsInt(input) > maxCount);
        boolean hasChanged = false;
        for (String input : topics.listSourceInputs()) {
            // A broker with stale metadata can describe fewer partitions again.
            int count = Math.min(maxCount, describedCounts.applyAsInt(input));
            if (count > getPartitionCount(input)) {
                counts.put(input, count);
                hasChanged = true;
            }
        }
        return hasChanged;
    }

    void poll() {
        if (probe != null && probe.isDone()) {
            if (!probe.isCompletedExceptionally()) {
                acceptResult(probe.join());
            }
            probe = null;
        }
        if (probe == null && !counts.isEmpty() && scheduling.hasReached(nextProbeMs)) {
            nextProbeMs = scheduling.getNowMs() + INTERVAL_MS;
            startedProbeCount = getStartedProbeCount() + 1;
            unconfirmedSinceMs = Math.min(unconfirmedSinceMs, scheduling.getNowMs());
            probe = scheduling.watch(findMorePartitions(new TreeMap<>(counts), log::describesMorePartitions));
        }
    }

    /** Gives whether {@code query} finds more partitions than {@code counts} has for any of its topics. */
    public static CompletableFuture<Boolean> findMorePartitions(
            Map<String, Integer> counts, BiFunction<String, Integer, CompletableFuture<Boolean>> query) {
        return counts.entrySet().stream()
                .map(count -> query.apply(count.getKey(), count.getValue()))
                .reduce((first, second) -> first.thenCombine(second, Boolean::logicalOr))
                .orElseGet(() -> CompletableFuture.completedFuture(false));
    }

    private void acceptResult(boolean hasMorePartitions) {
        if (hasMorePartitions) {
            checkRequester.run();
        } else {
            passedProbeNumber = startedProbeCount;
            unconfirmedSinceMs = Long.MAX_VALUE;
        }
    }
}
