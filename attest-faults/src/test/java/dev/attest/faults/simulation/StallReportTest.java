package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.invariant.ExactlyOnce;
import dev.attest.runtime.Stall;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.Route;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Each fault that blocks a task is reported with its own cause. */
class StallReportTest extends LoadedFleetTestBase {
    private UnaryOperator<CopyReport> reportFilter = UnaryOperator.identity();

    @Override
    void addObservers() {
        History history = new History(environment.workload(), TASK_COUNT);
        environment.cluster().setListener(new LogObserver(environment, history));
        recorder.addInvariant(new ExactlyOnce(history));
        recorder.addInvariant(new NoStallIsSilent(environment, fleet, history, reportFilter));
    }

    @Test
    void cutFromOneInputPartitionIsReportedForThatTaskUntilItEnds() {
        startWorkers(1, 0);
        cutInputRoute();

        assertThat(listCauses(0)).containsExactly(Stall.Cause.INPUT_UNREACHABLE);
        assertThat(listCauses(1)).isEmpty();

        fleet.listProcesses().get(0).getConnection().setRoutesDown(route -> false);
        runFor(NoStallIsSilent.TIMEOUT_MS);
        assertThat(listCauses(0)).isEmpty();
    }

    @Test
    void invariantFailsIfTheStallIsNotReported() {
        reportFilter = report -> report.withStall(null);
        startWorkers(1, 0);

        assertThatThrownBy(this::cutInputRoute).hasMessageContaining("NoStallIsSilent");
    }

    @Test
    void ownerAndStandbyMeasureTheLagBehindAnOpenTransaction() {
        startWorkers(2, 1);
        environment.cluster().setTransactionTimeoutMs(600_000);
        environment.cluster().beginTransaction().append(new ProducerRecord<>("payments", 0, null, new byte[1]));
        producer.appendToAll();
        runFor(8_000);

        assertThat(listCauses(0)).containsExactly(Stall.Cause.OPEN_INPUT_TRANSACTION);
        assertThat(fleet.listCopies(0)).hasSize(2).allMatch(copy -> copy.inputLag() >= 2);
    }

    @Test
    void stallOutlastsTheFailedCommitAndTheAcquisitionsThatFollowIt() {
        startWorkers(1, 0);
        environment.getPartition(environment.getTopics().getChangelog(), 0).beginOutage();
        producer.appendToAll();
        runFor(20_000);

        assertThat(listCauses(0)).singleElement().isIn(Stall.Cause.FENCE_PENDING, Stall.Cause.SUSPENDED);
        assertThat(fleet.listCopies(0).get(0).stall().durationMs()).isGreaterThan(18_000);
    }

    @Test
    void stallKeepsItsAgeWhenTheTaskMovesAndMovesBack() {
        startWorkers(2, 1, 1, 20_000);
        WorkerProcess first = fleet.listProcesses().stream()
                .filter(process -> process.getStatus().report().copies().get(0).phase() == PhaseName.RUNNING)
                .findFirst()
                .orElseThrow();
        WorkerProcess second =
                fleet.listProcesses().get(1 - fleet.listProcesses().indexOf(first));
        // No transaction can commit, and no session can be fenced.
        fleet.listProcesses()
                .forEach(process -> process.getConnection()
                        .setRoutesDown(route -> route.kind() == Route.Kind.TRANSACTION_COORDINATOR));
        producer.appendToAll();
        runFor(20_000);

        Runnable resumeFirst = first.pause();
        runFor(3_000);
        assertThat(getStallAgeMs(second)).isGreaterThan(17_000);

        resumeFirst.run();
        runFor(5_000);
        second.pause();
        runFor(5_000);
        assertThat(getStallAgeMs(first)).isGreaterThan(27_000);
    }

    private static long getStallAgeMs(WorkerProcess process) {
        Stall stall = process.getStatus().report().copies().get(0).stall();
        return stall == null ? 0 : stall.durationMs();
    }

    @Test
    void controlThreadReportsATaskThreadThatHangs() {
        startWorkers(1, 0);
        List<SimulatedThread> threads = fleet.listProcesses().get(0).getThreads();
        threads.get(threads.size() - 1).pause();
        producer.appendToAll();
        runFor(5_000);

        assertThat(listCauses(0)).containsExactly(Stall.Cause.PROCESSOR_HANGING);
        assertThat(fleet.listCopies(0)).allMatch(copy -> copy.inputLag() > 0);
    }

    @Test
    void unansweredWriteOfResultsIsAPendingCommit() {
        startWorkers(1, 0);
        environment.getPartition(environment.getTopics().outputs().get(0), 0).beginOutage();
        producer.appendToAll();
        runFor(2_500);
        assertThat(listCauses(0)).containsExactly(Stall.Cause.COMMIT_PENDING);
    }

    @Test
    void storeWhoseFlushesHangReportsItsDisk() {
        startWorkers(1, 0);
        fleet.listProcesses().get(0).getThreads().get(0).pause();
        for (int index = 0; index < 3_000; index++) {
            producer.appendToAll();
            runFor(1);
        }
        runFor(5_000);
        assertThat(listCauses(0)).containsExactly(Stall.Cause.DISK);
    }

    @Test
    void cutDuringARebuildIsReportedAsAnUnreachableChangelog() {
        startWorkers(1, 0);
        fleet.machines().get(0).replaceDisk(StateDisk.createEmpty(1));
        assertThat(scheduler.runUntil(() -> !fleet.listProcesses().isEmpty(), 60_000))
                .isTrue();
        var connection = fleet.listProcesses().get(0).getConnection();
        var fetch = new Route(
                Route.Kind.FETCH, new TopicPartition(environment.getTopics().getChangelog(), 0));
        connection.setRoutesDown(fetch::equals);
        assertThat(scheduler.runUntil(() -> listCauses(0).contains(Stall.Cause.RESTORING), 60_000))
                .isTrue();
        runFor(4_000);
        assertThat(listCauses(0)).containsExactly(Stall.Cause.CHANGELOG_UNREACHABLE);
    }

    @Test
    void everyCopyReportsItsHaltWhileTheControlTopicIsUnreadable() {
        startWorkers(2, 1);
        environment.cluster().createTopic(environment.getTopics().getControl().topic(), 1, 1 << 20);
        runFor(NoStallIsSilent.TIMEOUT_MS);

        assertThat(listCauses(0)).containsExactly(Stall.Cause.HALTED, Stall.Cause.HALTED);
    }

    @Test
    void unconfirmedReleaseIsReportedByAWorkerThatCannotReadLaterPlacements() {
        startWorkers(2, 1);
        WorkerProcess survivor = fleet.listProcesses().get(1);
        TopicPartition control = environment.getTopics().getControl();
        fleet.machines().get(0).replaceDisk(StateDisk.createEmpty(1));
        // The first release starts when a task moves to the restarted worker.
        recorder.addInvariant(event -> {
            if (event instanceof Event.Transitioned transition && transition.to() == PhaseName.SUSPENDED) {
                survivor.getConnection().setRoutesDown(route -> route.target().equals(control));
            }
        });
        assertThat(scheduler.runUntil(() -> countCopies(PhaseName.SUSPENDED) > 0, 120_000))
                .isTrue();

        runFor(4_000);

        assertThat(survivor.getStatus().report().copies())
                .filteredOn(copy -> copy.phase() == PhaseName.SUSPENDED)
                .isNotEmpty()
                .allMatch(copy -> copy.stall() != null && copy.stall().cause() == Stall.Cause.SUSPENDED);
    }

    @Test
    void idleTasksReportNeitherAStallNorALag() {
        startWorkers(2, 1);
        producer.stop();
        runFor(30_000);

        assertThat(fleet.listStatuses())
                .flatMap(status -> status.report().copies())
                .hasSize(2 * TASK_COUNT)
                .allMatch(copy -> copy.stall() == null && copy.inputLag() == 0);
    }

    private void cutInputRoute() {
        fleet.listProcesses()
                .get(0)
                .getConnection()
                .setRoutesDown(route -> route.target().equals(new TopicPartition("payments", 0)));
        producer.appendToAll();
        runFor(2 * NoStallIsSilent.TIMEOUT_MS);
    }

    private List<Stall.Cause> listCauses(int partition) {
        return fleet.listCopies(partition).stream()
                .map(CopyReport::stall)
                .filter(Objects::nonNull)
                .map(Stall::cause)
                .toList();
    }
}
