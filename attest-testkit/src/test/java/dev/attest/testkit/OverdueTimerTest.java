package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.Partitioning;
import dev.attest.api.Processor;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

class OverdueTimerTest {
    private static final TimerSpec<String> TIMERS = TimerSpec.of("timers", Serdes.String());

    /** A loss of the record that had let the other inputs pass leaves a source behind its operator too. */
    @Test
    void timerPrecedesTheNextRecordOfASourceThatIsBehindItsOperator() {
        Deployment deployment = new Deployment(1, "input", "added", "stage", "output");
        deployment.sendToAll("input", "first", 1_000);
        deployment.sendToAll("added", "second", 10);
        deployment.sendToAll("added", "third", 11);
        deployment.deploy(createBuilder().build(), 0);

        deployment.deploy(
                createBuilder()
                        .addInput(Fixtures.createTopic("added"), OverdueTimerTest::scheduleTimers)
                        .build(),
                0);
        deployment.settle();

        assertThat(deployment.readValues("output", 0))
                .isEqualTo(List.of("first", "second", "timer of second", "third", "timer of third"));
    }

    @Test
    void timerAtTheTimeOfTheLastHandlerPrecedesSuchARecordToo() {
        Deployment deployment = new Deployment(1, "input", "added", "stage", "output");
        deployment.sendToAll("input", "first", 1_000);
        // The other task's time lets the timer fire without a later call of this one.
        deployment.cluster.append(
                new ProducerRecord<>("input", 1, 2_000L, "key-1".getBytes(UTF_8), "later".getBytes(UTF_8)));
        deployment.sendToAll("added", "second", 1_000);
        deployment.sendToAll("added", "third", 1_000);
        deployment.deploy(createBuilder().build(), 0);
        deployment.settle();

        deployment.deploy(
                createBuilder()
                        .addInput(Fixtures.createTopic("added"), OverdueTimerTest::scheduleTimers)
                        .build(),
                0);
        deployment.settle();

        assertThat(deployment.readValues("output", 0))
                .isEqualTo(List.of("first", "timer of first", "second", "timer of second", "third", "timer of third"));
    }

    private static ApplicationBuilder createBuilder() {
        return Application.builder()
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .addInput(INPUT, OverdueTimerTest::scheduleTimers)
                .addRepartition(Topic.of("stage", Serdes.String(), Serdes.String()), task -> record -> {})
                .addTimers(
                        TIMERS, task -> (key, dueMs) -> task.getOutput(OUTPUT).emit("", "timer of " + key));
    }

    private static Processor<String, String> scheduleTimers(TaskContext task) {
        var timers = task.getTimers(TIMERS);
        return record -> {
            timers.schedule(record.requireValue(), record.getTimestampMs() + 50);
            task.getOutput(OUTPUT).emit("", record.getValue());
        };
    }
}
