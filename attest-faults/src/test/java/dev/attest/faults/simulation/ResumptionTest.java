package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.Route;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** All workers are killed and restarted together. */
class ResumptionTest extends LoadedFleetTestBase {
    private static final int WORKER_COUNT = 3;

    @Test
    void tasksResumeWithoutACoordinator() {
        startWorkers(WORKER_COUNT, 1, TASK_COUNT, 20_000);
        List<Integer> ownedPartitions = listPartitions(PhaseName.RUNNING);
        Route heartbeatFetch =
                new Route(Route.Kind.FETCH, environment.getTopics().getHeartbeat());

        restartAll(heartbeatFetch::equals);
        runFor(3_000);

        assertThat(countCopies(PhaseName.RUNNING)).isEqualTo(TASK_COUNT);
        assertThat(listPartitions(PhaseName.RUNNING)).isEqualTo(ownedPartitions);
    }

    @Test
    void tasksThatTheCoordinatorHasLeftWithoutAnOwnerResumeWithoutIt() {
        startWorkers(1, 1, TASK_COUNT, 20_000);
        Machine machine = fleet.machines().get(0);
        Route heartbeatFetch =
                new Route(Route.Kind.FETCH, environment.getTopics().getHeartbeat());
        machine.setEnabled(false);
        machine.setOnNextStart(process -> process.getConnection().setRoutesDown(heartbeatFetch::equals));
        getFirstProcess().requestStop();
        assertThat(scheduler.runUntil(() -> fleet.listProcesses().isEmpty(), 90_000))
                .isTrue();

        machine.setEnabled(true);
        runFor(5_000);

        assertThat(countCopies(PhaseName.RUNNING)).isEqualTo(TASK_COUNT);
    }

    @Test
    void standbysAndThePeerPortWaitForTheOwnersOfTheirWorker() {
        startWorkers(WORKER_COUNT, 1, TASK_COUNT, 20_000);
        List<Integer> standbyPartitions = listPartitions(PhaseName.STANDBY);
        Route blockedFetch =
                createChangelogFetch(listPartitions(PhaseName.RUNNING).get(0));
        long unblockedMs = scheduler.getMonotonicMs() + 6_000;

        restartAll(route -> route.equals(blockedFetch) && scheduler.getMonotonicMs() < unblockedMs);
        runFor(5_000);
        assertThat(listPartitions(PhaseName.RESTORING)).isEqualTo(standbyPartitions);
        assertThat(hasEndpoint()).isFalse();

        runFor(5_000);
        assertThat(getFirstProcess().getStatus().isResuming()).isFalse();
        assertThat(listPartitions(PhaseName.STANDBY)).isEqualTo(standbyPartitions);
        assertThat(hasEndpoint()).isTrue();
    }

    @Test
    void taskThatCannotResumeDelaysTheStandbysOnlyUntilATimeout() {
        startWorkers(WORKER_COUNT, 1, TASK_COUNT, 20_000);
        List<Integer> standbyPartitions = listPartitions(PhaseName.STANDBY);

        restartAll(createChangelogFetch(listPartitions(PhaseName.RUNNING).get(0))::equals);
        runFor(20_000);

        assertThat(getFirstProcess().getStatus().isResuming()).isFalse();
        assertThat(listPartitions(PhaseName.STANDBY)).containsAll(standbyPartitions);
    }

    @Test
    void timeoutRestartsWhenAnotherTaskRuns() {
        startWorkers(1, 1, TASK_COUNT, 20_000);
        long startMs = scheduler.getMonotonicMs();
        Machine machine = fleet.machines().get(0);
        // Task 0 can run after 8 s, and task 1 after 18 s.
        machine.setOnNextStart(process -> process.getConnection()
                .setRoutesDown(route -> IntStream.range(0, 2)
                        .anyMatch(partition -> route.equals(createChangelogFetch(partition))
                                && scheduler.getMonotonicMs() < startMs + 8_000 + 10_000L * partition)));
        machine.setEnabled(false);
        fleet.crashAll(false);
        machine.setEnabled(true);

        runFor(17_500);
        assertThat(getFirstProcess().getStatus().isResuming()).isTrue();

        runFor(5_000);
        assertThat(getFirstProcess().getStatus().isResuming()).isFalse();
    }

    private Route createChangelogFetch(int partition) {
        return new Route(
                Route.Kind.FETCH, new TopicPartition(environment.getTopics().getChangelog(), partition));
    }

    private void restartAll(Predicate<Route> isRouteDown) {
        List<Machine> machines = fleet.machines().subList(0, WORKER_COUNT);
        for (Machine machine : machines) {
            machine.setEnabled(false);
            machine.setOnNextStart(process -> process.getConnection().setRoutesDown(isRouteDown));
        }
        fleet.crashAll(false);
        machines.forEach(machine -> machine.setEnabled(true));
    }

    private boolean hasEndpoint() {
        return environment.getPartition(environment.getTopics().getControl().topic(), 0).readCommitted(0).stream()
                .filter(record -> record.value() != null)
                .anyMatch(record -> ControlCodec.decodeValue(record.value()) instanceof ControlRecord.Endpoint endpoint
                        && endpoint.worker()
                                .equals(getFirstProcess().getStatus().id()));
    }

    /** Returns the partitions of the first worker's copies in {@code phase}. */
    private List<Integer> listPartitions(PhaseName phase) {
        return getFirstProcess().getStatus().report().copies().stream()
                .filter(copy -> copy.phase() == phase)
                .map(CopyReport::partition)
                .toList();
    }

    private WorkerProcess getFirstProcess() {
        return fleet.machines().get(0).getProcess();
    }
}
