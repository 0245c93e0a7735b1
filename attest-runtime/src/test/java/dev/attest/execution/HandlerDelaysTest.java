package dev.attest.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import dev.attest.program.LogicalTime;
import dev.attest.program.Watermarks;
import dev.attest.store.InputProgress;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

class HandlerDelaysTest {
    private static final String NAME = "windows";

    /** No other task has reported its time. */
    private static final Watermarks SILENT = (Watermarks) Proxy.newProxyInstance(
            Watermarks.class.getClassLoader(), new Class<?>[] {Watermarks.class}, (proxy, method, arguments) -> null);

    private static Application defineJob(long graceMs, long delayMs) {
        var windows = WindowSpec.tumbling(
                NAME, Serdes.String(), Serdes.Long(), Duration.ofMillis(1), Duration.ofMillis(graceMs));
        return Application.builder()
                .addInput(Topic.of("input", Serdes.String(), Serdes.String()), task -> record -> {})
                .addWindows(windows, task -> (key, window, count) -> {})
                .delayHandler(windows, Duration.ofMillis(delayMs))
                .build();
    }

    private static InputProgress commit(HandlerDelays delays, long streamTimeMs) {
        SortedMap<String, String> attributes = new TreeMap<>();
        delays.saveAttributes(attributes);
        return new InputProgress(
                new TreeMap<>(), streamTimeMs, new TreeMap<>(), attributes, InputProgress.INITIAL.fields());
    }

    /** Another task can have completed the switch to the delay, and then needs this one's time for the switch back. */
    @Test
    void taskThatHasMissedTheEndOfASwitchReportsItsTimeAfterTheRollback() {
        HandlerDelays delays = new HandlerDelays(InputProgress.INITIAL);
        delays.applyVersion(defineJob(0, 10));
        assertThat(delays.pollSwitch(5, name -> 5, SILENT)).isFalse();
        InputProgress progress = commit(delays, 5);

        HandlerDelays rolledBack = new HandlerDelays(progress);
        rolledBack.applyVersion(defineJob(0, 0));

        assertThat(rolledBack.needsPoll()).isTrue();
        assertThat(rolledBack.pollSwitch(5, name -> 5, SILENT)).isTrue();
        Map<String, LogicalTime> promises = new TreeMap<>();
        rolledBack.addReportedTime(promises);
        assertThat(promises.values()).containsExactly(LogicalTime.fromTimestamp(5), LogicalTime.fromTimestamp(0));
    }

    /** A window that accepted records after it was due would give a second result, and one that refused them earlier would lose them. */
    @Test
    void windowIsOpenExactlyUntilItIsDueAndNeverOpensAgain() {
        SplittableRandom random = new SplittableRandom(1);
        for (int run = 0; run < 500; run++) {
            InputProgress progress = InputProgress.INITIAL;
            long graceMs = 0;
            long timeMs = 100;
            long closedEndMs = 0;
            for (int version = 0; version < 4; version++) {
                long nextGraceMs = version == 0 ? 0 : random.nextLong(30);
                HandlerDelays delays = new HandlerDelays(progress);
                delays.applyVersion(defineJob(nextGraceMs, random.nextLong(30)));
                delays.shiftTimes(NAME, graceMs - nextGraceMs, /* needsSwitch= */ true);
                graceMs = nextGraceMs;
                long storeTimeMs = timeMs;
                assertThat(delays.pollSwitch(timeMs + random.nextLong(20), name -> storeTimeMs, null))
                        .isTrue();
                for (int step = random.nextInt(1, 40); step > 0; step--, timeMs++) {
                    long handlerTimeMs = delays.toHandlerTimeMs(NAME, timeMs);
                    assertThat(delays.toDueMs(NAME, handlerTimeMs)).isLessThanOrEqualTo(timeMs);
                    assertThat(delays.toDueMs(NAME, handlerTimeMs + 1)).isGreaterThan(timeMs);
                    assertThat(handlerTimeMs - graceMs).isGreaterThanOrEqualTo(closedEndMs);
                    closedEndMs = handlerTimeMs - graceMs;
                }
                progress = commit(delays, --timeMs);
            }
        }
    }
}
