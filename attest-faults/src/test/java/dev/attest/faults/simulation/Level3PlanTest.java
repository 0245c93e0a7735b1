package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.plan.Loss;
import dev.attest.recovery.Recovery;
import dev.attest.store.FeatureLevel;
import org.junit.jupiter.api.Test;

/** The plans at a feature level without audit checkpoints. */
class Level3PlanTest extends PlanTestBase {
    @Override
    FeatureLevel getMaxFeatureLevel() {
        return FeatureLevel.LEVEL_3;
    }

    @Test
    void moveOfAPositionKeepsTheFindingsOfTheAudit() {
        long inputOffset = environment.getPartition(input, 0).getOffsets().end();
        long outputOffset = output.getOffsets().end();
        processPayment("lost", 1);
        output.truncateTo(outputOffset);
        environment.getPartition(input, 0).truncateTo(inputOffset);

        assertThat(acceptEveryPlan(Recovery::resumeTasks))
                .extracting(Loss::kind)
                .contains(Loss.Kind.MISSING_RESULTS);
    }
}
