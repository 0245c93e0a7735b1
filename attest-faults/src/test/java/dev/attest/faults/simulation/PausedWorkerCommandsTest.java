package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Partitioning;
import dev.attest.api.Topic;
import dev.attest.control.ControlWriter;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.plan.AcceptanceRequiredException;
import dev.attest.recovery.Recovery;
import dev.attest.recovery.RecoveryEnvironment;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No timeout tells a paused worker from a killed one, so these commands must be safe beside a worker that returns. */
class PausedWorkerCommandsTest extends LoadedFleetTestBase {
    private static final Topic<String, String> EVENTS = Topic.of("events", Serdes.String(), Serdes.String());
    private static final Topic<String, String> REPORTS = Topic.of("reports", Serdes.String(), Serdes.String());
    private static final KeyValueSpec<String, Long> COUNTS = KeyValueSpec.of("counts", Serdes.String(), Serdes.Long());
    private static final KeyValueSpec<String, String> NOTES =
            KeyValueSpec.of("notes", Serdes.String(), Serdes.String());

    private int eventCount;

    /** The pause begins at several points of a commit interval. */
    @ParameterizedTest
    @CsvSource({"0, false", "35, false", "70, false", "0, true", "35, true", "70, true"})
    void repinBesideAPausedWorkerGivesEachInputOneResult(long pauseDelayMs, boolean hasSuccessor) {
        startWorkers(2, 1, 2, 5_000);
        Machine successor = fleet.machines().get(1);
        successor.setEnabled(false);
        successor.getProcess().requestStop();
        runFor(10_000 + pauseDelayMs);
        Runnable resume = fleet.machines().get(0).getProcess().pause();
        runFor(15_000);
        environment.cluster().createTopic(environment.getTopics().getControl().topic(), 1, 1 << 20);

        new Recovery(createEnvironment(), Set.of()).resumeTasks();
        successor.setEnabled(hasSuccessor);
        runFor(10_000);
        resume.run();
        runFor(10_000);
        producer.stop();
        fleet.crashAll(false);
        runFor(60_000);

        for (int task = 0; task < 2; task++) {
            assertThat(environment
                            .getPartition(environment.getTopics().outputs().get(0), task)
                            .readCommitted(0))
                    .hasSameSizeAs(environment
                            .getPartition(environment.listExternalInputs().get(0), task)
                            .readCommitted(0))
                    .extracting(record -> new String(record.value(), UTF_8))
                    .doesNotHaveDuplicates();
        }
    }

    @ParameterizedTest
    @CsvSource({"changelog, 0", "changelog, 50", "input, 0", "input, 50", "output, 0", "output, 50"})
    void pausedWorkerCommitsNothingAfterTheRepinOfARecreatedTopic(String role, long pauseDelayMs) {
        startWorkers(1, 0, 2, 5_000 + pauseDelayMs);
        Runnable resume = fleet.machines().get(0).getProcess().pause();
        runFor(15_000);
        String changelog = environment.getTopics().getChangelog();
        String output = environment.getTopics().outputs().get(0);
        String input = environment.listExternalInputs().get(0);
        environment
                .cluster()
                .createTopic(
                        Map.of("changelog", changelog, "input", input, "output", output)
                                .get(role),
                        2,
                        1 << 20);
        try {
            new Recovery(createEnvironment(), Set.of()).pinTopics();
        } catch (AcceptanceRequiredException e) {
            new Recovery(createEnvironment(), Set.of(e.getPlan().computeHash())).pinTopics();
        }
        List<Integer> expected = List.of(countRecords(changelog), countRecords(output));

        resume.run();
        runFor(30_000);

        assertThat(List.of(countRecords(changelog), countRecords(output))).isEqualTo(expected);
    }

    private int countRecords(String topic) {
        return IntStream.range(0, 2)
                .map(task ->
                        environment.getPartition(topic, task).readCommitted(0).size())
                .sum();
    }

    /** Returns an environment that finds no running worker. */
    private RecoveryEnvironment createEnvironment() {
        RecoverProcess process = new RecoverProcess(
                environment, fleet, new History(environment.workload(), 2), StateDisk.createEmpty(1));
        return (RecoveryEnvironment) Proxy.newProxyInstance(
                RecoveryEnvironment.class.getClassLoader(),
                new Class<?>[] {RecoveryEnvironment.class},
                (proxy, method, arguments) ->
                        method.getName().equals("requireStoppedWorkers") ? null : method.invoke(process, arguments));
    }

    /** The removal lets the rollback of a store take effect, which the paused worker still has. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void removalOfAPausedWorkerGivesEachInputOneResult(long seed) {
        ChangingJobRun run = new ChangingJobRun(
                seed, createVersion(false), scenario -> scenario.taskCount() == 1 && scenario.workerCount() == 2);
        run.startWorkers();
        sendEvents(run);
        run.deploy(createVersion(true), () -> sendEvents(run));
        Machine paused = run.getFleet().machines().get(0);
        Runnable resume = paused.getProcess().pause();
        run.setApplication(createVersion(false));
        run.getFleet().machines().get(1).crash(false);
        sendEvents(run);

        ControlWriter writer = new ControlWriter(
                run.cluster.connect(), run.environment.getTopics().getControl());
        assertThat(run.readControl().getRoster().listMembers())
                .filteredOn(member ->
                        Objects.requireNonNull(member.definition()).stores().size() == 2)
                .singleElement()
                .satisfies(member -> assertThat(writer.appendTombstone(member)).isNotNull());
        sendEvents(run);
        assertThat(run.readControl().getAgreement().getDefinition().stores()).hasSize(1);
        resume.run();
        sendEvents(run);
        paused.crash(false);
        sendEvents(run);

        run.waitUntil("every report", () -> run.readValues("reports", 0).size() >= eventCount);
        assertThat(run.readValues("reports", 0))
                .containsExactlyElementsOf(IntStream.rangeClosed(1, eventCount)
                        .mapToObj(Integer::toString)
                        .toList());
    }

    private void sendEvents(ChangingJobRun run) {
        for (int index = 0; index < 40; index++) {
            run.sendRecord("events", 0, Workload.START_TIME_MS + eventCount++, "ann", "note");
            run.runFor(500);
        }
    }

    private static Application createVersion(boolean hasNotes) {
        ApplicationBuilder builder = Application.builder()
                .addOutput(REPORTS, Partitioning.SAME_AS_INPUT)
                .addStore(COUNTS)
                .addInput(EVENTS, task -> record -> {
                    long count = Objects.requireNonNullElse(
                                    task.getKeyValueStore(COUNTS).get(record.getKey()), 0L)
                            + 1;
                    task.getKeyValueStore(COUNTS).put(record.getKey(), count);
                    task.getOutput(REPORTS).emit(record.getKey(), Long.toString(count));
                    if (hasNotes) {
                        task.getKeyValueStore(NOTES).put(record.getKey(), record.getValue());
                    }
                });
        return (hasNotes ? builder.addStore(NOTES) : builder).build();
    }
}
