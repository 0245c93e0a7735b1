package dev.attest.bench.recovery;

import dev.attest.bench.system.Assignment;
import dev.attest.bench.testbed.Deployment;
import dev.attest.bench.testbed.Host;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjDoubleConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.common.ElectionType;

/** Injects one fault into a settled job, reports what it cost, and repairs it. */
final class FaultInjector {
    /** A fault also delays inputs that arrived just before it. */
    private static final long LOOKBACK_MS = 500;

    private static final int WORKER_COUNT = Layout.STANDBY.workerCount;

    private final LoadedJob job;
    private final Deployment deployment;
    private final LocalCluster cluster;
    private final ObjDoubleConsumer<String> results;
    private Assignment before;
    private long startMs;

    /** {@code results} receives the name and value of each measure. */
    FaultInjector(LoadedJob job, Assignment assignment, LocalCluster cluster, ObjDoubleConsumer<String> results) {
        this.job = job;
        this.cluster = cluster;
        this.results = results;
        deployment = job.deployment;
        before = assignment;
    }

    /** Returns the time of the fault. {@code round} varies the victim. */
    long injectFault(Fault fault, int round, Duration soakDuration) {
        startMs = System.currentTimeMillis();
        switch (fault) {
            case KILL -> failWorker(chooseWorker(round, false), ChildProcess::kill, ChildProcess::start);
            case PAUSE -> failWorker(chooseWorker(round, false), ChildProcess::pause, ChildProcess::resume);
            case KILL_COORDINATOR -> failWorker(chooseWorker(round, true), ChildProcess::kill, ChildProcess::start);
            case DESTROY -> destroyWorker(chooseWorker(round, false));
            case ROLLING_RESTART -> restartGracefully(round % WORKER_COUNT);
            case SCALE -> scaleOutAndIn();
            case KILL_BROKER -> killBroker(round % cluster.getBrokers().size());
            case SOAK -> soak(soakDuration);
            case RESTART, RESTART_4X -> restartAfterKill(directory -> {});
            case RESTART_UNCACHED -> restartAfterKill(Host::evictFromPageCache);
            case DISK_LOST -> loseDisk();
        }
        return startMs;
    }

    private int chooseWorker(int round, boolean isCoordinator) {
        return IntStream.range(round, round + WORKER_COUNT)
                .map(index -> index % WORKER_COUNT)
                .filter(index -> before.coordinator()
                        .map(name -> name.equals(Deployment.getWorkerName(index)) == isCoordinator)
                        .orElse(true))
                .findFirst()
                .orElseThrow();
    }

    private void failWorker(int index, Consumer<ChildProcess> failure, Consumer<ChildProcess> repair) {
        failure.accept(deployment.getWorker(index));
        job.waitUntilCaughtUp();
        results.accept("stall, s", getStallSeconds());
        repair.accept(deployment.getWorker(index));
    }

    /** The survivors and the replacement rebuild the lost copies while all tasks run. */
    private void destroyWorker(int index) {
        results.accept("p99 before, ms", (double)
                job.waits.summarize(startMs - 4000, startMs - LOOKBACK_MS).p99Ms());
        deployment.getWorker(index).kill();
        Host.deleteDirectory(deployment.getStateDirectory(index));
        long caughtUpMs = job.waitUntilCaughtUp();
        results.accept("stall, s", getStallSeconds());
        deployment.getWorker(index).start();
        job.waitUntilSettled(WORKER_COUNT);
        results.accept("p99 during the rebuild, ms", (double)
                job.waits.summarize(caughtUpMs, Long.MAX_VALUE).p99Ms());
    }

    private void restartGracefully(int index) {
        deployment.getWorker(index).stop();
        deployment.getWorker(index).start();
        reportMoves("", WORKER_COUNT, Deployment.getWorkerName(index));
    }

    private void scaleOutAndIn() {
        String name = Deployment.getWorkerName(WORKER_COUNT);
        job.startWorker(WORKER_COUNT);
        before = reportMoves("out: ", WORKER_COUNT + 1, name);
        startMs = System.currentTimeMillis();
        deployment.getWorker(WORKER_COUNT).stop();
        reportMoves("in: ", WORKER_COUNT, name);
        Host.deleteDirectory(deployment.getStateDirectory(WORKER_COUNT));
    }

    /** A task counts as moved if its owner has changed, or was {@code worker}, to which it may have returned. */
    private Assignment reportMoves(String prefix, int workerCount, String worker) {
        Assignment after = job.waitUntilSettled(workerCount);
        Map<Boolean, Long> longestMs = new HashMap<>();
        job.waits
                .getMaxMsByPartition(startMs - LOOKBACK_MS, Long.MAX_VALUE)
                .forEach((partition, waitMs) -> longestMs.merge(
                        hasMoved(partition, after)
                                || worker.equals(before.owners().get(partition)),
                        waitMs,
                        Math::max));
        longestMs.forEach((isMoved, waitMs) ->
                results.accept(prefix + "stall of " + (isMoved ? "moved" : "other") + " tasks, s", waitMs / 1e3));
        return after;
    }

    private void killBroker(int brokerId) {
        ChildProcess broker = cluster.getBrokers().get(brokerId);
        broker.kill();
        List<String> topics = List.of(deployment.getOutput().name());
        ClusterAdmin.waitUntil(
                "new leaders",
                () -> ClusterAdmin.getResult(cluster.getAdmin()
                                .describeTopics(topics, new DescribeTopicsOptions().timeoutMs(500))
                                .allTopicNames())
                        .values()
                        .stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .allMatch(partition ->
                                partition.leader() != null && partition.leader().id() != brokerId));
        results.accept("leader election, s", (System.currentTimeMillis() - startMs) / 1e3);
        Assignment after = job.waitUntilSettled(WORKER_COUNT);
        results.accept("stall, s", getStallSeconds());
        results.accept("tasks moved", countMoves(after));
        broker.start();
        cluster.waitForBrokers();
        ClusterAdmin.waitUntil("complete replicas", this::isFullyReplicated);
        ClusterAdmin.getResult(
                cluster.getAdmin().electLeaders(ElectionType.PREFERRED, null).partitions());
    }

    private boolean isFullyReplicated() {
        var admin = cluster.getAdmin();
        Set<String> topics = ClusterAdmin.getResult(
                admin.listTopics(new ListTopicsOptions().listInternal(true)).names());
        return ClusterAdmin.getResult(admin.describeTopics(topics).allTopicNames()).values().stream()
                .flatMap(topic -> topic.partitions().stream())
                .allMatch(partition ->
                        partition.isr().size() == partition.replicas().size());
    }

    /** A busy loop competes for each worker's cores, so that they are never idle. */
    private void soak(Duration duration) {
        List<ChildProcess> loops = IntStream.range(0, WORKER_COUNT)
                .mapToObj(index -> cluster.startProcess(
                        "busy-loop",
                        job.getCores(index).confineCommand(List.of("sh", "-c", "while :; do :; done")),
                        Map.of()))
                .toList();
        double moveCount = 0;
        while (System.currentTimeMillis() < startMs + duration.toMillis()) {
            Host.sleep(Duration.ofSeconds(5));
            Assignment after = deployment.readAssignment();
            moveCount += countMoves(after);
            before = after;
        }
        loops.forEach(ChildProcess::kill);
        job.waitUntilCaughtUp();
        results.accept("tasks moved", moveCount);
        results.accept("stall, s", getStallSeconds());
        results.accept(
                "p99, ms", (double) job.waits.summarize(startMs, Long.MAX_VALUE).p99Ms());
    }

    /** Returns the stall, without the time that {@code damage} took. */
    private double restartAfterKill(Consumer<Path> damage) {
        ChildProcess worker = deployment.getWorker(0);
        worker.kill();
        long killedMs = System.currentTimeMillis();
        damage.accept(deployment.getStateDirectory(0));
        double damageSeconds = (System.currentTimeMillis() - killedMs) / 1e3;
        worker.start();
        job.waitUntilCaughtUp();
        double stallSeconds = getStallSeconds() - damageSeconds;
        results.accept("stall, s", stallSeconds);
        return stallSeconds;
    }

    private void loseDisk() {
        double stallSeconds = restartAfterKill(Host::deleteDirectory);
        double idCount = (double) deployment.getInput().getLiveIdCount();
        results.accept(
                "live IDs/s per core, JVM start included",
                idCount / stallSeconds / job.getCores(0).size());
    }

    private double getStallSeconds() {
        return job.waits.summarize(startMs - LOOKBACK_MS, Long.MAX_VALUE).maxMs() / 1e3;
    }

    private double countMoves(Assignment after) {
        return (double) before.owners().keySet().stream()
                .filter(partition -> hasMoved(partition, after))
                .count();
    }

    private boolean hasMoved(int partition, Assignment after) {
        return !Objects.equals(before.owners().get(partition), after.owners().get(partition));
    }
}
