package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.log.Topics;
import dev.attest.migration.CutoverRequest;
import dev.attest.testkit.simulation.Scheduler;
import java.nio.file.Path;
import java.util.Set;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Release 0.4.0 rejects some valid JSON. A task that it can have run keeps that rule, so that replays give the stored results. */
class UnusualJsonTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void ruleOfAnApplicationOutlastsItsUpgradeAndItsRestore(boolean predatesLevel5, @TempDir Path directory) {
        MigrationFixture fixture = new MigrationFixture(1, directory);
        var operator = new ControlWriter(
                fixture.cluster.connect(), Topics.createInternal("old").getControl());
        MigrationFixture.Job old = fixture.new Job("old", "input", "output", 1, false);
        if (predatesLevel5) {
            old.killWorker();
            var unusedHold = operator.append(new ControlRecord.LevelHold());
            fixture.scheduler.runFor(1_000);
            old.restartWorker(MigrationFixture.WINDOW);
        }
        fixture.cluster.append(MigrationFixture.createPayment(
                new TopicPartition("input", 0), "m", "plain", 1, Scheduler.START_EPOCH_MS));
        sendPayment(fixture, 2);
        var unusedRelease = operator.appendTombstone(new ControlRecord.LevelHold());
        sendPayment(fixture, 3);
        old.restartWorker(MigrationFixture.WINDOW);
        Path backup = old.exportState();
        sendPayment(fixture, 4);
        old.killWorker();

        MigrationFixture.Job restored = fixture.new Job("new", "input", "output", 1, true);
        restored.importBackup(backup);
        fixture.runCommand(MigrationFixture.createCutover(
                new CutoverRequest("new", "input", backup, null, true, false, Set.of(), Set.of()), null));
        sendPayment(fixture, 5);

        assertThat(fixture.readResults("output", 5).subList(1, 5))
                .allMatch(result -> result.contains(predatesLevel5 ? "--input-format unusual-json" : "accepted"));
    }

    private static void sendPayment(MigrationFixture fixture, int number) {
        String value = "{\"gift \\ud83c\":1,\"payment_id\":\"" + number + "\",\"amount_minor\":1,\"currency\":\"EUR\"}";
        fixture.cluster.append(
                new ProducerRecord<>("input", 0, Scheduler.START_EPOCH_MS, "m".getBytes(UTF_8), value.getBytes(UTF_8)));
        assertThat(fixture.readResults("output", number)).hasSize(number);
    }
}
