package dev.attest.bench.copy;

import dev.attest.bench.copy.CopyProbe.State;
import dev.attest.bench.peer.streams.LagFile;
import dev.attest.bench.report.Report;
import dev.attest.bench.system.Assignment;
import dev.attest.bench.system.AssignmentReader;
import dev.attest.bench.system.WorkerSpec;
import dev.attest.bench.testbed.Cores;
import dev.attest.bench.testbed.Deployment;
import dev.attest.bench.testbed.Host;
import dev.attest.bench.testbed.ResultCheck;
import dev.attest.harness.check.WaitRecorder;
import dev.attest.harness.load.LoadGenerator;
import java.time.Duration;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Adds and removes workers of a deployment under steady load. Each has one core, and every result is checked. */
final class CopyRun implements AutoCloseable {
    private static final String NEW_WORKER = "new worker";
    private static final String LOST_WORKER = "lost worker";
    private static final Duration TIMEOUT = Duration.ofHours(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    /** Precedes each measurement. Its second half gives the p99 without copying. */
    private static final Duration WARM_UP = Duration.ofSeconds(12);

    private final Deployment deployment;
    private final ResultCheck check;
    private final Cores cores;
    private final Report report;
    private final WaitRecorder waits;
    private final LoadGenerator load;
    private final CopyProbe probe;
    private int workerCount;

    CopyRun(Deployment deployment, ResultCheck check, Cores cores, int rate, Report report) {
        this.deployment = deployment;
        this.check = check;
        this.cores = cores;
        this.report = report;
        deleteState(1);
        deleteState(2);
        addWorker();
        waitUntilBalanced();
        deployment.waitForResults(check);
        waits = check.startRecordingWaits();
        probe = CopyProbe.open(deployment);
        load = deployment.getInput().startLoad(rate);
        Host.sleep(WARM_UP);
    }

    /** With one standby per task, the second worker needs a copy of every task. */
    void measureNewWorker() {
        double idleP99Ms = measureIdleP99();
        long startMs = System.currentTimeMillis();
        addWorker();
        waitUntil(() -> probe.readState(1) == State.CAUGHT_UP);
        double cpuSeconds = Host.getCpuSeconds(deployment.getWorker(1));
        double seconds = reportCopy(NEW_WORKER, startMs, idleP99Ms);
        addValue(NEW_WORKER, "CPU time of the new worker, s", cpuSeconds);
        addValue(NEW_WORKER, "million IDs/s, JVM start included", getIdCount() / seconds / 1e6);
        removeLaterWorkers();
    }

    /** The second worker receives copies while it runs tasks. It starts anew, because it would have kept earlier copies. */
    void measureLostWorker() {
        removeLaterWorkers();
        addWorker();
        addWorker();
        waitUntilBalanced();
        double idleP99Ms = measureIdleP99();
        deployment.getWorker(--workerCount).kill();
        waitUntil(() -> probe.readState(0) == State.RESTORING || probe.readState(1) == State.RESTORING);
        long startMs = System.currentTimeMillis();
        waitUntil(() -> probe.readState(0) == State.CAUGHT_UP && probe.readState(1) == State.CAUGHT_UP);
        reportCopy(LOST_WORKER, startMs, idleP99Ms);
        deleteState(workerCount);
    }

    /** Checks the last results, stops the workers, and times a plain copy of the first one's files. */
    void finish() {
        load.stop();
        deployment.waitForResults(check);
        removeLaterWorkers();
        deployment.stopWorkers();
        addValue("state", "million results correct", check.checkAllInputs().getCorrectCount() / 1e6);
        check.checkAndDeleteResults();
        addValue("state", "million IDs", getIdCount() / 1e6);
        addValue("state", "GB on a worker's disk", Host.getDirectoryBytes(deployment.getStateDirectory(0)) / 1e9);
        long startNanos = System.nanoTime();
        Host.copyDirectory(deployment.getStateDirectory(0), deployment.getStateDirectory(1), cores.select(1, 1));
        addValue("state", "local cp and sync, s", (System.nanoTime() - startNanos) / 1e9);
        deleteState(1);
    }

    private double measureIdleP99() {
        Host.sleep(WARM_UP);
        long endMs = System.currentTimeMillis();
        return computeP99(endMs - WARM_UP.toMillis() / 2, endMs);
    }

    private double computeP99(long startMs, long endMs) {
        deployment.waitForResults(check);
        return (double) waits.summarize(startMs, endMs).p99Ms();
    }

    /** Reports a copy that has just ended, and returns its duration in seconds. */
    private double reportCopy(String scenario, long startMs, double idleP99Ms) {
        long endMs = System.currentTimeMillis();
        double seconds = (endMs - startMs) / 1e3;
        addValue(scenario, "until all copies have caught up, s", seconds);
        addValue(scenario, "p99 before, ms", idleP99Ms);
        addValue(scenario, "p99 meanwhile, as a multiple", computeP99(startMs, endMs) / idleP99Ms);
        return seconds;
    }

    private double getIdCount() {
        return (double) deployment.getInput().getLiveIdCount() + deployment.getImportedIdCount();
    }

    private void addWorker() {
        deployment.startWorker(workerCount, cores.select(workerCount, 1), 1, 1, WorkerSpec.Traffic.STEADY);
        workerCount++;
    }

    private void removeLaterWorkers() {
        while (workerCount > 1) {
            deployment.getWorker(--workerCount).stop();
            deleteState(workerCount);
            waitUntil(() -> probe.readState(workerCount) == State.WAITING);
        }
    }

    private void deleteState(int workerIndex) {
        Host.deleteDirectory(deployment.getStateDirectory(workerIndex));
        new LagFile(deployment.getStateDirectory(workerIndex)).deleteFile();
    }

    private void waitUntilBalanced() {
        try (AssignmentReader reader = deployment.openAssignmentReader()) {
            waitUntil(() -> {
                Host.sleep(POLL_INTERVAL.multipliedBy(20));
                Assignment assignment = reader.readAssignment();
                return assignment.owners().size() == deployment.getJob().partitionCount()
                        && Set.copyOf(assignment.owners().values()).size() == workerCount
                        && (workerCount == 1 || !assignment.isRestoring());
            });
        }
    }

    private void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            for (int index = 0; index < workerCount; index++) {
                deployment.getWorker(index).requireAlive();
            }
            if (System.nanoTime() > deadlineNanos) {
                throw new IllegalStateException("the workers have not settled within " + TIMEOUT);
            }
            Host.sleep(POLL_INTERVAL);
        }
    }

    private void addValue(String scenario, String measure, double value) {
        report.addValue(scenario, deployment.getSystem().name(), measure, value);
    }

    @Override
    public void close() {
        load.close();
        probe.close();
    }
}
