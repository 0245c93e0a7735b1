package dev.attest.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A call of {@link WindowStore#update} that has missed at least one window.
 *
 * @param closedWindows the missed windows, latest first. It is empty if {@code timestampMs} is negative, and so in no window
 * @param source the serialized record that is being processed, or null in the handler of a timer or window
 */
public record LateRecord<K>(
        K key,
        long timestampMs,
        List<Window> closedWindows,
        @Nullable InputRecord<byte[], byte[]> source) {}
