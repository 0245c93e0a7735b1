package dev.attest.control;

import dev.attest.control.ControlRecord.InputStart;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The {@link InputStart} records of a prefix of the control topic. One thread applies records; any thread reads. */
public final class InputStarts {
    private final Map<String, InputStart> proposed = new ConcurrentHashMap<>();
    private final Map<String, InputStart> agreed = new ConcurrentHashMap<>();

    void applyRecord(InputStart start) {
        proposed.put(start.topic(), start);
    }

    /** Fixes the start of each input that {@code next} adds to {@code previous}. */
    void applyDefinition(@Nullable Definition previous, Definition next) {
        for (String topic : next.topics().keySet()) {
            if (next.isInput(topic) && (previous == null || !previous.isInput(topic))) {
                agreed.compute(topic, (name, former) -> proposed.remove(name));
            }
        }
    }

    /** Returns whether a definition that adds {@code topic} now would skip records of it. */
    boolean isProposed(String topic) {
        InputStart start = proposed.get(topic);
        return start != null && !start.partitions().isEmpty();
    }

    /** Returns the record that has fixed the start of {@code topic}, or null. */
    public @Nullable InputStart findAgreedStart(String topic) {
        return agreed.get(topic);
    }
}
