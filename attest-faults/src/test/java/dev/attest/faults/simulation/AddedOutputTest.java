package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The audit checkpoints of a job's former version have no anchor in a shared output that the next version adds. */
class AddedOutputTest {
    private static final int TASK_COUNT = 2;
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("output", Serdes.String(), Serdes.String());
    private static final Topic<String, String> COPIES = Topic.of("copies", Serdes.String(), Serdes.String());

    private ChangingJobRun run;

    private static Application createVersion1() {
        return Application.builder()
                .addOutput(OUTPUT)
                .addInput(INPUT, Processors.forward(OUTPUT))
                .build();
    }

    private static Application createVersion2() {
        return Application.builder()
                .addOutput(OUTPUT)
                .addOutput(COPIES)
                .addInput(INPUT, Processors.forward(COPIES))
                .build();
    }

    @BeforeEach
    void startVersion1() {
        run = new ChangingJobRun(
                1,
                createVersion1(),
                scenario -> scenario.workerCount() == 2
                        && scenario.taskCount() == TASK_COUNT
                        && scenario.settings().truncationDelayMs() <= 10_000);
        run.startWorkers();
        runLoad(30);
    }

    private void runLoad(int durationSeconds) {
        for (int round = 0; round < 5 * durationSeconds; round++) {
            for (int task = 0; task < TASK_COUNT; task++) {
                run.sendRecord("input", task, Workload.START_TIME_MS, "key-" + round, "");
            }
            run.runFor(200);
        }
    }

    private List<SimulatedPartition> listChangelogs() {
        return IntStream.range(0, TASK_COUNT)
                .mapToObj(task ->
                        run.environment.getPartition(run.environment.getTopics().getChangelog(), task))
                .toList();
    }

    @Test
    void canaryTruncatesItsChangelog() {
        run.setApplication(createVersion2());
        run.getFleet().machines().get(0).crash(false);
        runLoad(60);
        List<Long> ends = listChangelogs().stream()
                .map(changelog -> changelog.getOffsets().end())
                .toList();

        runLoad(60);

        assertThat(run.getEndOffset("copies", 0)).as("the canary's results").isPositive();
        for (int task = 0; task < TASK_COUNT; task++) {
            assertThat(listChangelogs().get(task).getOffsets().start())
                    .as("the log start of task " + task)
                    .isGreaterThan(ends.get(task));
        }
    }

    @Test
    void outputThatIsAddedAgainAfterARollbackHaltsNoTask() {
        for (Application version : List.of(createVersion2(), createVersion1())) {
            run.setApplication(version);
            run.getFleet().crashAll(false);
            runLoad(30);
        }
        run.runFor(10_000);

        run.setApplication(createVersion2());
        run.getFleet().crashAll(false);
        listChangelogs().forEach(SimulatedPartition::electLeader);
        runLoad(30);

        assertThat(IntStream.range(0, TASK_COUNT)
                        .map(task -> (int) run.getFleet().countCopies(task, PhaseName.RUNNING)))
                .as("running copies on an intact log")
                .containsOnly(1);
    }

    /** Task 0 keeps the version with the output, and its checkpoint precedes results of task 1, which is then rolled back. */
    @Test
    void resultsOfARolledBackTaskHaltNoOtherTask() {
        run.setApplication(createVersion2());
        run.getFleet().crashAll(false);
        runLoad(30);
        Machine rolledBack = run.getFleet().machines().stream()
                .filter(machine -> machine.getProcess().getStatus().report().copies().stream()
                        .anyMatch(copy -> copy.partition() == 1 && copy.phase() == PhaseName.RUNNING))
                .findFirst()
                .orElseThrow();
        ControlWriter writer = new ControlWriter(
                run.environment.cluster().connect(), run.environment.getTopics().getControl());
        ControlRecord.Halt halt = new ControlRecord.Halt(0, "a worker's finding");
        var unused = writer.append(halt);
        runLoad(10);
        run.setApplication(createVersion1());
        rolledBack.crash(false);
        runLoad(60);

        listChangelogs().get(0).electLeader();
        var unusedTombstone = writer.appendTombstone(halt);
        runLoad(30);

        assertThat(run.getFleet().countCopies(0, PhaseName.RUNNING)).isOne();
    }

    /** The control topic lists a task's last four sessions, so it no longer has those of task 1 from before the rollback. */
    @Test
    void resultsOfARolledBackTasksUnlistedSessionHaltNoOtherTask() {
        run.setApplication(createVersion2());
        run.getFleet().crashAll(false);
        runLoad(30);
        ControlWriter writer = new ControlWriter(
                run.environment.cluster().connect(), run.environment.getTopics().getControl());
        ControlRecord.Halt halt = new ControlRecord.Halt(0, "a worker's finding");
        var unused = writer.append(halt);
        runLoad(10);
        run.setApplication(createVersion1());
        for (int restart = 0; restart < 5; restart++) {
            restartWorkers();
        }
        run.setApplication(createVersion2());
        restartWorkers();

        listChangelogs().get(0).electLeader();
        var unusedTombstone = writer.appendTombstone(halt);
        runLoad(30);

        assertThat(run.environment.readHalts()).isEmpty();
        assertThat(run.getFleet().countCopies(0, PhaseName.RUNNING)).isOne();
    }

    private void restartWorkers() {
        run.getFleet().crashAll(false);
        run.waitUntil("task 1 runs", () -> run.getFleet().countCopies(1, PhaseName.RUNNING) == 1);
        runLoad(5);
    }

    /** No disk and no group offset shows the commits of the second deployment, whose results are only in the added output. */
    @Test
    void lostCommitsInAnOutputThatIsAddedAgainHaltTheTask() {
        for (Application version : List.of(createVersion2(), createVersion1())) {
            run.setApplication(version);
            run.getFleet().crashAll(false);
            runLoad(30);
        }
        run.runFor(10_000);
        SimulatedPartition changelog = listChangelogs().get(0);
        long changelogEnd = changelog.getOffsets().end();
        long resultEnd = run.getEndOffset("copies", 0) + run.getEndOffset("copies", 1);
        run.setApplication(createVersion2());
        run.getFleet().crashAll(false);
        while (run.getEndOffset("copies", 0) + run.getEndOffset("copies", 1) < resultEnd + 20) {
            runLoad(1);
        }

        run.getFleet().machines().forEach(machine -> machine.setEnabled(false));
        run.getFleet().crashAll(false);
        run.runFor(1_000);
        changelog.truncateTo(changelogEnd);
        run.environment.cluster().getGroupOffsets().clear();
        run.getFleet().machines().forEach(machine -> {
            machine.replaceDisk(StateDisk.createEmpty(1));
            machine.setEnabled(true);
        });
        run.runFor(60_000);

        assertThat(run.getFleet().countCopies(0, PhaseName.RUNNING)).isZero();
        assertThat(run.getFleet().countCopies(0, PhaseName.HALTED)).isPositive();
    }
}
