package dev.attest.bench.recovery;

import dev.attest.bench.system.Assignment;
import dev.attest.bench.system.AttestSystem;
import dev.attest.bench.testbed.Deployment;
import dev.attest.bench.testbed.Host;
import dev.attest.bench.testbed.Testbed;
import dev.attest.harness.check.WaitRecorder;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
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

    /** Just above attest's failure timeout, so that the worker resumes during its failover. */
    private static final Duration BRIEF_PAUSE = Duration.ofMillis(400);

    private static final String ACQUISITION_MESSAGE = " acquired; ";
    private static final String WARNING_LEVEL = " WARN ";
    private static final int SLOW_CPU_THROTTLE_PERCENT = 90;
    private static final Duration SLOW_DISK_DELAY = Duration.ofMillis(20);
    private static final Duration SLOW_DISKS_DELAY = Duration.ofMillis(2);

    private final LoadedJob job;
    private final Deployment deployment;
    private final Testbed testbed;
    private final LocalCluster cluster;
    private final RecoveryOptions options;
    private final ObjDoubleConsumer<String> results;
    private Assignment assignment;
    private long faultMs;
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
        long startAcquisitionCount = job.countLogLines(ACQUISITION_MESSAGE);
        long startWarningCount = job.countLogLines(WARNING_LEVEL);
        startMs = System.currentTimeMillis();
        faultMs = startMs;
        switch (fault) {
            case KILL -> killWorker(chooseWorker(round, false));
            case PAUSE -> pauseWorker(chooseWorker(round, false));
            case BRIEF_PAUSE -> pauseBriefly(chooseWorker(round, false));
            case CUT_OFF -> cutOffWorker(chooseWorker(round, false), brokerId -> true);
            case CUT_OFF_ONE_BROKER -> cutOffInputLeader(chooseWorker(round, false));
            case KILL_COORDINATOR -> killWorker(chooseWorker(round, true));
            case DESTROY -> destroyWorker(chooseWorker(round, false));
            case DESTROY_TWO -> destroyOwnerAndStandby(chooseWorker(round, false));
            case SLOW_CPU -> throttleWorker(chooseWorker(round, false));
            case SLOW_DISK -> delayReads(chooseWorker(round, false));
            case SLOW_DISKS -> delayAllReads();
            case OVERLOAD -> new Overload(job, cluster, options, results).run();
            case ROLLING_RESTART -> restartGracefully(round % job.workerCount);
            case SCALE -> scaleOutAndIn();
            case KILL_BROKER -> restartBroker(round, ChildProcess::kill);
            case STOP_BROKER -> restartBroker(round, ChildProcess::stop);
            case KILL_ZONE -> failZone(round, ChildProcess::kill);
            case PAUSE_ZONE -> failZone(round, ChildProcess::pause);
            case RESTART_ALL -> restartAllWorkers();
            case SOAK -> new Soak(job, cluster, options, results).run();
            case RESTART, RESTART_4X -> restartAfterKill(directory -> {});
            case RESTART_UNCACHED -> restartAfterKill(Host::evictFromPageCache);
            case DISK_LOST -> loseDisk();
        }
        // The wait of an input that arrived just before the fault belongs to the stall.
        WaitRecorder.Summary before = job.waits.summarize(faultMs - 2_500, faultMs - LOOKBACK_MS);
        results.accept("p99 before, ms", (double) before.p99Ms());
        results.accept("longest wait before, s", before.maxMs() / 1e3);
        if (deployment.getSystem() instanceof AttestSystem) {
            results.accept("acquisitions", (double) (job.countLogLines(ACQUISITION_MESSAGE) - startAcquisitionCount));
            results.accept("warnings", (double) (job.countLogLines(WARNING_LEVEL) - startWarningCount));
        }
        return assignment;
    }

    /** Chooses among the workers that run a task, and waits until that process has the minimum age. */
    private int chooseWorker(int round, boolean isCoordinator) {
        int victimIndex = IntStream.range(round, round + job.workerCount)
                .map(index -> index % job.workerCount)
                .filter(index -> assignment.owners().containsValue(Deployment.getWorkerName(index)))
                .filter(index -> assignment
                        .coordinator()
                        .map(name -> name.equals(Deployment.getWorkerName(index)) == isCoordinator)
                        .orElse(true))
                .findFirst()
                .orElseThrow();
        Instant processStart = deployment
                .getWorker(victimIndex)
                .getHandle()
                .info()
                .startInstant()
                .orElseThrow();
        while (Instant.now().isBefore(processStart.plusSeconds(options.minVictimAgeSeconds))) {
            Host.sleep(Duration.ofSeconds(1));
        }
        startMs = System.currentTimeMillis();
        faultMs = startMs;
        return victimIndex;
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

    private void pauseBriefly(int index) {
        ChildProcess worker = deployment.getWorker(index);
        worker.pause();
        Host.sleep(BRIEF_PAUSE);
        worker.resume();
        assignment = job.waitUntilSettled(job.workerCount, LoadedJob.SETTLE_TIMEOUT);
        reportFailover();
        restartFencedWorker(worker);
    }

    /** Cuts the worker off from the broker that leads the input of its first task. */
    private void cutOffInputLeader(int index) {
        int partition = findFirstTask(index);
        String topic = deployment.getJob().inputTopic();
        int leaderId = ClusterAdmin.getResult(
                        cluster.getAdmin().describeTopics(List.of(topic)).allTopicNames())
                .values()
                .iterator()
                .next()
                .partitions()
                .get(partition)
                .leader()
                .id();
        cutOffWorker(index, brokerId -> brokerId == leaderId);
    }

    private int findFirstTask(int workerIndex) {
        return assignment.owners().entrySet().stream()
                .filter(owner -> owner.getValue().equals(Deployment.getWorkerName(workerIndex)))
                .mapToInt(Map.Entry::getKey)
                .min()
                .orElseThrow();
    }

    private void cutOffWorker(int index, IntPredicate brokerIds) {
        testbed.getWorkerNetwork().runWhileCutOff(Deployment.getWorkerName(index), brokerIds, this::reportFailover);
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
        assignment = job.waitUntilSettled(job.workerCount, LoadedJob.SETTLE_TIMEOUT);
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
        assignment = job.waitUntilSettled(job.workerCount, LoadedJob.REBUILD_TIMEOUT);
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

    /** Destroys a worker and the standby of one of its tasks. That task waits for a rebuild, which must not slow the others. */
    private void destroyOwnerAndStandby(int ownerIndex) {
        String standby = Objects.requireNonNull(
                assignment.standbys().get(findFirstTask(ownerIndex)), "the system reports no standbys");
        List<Integer> victimIndexes = IntStream.range(0, job.workerCount)
                .filter(index ->
                        index == ownerIndex || Deployment.getWorkerName(index).equals(standby))
                .boxed()
                .toList();
        List<String> victims =
                victimIndexes.stream().map(Deployment::getWorkerName).toList();
        victimIndexes.forEach(index -> deployment.getWorker(index).kill());
        job.waitUntilCaughtUp();
        reportStalls(partition -> !victims.contains(assignment.owners().get(partition))
                ? "stall of other tasks, s"
                : victims.contains(assignment.standbys().get(partition))
                        ? "stall of rebuilt tasks, s"
                        : "stall of moved tasks, s");
        startMs = System.currentTimeMillis();
        for (int index : victimIndexes) {
            Host.deleteDirectory(deployment.getStateDirectory(index));
            deployment.getWorker(index).start();
        }
        assignment = job.waitUntilSettled(job.workerCount, LoadedJob.REBUILD_TIMEOUT);
        results.accept("longest wait during the return, s", getStallSeconds());
    }

    private void throttleWorker(int index) {
        try (Disturbances disturbances = new Disturbances(cluster)) {
            disturbances.throttleProcess(deployment.getWorker(index), SLOW_CPU_THROTTLE_PERCENT);
            observeSlowWorker(index, "SLOW_CPU");
        }
        reportFailover();
        reportReturn();
    }

    private void delayReads(int index) {
        deployment.setReadDelay(index, SLOW_DISK_DELAY);
        try {
            observeSlowWorker(index, "SLOW_DISK");
        } finally {
            deployment.setReadDelay(index, Duration.ZERO);
        }
        reportFailover();
        reportReturn();
    }

    private void observeSlowWorker(int index, String cause) {
        long startReportCount = job.countLogLines(cause);
        Host.sleep(Duration.ofSeconds(options.faultSeconds));
        results.accept(
                "tasks left on the slow worker",
                Collections.frequency(job.readAssignment().owners().values(), Deployment.getWorkerName(index)));
        results.accept("reports of " + cause, (double) (job.countLogLines(cause) - startReportCount));
    }

    /** The workers hold the rate if the waits of the second half are no longer than those of the first. */
    private void delayAllReads() {
        long durationMs = 1_000L * options.faultSeconds;
        IntStream.range(0, job.workerCount).forEach(index -> deployment.setReadDelay(index, SLOW_DISKS_DELAY));
        Host.sleep(Duration.ofMillis(durationMs));
        IntStream.range(0, job.workerCount).forEach(index -> deployment.setReadDelay(index, Duration.ZERO));
        job.waitUntilCaughtUp();
        long middleMs = startMs + durationMs / 2;
        results.accept(
                "stall in the first half, s",
                job.waits.summarize(startMs, middleMs).maxMs() / 1e3);
        results.accept(
                "stall in the second half, s",
                job.waits.summarize(middleMs, Long.MAX_VALUE).maxMs() / 1e3);
        assignment = job.waitUntilSettled(job.workerCount, LoadedJob.SETTLE_TIMEOUT);
    }

    private void restartGracefully(int index) {
        deployment.getWorker(index).stop();
        deployment.getWorker(index).start();
        reportMoves("", job.workerCount, Deployment.getWorkerName(index), LoadedJob.SETTLE_TIMEOUT);
    }

    private void scaleOutAndIn() {
        String name = Deployment.getWorkerName(job.workerCount);
        int scaledCount = job.workerCount + options.addedWorkerCount;
        List<Integer> addedIndexes =
                IntStream.range(job.workerCount, scaledCount).boxed().toList();
        addedIndexes.forEach(job::startWorker);
        reportMoves("out: ", scaledCount, name, LoadedJob.REBUILD_TIMEOUT);
        startMs = System.currentTimeMillis();
        addedIndexes.forEach(index -> deployment.getWorker(index).getHandle().destroy());
        addedIndexes.forEach(index -> deployment.getWorker(index).waitForExit(LoadedJob.REBUILD_TIMEOUT));
        reportMoves("in: ", job.workerCount, name, LoadedJob.REBUILD_TIMEOUT);
        addedIndexes.forEach(index -> Host.deleteDirectory(deployment.getStateDirectory(index)));
    }

    /** A task counts as moved if its owner has changed, or was {@code worker}, to which it may have returned. */
    private void reportMoves(String prefix, int workerCount, String worker, Duration timeout) {
        Assignment after = job.waitUntilSettled(workerCount, timeout);
        reportStalls(partition -> prefix
                + (hasMoved(partition, after)
                                || worker.equals(assignment.owners().get(partition))
                        ? "stall of moved tasks, s"
                        : "stall of other tasks, s"));
        assignment = after;
    }

    /** Reports the longest wait of the tasks for which {@code measures} gives the same name. */
    private void reportStalls(IntFunction<String> measures) {
        Map<String, Long> longestMs = new TreeMap<>();
        job.waits
                .getMaxMsByPartition(startMs - LOOKBACK_MS, Long.MAX_VALUE)
                .forEach((partition, waitMs) -> longestMs.merge(measures.apply(partition), waitMs, Math::max));
        longestMs.forEach((measure, waitMs) -> results.accept(measure, waitMs / 1e3));
    }

    private void restartBroker(int round, Consumer<ChildProcess> terminate) {
        int brokerId = round % cluster.getBrokers().size();
        BrokerFailure brokers = new BrokerFailure(cluster);
        int startMoveCount = job.getMoveCount();
        Set<Integer> replicated = brokers.listReplicatedPartitions(brokerId, listTopics());
        try (PlainClients plain = new PlainClients(cluster)) {
            startMs = System.currentTimeMillis();
            terminate.accept(cluster.getBrokers().get(brokerId));
            brokers.waitForNewLeaders(brokerId, deployment.getOutput().name());
            job.waitUntilCaughtUp();
            reportStalls(partition ->
                    "stall of tasks " + (replicated.contains(partition) ? "with" : "without") + " a replica there, s");
            reportBrokerStall("", plain);
            brokers.restoreBrokers();
            reportBrokerStall("return: ", plain);
        }
        results.accept("tasks moved", job.getMoveCount() - startMoveCount);
    }

    private List<String> listTopics() {
        List<String> topics = new ArrayList<>(deployment.getSystem().listChangelogTopics(deployment.getJob()));
        topics.add(deployment.getJob().inputTopic());
        topics.add(deployment.getOutput().name());
        return topics;
    }

    /** A zone is one broker and one worker. Both are killed and restarted once results are prompt again. */
    private void failZone(int round, Consumer<ChildProcess> fail) {
        int brokerId = round % cluster.getBrokers().size();
        ChildProcess worker = deployment.getWorker(chooseWorker(round, false));
        List<ChildProcess> zone = List.of(cluster.getBrokers().get(brokerId), worker);
        BrokerFailure brokers = new BrokerFailure(cluster);
        try (PlainClients plain = new PlainClients(cluster)) {
            startMs = System.currentTimeMillis();
            zone.forEach(fail);
            brokers.waitForNewLeaders(brokerId, deployment.getOutput().name());
            job.waitUntilCaughtUp();
            compareStalls("", plain);
            zone.stream().filter(ChildProcess::isAlive).forEach(ChildProcess::kill);
            brokers.restoreBrokers();
            worker.start();
            reportBrokerStall("return: ", plain);
        }
    }

    private void restartAllWorkers() {
        List<ChildProcess> workers = IntStream.range(0, job.workerCount)
                .mapToObj(deployment::getWorker)
                .toList();
        workers.parallelStream().forEach(ChildProcess::kill);
        workers.forEach(ChildProcess::start);
        assignment = job.waitUntilSettled(job.workerCount, LoadedJob.REBUILD_TIMEOUT);
        results.accept("stall, s", getStallSeconds());
    }

    /** Reports the stalls once the job has settled, and sets {@link #startMs} to that time. */
    private void reportBrokerStall(String prefix, PlainClients plain) {
        assignment = job.waitUntilSettled(job.workerCount, LoadedJob.SETTLE_TIMEOUT);
        compareStalls(prefix, plain);
    }

    private void compareStalls(String prefix, PlainClients plain) {
        double plainSeconds = plain.takeMaxWaitMs() / 1e3;
        double stallSeconds = getStallSeconds();
        results.accept(prefix + "stall, s", stallSeconds);
        results.accept(prefix + "stall of a plain producer, s", plainSeconds);
        results.accept(prefix + "stall beyond the plain producer's, s", stallSeconds - plainSeconds);
        startMs = System.currentTimeMillis();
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

    private boolean hasMoved(int partition, Assignment after) {
        return !Objects.equals(
                assignment.owners().get(partition), after.owners().get(partition));
    }
}
