package dev.attest.faults.simulation.workload;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Partitioning;
import dev.attest.api.Processor;
import dev.attest.api.Processors;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import dev.attest.api.WindowedSetSpec;
import dev.attest.faults.simulation.workload.EventTimeWorkload.Topology;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.serialization.Serdes;

/** Joins events with a table, and keeps a set, a time to live, timers and windows, so that each result depends on the order. */
final class EventTimeApplication {
    /** The value is "source partition,event ID". */
    static final Topic<String, String> EVENTS = Topic.of("events", Serdes.String(), Serdes.String());

    static final Topic<String, String> ROWS = Topic.of("rows", Serdes.String(), Serdes.String());

    /** The results of one task and one key have a defined order. */
    static final Topic<String, String> RESULTS = Topic.of("results", Serdes.String(), Serdes.String());

    static final String INNER_KEY = "inner";
    static final String OUTER_KEY = "outer";

    private static final Topic<String, String> FIRST_STAGE = Topic.managed("first", Serdes.String(), Serdes.String());
    private static final Topic<String, String> SECOND_STAGE = Topic.managed("second", Serdes.String(), Serdes.String());
    private static final KeyValueSpec<String, String> TABLE =
            KeyValueSpec.of("table", Serdes.String(), Serdes.String());
    private static final TimerSpec<String> TIMERS = TimerSpec.of("timers", Serdes.String());

    private final Topology topology;
    private final long periodMs;
    private final List<String> taskKeys;
    private final WindowedSetSpec<String, String> seenIds;
    private final KeyValueSpec<String, Long> visits;
    private final WindowSpec<String, Long> innerWindows;
    private final WindowSpec<String, Long> outerWindows;

    /** {@code taskKeys} has a key of each task. */
    EventTimeApplication(Topology topology, Duration period, List<String> taskKeys) {
        this.topology = topology;
        this.taskKeys = taskKeys;
        periodMs = period.toMillis();
        seenIds = WindowedSetSpec.of("seen", Serdes.String(), Serdes.String(), period);
        visits = KeyValueSpec.of("visits", Serdes.String(), Serdes.Long()).withTimeToLive(period);
        innerWindows = WindowSpec.tumbling("inner", Serdes.String(), Serdes.Long(), period, Duration.ZERO);
        outerWindows = WindowSpec.tumbling("outer", Serdes.String(), Serdes.Long(), period.multipliedBy(2), period);
    }

    Application build() {
        ApplicationBuilder builder = Application.builder()
                .addStore(TABLE)
                .addStore(seenIds)
                .addStore(visits)
                .addOutput(RESULTS, Partitioning.SAME_AS_INPUT)
                .addTimers(TIMERS, task -> (key, timeMs) -> emitResult(task, INNER_KEY, "timer", key))
                .addWindows(innerWindows, task -> (key, window, count) -> {
                    emitResult(task, INNER_KEY, "window", key, count);
                    if (topology == Topology.TWO_STAGES) {
                        task.getOutput(SECOND_STAGE).emit(taskKeys.get(0), task.getPartition() + "," + count);
                    }
                });
        if (topology == Topology.TWO_STAGES) {
            return addTwoStages(builder).build();
        }
        builder.addInput(ROWS, InputMode.MERGED, Processors.materialize(TABLE));
        if (topology == Topology.MERGED_INPUTS) {
            return builder.addInput(EVENTS, this::processEvents).build();
        }
        InputMode mode = topology == Topology.TIMED_SOURCE ? InputMode.MERGED : InputMode.UNTIMED;
        return builder.addInput(EVENTS, mode, Processors.forward(FIRST_STAGE))
                .addRepartition(FIRST_STAGE, this::processEvents)
                .uses(TABLE, TIMERS, visits, innerWindows, seenIds)
                .build();
    }

    /** Each event reaches every task, because the windows of a task without input would close late in any run. */
    private ApplicationBuilder addTwoStages(ApplicationBuilder builder) {
        return builder.addInput(
                        EVENTS,
                        InputMode.UNTIMED,
                        task -> record -> taskKeys.forEach(
                                key -> task.getOutput(FIRST_STAGE).emit(key, record.getValue())))
                .addRepartition(FIRST_STAGE, this::processEvents)
                .uses(TABLE, TIMERS, visits, innerWindows, seenIds, SECOND_STAGE)
                .addRepartition(
                        SECOND_STAGE,
                        task -> record -> task.getWindowStore(outerWindows)
                                .update(
                                        "",
                                        record.getTimestampMs(),
                                        () -> 0L,
                                        sum -> sum + parseNumber(record.requireValue())))
                .uses(outerWindows)
                .addWindows(outerWindows, task -> (key, window, sum) -> emitResult(task, OUTER_KEY, sum));
    }

    private Processor<String, String> processEvents(TaskContext task) {
        return record -> {
            String key = record.requireKey();
            long id = parseNumber(record.requireValue());
            long timerMs = (record.getTimestampMs() / periodMs + 1) * periodMs + 1;
            if (id % 3 == 0) {
                task.getTimers(TIMERS).cancel(key, timerMs);
                task.getTimers(TIMERS).cancel(key, timerMs - periodMs);
            } else {
                task.getTimers(TIMERS).schedule(key, timerMs);
            }
            long visitCount =
                    Objects.requireNonNullElse(task.getKeyValueStore(visits).get(key), 0L) + 1;
            task.getKeyValueStore(visits).put(key, visitCount);
            task.getWindowStore(innerWindows).update(key, record.getTimestampMs(), () -> 0L, count -> count + 1);
            emitResult(
                    task,
                    INNER_KEY,
                    key,
                    task.getWindowedSet(seenIds).add(key, Long.toString(id)),
                    visitCount,
                    String.valueOf(task.getKeyValueStore(TABLE).get(key)));
        };
    }

    private static long parseNumber(String value) {
        return Long.parseLong(value.substring(value.indexOf(',') + 1));
    }

    private static void emitResult(TaskContext task, String key, Object... fields) {
        task.getOutput(RESULTS).emit(key, task.getStreamTimeMs() + " " + List.of(fields));
    }
}
