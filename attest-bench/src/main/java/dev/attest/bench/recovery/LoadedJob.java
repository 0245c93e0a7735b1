package dev.attest.bench.recovery;

import dev.attest.bench.system.Assignment;
import dev.attest.bench.system.WorkerSpec;
import dev.attest.bench.testbed.Cores;
import dev.attest.bench.testbed.Deployment;
import dev.attest.bench.testbed.Host;
import dev.attest.bench.testbed.ResultCheck;
import dev.attest.harness.check.WaitRecorder;
import dev.attest.harness.load.LoadGenerator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A deployment under steady load, with every result checked and every wait recorded. */
final class LoadedJob implements AutoCloseable {
    private static final long PROMPT_MS = 700;
    private static final int PROMPT_CHECK_COUNT = 3;
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(300);
    private static final Duration SETTLE_TIMEOUT = Duration.ofMinutes(10);

    final Deployment deployment;
    final WaitRecorder waits;

    private final Layout layout;
    private final Cores cores;
    private final int coresPerWorker;
    private final ResultCheck check;
    private final LoadGenerator load;

    /** Starts the workers and the load. {@code check} must have seen a result for every input so far. */
    LoadedJob(
            Deployment deployment,
            ResultCheck check,
            Layout layout,
            Cores cores,
            int coresPerWorker,
            int ratePerWorker) {
        this.deployment = deployment;
        this.check = check;
        this.layout = layout;
        this.cores = cores;
        this.coresPerWorker = coresPerWorker;
        IntStream.range(0, layout.workerCount).forEach(this::startWorker);
        waits = check.startRecordingWaits();
        load = deployment.getInput().startLoad((double) ratePerWorker * layout.workerCount);
    }

    void startWorker(int index) {
        deployment.startWorker(index, getCores(index), 1, layout.standbyCount, WorkerSpec.Traffic.STEADY);
    }

    Cores getCores(int workerIndex) {
        return cores.select(workerIndex * coresPerWorker, coresPerWorker);
    }

    /** Waits until results have been prompt for several checks in a row, and returns the time of the first of them. */
    long waitUntilCaughtUp() {
        long deadlineMs = System.currentTimeMillis() + SETTLE_TIMEOUT.toMillis();
        List<Long> promptTimes = new ArrayList<>();
        while (promptTimes.size() < PROMPT_CHECK_COUNT) {
            Host.sleep(CHECK_INTERVAL);
            long startMs = System.currentTimeMillis();
            requireBefore(deadlineMs, "catch up with the input");
            deployment.waitForResults(check);
            promptTimes.add(startMs);
            if (System.currentTimeMillis() - startMs > PROMPT_MS) {
                promptTimes.clear();
            }
        }
        return promptTimes.get(0);
    }

    /** Waits until all tasks run, on exactly {@code workerCount} workers, and none has moved while catching up. */
    Assignment waitUntilSettled(int workerCount) {
        long deadlineMs = System.currentTimeMillis() + SETTLE_TIMEOUT.toMillis();
        Map<Integer, String> previousOwners = Map.of();
        while (true) {
            waitUntilCaughtUp();
            Assignment assignment = deployment.readAssignment();
            Map<Integer, String> owners = assignment.owners();
            boolean isSpread = owners.size() == deployment.getOutput().partitionCount()
                    && new HashSet<>(owners.values()).size() == workerCount;
            if (layout.workerCount == 1 || (isSpread && owners.equals(previousOwners))) {
                return assignment;
            }
            requireBefore(deadlineMs, "spread its tasks over " + workerCount + " workers: " + owners);
            previousOwners = owners;
        }
    }

    /** Stops the load, checks the last results and stops the workers. */
    void finish() throws IOException {
        load.stop();
        deployment.waitForResults(check);
        deployment.stopWorkers();
        check.checkAndDeleteResults();
    }

    @Override
    public void close() {
        load.close();
    }

    private void requireBefore(long deadlineMs, String goal) {
        if (System.currentTimeMillis() > deadlineMs) {
            throw new IllegalStateException(
                    "in " + SETTLE_TIMEOUT + ", " + deployment.getSystem().name() + " did not " + goal);
        }
    }
}
