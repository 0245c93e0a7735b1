package dev.attest.worker;

import dev.attest.runtime.Stall;
import dev.attest.task.CopyReport;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the stalls of one worker's tasks, in at most one warning for each cause and interval. */
final class StallLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(StallLog.class);
    private static final int MAX_LISTED_TASK_COUNT = 20;

    private final long intervalMs;
    private final Consumer<String> warningLog;
    private final Map<Stall.Cause, Long> warningTimesMs = new EnumMap<>(Stall.Cause.class);

    /** The tasks that a warning has covered, and whose stall has not ended. */
    private final Map<Stall.Cause, Set<Integer>> loggedPartitions = new EnumMap<>(Stall.Cause.class);

    StallLog(long intervalMs) {
        this(intervalMs, LOGGER::warn);
    }

    StallLog(long intervalMs, Consumer<String> warningLog) {
        this.intervalMs = intervalMs;
        this.warningLog = warningLog;
    }

    void logChanges(List<CopyReport> copies, long nowMs) {
        List<CopyReport> stalled =
                copies.stream().filter(copy -> copy.stall() != null).toList();
        Set<Integer> partitions = stalled.stream().map(CopyReport::partition).collect(Collectors.toSet());
        loggedPartitions.forEach((cause, logged) -> {
            if (logged.retainAll(partitions) && logged.isEmpty()) {
                LOGGER.info("The tasks that had the stall {} are no longer stalled on this worker", cause);
            }
        });
        stalled.stream()
                .filter(copy -> getStall(copy).isSignificant())
                .collect(Collectors.groupingBy(copy -> getStall(copy).cause()))
                .forEach((cause, affected) -> logCause(cause, affected, nowMs));
    }

    private void logCause(Stall.Cause cause, List<CopyReport> affected, long nowMs) {
        Set<Integer> logged = loggedPartitions.computeIfAbsent(cause, key -> new TreeSet<>());
        List<CopyReport> added = affected.stream()
                .filter(copy -> !logged.contains(copy.partition()))
                .sorted(Comparator.comparingLong(copy -> -getStall(copy).durationMs()))
                .toList();
        if (added.isEmpty() || warningTimesMs.getOrDefault(cause, Long.MIN_VALUE) > nowMs - intervalMs) {
            return;
        }
        warningTimesMs.put(cause, nowMs);
        added.forEach(copy -> logged.add(copy.partition()));
        Stall longest = getStall(added.get(0));
        warningLog.accept("Task " + added.get(0).partition() + " has not advanced for " + longest.durationMs() + " ms: "
                + cause + ": " + longest.detail() + describeOthers(added.subList(1, added.size())));
    }

    private static String describeOthers(List<CopyReport> copies) {
        return copies.isEmpty()
                ? ""
                : copies.stream()
                        .map(CopyReport::partition)
                        .sorted()
                        .limit(MAX_LISTED_TASK_COUNT)
                        .map(String::valueOf)
                        .collect(Collectors.joining(
                                ", ",
                                ". Further tasks with this cause (" + copies.size() + "): ",
                                copies.size() > MAX_LISTED_TASK_COUNT ? ", ..." : ""));
    }

    private static Stall getStall(CopyReport copy) {
        return Objects.requireNonNull(copy.stall());
    }
}
