package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.recovery.Repin;
import dev.attest.store.FeatureLevel;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** The loss of the control topic below the latest feature level. */
class LevelRestorationTest extends RecoveryTestBase {
    @Override
    FeatureLevel getMaxFeatureLevel() {
        return FeatureLevel.MINIMUM;
    }

    @Test
    void repinOfALostControlTopicHoldsTheLevelAndPinsTheStores() {
        TopicPartition control = environment.getTopics().getControl();
        recreateTopic(control.topic());

        runAction(Repin::replaceIdentity);

        assertThat(environment.cluster().getPartition(control).readCommitted(0).stream()
                        .filter(record -> record.value() != null)
                        .map(record -> ControlCodec.decodeValue(record.value())))
                // A hold of a lower level would refuse a starting worker.
                .containsSubsequence(new ControlRecord.Level(FeatureLevel.MINIMUM), new ControlRecord.LevelHold())
                .anyMatch(record -> record instanceof ControlRecord.Identity identity
                        && identity.stores().containsKey("seen-ids"));
    }
}
