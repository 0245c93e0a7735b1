package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.recovery.Recovery;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** An operator has added a partition to the import topic. */
class GrownImportTopicTest extends PlanTestBase {
    @Test
    void recoveryNamesTheTopicAndContinuesOnceItIsRecreated() {
        environment.cluster().addPartition(getImportTopic());

        createProcess()
                .runCommand(
                        Set.of(), recovery -> assertThat(recovery.printHalts()).isTrue());
        assertThatThrownBy(() -> createProcess().runCommand(Set.of(), Recovery::resumeTasks))
                .hasMessageContaining("input " + getImportTopic() + " has 2 partitions")
                .hasMessageContaining("delete the topic");

        recreateTopic(getImportTopic());
        acceptEveryPlan(Recovery::resumeTasks);
        assertThat(processPayment("later", 1)).hasSize(1);
    }
}
