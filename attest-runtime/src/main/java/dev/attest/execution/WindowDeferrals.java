package dev.attest.execution;

import dev.attest.api.StateLifecycle;
import dev.attest.api.WindowSpec;
import dev.attest.program.EventTimeState;
import dev.attest.program.LogicalTime;
import dev.attest.program.TimeReport;
import dev.attest.program.Watermarks;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Defers the windows that a shorter grace period makes overdue, if they can feed each other. They close one grace period after a time
 * that is the same in all tasks, and so in the order in which they always close ({@code journal/shorter-grace-period.md}).
 */
final class WindowDeferrals {
    private static final String ATTRIBUTE_PREFIX = "deferral:";

    /**
     * @param key that of the common time, or empty once a later migration has ended the need for it
     * @param timeMs follows every call and promise of the former version: of all tasks if {@code isAgreed}, and otherwise of this one
     */
    private record Deferral(String key, long formerGraceMs, long graceMs, long timeMs, boolean isAgreed) {
        long getReleaseMs() {
            return isAgreed ? timeMs + graceMs : Long.MAX_VALUE;
        }
    }

    private final SortedMap<String, Deferral> deferrals = new TreeMap<>();

    WindowDeferrals(InputProgress progress) {
        progress.attributes().forEach((name, value) -> {
            if (name.startsWith(ATTRIBUTE_PREFIX)) {
                String[] fields = value.split(";", -1);
                deferrals.put(
                        name.substring(ATTRIBUTE_PREFIX.length()),
                        new Deferral(
                                fields[0],
                                Long.parseLong(fields[1]),
                                Long.parseLong(fields[2]),
                                Long.parseLong(fields[3]),
                                Boolean.parseBoolean(fields[4])));
            }
        });
    }

    /** Windows can only miss the results of others if the grace periods of both shrink. */
    static List<StateLifecycle.Migration> selectDeferred(List<StateLifecycle.Migration> migrations) {
        List<StateLifecycle.Migration> shortening = migrations.stream()
                .filter(migration -> EntryConversion.getGraceMs(migration.current())
                        < EntryConversion.getGraceMs(migration.former()))
                .toList();
        return shortening.stream()
                                .map(migration -> migration.current().name())
                                .distinct()
                                .count()
                        > 1
                ? shortening
                : List.of();
    }

    /** Follows the switch of {@code migration}, before which the task has committed {@code progress}. */
    void recordSwitch(StateLifecycle.Migration migration, boolean isDeferred, InputProgress progress) {
        String name = migration.current().name();
        Deferral previous = deferrals.getOrDefault(name, new Deferral("", 0, 0, 0, true));
        if (isDeferred) {
            EventTimeState state = EventTimeState.findInProgress(progress);
            deferrals.put(
                    name,
                    new Deferral(
                            TimeReport.COMMON_TIME_PREFIX + StoreLayout.getName(migration.current()),
                            Math.max(previous.formerGraceMs, EntryConversion.getGraceMs(migration.former())),
                            EntryConversion.getGraceMs(migration.current()),
                            1
                                    + Math.max(
                                            progress.streamTimeMs(),
                                            state == null
                                                    ? 0
                                                    : state.highestTime().ms()),
                            false));
        } else {
            deferrals.computeIfPresent(
                    name,
                    (present, own) ->
                            own.isAgreed ? new Deferral("", own.formerGraceMs, own.graceMs, own.timeMs, true) : null);
        }
    }

    /** Returns the time at which the window of {@code spec} closes whose grace period ends at {@code closeMs}. */
    long getDueMs(WindowSpec<?, ?> spec, long closeMs) {
        Deferral deferral = deferrals.isEmpty() ? null : deferrals.get(spec.name());
        return deferral == null || closeMs >= deferral.getReleaseMs()
                ? closeMs
                : Math.min(
                        deferral.getReleaseMs(),
                        closeMs
                                + Math.max(
                                        0, deferral.formerGraceMs - spec.grace().toMillis()));
    }

    /** Returns the latest end of the windows of {@code spec} that have closed by {@code timeMs}. */
    long getClosedEndMs(WindowSpec<?, ?> spec, long timeMs) {
        Deferral deferral = deferrals.get(spec.name());
        long formerGraceMs = deferral != null && timeMs < deferral.getReleaseMs() ? deferral.formerGraceMs : 0;
        return timeMs - Math.max(spec.grace().toMillis(), formerGraceMs);
    }

    /** Returns whether no call may run, because the time of another task is unknown. */
    boolean isPending() {
        return !deferrals.isEmpty() && !deferrals.values().stream().allMatch(Deferral::isAgreed);
    }

    /** Adopts the highest time of all tasks. {@code watermarks} is null without ordered stages, where no result reaches another task. */
    void pollAgreement(@Nullable Watermarks watermarks) {
        deferrals.replaceAll((name, own) -> {
            LogicalTime time =
                    watermarks == null ? LogicalTime.fromTimestamp(own.timeMs) : watermarks.findCommonTime(own.key);
            return own.isAgreed || time == null
                    ? own
                    : new Deferral(own.key, own.formerGraceMs, own.graceMs, time.ms(), true);
        });
    }

    /** Another task can need these at any later time. The agreed time is their maximum, so reporting it changes nothing. */
    void addReportedTimes(Map<String, LogicalTime> promises) {
        deferrals.values().stream()
                .filter(own -> !own.key.isEmpty())
                .forEach(own -> promises.put(own.key, LogicalTime.fromTimestamp(own.timeMs)));
    }

    void saveAttributes(Map<String, String> attributes) {
        attributes.keySet().removeIf(name -> name.startsWith(ATTRIBUTE_PREFIX));
        deferrals.forEach((name, own) -> attributes.put(
                ATTRIBUTE_PREFIX + name,
                own.key + ";" + own.formerGraceMs + ";" + own.graceMs + ";" + own.timeMs + ";" + own.isAgreed));
    }

    /** Forgets the windows that the application no longer has. */
    void retainWindows(List<String> names) {
        deferrals.keySet().retainAll(names);
    }
}
