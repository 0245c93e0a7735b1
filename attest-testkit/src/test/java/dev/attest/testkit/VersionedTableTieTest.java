package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static dev.attest.testkit.Fixtures.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.Partitioning;
import dev.attest.api.Processors;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The mode of an idle input does not change the order of equal timestamps. */
class VersionedTableTieTest {
    private static final Topic<String, String> ROWS = Fixtures.createTopic("rows");
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());
    private static final TimerSpec<String> TIMERS = TimerSpec.of("timers", Serdes.String());

    private final Deployment deployment =
            new Deployment(1, "input", "rows", "idle", "output", STAGE.resolveName(TestDriver.APPLICATION_ID));
    private boolean isHandlerFailing;

    @ParameterizedTest
    @CsvSource({
        "MERGED, false, 10000, record 1, timer 10000",
        "UNTIMED, false, 10000, record 1, timer 10000",
        "MERGED, true, 10000, record 10000, timer 10000",
        "UNTIMED, true, 10000, record 10000, timer 10000",
        "MERGED, false, 0, record 1, timer 1",
        "UNTIMED, false, 0, record 1, timer 1",
        "MERGED, true, 0, record 10000, timer 10000",
        "UNTIMED, true, 0, record 10000, timer 10000"
    })
    void tiesFollowTheMergeOrder(
            InputMode idleMode, boolean isTableFirst, long delayMs, String expectedRecord, String expectedTimer) {
        processBacklog(buildJoin(idleMode, isTableFirst, delayMs));

        assertThat(deployment.readValues("output", 0)).containsExactly(expectedRecord, expectedTimer);
    }

    @Test
    void timerPrecedesTheRowOfItsTimeAfterARestart() {
        Application application = buildJoin(InputMode.UNTIMED, true, 10_000);
        isHandlerFailing = true;
        processBacklog(application);
        isHandlerFailing = false;
        deployment.deploy(application, 0);
        deployment.scheduler.runFor(120_000);

        assertThat(deployment.readValues("output", 0)).containsExactly("record 10000", "timer 10000");
    }

    private void processBacklog(Application application) {
        deployment.deploy(application, 0);
        deployment.killWorker(0);
        for (long timestampMs : new long[] {1, 10_000, 20_000}) {
            deployment.sendToAll("rows", Long.toString(timestampMs), timestampMs);
        }
        deployment.sendToAll("input", "", 10_000);
        deployment.deploy(application, 0);
    }

    private Application buildJoin(InputMode idleMode, boolean isTableFirst, long delayMs) {
        ApplicationBuilder builder = Application.builder()
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .addStore(TABLE);
        if (isTableFirst) {
            builder.addInput(ROWS, InputMode.MERGED, Processors.materialize(TABLE));
        }
        builder.addInput(INPUT, InputMode.MERGED, task -> {
            var table = task.getKeyValueStore(TABLE);
            var timers = task.getTimers(TIMERS);
            return record -> {
                task.getOutput(OUTPUT).emit(record.getKey(), "record " + table.get(record.requireKey()));
                timers.schedule(record.requireKey(), record.getTimestampMs() + delayMs);
            };
        });
        if (!isTableFirst) {
            builder.addInput(ROWS, InputMode.MERGED, Processors.materialize(TABLE));
        }
        return builder.addTimers(TIMERS, task -> (key, timeMs) -> {
                    if (isHandlerFailing) {
                        throw new IllegalStateException("planned failure");
                    }
                    task.getOutput(OUTPUT)
                            .emit(key, "timer " + task.getKeyValueStore(TABLE).get(key));
                })
                .addInput(Fixtures.createTopic("idle"), idleMode, Processors.forward(STAGE))
                .addRepartition(STAGE, task -> record -> {})
                .build();
    }
}
