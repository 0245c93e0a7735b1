package dev.attest.faults.dsl;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A record of a {@link Pipeline}.
 *
 * @param value null only for a deleted row
 * @param callTimeMs the stream time at which it is processed
 */
public record Event(String topic, String key, @Nullable Long value, long timestampMs, long callTimeMs) {
    Event withValue(long newValue) {
        return new Event(topic, key, newValue, timestampMs, callTimeMs);
    }

    Event withKey(String newKey) {
        return new Event(topic, newKey, value, timestampMs, callTimeMs);
    }

    long requireValue() {
        return Objects.requireNonNull(value);
    }

    /** Returns what a reader of its topic sees. */
    public String describe() {
        return topic + ": " + key + "=" + value + "@" + timestampMs;
    }
}
