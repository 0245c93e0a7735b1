package dev.attest.faults.library;

import dev.attest.Attest;
import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Partitioning;
import dev.attest.api.Processor;
import dev.attest.api.Processors;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import dev.attest.api.WindowedSetSpec;
import dev.attest.config.AttestConfig;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.serialization.Serdes;

/**
 * An application that uses every feature of the library. It deduplicates events, joins each with its user's region, and
 * groups them by region for a running count, a timer, windows and an entry with a time to live.
 */
public final class AllFeatures {
    static final Topic<String, String> REGIONS = Topic.of("regions", Serdes.String(), Serdes.String());
    /** Key: user. Value: event ID. */
    static final Topic<String, Long> EVENTS = Topic.of("events", Serdes.String(), Serdes.Long());

    static final Topic<String, String> JOINED = Topic.of("joined", Serdes.String(), Serdes.String());
    static final Topic<String, String> REPORTS = Topic.of("reports", Serdes.String(), Serdes.String());
    static final String DEAD_LETTERS = "dead-letters";

    static final KeyValueSpec<String, Long> COUNTS = KeyValueSpec.of("counts", Serdes.String(), Serdes.Long());
    static final KeyValueSpec<Long, String> RECENT =
            KeyValueSpec.of("recent", Serdes.Long(), Serdes.String()).withTimeToLive(Duration.ofHours(1));
    static final long WINDOW_SIZE_MS = 2_000;
    static final long WINDOW_ADVANCE_MS = 1_000;

    private static final Topic<String, Long> BY_REGION = Topic.managed("by-region", Serdes.String(), Serdes.Long());
    private static final KeyValueSpec<String, String> USERS =
            KeyValueSpec.of("users", Serdes.String(), Serdes.String());
    private static final WindowedSetSpec<String, Long> SEEN =
            WindowedSetSpec.of("seen", Serdes.String(), Serdes.Long(), Duration.ofDays(1));
    private static final TimerSpec<Long> TIMERS = TimerSpec.of("timers", Serdes.Long());
    private static final WindowSpec<String, Long> WINDOWS = WindowSpec.tumbling(
                    "windows", Serdes.String(), Serdes.Long(), Duration.ofMillis(WINDOW_SIZE_MS), Duration.ofHours(1))
            .withAdvance(Duration.ofMillis(WINDOW_ADVANCE_MS));

    private AllFeatures() {}

    static Application createApplication() {
        return Application.builder()
                .addStore(USERS)
                .addStore(SEEN)
                .addStore(COUNTS)
                .addStore(RECENT)
                .addOutput(JOINED, Partitioning.SAME_AS_INPUT)
                .addOutput(REPORTS)
                .addInput(REGIONS, InputMode.MERGED, Processors.materialize(USERS))
                .addInput(
                        EVENTS,
                        InputMode.MERGED,
                        Processors.deduplicate(SEEN, InputRecord::requireValue, AllFeatures::joinEvents))
                .uses(USERS, BY_REGION)
                .addRepartition(BY_REGION, AllFeatures::aggregateEvents)
                .uses(COUNTS, RECENT, TIMERS, WINDOWS)
                .addTimers(
                        TIMERS,
                        task -> (eventId, timeMs) -> task.getOutput(REPORTS).emit("timer", eventId.toString()))
                .addWindows(
                        WINDOWS,
                        task -> (region, window, count) ->
                                task.getOutput(REPORTS).emit("window", region + " " + window.startMs() + " " + count))
                .setDeadLetterTopic(DEAD_LETTERS)
                .build();
    }

    /** An event of an unknown user fails after its first output. */
    private static Processor<String, Long> joinEvents(TaskContext task) {
        return event -> {
            String region = task.getKeyValueStore(USERS).get(event.requireKey());
            task.getOutput(JOINED).emit(event.getKey(), event.getValue() + " " + region);
            task.getOutput(BY_REGION).emit(Objects.requireNonNull(region, "unknown user"), event.getValue());
        };
    }

    private static Processor<String, Long> aggregateEvents(TaskContext task) {
        return event -> {
            String region = event.requireKey();
            long count =
                    Objects.requireNonNullElse(task.getKeyValueStore(COUNTS).get(region), 0L) + 1;
            task.getKeyValueStore(COUNTS).put(region, count);
            task.getOutput(REPORTS).emit("count", region + " " + count);
            task.getKeyValueStore(RECENT).put(event.requireValue(), region);
            task.getTimers(TIMERS).schedule(event.requireValue(), event.getTimestampMs() + 500);
            task.getWindowStore(WINDOWS).update(region, event.getTimestampMs(), () -> 0L, value -> value + 1);
        };
    }

    static AttestConfig createConfig(String bootstrapServers, String stateDirectory) {
        return AttestConfig.of(Map.of(
                AttestConfig.BOOTSTRAP_SERVERS, bootstrapServers,
                AttestConfig.APPLICATION_ID, "all-features",
                AttestConfig.STATE_DIR, stateDirectory));
    }

    static ChildProcess startWorker(LocalCluster cluster, Class<?> mainClass, Path stateDirectory) {
        return cluster.startProcess(
                String.valueOf(stateDirectory.getFileName()),
                List.of(
                        ChildProcess.getJavaExecutable(),
                        "-Xmx256m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        mainClass.getName(),
                        cluster.getBootstrapServers(),
                        stateDirectory.toString()),
                Map.of());
    }

    public static void main(String[] arguments) {
        Attest.run(createApplication(), createConfig(arguments[0], arguments[1]));
    }
}
