package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.recovery.Repin;
import dev.attest.recovery.Reseed;
import dev.attest.store.FeatureLevel;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** At feature level 1, commits have neither topic IDs nor attributes. */
class Level1RecoveryTest extends RecoveryTestBase {
    @Override
    FeatureLevel getMaxFeatureLevel() {
        return FeatureLevel.LEVEL_1;
    }

    @Test
    void reseedComparesAPositionOfAnUnknownTopicIdWithTheGroup() {
        recreateTopic(environment.getTopics().getChangelog());
        recreateTopic(environment.getTopics().getControl().topic());
        machine.setEnabled(true);
        stopWorker();
        RecoverProcess process = new RecoverProcess(environment, fleet, history, olderDisk);
        process.setPublishedOffsets(Map.of(
                new TopicPartition(input, 0),
                environment.getPartition(input, 0).getOffsets().end()));

        process.runAction(log -> {
            Reseed.haltOrphanedTasks(log, List.of(), StateDisk.DIRECTORY);
            reseedTask(log);
        });

        assertThatThrownBy(() -> runAction(RecoveryTestBase::resumeTask)).hasMessageContaining("has no commit");
    }

    @Test
    void repinOfALostControlTopicHoldsTheLevelAndPinsTheStores() {
        TopicPartition control = environment.getTopics().getControl();
        recreateTopic(control.topic());

        runAction(Repin::replaceIdentity);

        assertThat(environment.cluster().getPartition(control).readCommitted(0).stream()
                        .filter(record -> record.value() != null)
                        .map(record -> ControlCodec.decodeValue(record.value())))
                .contains(new ControlRecord.LevelHold())
                .anyMatch(record -> record instanceof ControlRecord.Identity identity
                        && identity.stores().containsKey("seen-ids"));
    }
}
