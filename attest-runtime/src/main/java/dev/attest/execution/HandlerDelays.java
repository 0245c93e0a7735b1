package dev.attest.execution;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.api.Application;
import dev.attest.api.StoreSpec;
import dev.attest.api.WindowSpec;
import dev.attest.program.EventTimeState;
import dev.attest.program.LogicalTime;
import dev.attest.program.TimeReport;
import dev.attest.program.Watermarks;
import dev.attest.store.InputProgress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides how long after their stored times the timers and windows are due. That is their {@linkplain
 * dev.attest.api.ApplicationBuilder#delayHandler declared delay}, except around a <em>switch</em> to other delays or grace periods. All
 * tasks switch at one time, and by a rule that keeps each step behind those that feed it ({@code journal/switch-of-delays.md}).
 */
final class HandlerDelays {
    private static final String SWITCH_ATTRIBUTE = "handler-delays";
    private static final String ATTRIBUTE_PREFIX = "handler-delay:";
    private static final String FORMER_ATTRIBUTE_PREFIX = "handler-former-delay:";
    private static final long NONE = -1;

    /**
     * An entry has {@code delayMs}, but is not due before both {@code releaseMs} and its time under {@code formerMs}. Stored times up to
     * {@code closedMs} have been due already.
     */
    private record Delay(long delayMs, long formerMs, long releaseMs, long closedMs) {
        static Delay createConstant(long delayMs) {
            return new Delay(delayMs, delayMs, NONE, NONE);
        }

        static Delay parse(String value) {
            long[] fields =
                    Stream.of(value.split(";", -1)).mapToLong(Long::parseLong).toArray();
            return new Delay(fields[0], fields[1], fields[2], fields[3]);
        }

        String format() {
            return delayMs + ";" + formerMs + ";" + releaseMs + ";" + closedMs;
        }

        long toDueMs(long timeMs) {
            if (timeMs <= closedMs) {
                return 0;
            }
            return Math.max(addDelay(timeMs, delayMs), Math.min(addDelay(timeMs, formerMs), releaseMs));
        }

        /** The inverse of {@link #toDueMs}. */
        long toHandlerTimeMs(long streamTimeMs) {
            return Math.max(closedMs, streamTimeMs - getLongestMs(streamTimeMs));
        }

        /** Returns the longest delay that an entry can still have at {@code streamTimeMs}. */
        long getLongestMs(long streamTimeMs) {
            return streamTimeMs < releaseMs ? Math.max(delayMs, formerMs) : delayMs;
        }

        private static long addDelay(long timeMs, long delayMs) {
            return Math.min(timeMs, Long.MAX_VALUE - Math.max(0, delayMs)) + delayMs;
        }
    }

    /** Once {@link #hasSwitched}, it has every store with a handler. */
    private final SortedMap<String, Delay> delays = new TreeMap<>();

    /** During a switch, each store's longest delay, including those of versions whose switch only other tasks can have ended. */
    private final SortedMap<String, Long> formerDelaysMs = new TreeMap<>();

    /** Tests whether no earlier version has used a store in this task, so that only the others know its former delay. */
    private final Predicate<String> isUnused;

    private final SortedMap<String, StoreSpec> stores = new TreeMap<>();
    private Map<String, Duration> declaredDelays = Map.of();
    private Map<String, Duration> inputDelays = Map.of();

    /** Names the switch to the current version in the time reports. */
    private String key = "";

    /** This task's time when it first ran that version, and then the highest such time of all tasks. */
    private long switchMs = NONE;

    /** Whether the task has ever begun a switch, which another task can have completed. */
    private boolean hasReported;

    private boolean hasSwitched;
    private boolean isPending;

    HandlerDelays(InputProgress progress) {
        isUnused = createUnusedTest(progress);
        progress.attributes().forEach((name, value) -> {
            if (name.equals(SWITCH_ATTRIBUTE)) {
                String[] fields = value.split(";", -1);
                hasReported = true;
                key = fields[0];
                switchMs = Long.parseLong(fields[1]);
                hasSwitched = Boolean.parseBoolean(fields[2]);
            } else if (name.startsWith(ATTRIBUTE_PREFIX)) {
                delays.put(name.substring(ATTRIBUTE_PREFIX.length()), Delay.parse(value));
            } else if (name.startsWith(FORMER_ATTRIBUTE_PREFIX)) {
                formerDelaysMs.put(name.substring(FORMER_ATTRIBUTE_PREFIX.length()), Long.parseLong(value));
            }
        });
    }

    private static Predicate<String> createUnusedTest(InputProgress progress) {
        EventTimeState state = EventTimeState.findInProgress(progress);
        if (state != null) {
            return name -> !state.lastKeys().containsKey(EventTimeState.nameStore(name));
        }
        boolean isFirstExecution =
                progress.positions().isEmpty() && !progress.attributes().containsKey(SWITCH_ATTRIBUTE);
        List<String> addedNodes = List.of(progress.attributes()
                .getOrDefault(EventTimeState.ADDED_NODES_ATTRIBUTE, "")
                .split(",", -1));
        return name -> isFirstExecution || addedNodes.contains(EventTimeState.nameStore(name));
    }

    /** Precedes the migrations of an execution. An added store needs no switch. */
    void applyVersion(Application application) {
        application.timers().forEach(timers -> stores.put(timers.spec().name(), timers.spec()));
        application.windows().forEach(windows -> stores.put(windows.spec().name(), windows.spec()));
        declaredDelays = application.eventTime().handlerDelays();
        inputDelays = application.eventTime().inputDelays();
        delays.keySet().retainAll(stores.keySet());
        formerDelaysMs.keySet().retainAll(stores.keySet());
        StringBuilder version = new StringBuilder();
        stores.forEach((name, store) -> {
            version.append(StoreLayout.getName(store))
                    .append(' ')
                    .append(getDeclaredMs(name))
                    .append(' ');
            if (hasSwitched) {
                delays.putIfAbsent(name, Delay.createConstant(getDeclaredMs(name)));
            }
        });
        String versionKey = TimeReport.COMMON_TIME_PREFIX
                + Long.toHexString(Hashing.xxh3_64().hashCharsToLong(version));
        switchMs = versionKey.equals(key) ? switchMs : NONE;
        key = versionKey;
        updatePending();
    }

    private long getDeclaredMs(String storeName) {
        return declaredDelays.getOrDefault(storeName, Duration.ZERO).toMillis();
    }

    private Delay getDelay(String storeName) {
        return delays.getOrDefault(storeName, Delay.createConstant(0));
    }

    private void updatePending() {
        isPending = stores.keySet().stream().anyMatch(name -> getDelay(name).delayMs != getDeclaredMs(name));
    }

    /** Returns whether a store still has another delay than the declared one. */
    boolean isPending() {
        return isPending;
    }

    /**
     * Follows a migration that has lowered the stored times of {@code storeName} by {@code shiftMs}. If it {@code needsSwitch}, the
     * windows keep their due times until then. Otherwise the new grace period applies at once.
     */
    void shiftTimes(String storeName, long shiftMs, boolean needsSwitch) {
        formerDelaysMs.computeIfPresent(storeName, (name, delayMs) -> delayMs + shiftMs);
        if (needsSwitch || delays.containsKey(storeName)) {
            Delay delay = getDelay(storeName);
            delays.put(
                    storeName,
                    new Delay(
                            delay.delayMs + (needsSwitch ? shiftMs : 0),
                            delay.formerMs + shiftMs,
                            delay.releaseMs,
                            delay.closedMs == NONE ? NONE : delay.closedMs - shiftMs));
            updatePending();
        }
    }

    /** Returns whether {@link #pollSwitch} has anything to do. It needs feature level 5. */
    boolean needsPoll() {
        return isPending || (hasReported && switchMs == NONE);
    }

    /**
     * Returns whether calls may run.
     *
     * @param taskTimeMs follows every call and promise of this task
     * @param storeTimesMs gives each store's own time, which can be far behind that of other operators
     * @param watermarks null without ordered stages, where no result reaches another task
     */
    boolean pollSwitch(long taskTimeMs, ToLongFunction<String> storeTimesMs, @Nullable Watermarks watermarks) {
        for (String name : stores.keySet()) {
            if (isPending && (switchMs == NONE || !formerDelaysMs.containsKey(name))) {
                long ownMs = isUnused.test(name) ? 0 : getDelay(name).getLongestMs(storeTimesMs.applyAsLong(name));
                formerDelaysMs.merge(name, Math.max(ownMs, getDeclaredMs(name)), Math::max);
            }
        }
        switchMs = Math.max(switchMs, taskTimeMs);
        LogicalTime common = watermarks == null ? LogicalTime.fromTimestamp(switchMs) : watermarks.findCommonTime(key);
        if (isPending && common != null && common.ms() >= switchMs) {
            switchMs = common.ms();
            formerDelaysMs.replaceAll((name, ownMs) -> {
                LogicalTime longest = watermarks == null ? null : watermarks.findCommonTime(nameDelayKey(name));
                return longest == null ? ownMs : Math.max(ownMs, longest.ms());
            });
            stores.forEach((name, store) -> delays.put(name, switchDelay(store, storeTimesMs.applyAsLong(name))));
            hasSwitched = true;
            isPending = false;
        }
        if (!isPending) {
            formerDelaysMs.clear();
        }
        return !isPending;
    }

    /** Names the former delay of {@code storeName} in the time reports, from which all tasks take the longest. */
    private String nameDelayKey(String storeName) {
        return key + ":" + storeName;
    }

    /** The release grows along every chain of steps, as both delays do. */
    private Delay switchDelay(StoreSpec store, long storeTimeMs) {
        Delay former = getDelay(store.name());
        long delayMs = getDeclaredMs(store.name());
        Duration storedDelay = store instanceof WindowSpec<?, ?> windows
                ? windows.grace()
                : inputDelays.getOrDefault(store.name(), Duration.ZERO);
        return new Delay(
                delayMs,
                formerDelaysMs.getOrDefault(store.name(), delayMs),
                switchMs + 1 + storedDelay.toMillis() + delayMs,
                former.toHandlerTimeMs(storeTimeMs));
    }

    /** Returns the stream time at which the entry of {@code storeName} with the stored time {@code timeMs} is due. */
    long toDueMs(String storeName, long timeMs) {
        Delay delay = delays.isEmpty() ? null : delays.get(storeName);
        return delay == null ? timeMs : delay.toDueMs(timeMs);
    }

    /** Returns the highest stored time of {@code storeName} that is due at {@code streamTimeMs}. */
    long toHandlerTimeMs(String storeName, long streamTimeMs) {
        Delay delay = delays.isEmpty() ? null : delays.get(storeName);
        return delay == null ? streamTimeMs : delay.toHandlerTimeMs(streamTimeMs);
    }

    /** Another task can need this time at any later one, even if this task had nothing to switch. */
    void addReportedTime(Map<String, LogicalTime> promises) {
        if (switchMs != NONE) {
            promises.put(key, LogicalTime.fromTimestamp(switchMs));
            for (String name : stores.keySet()) {
                long formerMs = formerDelaysMs.getOrDefault(name, getDelay(name).getLongestMs(switchMs));
                promises.put(nameDelayKey(name), LogicalTime.fromTimestamp(formerMs));
            }
        }
    }

    void saveAttributes(Map<String, String> attributes) {
        if (hasReported || switchMs != NONE || !delays.isEmpty()) {
            attributes.put(SWITCH_ATTRIBUTE, key + ";" + switchMs + ";" + hasSwitched);
            attributes
                    .keySet()
                    .removeIf(name -> name.startsWith(ATTRIBUTE_PREFIX) || name.startsWith(FORMER_ATTRIBUTE_PREFIX));
            formerDelaysMs.forEach(
                    (name, delayMs) -> attributes.put(FORMER_ATTRIBUTE_PREFIX + name, delayMs.toString()));
            delays.forEach((name, delay) -> attributes.put(ATTRIBUTE_PREFIX + name, delay.format()));
        }
    }
}
