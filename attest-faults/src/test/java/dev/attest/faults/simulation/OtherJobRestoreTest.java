package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.workload.EventTimeWorkload;
import dev.attest.faults.simulation.workload.EventTimeWorkload.Topology;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.plan.AcceptanceRequiredException;
import dev.attest.plan.Loss;
import dev.attest.plan.Plan;
import dev.attest.runtime.SnapshotSettings;
import dev.attest.task.PhaseName;
import java.net.URI;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A job whose results the restore cannot compare with its input loses its changelog and its disk. */
class OtherJobRestoreTest extends LoadedFleetTestBase {
    private Topology topology;

    @Override
    Workload createWorkload(int taskCount) {
        return new EventTimeWorkload(scheduler, topology, taskCount);
    }

    @Override
    void prepareEnvironment() {
        environment.bucket().setSettings(process -> new SnapshotSettings(URI.create("s3://bucket/"), false, 15_000, 0));
    }

    private void loseState(Topology value) {
        topology = value;
        startWorkers(1, 0, 2, 25_000);
        fleet.machines().get(0).setEnabled(false);
        fleet.machines().get(0).replaceDisk(StateDisk.createEmpty(1));
        environment.cluster().createTopic(environment.getTopics().getChangelog(), 2, 1 << 20);
    }

    private void restoreTasks(Set<String> acceptedHashes) {
        new RecoverProcess(environment, fleet, new History(environment.workload(), 2), StateDisk.createEmpty(2))
                .runCommand(
                        acceptedHashes,
                        recovery -> recovery.restoreTasks(environment.bucket().createSource(), StateDisk.DIRECTORY));
    }

    @Test
    void repeatedResultsNeedAnAcceptedPlan() {
        loseState(Topology.MERGED_INPUTS);

        Plan plan = catchThrowableOfType(AcceptanceRequiredException.class, () -> restoreTasks(Set.of()))
                .getPlan();

        assertThat(plan.losses())
                .filteredOn(loss -> loss.kind() == Loss.Kind.REPEATED_RESULTS)
                .extracting(Loss::task)
                .contains(0, 1);

        Plan resume = catchThrowableOfType(
                        AcceptanceRequiredException.class, () -> restoreTasks(Set.of(plan.computeHash())))
                .getPlan();
        restoreTasks(Set.of(plan.computeHash(), resume.computeHash()));
        fleet.machines().get(0).setEnabled(true);
        runFor(30_000);
        assertThat(countCopies(PhaseName.RUNNING)).isEqualTo(2);
    }

    @Test
    void repartitionStageIsRefused() {
        loseState(Topology.TIMED_SOURCE);

        assertThatThrownBy(() -> restoreTasks(Set.of())).hasMessageContaining("the job has a repartition stage");
    }
}
