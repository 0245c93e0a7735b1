package dev.attest.bench.recovery;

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
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A deployment under steady load, with every result checked and every wait recorded. */
final class LoadedJob implements AutoCloseable {
    /** Covers two probing rebalances of Kafka Streams. */
    static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(150);

    static final Duration REBUILD_TIMEOUT = Duration.ofMinutes(15);

    private static final long PROMPT_MS = 700;
    /** The limit for a prompt result grows by this share of the time waited, for a system with long steady waits. */
    private static final double PROMPT_GROWTH = 0.05;

    /** A result needs a fetch and up to two transactions. */
    private static final long PROMPT_RESPONSE_COUNT = 12;

    private static final int PROMPT_CHECK_COUNT = 3;
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
    /** Longer than the age of an assignment, so that a move which is under way is seen. */
    private static final long STABLE_MS = 2_500;

    final Deployment deployment;
    final WaitRecorder waits;
    final TimeBudget budget;
    final int workerCount;

    private final Layout layout;
    private final Cores cores;
    private final RecoveryOptions options;
    private final ResultCheck check;
    private final AssignmentReader assignments;
    private final Map<Integer, String> lastOwners = new HashMap<>();
    private @Nullable LoadGenerator load;
    private int settleTimeoutCount;
    private int moveCount;
    private int rate;
    private int startedWorkerCount;

    /** Starts the workers, and returns once they have processed all earlier input. */
    LoadedJob(
            Deployment deployment,
            ResultCheck check,
            Layout layout,
            Cores cores,
            RecoveryOptions options,
            TimeBudget budget) {
        this.deployment = deployment;
        this.check = check;
        this.layout = layout;
        this.cores = cores;
        this.options = options;
        this.budget = budget;
        workerCount = layout.getWorkerCount(options);
        IntStream.range(0, workerCount).forEach(this::startWorker);
        assignments = deployment.openAssignmentReader();
        deployment.waitForResults(check);
        waits = check.startRecordingWaits();
    }

    /** Replaces the load. */
    void setRate(int ratePerWorker) {
        stopLoad();
        rate = ratePerWorker;
        load = deployment.getInput().startLoad((double) ratePerWorker * workerCount);
    }

    /** Returns the events/s per worker. */
    int getRate() {
        return rate;
    }

    /** Returns how many lines of the workers' logs contain {@code text}. */
    long countLogLines(String text) {
        return IntStream.range(0, startedWorkerCount)
                .mapToLong(index -> deployment
                        .getWorker(index)
                        .readLog()
                        .lines()
                        .filter(line -> line.contains(text))
                        .count())
                .sum();
    }

    void startWorker(int index) {
        startedWorkerCount = Math.max(startedWorkerCount, index + 1);
        deployment.startWorker(
                index, getCores(index), options.threadCount, layout.standbyCount, WorkerSpec.Traffic.STEADY);
    }

    /** Replaces all workers with new processes, whatever a failed injection has left. */
    void restartWorkers() {
        deployment.killWorkers();
        IntStream.range(0, workerCount).forEach(this::startWorker);
    }

    Cores getCores(int workerIndex) {
        return cores.select(workerIndex * options.coresPerWorker, options.coresPerWorker);
    }

    Assignment readAssignment() {
        Assignment assignment = assignments.readAssignment();
        assignment.owners().forEach((partition, owner) -> {
            String previous = lastOwners.put(partition, owner);
            moveCount += previous == null || previous.equals(owner) ? 0 : 1;
        });
        return assignment;
    }

    /** Returns how often {@link #readAssignment} has seen a task run on another worker than before. */
    int getMoveCount() {
        return moveCount;
    }

    /** Returns how often the job has not settled in time, so that the benchmark went on without that. */
    int getSettleTimeoutCount() {
        return settleTimeoutCount;
    }

    /** Waits until results have been prompt for several checks in a row. */
    void waitUntilCaughtUp() {
        waitUntilPrompt(0, SETTLE_TIMEOUT, System.currentTimeMillis());
    }

    /**
     * Waits until results are prompt, and all tasks run on exactly {@code liveWorkerCount} workers, have their standbys and
     * stay where they are. Also returns after {@code timeout}, and throws if a worker has exited or the run is out of time.
     */
    Assignment waitUntilSettled(int liveWorkerCount, Duration timeout) {
        long startMs = System.currentTimeMillis();
        if (workerCount == 1) {
            waitUntilPrompt(1, timeout, startMs);
            return Assignment.UNKNOWN;
        }
        Assignment previous = readAssignment();
        long changedMs = startMs;
        while (waitUntilPrompt(liveWorkerCount, timeout, startMs)) {
            if (budget.isExhausted()) {
                throw new TimeBudget.ExhaustedException();
            }
            Assignment current = readAssignment();
            if (!current.equals(previous)) {
                changedMs = System.currentTimeMillis();
            }
            previous = current;
            if (current.owners().size() == deployment.getOutput().partitionCount()
                    && new HashSet<>(current.owners().values()).size() == liveWorkerCount
                    && !current.isRestoring()
                    && System.currentTimeMillis() - changedMs >= STABLE_MS) {
                break;
            }
        }
        return previous;
    }

    /** Checks the results so far, and frees their space. */
    void deleteCheckedRecords() {
        check.checkAndDeleteResults();
        if (options.isInputDiscarded) {
            check.deleteCheckedInput(deployment.getInput().getTopic());
        }
    }

    /** Stops the load, checks the last results and stops the workers. */
    void finish() {
        stopLoad();
        deployment.waitForResults(check);
        deployment.stopWorkers();
        check.checkAndDeleteResults();
    }

    @Override
    public void close() {
        assignments.close();
        if (load != null) {
            load.close();
        }
    }

    private void stopLoad() {
        if (load != null) {
            load.stop();
        }
    }

    /** Returns false once {@code timeout} has passed since {@code startMs}. */
    private boolean waitUntilPrompt(int liveWorkerCount, Duration timeout, long startMs) {
        for (int promptCount = 0; promptCount < PROMPT_CHECK_COUNT; ) {
            Host.sleep(CHECK_INTERVAL);
            IntStream.range(0, liveWorkerCount)
                    .forEach(index -> deployment.getWorker(index).requireAlive());
            long checkMs = System.currentTimeMillis();
            if (checkMs - startMs > timeout.toMillis()) {
                System.err.println("not settled after " + timeout + ": " + readAssignment());
                settleTimeoutCount++;
                return false;
            }
            deployment.waitForResults(check);
            boolean isPrompt = System.currentTimeMillis() - checkMs
                    <= PROMPT_MS
                            + PROMPT_RESPONSE_COUNT * options.responseDelayMs
                            + PROMPT_GROWTH * (checkMs - startMs);
            promptCount = isPrompt ? promptCount + 1 : 0;
        }
        return true;
    }
}
