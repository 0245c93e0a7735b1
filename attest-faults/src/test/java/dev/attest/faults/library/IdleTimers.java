package dev.attest.faults.library;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.Attest;
import dev.attest.api.Application;
import dev.attest.api.Partitioning;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.serialization.Serdes;

/**
 * An application whose records each start a timer and count in a window, and the checker of one task's trace. Timers are due at
 * odd times and windows at even ones. Each call writes the line {@code subject,time,stream time}.
 */
public final class IdleTimers {
    public static final Topic<String, String> INPUT = Topic.of("idle-input", Serdes.String(), Serdes.String());
    static final Topic<String, String> TRACE = Topic.of("idle-trace", Serdes.String(), Serdes.String());

    private static final long WINDOW_MS = 1_000;
    private static final long TIMEOUT_MS = 3_000;
    private static final TimerSpec<String> TIMERS = TimerSpec.of("timers", Serdes.String());
    private static final WindowSpec<String, Long> WINDOWS =
            WindowSpec.tumbling("windows", Serdes.String(), Serdes.Long(), Duration.ofMillis(WINDOW_MS), Duration.ZERO);

    /** The subject of each expected line, by due time. */
    private final TreeMap<Long, String> pending = new TreeMap<>();

    private long recordCount;

    public static Application createApplication(Duration maxDelay) {
        return Application.builder()
                .addOutput(TRACE, Partitioning.SAME_AS_INPUT)
                .addInput(INPUT, task -> record -> {
                    task.getTimers(TIMERS).schedule("key", (record.getTimestampMs() + TIMEOUT_MS) | 1);
                    task.getWindowStore(WINDOWS).update("key", record.getTimestampMs(), () -> 0L, count -> count + 1);
                    writeLine(task, "record", record.getTimestampMs());
                })
                .addTimers(TIMERS, task -> (key, timeMs) -> writeLine(task, "timer", timeMs))
                .addWindows(WINDOWS, task -> (key, window, count) -> writeLine(task, count.toString(), window.endMs()))
                .advanceTimeWhenIdle(maxDelay)
                .build();
    }

    private static void writeLine(TaskContext task, String subject, long timeMs) {
        task.getOutput(TRACE).emit(null, subject + "," + timeMs + "," + task.getStreamTimeMs());
    }

    /** Checks the task's next line. The input must have the brokers' append times as its timestamps. */
    public void checkLine(String line, long brokerTimeMs) {
        String[] fields = line.split(",", -1);
        long timeMs = Long.parseLong(fields[1]);
        long streamTimeMs = Long.parseLong(fields[2]);
        assertThat(streamTimeMs).as(line).isBetween(timeMs, brokerTimeMs);
        if (fields[0].equals("record")) {
            assertThat(streamTimeMs).as("stream time at " + line).isEqualTo(timeMs);
            assertThat(pending.headMap(timeMs, true)).as("due before " + line).isEmpty();
            pending.put((timeMs + TIMEOUT_MS) | 1, "timer");
            pending.merge(
                    (timeMs / WINDOW_MS + 1) * WINDOW_MS,
                    "1",
                    (count, one) -> Long.toString(Long.parseLong(count) + 1));
            recordCount++;
        } else {
            assertThat(Map.entry(timeMs, fields[0])).isEqualTo(pending.pollFirstEntry());
        }
    }

    public int getPendingCount() {
        return pending.size();
    }

    public long getRecordCount() {
        return recordCount;
    }

    public static void main(String[] arguments) {
        // A broker takes the append time before the record counts in its end offset.
        Attest.run(createApplication(Duration.ofSeconds(2)), AllFeatures.createConfig(arguments[0], arguments[1]));
    }
}
