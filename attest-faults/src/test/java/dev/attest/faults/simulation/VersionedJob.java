package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.KeyValueStore;
import dev.attest.api.Partitioning;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.serialization.Serdes;

/**
 * Two versions of a library job, and a model of them. Version 2 converts a store's values and gives it a time to live, removes that of
 * another, changes a grace period, and drops a store and an output. Each result begins with the version that has computed it.
 */
public final class VersionedJob {
    public static final String AUDIT_TOPIC = "audit";

    private static final long COUNT_TIME_TO_LIVE_MS = 40_000;
    private static final long VISIT_TIME_TO_LIVE_MS = 20_000;
    private static final long WINDOW_MS = 2_000;
    private static final long FORMER_GRACE_MS = 3_000;
    private static final Topic<String, String> AUDIT = Topic.of(AUDIT_TOPIC, Serdes.String(), Serdes.String());
    private static final KeyValueSpec<String, Long> SCRATCH =
            KeyValueSpec.of("scratch", Serdes.String(), Serdes.Long());
    private static final KeyValueSpec<String, Long> LONG_COUNTS =
            KeyValueSpec.of("counts", Serdes.String(), Serdes.Long());
    private static final KeyValueSpec<String, String> TEXT_COUNTS = KeyValueSpec.of(
                    "counts", Serdes.String(), Serdes.String())
            .withTimeToLive(Duration.ofMillis(COUNT_TIME_TO_LIVE_MS))
            .withVersion(2);
    private static final KeyValueSpec<String, Long> VISITS = KeyValueSpec.of("visits", Serdes.String(), Serdes.Long());
    private static final KeyValueSpec<String, Long> RECENT_VISITS =
            VISITS.withTimeToLive(Duration.ofMillis(VISIT_TIME_TO_LIVE_MS));

    /** One input record. Keys have one length, and ten of them share all but the last character. */
    public record Event(String key, long timestampMs) {
        public static Event draw(SplittableRandom random, long timeMs) {
            return new Event(
                    "k" + (1_000 + random.nextInt(random.nextBoolean() ? 30 : 2_000)),
                    timeMs - random.nextInt(random.nextInt(4) == 0 ? 9_000 : 100));
        }

        String getGroup() {
            return key.substring(0, key.length() - 1);
        }
    }

    private final Topic<String, String> input;
    private final Topic<String, String> output;
    private final long graceMs;

    /** {@code graceMs} is that of version 2. Version 1 has 3 s. */
    public VersionedJob(String inputTopic, String outputTopic, long graceMs) {
        input = Topic.of(inputTopic, Serdes.String(), Serdes.String());
        output = Topic.of(outputTopic, Serdes.String(), Serdes.String());
        this.graceMs = graceMs;
    }

    private static WindowSpec<String, Long> defineWindows(long graceMs) {
        return WindowSpec.tumbling(
                "windows", Serdes.String(), Serdes.Long(), Duration.ofMillis(WINDOW_MS), Duration.ofMillis(graceMs));
    }

    public Application createVersion1() {
        return defineSteps(
                        1, LONG_COUNTS, Long::longValue, count -> count, RECENT_VISITS, defineWindows(FORMER_GRACE_MS))
                .addStore(SCRATCH)
                .addOutput(AUDIT, Partitioning.SAME_AS_INPUT)
                .build();
    }

    public Application createVersion2() {
        return defineVersion2()
                .migrateStore(
                        LONG_COUNTS, TEXT_COUNTS, (key, count) -> count % 3 == 0 ? null : Long.toString(1_000 * count))
                .build();
    }

    /** Lacks the migration of the counts, or has {@code function} for it. */
    Application createVersion2(BiFunction<String, Long, String> function) {
        return function == null
                ? defineVersion2().build()
                : defineVersion2()
                        .migrateStore(LONG_COUNTS, TEXT_COUNTS, function)
                        .build();
    }

    private ApplicationBuilder defineVersion2() {
        return defineSteps(2, TEXT_COUNTS, Long::parseLong, Long::toString, VISITS, defineWindows(graceMs))
                .migrateStore(RECENT_VISITS, VISITS)
                .migrateWindows(defineWindows(FORMER_GRACE_MS), defineWindows(graceMs))
                .dropStore("scratch")
                .dropTopic(AUDIT);
    }

    private <C> ApplicationBuilder defineSteps(
            int version,
            KeyValueSpec<String, C> countSpec,
            ToLongFunction<C> decoder,
            LongFunction<C> encoder,
            KeyValueSpec<String, Long> visitSpec,
            WindowSpec<String, Long> windowSpec) {
        return Application.builder()
                .addStore(countSpec)
                .addStore(visitSpec)
                .addOutput(output, Partitioning.SAME_AS_INPUT)
                .addWindows(
                        windowSpec,
                        task -> (key, window, sum) -> task.getOutput(output)
                                .emit(key, version + " window " + key + " " + window.startMs() + " " + sum))
                .addInput(input, task -> record -> {
                    String key = record.getKey();
                    KeyValueStore<String, C> counts = task.getKeyValueStore(countSpec);
                    C count = counts.get(key);
                    counts.put(key, encoder.apply(count == null ? 1 : decoder.applyAsLong(count) + 1));
                    long groupSum = counts.scanPrefix(new Event(key, 0).getGroup())
                            .map(Map.Entry::getValue)
                            .mapToLong(decoder)
                            .sum();
                    long visitCount = Objects.requireNonNullElse(
                                    task.getKeyValueStore(visitSpec).get(key), 0L)
                            + 1;
                    task.getKeyValueStore(visitSpec).put(key, visitCount);
                    boolean isOnTime = task.getWindowStore(windowSpec)
                            .update(key, record.getTimestampMs(), () -> 0L, sum -> sum + 1);
                    task.getOutput(output)
                            .emit(key, version + " record " + key + " " + groupSum + " " + visitCount + " " + isOnTime);
                    if (version == 1) {
                        task.getKeyValueStore(SCRATCH).put(key, visitCount);
                        task.getOutput(AUDIT).emit(key, key);
                    }
                });
    }

    /** Asserts that {@code results} are those of one switch from version 1 to 2, at any point in {@code events}. */
    public void checkResults(List<Event> events, List<String> results) {
        int formerCount = (int)
                results.stream().takeWhile(result -> result.startsWith("1")).count();
        // A commit can have the stream time of a record that it has not processed yet.
        if (!results.equals(new Model(formerCount, true).computeResults(events))) {
            assertThat(results).isEqualTo(new Model(formerCount, false).computeResults(events));
        }
    }

    private record Stored(long value, long expiryMs) {}

    private record OpenWindow(long startMs, String key) {}

    private final class Model {
        private final int formerCount;
        private final boolean switchesAtNextTime;
        private final SortedMap<String, Stored> counts = new TreeMap<>();
        private final Map<String, Stored> visits = new HashMap<>();
        private final TreeMap<OpenWindow, Long> windows =
                new TreeMap<>(Comparator.comparingLong(OpenWindow::startMs).thenComparing(OpenWindow::key));
        private final List<String> results = new ArrayList<>();
        private int version = 1;
        private long timeMs;
        private long switchTimeMs;

        Model(int formerCount, boolean switchesAtNextTime) {
            this.formerCount = formerCount;
            this.switchesAtNextTime = switchesAtNextTime;
        }

        List<String> computeResults(List<Event> events) {
            for (int index = 0; index < events.size(); ) {
                Event event = events.get(index);
                if (version == 1 && results.size() == formerCount) {
                    switchVersion(
                            switchesAtNextTime
                                    ? Math.max(timeMs, Math.min(event.timestampMs, getFirstCloseMs()))
                                    : timeMs);
                }
                if (getFirstCloseMs() <= Math.max(timeMs, event.timestampMs)) {
                    timeMs = Math.max(timeMs, getFirstCloseMs());
                    Map.Entry<OpenWindow, Long> closed = windows.pollFirstEntry();
                    results.add(version + " window " + closed.getKey().key + " " + closed.getKey().startMs + " "
                            + closed.getValue());
                } else {
                    applyEvent(events.get(index++));
                }
            }
            return results;
        }

        private long getCloseMs(long startMs) {
            return startMs + WINDOW_MS + (version == 1 ? FORMER_GRACE_MS : graceMs);
        }

        private long getFirstCloseMs() {
            return windows.isEmpty() ? Long.MAX_VALUE : getCloseMs(windows.firstKey().startMs);
        }

        private void switchVersion(long nowMs) {
            version = 2;
            timeMs = nowMs;
            switchTimeMs = nowMs;
            counts.values().removeIf(count -> count.value % 3 == 0);
            counts.replaceAll((key, count) -> new Stored(1_000 * count.value, nowMs + COUNT_TIME_TO_LIVE_MS));
            visits.values().removeIf(visit -> visit.expiryMs < nowMs);
            visits.replaceAll((key, visit) -> new Stored(visit.value, Long.MAX_VALUE));
        }

        private long readValue(Stored stored) {
            return stored == null || stored.expiryMs < timeMs ? 0 : stored.value;
        }

        private void applyEvent(Event event) {
            timeMs = Math.max(timeMs, event.timestampMs);
            counts.put(
                    event.key,
                    new Stored(
                            readValue(counts.get(event.key)) + 1,
                            version == 1 ? Long.MAX_VALUE : timeMs + COUNT_TIME_TO_LIVE_MS));
            long groupSum = counts.subMap(event.getGroup(), event.getGroup() + "~").values().stream()
                    .mapToLong(this::readValue)
                    .sum();
            long visitCount = readValue(visits.get(event.key)) + 1;
            visits.put(
                    event.key, new Stored(visitCount, version == 1 ? timeMs + VISIT_TIME_TO_LIVE_MS : Long.MAX_VALUE));
            long startMs = event.timestampMs / WINDOW_MS * WINDOW_MS;
            boolean isOnTime = getCloseMs(startMs) > timeMs && startMs + WINDOW_MS + FORMER_GRACE_MS > switchTimeMs;
            if (isOnTime) {
                windows.merge(new OpenWindow(startMs, event.key), 1L, Long::sum);
            }
            results.add(version + " record " + event.key + " " + groupSum + " " + visitCount + " " + isOnTime);
        }
    }
}
