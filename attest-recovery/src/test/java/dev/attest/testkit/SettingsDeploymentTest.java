package dev.attest.testkit;

import static dev.attest.testkit.Deployment.TASK_COUNT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.Partitioning;
import dev.attest.api.Topic;
import dev.attest.recovery.Repin;
import dev.attest.testkit.simulation.Scheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers whose settings differ. */
class SettingsDeploymentTest {
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("output", Serdes.String(), Serdes.String());
    private static final Instant NOW = Instant.ofEpochMilli(Scheduler.START_EPOCH_MS);
    private static final Instant LATER = NOW.plus(Duration.ofMinutes(30));
    private static final Application PLAIN = defineApplication(null, Instant.EPOCH);

    private final Deployment deployment = new Deployment(1, "input", "output");

    /** Appends {@code suffix} to each value from {@code start} on. */
    private static Application defineApplication(@Nullable String suffix, Instant start) {
        ApplicationBuilder builder = Application.builder()
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .addInput(INPUT, task -> record -> {
                    boolean hasSuffix = suffix != null && task.getStreamTimeMs() >= start.toEpochMilli();
                    task.getOutput(OUTPUT).emit(record.getKey(), record.getValue() + (hasSuffix ? suffix : ""));
                });
        return (suffix == null ? builder : builder.addSetting("suffix", suffix, start)).build();
    }

    @Test
    void workerWithAnotherValueIsRefused() {
        deployment.deploy(defineApplication("1", Instant.EPOCH), 0);
        processValue("a", NOW);

        assertThatThrownBy(() -> deployment.deploy(defineApplication("2", Instant.EPOCH), 1))
                .hasMessageContaining("changes the setting suffix (was: '1'; now: '2')");
        deployment.killWorker(1);
        assertThatThrownBy(() -> deployment.deploy(PLAIN, 1)).hasMessageContaining("(was: '1'; now: none)");
    }

    @Test
    void addedSettingNeedsAFutureStart() {
        deployment.deploy(PLAIN, 0);
        processValue("a", NOW);

        assertThatThrownBy(() -> deployment.deploy(defineApplication("1", NOW), 1))
                .hasMessageContaining("only before its start time");
    }

    @Test
    void canaryWithAnAddedSettingGivesNoResult() {
        deployment.deploy(PLAIN, 0, 1);
        deployment.deploy(defineApplication("1", LATER), 2);
        processValue("a", LATER);

        assertThat(deployment.countRunningTasks(2)).isZero();
        assertResults("a");
    }

    @Test
    void settingIsAddedInARollingDeploymentAndRemovedBeforeItsStart() {
        deployment.deploy(PLAIN, 0, 1, 2);
        for (Application next :
                new Application[] {defineApplication("1", LATER), PLAIN, defineApplication("2", LATER)}) {
            for (int workerIndex = 0; workerIndex < 3; workerIndex++) {
                deployment.deploy(next, workerIndex);
            }
            processValue("a", NOW);
        }
        processValue("b", LATER);
        processValue("c", NOW);

        assertResults("a", "a", "a", "b2", "c2");
    }

    @Test
    void taskWhoseStreamTimeHasPassedTheStartHaltsUntilTheRollback() {
        deployment.deploy(PLAIN, 0);
        processValue("a", LATER);

        checkHaltAndRollback(defineApplication("1", LATER), PLAIN);

        assertResults("a", "b");
    }

    /** Only task 0 has passed the start, so the others could pass it with settings that task 0 refuses. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noTaskPassesAStartWhoseChangeAnotherTaskRefuses(boolean isAdded) {
        Application withSetting = defineApplication("1", LATER);
        deployment.deploy(isAdded ? PLAIN : withSetting, 0);
        processValue("a", NOW);
        deployment.cluster.append(
                new ProducerRecord<>("input", 0, LATER.toEpochMilli(), null, "early".getBytes(UTF_8)));
        deployment.settle();

        deployment.restartWorker(0, isAdded ? withSetting : PLAIN);
        deployment.sendToAll("input", "b", NOW.toEpochMilli());
        deployment.sendToAll("input", "c", LATER.toEpochMilli());
        deployment.scheduler.runFor(60_000);
        assertThat(deployment.readValues("output", 1)).containsExactly("a", "b");
        rollBack(isAdded ? PLAIN : withSetting);

        for (int task = 0; task < TASK_COUNT; task++) {
            assertThat(deployment.readValues("output", task)).last().isEqualTo(isAdded ? "c" : "c1");
        }
    }

    @Test
    void settingsBindAfterTheLossOfTheControlTopic() {
        Application original = defineApplication("1", Instant.EPOCH);
        deployment.deploy(original, 0);
        processValue("a", NOW);
        deployment.killWorker(0);
        deployment.cluster.createTopic(Deployment.INTERNAL_TOPICS.getControl().topic(), 1, 1 << 20);
        new DeploymentRecovery(deployment).applyAction(log -> Repin.replaceIdentity(log));

        checkHaltAndRollback(PLAIN, original);

        assertResults("a1", "b1");
    }

    private void checkHaltAndRollback(Application conflicting, Application original) {
        deployment.restartWorker(0, conflicting);
        deployment.sendToAll("input", "b", LATER.toEpochMilli());
        deployment.scheduler.runFor(60_000);
        assertThat(deployment.readValues("output", 0)).hasSize(1);

        rollBack(original);
    }

    private void rollBack(Application original) {
        deployment.killWorker(0);
        deployment.readControl().getRoster().listMembers().forEach(member -> {
            var unused = deployment.operator.appendTombstone(member);
        });
        deployment.scheduler.runFor(1_000);
        deployment.restartWorker(0, original);
        deployment.scheduler.runFor(120_000);
    }

    private void processValue(String value, Instant time) {
        deployment.sendToAll("input", value, time.toEpochMilli());
        deployment.settle();
    }

    private void assertResults(String... expected) {
        IntStream.range(0, TASK_COUNT)
                .forEach(partition -> assertThat(deployment.readValues("output", partition))
                        .as("task %d", partition)
                        .containsExactly(expected));
    }
}
