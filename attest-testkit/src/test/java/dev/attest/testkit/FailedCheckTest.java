package dev.attest.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.execution.ApplicationProgram;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two workers of two tasks each, whose periodic check on Kafka starts to fail. */
class FailedCheckTest {
    private static final int TASK_COUNT = 4;
    private static final long SETTLE_TIME_MS = 90_000;
    private static final List<String> FINDINGS = List.of("an unsafe setting");

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster = new SimulatedCluster(scheduler);
    private DriverWorker first;
    private DriverWorker second;

    @BeforeEach
    void startWorkers() {
        Application application = Application.builder()
                .addInput(Fixtures.INPUT, task -> record -> {})
                .build();
        ApplicationProgram program = new ApplicationProgram(application, TestDriver.APPLICATION_ID);
        cluster.createTopics(program.getTopics(), TASK_COUNT, 1 << 20);
        first = new DriverWorker(program, scheduler, scheduler, cluster, new SimulatedDisk(1));
        second = new DriverWorker(program, scheduler, scheduler, cluster, new SimulatedDisk(2));
        scheduler.runFor(SETTLE_TIME_MS);
        assertThat(first.countCopies(PhaseName.RUNNING)).isEqualTo(2);
    }

    @Test
    void tasksLeaveAWorkerThatAloneFailsTheCheck() {
        first.getLog().overrideUnsafeSettings(FINDINGS);
        scheduler.runFor(SETTLE_TIME_MS);
        assertThat(second.countCopies(PhaseName.RUNNING)).isEqualTo(TASK_COUNT);

        first.getLog().overrideUnsafeSettings(List.of());
        scheduler.runFor(SETTLE_TIME_MS);
        assertThat(first.countCopies(PhaseName.RUNNING)).isEqualTo(2);
    }

    @Test
    void tasksStayWhenEveryWorkerFailsTheCheck() {
        cluster.setUnsafeSettings(FINDINGS);
        scheduler.runFor(SETTLE_TIME_MS);
        assertThat(first.countCopies(PhaseName.HALTED)).isEqualTo(2);
        assertThat(second.countCopies(PhaseName.HALTED)).isEqualTo(2);

        cluster.setUnsafeSettings(List.of());
        scheduler.runFor(5_000);
        assertThat(first.countCopies(PhaseName.RUNNING)).isEqualTo(2);
        assertThat(second.countCopies(PhaseName.RUNNING)).isEqualTo(2);
    }
}
