package dev.attest.faults.simulation;

import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.invariant.ExactlyOnce;
import dev.attest.task.PhaseName;
import dev.attest.worker.WorkerStatus;
import java.util.stream.IntStream;

/** Records cost CPU time and reads, and each of three workers uses a fifth of its core unless a test says otherwise. */
abstract class EvenLoadTestBase extends LoadedFleetTestBase {
    private static final long RECORD_CPU_MICROS = 10_000;
    private static final int RECORD_READ_COUNT = 5;

    InputWaitIsBounded waits;
    long inputIntervalMs = 200;
    int hotRecordCount;
    int acquisitionCount;

    @Override
    void addObservers() {
        History history = new History(environment.workload(), getTaskCount());
        environment.cluster().setListener(new LogObserver(environment, history));
        recorder.addInvariant(new ExactlyOnce(history));
        recorder.addInvariant(new NoStallIsSilent(environment, fleet, history, report -> report));
        recorder.addInvariant(event -> acquisitionCount += event instanceof Event.Verified ? 1 : 0);
        waits = new InputWaitIsBounded(environment, history);
        fleet.machines().forEach(machine -> machine.setOnNextStart(this::prepareProcess));
    }

    int getTaskCount() {
        return TASK_COUNT;
    }

    /** Called before the first process of each machine starts. */
    void prepareProcess(WorkerProcess process) {
        process.getHardware().setRecordCost(RECORD_CPU_MICROS, RECORD_READ_COUNT);
    }

    /** Replaces the skewed bursts with an even load, and runs until the placement has settled. */
    void startLoad(int workerCount, int standbyCount) {
        startWorkers(workerCount, standbyCount, getTaskCount(), 0);
        producer.stop();
        runFor(20_000);
        appendInput();
        runFor(20_000);
        acquisitionCount = 0;
    }

    private void appendInput() {
        producer.appendToAll();
        IntStream.range(0, hotRecordCount).forEach(index -> producer.appendTo(0));
        scheduler.schedule(inputIntervalMs, this::appendInput);
    }

    WorkerProcess getProcess(int index) {
        return fleet.machines().get(index).getProcess();
    }

    WorkerStatus getStatus(int index) {
        return getProcess(index).getStatus();
    }

    long countTasks(int index) {
        return getStatus(index).report().copies().stream()
                .filter(copy -> copy.phase() == PhaseName.RUNNING)
                .count();
    }
}
