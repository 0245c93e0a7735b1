package dev.attest.faults.eventtime;

import dev.attest.api.KeyValueSpec;
import dev.attest.api.Resource;
import dev.attest.api.StoreSpec;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import dev.attest.api.WindowedSetSpec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.jspecify.annotations.Nullable;

/** A {@link CallContext} on the product's stores and outputs, which it looks up in each call. */
record TaskCallContext(TaskContext task) implements CallContext {
    private static final Serde<String> TEXT = Serdes.String();

    static Topic<String, String> defineStage(String name) {
        return Topic.managed(name, TEXT, TEXT);
    }

    static StoreSpec defineStore(Store store) {
        return switch (store.kind()) {
            case KEY_VALUE, TABLE -> defineValues(store);
            case SET -> defineSet(store);
            case TIMERS -> defineTimers(store);
            case WINDOWS -> defineWindows(store);
        };
    }

    static KeyValueSpec<String, String> defineValues(Store store) {
        return new KeyValueSpec<>(
                store.name(), TEXT, TEXT, store.durationMs() == 0 ? null : Duration.ofMillis(store.durationMs()));
    }

    static WindowedSetSpec<String, String> defineSet(Store store) {
        return WindowedSetSpec.of(store.name(), TEXT, TEXT, Duration.ofMillis(store.durationMs()));
    }

    static TimerSpec<String> defineTimers(Store store) {
        return TimerSpec.of(store.name(), TEXT);
    }

    static WindowSpec<String, Integer> defineWindows(Store store) {
        return new WindowSpec<>(
                store.name(),
                TEXT,
                Serdes.Integer(),
                Duration.ofMillis(store.durationMs()),
                Duration.ofMillis(store.advanceMs()),
                Duration.ofMillis(store.graceMs()));
    }

    void lookUpResource(Resource resource) {
        if (resource instanceof KeyValueSpec<?, ?> spec) {
            task.getKeyValueStore(spec);
        } else if (resource instanceof WindowedSetSpec<?, ?> spec) {
            task.getWindowedSet(spec);
        } else if (resource instanceof TimerSpec<?> spec) {
            task.getTimers(spec);
        } else if (resource instanceof WindowSpec<?, ?> spec) {
            task.getWindowStore(spec);
        } else {
            task.getOutput((Topic<?, ?>) resource);
        }
    }

    @Override
    public long getStreamTimeMs() {
        return task.getStreamTimeMs();
    }

    @Override
    public long getWriteTimeMs() {
        return task.getWriteTimeMs();
    }

    @Override
    public @Nullable Integer getValue(Store store, String key) {
        String value = task.getKeyValueStore(defineValues(store)).get(key);
        return value == null ? null : Integer.valueOf(value);
    }

    @Override
    public List<Map.Entry<String, Integer>> scanValues(Store store) {
        return task.getKeyValueStore(defineValues(store))
                .scan(null, null)
                .map(entry -> Map.entry(entry.getKey(), Integer.valueOf(entry.getValue())))
                .toList();
    }

    @Override
    public void putValue(Store store, String key, @Nullable Integer value) {
        task.getKeyValueStore(defineValues(store)).put(key, value == null ? null : value.toString());
    }

    @Override
    public boolean addMember(Store set, String member) {
        return task.getWindowedSet(defineSet(set)).add("", member);
    }

    @Override
    public void scheduleTimer(Store timers, String key, long dueMs) {
        task.getTimers(defineTimers(timers)).schedule(key, dueMs);
    }

    @Override
    public void cancelTimer(Store timers, String key, long dueMs) {
        task.getTimers(defineTimers(timers)).cancel(key, dueMs);
    }

    @Override
    public boolean updateWindows(Store windows, String key, long timestampMs, UnaryOperator<Integer> updater) {
        return task.getWindowStore(defineWindows(windows)).update(key, timestampMs, () -> 0, updater);
    }

    @Override
    public void emitToStage(String stage, Message message, long timestampMs) {
        task.getOutput(defineStage(stage))
                .emit(Integer.toString(message.key()), message + "/" + task.getPartition(), timestampMs, List.of());
    }

    /** The stream time is a timestamp that the topic accepts, also in the call of an invalid one. */
    @Override
    public void writeResult(CallResult result) {
        task.getOutput(JobApplication.RESULTS).emit(null, result.toString(), result.streamTimeMs(), List.of());
    }
}
