package dev.attest.faults.simulation;

import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.faults.simulation.history.Coverage;
import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.runtime.WorkerSettings;
import dev.attest.store.FeatureLevel;
import dev.attest.store.StoreOptions;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Simulated payments workers with the default timeouts, for tests that inject one chosen fault. */
abstract class LoadedFleetTestBase {
    static final int TASK_COUNT = 12;

    final Scheduler scheduler = new Scheduler(1);
    final Recorder recorder = new Recorder(scheduler, new Coverage(), null);
    final List<Event.Wiping> wipes = new ArrayList<>();
    Environment environment;
    Fleet fleet;
    InputProducer producer;

    /** Runs the workers under load for a minute. */
    void startWorkers(int workerCount, int standbyCount) {
        startWorkers(workerCount, standbyCount, TASK_COUNT, 60_000);
    }

    void startWorkers(int workerCount, int standbyCount, int taskCount, long durationMs) {
        WorkerSettings settings = new WorkerSettings(
                Workload.APPLICATION_ID,
                "",
                "",
                1,
                standbyCount,
                100,
                getWriteBufferBytes(),
                200,
                1_000,
                10_000,
                getTruncationDelayMs(),
                30_000,
                getMaxFeatureLevel());
        StoreOptions storeOptions = new StoreOptions(4 << 20, getMemtableBytes(), 5_000, 64 << 20, 1, 0, 4, 512);
        Scenario scenario = new Scenario(
                taskCount,
                workerCount,
                0,
                settings,
                storeOptions,
                1 << 20,
                2,
                5,
                10_000,
                0,
                getMaxJobDelayMs(),
                300,
                30,
                1,
                Long.MAX_VALUE,
                1,
                300,
                List.of(),
                null);
        environment = new Environment(
                scheduler, scenario, new SimulatedCluster(scheduler), createWorkload(taskCount), recorder);
        environment.cluster().createTopics(environment.getTopics(), taskCount, 1 << 20);
        recorder.addInvariant(event -> {
            if (event instanceof Event.Wiping wiping) {
                wipes.add(wiping);
            }
        });
        prepareEnvironment();
        fleet = Fleet.start(environment);
        addObservers();
        producer = new InputProducer(environment);
        producer.start(scenario.maxInputGapMs());
        runFor(durationMs);
    }

    /** Called before the first event. */
    void addObservers() {}

    Workload createWorkload(int taskCount) {
        return new PaymentsWorkload(scheduler, taskCount);
    }

    FeatureLevel getMaxFeatureLevel() {
        return FeatureLevel.LATEST;
    }

    long getTruncationDelayMs() {
        return 3_600_000;
    }

    long getWriteBufferBytes() {
        return 1 << 20;
    }

    long getMemtableBytes() {
        return 20_000;
    }

    long getMaxJobDelayMs() {
        return 0;
    }

    /** Called before the first worker starts. */
    void prepareEnvironment() {}

    long countCopies(PhaseName phase) {
        return IntStream.range(0, TASK_COUNT)
                .mapToLong(partition -> fleet.countCopies(partition, phase))
                .sum();
    }

    String readLastHaltReason() {
        return environment.getPartition(environment.getTopics().getControl().topic(), 0).readCommitted(0).stream()
                .filter(record -> record.value() != null)
                .map(record -> ControlCodec.decodeValue(record.value()))
                .filter(ControlRecord.Halt.class::isInstance)
                .map(record -> ((ControlRecord.Halt) record).reason())
                .reduce("", (first, second) -> second);
    }

    void runFor(long durationMs) {
        long deadlineMs = scheduler.getMonotonicMs() + durationMs;
        while (scheduler.runNextEvent(deadlineMs)) {
            recorder.throwIfViolated();
        }
    }
}
