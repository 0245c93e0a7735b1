package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.Partitioning;
import dev.attest.api.Processors;
import dev.attest.api.WindowedSetSpec;
import dev.attest.control.ControlRecord;
import dev.attest.runtime.Stall;
import java.time.Duration;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

/** A commit of feature level 1 has no attributes, so a call whose result depends on one waits for level 2. */
class Level1AttributesTest {
    private final Deployment deployment = new Deployment(1, "input", "other", "output");

    @Test
    void restartKeepsTheTimeOfAStore() {
        var seen = WindowedSetSpec.of("seen", Serdes.String(), Serdes.String(), Duration.ofHours(1));
        Application application = Application.builder()
                .addStore(seen)
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .addInput(
                        INPUT,
                        InputMode.UNTIMED,
                        Processors.deduplicate(seen, record -> record.getValue(), Processors.forward(OUTPUT)))
                .addInput(Fixtures.createTopic("other"), task -> record -> {})
                .build();

        processAcrossRestartAndUpgrade(application);

        assertThat(deployment.readValues("output", 0)).containsExactly("a");
    }

    @Test
    void restartKeepsTheTimeOfAStoreWithoutATimedInput() {
        var seen = WindowedSetSpec.of("seen", Serdes.String(), Serdes.String(), Duration.ofHours(1));
        Application application = Application.builder()
                .addStore(seen)
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .addInput(
                        INPUT,
                        InputMode.UNTIMED,
                        Processors.deduplicate(seen, record -> record.getValue(), Processors.forward(OUTPUT)))
                .build();
        var unusedHold = deployment.operator.append(new ControlRecord.LevelHold());
        deployment.settle();
        deployment.sendToAll("input", "a", Duration.ofHours(2).toMillis());
        deployment.deploy(application, 0);
        deployment.deploy(application, 0);
        deployment.sendToAll("input", "b", 1);
        deployment.sendToAll("input", "b", Duration.ofHours(2).toMillis());
        var unusedRelease = deployment.operator.appendTombstone(new ControlRecord.LevelHold());
        deployment.settle();

        assertThat(deployment.readValues("output", 0)).containsExactly("a", "b");
    }

    @Test
    void restartKeepsTheEndOfAReplay() {
        Application application = Application.builder()
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .addInput(
                        INPUT,
                        InputMode.HELD,
                        task -> record -> task.getOutput(OUTPUT)
                                .emit(
                                        record.getKey(),
                                        "replayed=" + task.getHandover(INPUT).isReplayed(record.getOffset())))
                .addInput(
                        Fixtures.createTopic("other"),
                        task -> record -> task.getHandover(INPUT).takeOver(0, 2))
                .build();

        processAcrossRestartAndUpgrade(application);

        assertThat(deployment.readValues("output", 0)).containsExactly("replayed=true", "replayed=true");
    }

    private void processAcrossRestartAndUpgrade(Application application) {
        var unusedHold = deployment.operator.append(new ControlRecord.LevelHold());
        deployment.settle();
        deployment.sendToAll("input", "a", 0);
        deployment.deploy(application, 0);
        deployment.sendToAll("other", "", Duration.ofHours(2).toMillis());
        deployment.settle();

        deployment.deploy(application, 0);
        deployment.sendToAll("input", "a", 1);
        deployment.settle();
        assertThat(deployment.getWorker(0).getStatus().report().copies())
                .extracting(copy -> copy.stall() == null ? null : copy.stall().cause())
                .containsOnly(Stall.Cause.UPGRADE_PENDING);
        var unusedRelease = deployment.operator.appendTombstone(new ControlRecord.LevelHold());
        deployment.settle();
    }
}
