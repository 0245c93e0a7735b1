package dev.attest.bench.recovery;

import dev.attest.bench.system.Assignment;
import dev.attest.bench.testbed.Deployment;
import dev.attest.bench.testbed.Host;
import dev.attest.bench.testbed.Testbed;
import dev.attest.harness.check.WaitRecorder;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjDoubleConsumer;
import java.util.stream.IntStream;

/** Injects one fault into a settled job, reports what it cost, and repairs it. */
final class FaultInjector {
    /** A fault also delays inputs that arrived just before it. */
    private static final long LOOKBACK_MS = 500;

    /** The part of a rebuild in which the p99 is measured, unless a task returns sooner. */
    private static final Duration REBUILD_OBSERVATION = Duration.ofSeconds(30);
    /** A move can show in the assignment this long after it began. */
    private static final long ASSIGNMENT_AGE_MS = 2_500;

    private static final int WORKER_COUNT = Layout.STANDBY.workerCount;

    private final LoadedJob job;
    private final Deployment deployment;
    private final Testbed testbed;
    private final LocalCluster cluster;
    private final RecoveryOptions options;
    private final ObjDoubleConsumer<String> results;
    private Assignment assignment;
    private long startMs;

    /** {@code results} receives the name and value of each measure. */
    FaultInjector(
            LoadedJob job,
            Assignment assignment,
            Testbed testbed,
            RecoveryOptions options,
            ObjDoubleConsumer<String> results) {
        this.job = job;
        this.assignment = assignment;
        this.testbed = testbed;
        this.options = options;
        this.results = results;
        deployment = job.deployment;
        cluster = testbed.getCluster();
    }

    /** Returns the assignment once the job has settled again. {@code round} varies the victim. */
    Assignment injectFault(Fault fault, int round) {
        startMs = System.currentTimeMillis();
        long faultMs = startMs;
        switch (fault) {
            case KILL -> killWorker(chooseWorker(round, false));
            case PAUSE -> pauseWorker(chooseWorker(round, false));
            case CUT_OFF -> cutOffWorker(chooseWorker(round, false));
            case KILL_COORDINATOR -> killWorker(chooseWorker(round, true));
            case DESTROY -> destroyWorker(chooseWorker(round, false));
            case ROLLING_RESTART -> restartGracefully(round % WORKER_COUNT);
            case SCALE -> scaleOutAndIn();
            case KILL_BROKER -> killBroker(round % cluster.getBrokers().size());
            case SOAK -> soak(Duration.ofSeconds(options.soakSeconds));
            case RESTART, RESTART_4X -> restartAfterKill(directory -> {});
            case RESTART_UNCACHED -> restartAfterKill(Host::evictFromPageCache);
            case DISK_LOST -> loseDisk();
        }
        // The wait of an input that arrived just before the fault belongs to the stall.
        WaitRecorder.Summary before = job.waits.summarize(faultMs - 2_500, faultMs - LOOKBACK_MS);
        results.accept("p99 before, ms", (double) before.p99Ms());
        return assignment;
    }

    /** Chooses among the workers that run a task. */
    private int chooseWorker(int round, boolean isCoordinator) {
        return IntStream.range(round, round + WORKER_COUNT)
                .map(index -> index % WORKER_COUNT)
                .filter(index -> assignment.owners().containsValue(Deployment.getWorkerName(index)))
                .filter(index -> assignment
                        .coordinator()
                        .map(name -> name.equals(Deployment.getWorkerName(index)) == isCoordinator)
                        .orElse(true))
                .findFirst()
                .orElseThrow();
    }

    private void killWorker(int index) {
        ChildProcess worker = deployment.getWorker(index);
        worker.kill();
        reportFailover();
        worker.start();
        reportReturn();
    }

    private void pauseWorker(int index) {
        ChildProcess worker = deployment.getWorker(index);
        worker.pause();
        reportFailover();
        worker.resume();
        restartFencedWorker(worker);
    }

    private void cutOffWorker(int index) {
        testbed.getWorkerNetwork().runWhileCutOff(Deployment.getWorkerName(index), this::reportFailover);
        restartFencedWorker(deployment.getWorker(index));
    }

    /** Lets {@code worker} run first. attest gives no tasks to a process that was declared dead repeatedly. */
    private void restartFencedWorker(ChildProcess worker) {
        job.waitUntilCaughtUp();
        worker.stop();
        worker.start();
        reportReturn();
    }

    /** Reports the stall once results are prompt again, and sets {@link #startMs} to that time. */
    private void reportFailover() {
        job.waitUntilCaughtUp();
        results.accept("stall, s", getStallSeconds());
        startMs = System.currentTimeMillis();
    }

    private void reportReturn() {
        assignment = job.waitUntilSettled(WORKER_COUNT, LoadedJob.SETTLE_TIMEOUT);
        results.accept("longest wait during the return, s", getStallSeconds());
    }

    /** The survivors and the replacement rebuild the lost copies while all tasks run. */
    private void destroyWorker(int index) {
        deployment.getWorker(index).kill();
        reportFailover();
        // Deleting gigabytes during the failover would slow the disk that the survivors share.
        Host.deleteDirectory(deployment.getStateDirectory(index));
        long rebuildMs = System.currentTimeMillis();
        deployment.getWorker(index).start();
        observeRebuild(Deployment.getWorkerName(index), rebuildMs);
        assignment = job.waitUntilSettled(WORKER_COUNT, LoadedJob.REBUILD_TIMEOUT);
        results.accept("longest wait during the hand-back, s", getStallSeconds());
        results.accept("time until settled, s", (System.currentTimeMillis() - rebuildMs) / 1e3);
    }

    /** Reports the waits until the first task moves to {@code worker}, and sets {@link #startMs} to that time. */
    private void observeRebuild(String worker, long rebuildMs) {
        long endMs = rebuildMs + REBUILD_OBSERVATION.toMillis() + ASSIGNMENT_AGE_MS;
        // An older assignment could still show the tasks of the destroyed worker.
        Host.sleep(Duration.ofMillis(ASSIGNMENT_AGE_MS));
        while (System.currentTimeMillis() < endMs
                && !job.readAssignment().owners().containsValue(worker)) {
            Host.sleep(Duration.ofMillis(250));
        }
        startMs = System.currentTimeMillis() - ASSIGNMENT_AGE_MS;
        job.waitUntilCaughtUp();
        WaitRecorder.Summary rebuild = job.waits.summarize(rebuildMs, startMs);
        if (startMs - rebuildMs >= 1_000) {
            results.accept("p99 during the rebuild, ms", (double) rebuild.p99Ms());
            results.accept("rebuild observed for, s", (startMs - rebuildMs) / 1e3);
        }
    }

    private void restartGracefully(int index) {
        deployment.getWorker(index).stop();
        deployment.getWorker(index).start();
        reportMoves("", WORKER_COUNT, Deployment.getWorkerName(index), LoadedJob.SETTLE_TIMEOUT);
    }

    private void scaleOutAndIn() {
        String name = Deployment.getWorkerName(WORKER_COUNT);
        job.startWorker(WORKER_COUNT);
        reportMoves("out: ", WORKER_COUNT + 1, name, LoadedJob.REBUILD_TIMEOUT);
        startMs = System.currentTimeMillis();
        deployment.getWorker(WORKER_COUNT).stop();
        reportMoves("in: ", WORKER_COUNT, name, LoadedJob.REBUILD_TIMEOUT);
        Host.deleteDirectory(deployment.getStateDirectory(WORKER_COUNT));
    }

    /** A task counts as moved if its owner has changed, or was {@code worker}, to which it may have returned. */
    private void reportMoves(String prefix, int workerCount, String worker, Duration timeout) {
        Assignment after = job.waitUntilSettled(workerCount, timeout);
        Map<Boolean, Long> longestMs = new HashMap<>();
        job.waits
                .getMaxMsByPartition(startMs - LOOKBACK_MS, Long.MAX_VALUE)
                .forEach((partition, waitMs) -> longestMs.merge(
                        hasMoved(partition, after)
                                || worker.equals(assignment.owners().get(partition)),
                        waitMs,
                        Math::max));
        longestMs.forEach((isMoved, waitMs) ->
                results.accept(prefix + "stall of " + (isMoved ? "moved" : "other") + " tasks, s", waitMs / 1e3));
        assignment = after;
    }

    private void killBroker(int brokerId) {
        BrokerFailure brokers = new BrokerFailure(cluster);
        brokers.killBroker(brokerId, deployment.getOutput().name());
        double electionSeconds = (System.currentTimeMillis() - startMs) / 1e3;
        Assignment after = job.waitUntilSettled(WORKER_COUNT, LoadedJob.SETTLE_TIMEOUT);
        results.accept("leader election, s", electionSeconds);
        results.accept("stall, s", getStallSeconds());
        results.accept("stall beyond the election, s", getStallSeconds() - electionSeconds);
        results.accept("tasks moved", countMoves(after));
        brokers.restoreBrokers();
        assignment = job.waitUntilSettled(WORKER_COUNT, LoadedJob.SETTLE_TIMEOUT);
    }

    /** A busy loop competes for each worker's cores, so that they are never idle. */
    private void soak(Duration duration) {
        List<ChildProcess> loops = IntStream.range(0, WORKER_COUNT)
                .mapToObj(index -> cluster.startProcess(
                        "busy-loop",
                        job.getCores(index).confineCommand(List.of("sh", "-c", "while :; do :; done")),
                        Map.of()))
                .toList();
        double startCpuSeconds = sumCpuSeconds();
        double moveCount = 0;
        for (int second = 1; System.currentTimeMillis() < startMs + duration.toMillis(); second++) {
            Host.sleep(Duration.ofSeconds(1));
            Assignment after = job.readAssignment();
            double count = countMoves(after);
            if (count > 0) {
                System.err.println("after " + second + " s of the soak: " + after);
            }
            moveCount += count;
            assignment = after;
            if (second % 60 == 0) {
                job.deleteCheckedRecords();
            }
        }
        double seconds = (System.currentTimeMillis() - startMs) / 1e3;
        results.accept("length, s", seconds);
        results.accept(
                "cores used per worker, without the busy loop",
                (sumCpuSeconds() - startCpuSeconds) / seconds / WORKER_COUNT);
        loops.forEach(ChildProcess::kill);
        job.waitUntilCaughtUp();
        results.accept("tasks moved", moveCount);
        results.accept("stall, s", getStallSeconds());
        results.accept(
                "p99, ms", (double) job.waits.summarize(startMs, Long.MAX_VALUE).p99Ms());
    }

    private double sumCpuSeconds() {
        return IntStream.range(0, WORKER_COUNT)
                .mapToDouble(index -> Host.getCpuSeconds(deployment.getWorker(index)))
                .sum();
    }

    /** Returns the stall, without the time that {@code damage} took. */
    private double restartAfterKill(Consumer<Path> damage) {
        ChildProcess worker = deployment.getWorker(0);
        worker.kill();
        long killedMs = System.currentTimeMillis();
        damage.accept(deployment.getStateDirectory(0));
        double damageSeconds = (System.currentTimeMillis() - killedMs) / 1e3;
        worker.start();
        job.waitUntilSettled(1, LoadedJob.REBUILD_TIMEOUT);
        double stallSeconds = getStallSeconds() - damageSeconds;
        results.accept("stall, s", stallSeconds);
        return stallSeconds;
    }

    private void loseDisk() {
        double stallSeconds = restartAfterKill(Host::deleteDirectory);
        double idCount = (double) deployment.getInput().getLiveIdCount()
                + deployment.getInput().getImportedIdCount();
        results.accept(
                "live IDs/s per core, JVM start included",
                idCount / stallSeconds / job.getCores(0).size());
    }

    private double getStallSeconds() {
        return job.waits.summarize(startMs - LOOKBACK_MS, Long.MAX_VALUE).maxMs() / 1e3;
    }

    private double countMoves(Assignment after) {
        return (double) assignment.owners().keySet().stream()
                .filter(partition -> hasMoved(partition, after))
                .count();
    }

    private boolean hasMoved(int partition, Assignment after) {
        return !Objects.equals(
                assignment.owners().get(partition), after.owners().get(partition));
    }
}
