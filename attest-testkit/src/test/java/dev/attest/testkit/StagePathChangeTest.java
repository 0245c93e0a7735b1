package dev.attest.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Processor;
import dev.attest.api.Processors;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A new version of an application, or its rollback, can change the path to a stage, but not its results. */
class StagePathChangeTest {
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final Topic<String, String> AUDIT = Topic.of("audit", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("output", Serdes.String(), Serdes.String());
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());
    private static final Topic<String, String> ADDED = Topic.managed("added", Serdes.String(), Serdes.String());
    private static final KeyValueSpec<String, String> UNPAID =
            KeyValueSpec.of("unpaid", Serdes.String(), Serdes.String());
    private static final TimerSpec<String> REMINDERS = TimerSpec.of("reminders", Serdes.String());
    private static final long REMINDER_DELAY_MS = 15;

    enum Change {
        ADD_INPUT,
        CHANGE_MODE,
        ADD_STAGE_IN_FRONT,
        ADD_UNRELATED_STAGE
    }

    private final Deployment deployment = new Deployment(
            1,
            "input",
            "audit",
            "output",
            STAGE.resolveName(TestDriver.APPLICATION_ID),
            ADDED.resolveName(TestDriver.APPLICATION_ID));
    private int sentCount;

    @ParameterizedTest
    @EnumSource
    void timersFollowTheirStage(Change change) {
        deployment.deploy(createVersion(change, false), 0);
        sendEvents("A order 0");
        deployment.settle();
        deployment.killWorker(0);
        sendEvents("A receipt 5", "A receipt 20", "C order 40");
        deployment.deploy(createVersion(change, true), 0);
        deployment.scheduler.runFor(60_000);
        deployment.killWorker(0);
        sendEvents("C receipt 60");
        deployment.deploy(createVersion(change, false), 0);
        deployment.scheduler.runFor(60_000);

        assertThat(listReminders()).containsExactly("C reminder");
    }

    static Stream<Arguments> listChangesAndWorkerCounts() {
        return Stream.of(Change.ADD_INPUT, Change.CHANGE_MODE, Change.ADD_UNRELATED_STAGE)
                .flatMap(change -> IntStream.rangeClosed(1, 3).mapToObj(count -> Arguments.of(change, count)));
    }

    /** Every third order is paid too late. The workers are killed in turn, with records in the stage's topic and buffers. */
    @ParameterizedTest
    @MethodSource("listChangesAndWorkerCounts")
    void recordsInFlightKeepTheirOrderAndTheirTimers(Change change, int workerCount) {
        deployment.deploy(
                createVersion(change, false), IntStream.range(0, workerCount).toArray());
        List<String> expected = new ArrayList<>();
        int roundCount = 400;
        for (int round = 0; round < 4 * roundCount; round++) {
            if (round % 50 == 0 && round % roundCount / 50 < workerCount) {
                deployment.restartWorker(round % roundCount / 50, createVersion(change, round / roundCount % 2 == 0));
            }
            long timeMs = 100L * round;
            boolean isLate = round % 3 == 0;
            sendEvents("A order " + timeMs, "A receipt " + (timeMs + (isLate ? 20 : 5)));
            expected.addAll(isLate ? List.of("A order", "A reminder", "A receipt") : List.of("A order", "A receipt"));
            deployment.scheduler.runFor(100);
        }
        deployment.scheduler.runFor(60_000);

        assertThat(listResults()).isEqualTo(expected);
    }

    private static Application createVersion(Change change, boolean isChanged) {
        ApplicationBuilder builder = switch (change) {
            case ADD_INPUT ->
                isChanged
                        ? createOrders(InputMode.MERGED, STAGE).addInput(AUDIT, InputMode.UNTIMED, task -> record -> {})
                        : createOrders(InputMode.MERGED, STAGE);
            case CHANGE_MODE ->
                createOrders(isChanged ? InputMode.MERGED : InputMode.UNTIMED, STAGE)
                        .addInput(AUDIT, InputMode.UNTIMED, task -> record -> {});
            case ADD_STAGE_IN_FRONT -> isChanged ? createTwoStages(ADDED) : createOrders(InputMode.UNTIMED, STAGE);
            case ADD_UNRELATED_STAGE -> isChanged ? createTwoStages(STAGE) : createOrders(InputMode.UNTIMED, STAGE);
        };
        return builder.build();
    }

    private static ApplicationBuilder createTwoStages(Topic<String, String> firstStage) {
        return createOrders(InputMode.UNTIMED, firstStage).addRepartition(ADDED, Processors.forward(STAGE));
    }

    private static ApplicationBuilder createOrders(InputMode mode, Topic<String, String> firstStage) {
        return Application.builder()
                .addOutput(OUTPUT)
                .addStore(UNPAID)
                .addInput(INPUT, mode, Processors.forward(firstStage))
                .addRepartition(STAGE, StagePathChangeTest::trackOrders)
                .uses(UNPAID, REMINDERS)
                .addTimers(REMINDERS, task -> (key, timeMs) -> {
                    if (task.getKeyValueStore(UNPAID).get(key) != null) {
                        task.getOutput(OUTPUT).emit(key, key + " reminder");
                    }
                });
    }

    private static Processor<String, String> trackOrders(TaskContext task) {
        return record -> {
            String key = record.requireKey();
            if (record.requireValue().equals("order")) {
                task.getKeyValueStore(UNPAID).put(key, "");
                task.getTimers(REMINDERS).schedule(key, record.getTimestampMs() + REMINDER_DELAY_MS);
            } else {
                task.getKeyValueStore(UNPAID).delete(key);
            }
            task.getOutput(OUTPUT).emit(key, key + " " + record.getValue());
        };
    }

    /** Each event is a key, a value and a timestamp. */
    private void sendEvents(String... events) {
        for (String event : events) {
            String[] fields = event.split(" ", -1);
            deployment.cluster.append(new ProducerRecord<>(
                    "input",
                    sentCount++ % Deployment.TASK_COUNT,
                    Long.valueOf(fields[2]),
                    fields[0].getBytes(StandardCharsets.UTF_8),
                    fields[1].getBytes(StandardCharsets.UTF_8)));
        }
    }

    private List<String> listResults() {
        return IntStream.range(0, Deployment.TASK_COUNT)
                .boxed()
                .flatMap(partition -> deployment.readValues("output", partition).stream())
                .toList();
    }

    private List<String> listReminders() {
        return listResults().stream()
                .filter(value -> value.endsWith("reminder"))
                .toList();
    }
}
