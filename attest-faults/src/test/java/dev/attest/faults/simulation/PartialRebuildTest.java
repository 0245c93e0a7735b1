package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.recovery.ChangelogSource;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.store.TaskStore;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A rebuild began at the rebuild start of a commit that the changelog has lost since. */
class PartialRebuildTest extends RecoveryTestBase {
    @Test
    void copyThatBeginsAfterTheRebuildStartIsRebuilt() {
        StateDisk disk = StateDisk.createEmpty(1);
        BlockingScheduling scheduling = new BlockingScheduling(scheduler, () -> runFor(10));
        try (var source = new ChangelogSource(
                        environment.cluster().connect(), Workload.APPLICATION_ID, () -> scheduling);
                var directory =
                        new RecoverProcess(environment, fleet, history, disk).lockDirectory(StateDisk.DIRECTORY);
                TaskStore store = directory.openTask(source.getIdentity(0))) {
            store.apply(Objects.requireNonNull(source.findLastCommit(0)));
            store.requestCheckpoint();
            scheduling.waitUntil("a checkpoint", () -> {
                store.runMaintenance(scheduling.getNowMs());
                return store.getDurableCommit() != null;
            });
            assertThat(store.isComplete()).isFalse();
        }
        machine.replaceDisk(disk);

        assertThat(countResultsOfOneMoreInput()).isOne();
    }
}
