package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Processor;
import dev.attest.api.Processors;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;

/**
 * The job and the input of {@code StageUpgradeTest}. The fixture generator compiles this class against earlier releases, so it
 * uses only their API. Every result depends on the order of the calls.
 */
final class UpgradeJob {
    static final int TASK_COUNT = 2;
    static final int STEP_COUNT = 400;
    static final int UPGRADE_STEP = 200;

    /** Makes the conversion of the waiting records take several commits. */
    private static final String PADDING = "x".repeat(16 << 10);

    private static final int KEY_COUNT = 5;
    private static final long STEP_MS = 100;
    private static final long SESSION_GAP_MS = 730;
    private static final Topic<String, String> EVENTS = Topic.of("events", Serdes.String(), Serdes.String());
    private static final Topic<String, String> RATES = Topic.of("rates", Serdes.String(), Serdes.String());
    private static final Topic<String, String> RESULTS = Topic.of("results", Serdes.String(), Serdes.String());
    private static final Topic<String, String> FIRST = Topic.managed("first", Serdes.String(), Serdes.String());
    private static final Topic<String, String> SECOND = Topic.managed("second", Serdes.String(), Serdes.String());
    private static final KeyValueSpec<String, String> TABLE =
            KeyValueSpec.of("table", Serdes.String(), Serdes.String());
    private static final KeyValueSpec<String, Long> LAST_TIMES =
            KeyValueSpec.of("last-times", Serdes.String(), Serdes.Long());
    private static final TimerSpec<String> TIMEOUTS = TimerSpec.of("timeouts", Serdes.String());
    private static final WindowSpec<String, Long> COUNTS = WindowSpec.tumbling(
            "counts", Serdes.String(), Serdes.Long(), Duration.ofSeconds(1), Duration.ofMillis(450));
    private static final WindowSpec<String, Long> SUMS =
            WindowSpec.tumbling("sums", Serdes.String(), Serdes.Long(), Duration.ofSeconds(3), Duration.ofMillis(450));

    private UpgradeJob() {}

    static Application createApplication(InputMode eventMode, int stageCount) {
        return createApplication(eventMode, InputMode.MERGED, stageCount);
    }

    static Application createApplication(InputMode eventMode, InputMode stageMode, int stageCount) {
        ApplicationBuilder builder = Application.builder()
                .addOutput(RESULTS)
                .addStore(TABLE)
                .addStore(LAST_TIMES)
                .addInput(RATES, InputMode.MERGED, Processors.materialize(TABLE))
                .addInput(EVENTS, eventMode, task -> {
                    var first = task.getOutput(FIRST);
                    return record -> first.emit(record.getValue(), PADDING);
                })
                .addOutput(FIRST)
                .addInput(FIRST, stageMode, UpgradeJob::createSessionProcessor)
                .addTimers(TIMEOUTS, task -> {
                    var results = task.getOutput(RESULTS);
                    return (key, timeMs) -> results.emit(key, "timeout at " + timeMs);
                })
                .addWindows(COUNTS, task -> {
                    var output = task.getOutput(stageCount == 1 ? RESULTS : SECOND);
                    return (key, window, count) -> output.emit(key + "-count", count.toString());
                });
        if (stageCount == 2) {
            builder.addRepartition(SECOND, UpgradeJob::createSumProcessor).addWindows(SUMS, task -> {
                var results = task.getOutput(RESULTS);
                return (key, window, sum) -> results.emit(key, "sum " + sum);
            });
        }
        return builder.build();
    }

    private static Processor<String, String> createSessionProcessor(TaskContext task) {
        var table = task.getKeyValueStore(TABLE);
        var lastTimes = task.getKeyValueStore(LAST_TIMES);
        var timeouts = task.getTimers(TIMEOUTS);
        var counts = task.getWindowStore(COUNTS);
        var results = task.getOutput(RESULTS);
        return record -> {
            String key = Objects.requireNonNull(record.getKey());
            long timeMs = record.getTimestampMs();
            Long lastMs = lastTimes.get(key);
            if (lastMs != null) {
                timeouts.cancel(key, lastMs + SESSION_GAP_MS);
            }
            timeouts.schedule(key, timeMs + SESSION_GAP_MS);
            lastTimes.put(key, timeMs);
            boolean isCounted = counts.update(key, timeMs, () -> 0L, count -> count + 1);
            results.emit(key, "event after " + lastMs + ", rate " + table.get("rate") + ", counted " + isCounted);
        };
    }

    private static Processor<String, String> createSumProcessor(TaskContext task) {
        var table = task.getKeyValueStore(TABLE);
        var sums = task.getWindowStore(SUMS);
        var results = task.getOutput(RESULTS);
        return record -> {
            String key = Objects.requireNonNull(record.getKey());
            long count = Long.parseLong(record.getValue());
            boolean isCounted = sums.update(key, record.getTimestampMs(), () -> 0L, sum -> sum + count);
            results.emit(key, "count " + count + ", rate " + table.get("rate") + ", counted " + isCounted);
        };
    }

    /** Returns the input of {@code step}: one event, and in every third step a rate for each task, with the event's timestamp. */
    static List<ProducerRecord<byte[], byte[]>> createInput(int step) {
        SplittableRandom random = new SplittableRandom(step);
        long timeMs = (step + 1) * STEP_MS;
        List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
        for (int task = 0; step % 3 == 0 && task < TASK_COUNT; task++) {
            records.add(new ProducerRecord<>(
                    "rates",
                    task,
                    timeMs,
                    "rate".getBytes(UTF_8),
                    Integer.toString(step).getBytes(UTF_8)));
        }
        byte[] key = ("key-" + random.nextInt(KEY_COUNT)).getBytes(UTF_8);
        records.add(new ProducerRecord<>("events", random.nextInt(TASK_COUNT), timeMs, null, key));
        return records;
    }
}
