package dev.attest.dsl;

import dev.attest.api.Output;
import dev.attest.api.TaskContext;
import dev.attest.api.Topic;
import org.jspecify.annotations.Nullable;

/** Where a step writes its late records; nowhere if {@code topic} is null. */
record LateOutput<K, V>(@Nullable Topic<K, V> topic) {
    /** For a step whose window store counts the records itself. */
    Sink<K, V> openSink(TaskContext task) {
        if (topic == null) {
            return (key, value, timestampMs, headers) -> {};
        }
        Output<K, V> output = task.getOutput(topic);
        return output::emit;
    }

    Sink<K, V> openCountingSink(TaskContext task) {
        Sink<K, V> sink = openSink(task);
        return (key, value, timestampMs, headers) -> {
            task.countLateRecord();
            sink.accept(key, value, timestampMs, headers);
        };
    }
}
