package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.recovery.Recovery;
import dev.attest.recovery.Repin;
import dev.attest.store.FeatureLevel;
import java.util.Set;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator holds the feature level of a worker that supports the latest one. */
class LostHoldTest extends RecoveryTestBase {
    private static final ControlRecord HOLD = new ControlRecord.LevelHold();

    @Override
    void prepareEnvironment() {
        super.prepareEnvironment();
        environment
                .cluster()
                .append(new ProducerRecord<>(
                        getControlTopic(), 0, ControlCodec.encodeKey(HOLD), ControlCodec.encodeValue(HOLD)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdSurvivesTheLossOfTheControlTopicAndTheChangelog(boolean isRepinnedFirst) {
        recreateTopic(getControlTopic());
        recreateTopic(environment.getTopics().getChangelog());
        if (isRepinnedFirst) {
            runAction(Repin::replaceIdentity);
        }
        machine.setEnabled(true);
        runFor(30_000);
        stopWorker();

        var unused = new RecoverProcess(environment, fleet, history, machine.getDisk())
                .runCommand(Set.of(), recovery -> recovery.recoverDisk(StateDisk.DIRECTORY));
        unused = new RecoverProcess(environment, fleet, history, machine.getDisk())
                .runCommand(Set.of(), Recovery::resumeTasks);

        assertThat(countResultsOfOneMoreInput()).isEqualTo(1);
        assertThat(environment.getPartition(getControlTopic(), 0).readCommitted(0).stream()
                        .filter(record -> record.value() != null)
                        .map(record -> ControlCodec.decodeValue(record.value())))
                .contains(HOLD)
                .doesNotContain(new ControlRecord.Level(FeatureLevel.LATEST));
    }

    private String getControlTopic() {
        return environment.getTopics().getControl().topic();
    }
}
