package dev.attest.faults.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.cli.status.StatusSource;
import dev.attest.faults.process.PaymentsJob;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.Directories;
import dev.attest.harness.proxy.ProxyRule;
import dev.attest.harness.proxy.ProxyRule.Action;
import dev.attest.harness.proxy.ProxyRule.Request;
import dev.attest.log.LogException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiKeys;

/** Injects one fault per call, and ends it before it returns. Concurrent calls never share a worker. */
final class FaultInjector implements AutoCloseable {
    /** Durations lie on both sides of the failure, request and broker session timeouts. */
    private static final int MAX_DURATION_MS = 5_000;

    private final ProxiedCluster brokers;
    private final PaymentsJob job;
    private final AtomicLong longestHangMs = new AtomicLong();
    private final List<ChildProcess> workers;
    private final int expectedExitCode;
    private final List<Lock> workerLocks;
    private final StatusSource statusSource;

    /** {@code expectedExitCode} is that of a worker after SIGTERM. */
    FaultInjector(ProxiedCluster brokers, PaymentsJob job, List<ChildProcess> workers, int expectedExitCode) {
        this.brokers = brokers;
        this.job = job;
        this.workers = workers;
        this.expectedExitCode = expectedExitCode;
        workerLocks =
                Stream.<Lock>generate(ReentrantLock::new).limit(workers.size()).toList();
        statusSource = new StatusSource(brokers.cluster().getBootstrapServers(), job.getApplicationId());
    }

    void injectFault(ChaosFault fault, RandomGenerator random) throws IOException, InterruptedException {
        int durationMs = random.nextInt(MAX_DURATION_MS);
        int index = switch (fault.target) {
            case WORKER, SEVERAL_WORKERS -> random.nextInt(workers.size());
            case COORDINATOR -> findCoordinator();
            case BROKER -> random.nextInt(brokers.cluster().getBrokers().size());
            case ALL_WORKERS, REQUEST -> -1;
        };
        List<Lock> locks = switch (fault.target) {
            case WORKER, COORDINATOR -> workerLocks.subList(index, index + 1);
            case SEVERAL_WORKERS, ALL_WORKERS -> workerLocks;
            case BROKER, REQUEST -> List.of();
        };
        locks.forEach(Lock::lock);
        try {
            System.out.printf("%s %s, index %d, %d ms%n", Instant.now(), fault, index, durationMs);
            runFault(fault, index, durationMs, random);
        } finally {
            locks.forEach(Lock::unlock);
        }
    }

    @Override
    public void close() {
        statusSource.close();
    }

    private void runFault(ChaosFault fault, int index, int durationMs, RandomGenerator random)
            throws IOException, InterruptedException {
        List<ChildProcess> brokerProcesses = brokers.cluster().getBrokers();
        Predicate<Request> isFromWorker = request -> request.isFrom(PaymentsJob.getWorkerName(index));
        switch (fault) {
            case KILL_WORKER, KILL_COORDINATOR -> killProcesses(List.of(workers.get(index)), durationMs);
            case PAUSE_WORKER, PAUSE_COORDINATOR -> pauseProcesses(List.of(workers.get(index)), durationMs);
            case CUT_OFF_WORKER, CUT_OFF_COORDINATOR -> holdMessages(Action.HOLD_REQUEST, isFromWorker, durationMs);
            case CUT_OFF_WORKER_RESPONSES -> holdMessages(Action.HOLD_RESPONSE, isFromWorker, durationMs);
            case CUT_OFF_WORKER_EXCEPT_COMMITS ->
                holdMessages(
                        Action.HOLD_REQUEST,
                        isFromWorker.and(request -> !request.clientId().matches(".*-(commit|input)-.*")),
                        durationMs);
            case STOP_WORKER_AFTER_PAUSE -> {
                pauseProcesses(List.of(workers.get(index)), durationMs);
                restartGracefully(workers.get(index));
            }
            case HANG_PROCESSOR -> hangProcessor(index, ChaosIT.PROGRESS_TIMEOUT_MS + durationMs);
            case LOSE_DISK -> restartWithoutState(List.of(index));
            case LOSE_ALL_DISKS ->
                restartWithoutState(IntStream.range(0, workers.size()).boxed().toList());
            case KILL_DURING_REBUILD -> {
                restartWithoutState(List.of(index));
                ClusterAdmin.waitUntil("a task directory", () -> hasTaskDirectory(index));
                Thread.sleep(durationMs / 5);
                killProcesses(List.of(workers.get(index)), 0);
            }
            case RESTORE_OLD_DISK -> restoreOldDisk(index, durationMs);
            case RESTART_WORKERS_IN_TURN -> {
                for (ChildProcess worker : workers) {
                    restartGracefully(worker);
                    Thread.sleep(durationMs / 2);
                }
            }
            case KILL_ALL_WORKERS -> killProcesses(workers, durationMs / 4);
            case DROP_END_TXN_REQUEST -> failRequests(Action.DROP_REQUEST, ApiKeys.END_TXN, 0);
            case DROP_END_TXN_RESPONSE -> failRequests(Action.DROP_RESPONSE, ApiKeys.END_TXN, 0);
            case DELAY_END_TXN -> failRequests(Action.HOLD_REQUEST, ApiKeys.END_TXN, 2_000 + durationMs);
            case DROP_PRODUCE_REQUEST -> failRequests(Action.DROP_REQUEST, ApiKeys.PRODUCE, 0);
            case DROP_PRODUCE_RESPONSE -> failRequests(Action.DROP_RESPONSE, ApiKeys.PRODUCE, 0);
            case DELAY_PRODUCE -> failRequests(Action.HOLD_REQUEST, ApiKeys.PRODUCE, 2_000 + durationMs);
            case DROP_ADD_PARTITIONS_REQUEST -> failRequests(Action.DROP_REQUEST, ApiKeys.ADD_PARTITIONS_TO_TXN, 0);
            case DROP_ADD_PARTITIONS_RESPONSE -> failRequests(Action.DROP_RESPONSE, ApiKeys.ADD_PARTITIONS_TO_TXN, 0);
            case DELAY_ADD_PARTITIONS ->
                failRequests(Action.HOLD_REQUEST, ApiKeys.ADD_PARTITIONS_TO_TXN, 2_000 + durationMs);
            case DROP_FETCH_RESPONSES ->
                holdMessages(
                        Action.DROP_RESPONSE,
                        request -> request.apiKey() == ApiKeys.FETCH
                                && request.clientId().startsWith("worker-"),
                        durationMs / 2);
            case REPLACE_BROKER_DISK -> BrokerDisks.replacePartitions(brokers.cluster(), index);
            case KILL_BROKER -> killProcesses(List.of(brokerProcesses.get(index)), durationMs);
            case PAUSE_BROKER -> pauseProcesses(List.of(brokerProcesses.get(index)), durationMs);
            case CUT_OFF_BROKER ->
                holdMessages(Action.HOLD_REQUEST, request -> request.brokerId() == index, durationMs);
            case KILL_ALL_BROKERS -> killProcesses(brokerProcesses, 0);
            case KILL_SEVERAL_WORKERS -> killProcesses(getWorkers(drawIndexes(index, random)), durationMs);
            case PAUSE_SEVERAL_WORKERS -> pauseProcesses(getWorkers(drawIndexes(index, random)), durationMs);
            case CUT_OFF_SEVERAL_WORKERS -> {
                List<String> names = drawIndexes(index, random).stream()
                        .map(PaymentsJob::getWorkerName)
                        .toList();
                holdMessages(Action.HOLD_REQUEST, request -> names.stream().anyMatch(request::isFrom), durationMs);
            }
            case LOSE_SEVERAL_DISKS -> restartWithoutState(drawIndexes(index, random));
            case KILL_ALL_WORKERS_BUT_ONE -> {
                List<ChildProcess> victims = getWorkers(listIndexes(index, workers.size() - 1));
                victims.forEach(ChildProcess::requireAlive);
                victims.parallelStream().forEach(ChildProcess::kill);
                job.checkResults();
                job.waitForRunningTasks(status -> status.workers().size() == 1);
                victims.forEach(ChildProcess::start);
            }
        }
        if (fault.target == ChaosFault.Target.BROKER) {
            brokers.cluster().waitForBrokers();
        }
    }

    private List<Integer> drawIndexes(int firstIndex, RandomGenerator random) {
        List<Integer> indexes = listIndexes(firstIndex, random.nextInt(2, workers.size()));
        System.out.println("Worker indexes: " + indexes);
        return indexes;
    }

    private List<Integer> listIndexes(int firstIndex, int count) {
        return IntStream.range(firstIndex, firstIndex + count)
                .mapToObj(index -> index % workers.size())
                .toList();
    }

    private List<ChildProcess> getWorkers(List<Integer> indexes) {
        return indexes.stream().map(workers::get).toList();
    }

    private static void killProcesses(List<ChildProcess> processes, int durationMs) throws InterruptedException {
        processes.forEach(ChildProcess::requireAlive);
        processes.parallelStream().forEach(ChildProcess::kill);
        Thread.sleep(durationMs);
        processes.forEach(ChildProcess::start);
    }

    private void restartWithoutState(List<Integer> indexes) {
        List<ChildProcess> victims = getWorkers(indexes);
        victims.forEach(ChildProcess::requireAlive);
        victims.forEach(ChildProcess::kill);
        indexes.stream().map(job::getStateDirectory).filter(Files::exists).forEach(Directories::deleteRecursively);
        victims.forEach(ChildProcess::start);
    }

    private boolean hasTaskDirectory(int index) {
        return IntStream.range(0, job.getPartitionCount())
                .anyMatch(partition -> Files.exists(job.getTaskDirectory(index, partition)));
    }

    /** Copies the state directory, lets the worker checkpoint later commits, and then restarts it on the copy. */
    private void restoreOldDisk(int index, int durationMs) throws IOException, InterruptedException {
        ChildProcess worker = workers.get(index);
        Path directory = job.getStateDirectory(index);
        Path backup = Path.of(directory + ".old");
        ClusterAdmin.waitUntil("a task directory", () -> hasTaskDirectory(index));
        worker.requireAlive();
        worker.kill();
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.toList()) {
                Files.copy(file, backup.resolve(directory.relativize(file)));
            }
        }
        worker.start();
        Thread.sleep(MAX_DURATION_MS + durationMs);
        worker.requireAlive();
        worker.stop();
        Directories.deleteRecursively(directory);
        Files.move(backup, directory);
        worker.start();
    }

    private static void pauseProcesses(List<ChildProcess> processes, int durationMs) throws InterruptedException {
        processes.forEach(ChildProcess::pause);
        Thread.sleep(durationMs);
        processes.forEach(ChildProcess::resume);
    }

    private void restartGracefully(ChildProcess worker) {
        worker.requireAlive();
        assertThat(worker.stop()).as("exit code after SIGTERM").isEqualTo(expectedExitCode);
        worker.start();
    }

    private void hangProcessor(int index, int durationMs) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        Path trigger = Files.createFile(HangingPayments.getTriggerFile(job.getStateDirectory(index)));
        Thread.sleep(durationMs);
        Files.delete(trigger);
        longestHangMs.accumulateAndGet((System.nanoTime() - startNanos) / 1_000_000, Math::max);
    }

    /** Returns whether, since the previous poll, a processor has hung for so long that its call is abandoned. */
    boolean pollExceededCallTimeout() {
        return longestHangMs.getAndSet(0) >= 2L * ChaosIT.PROGRESS_TIMEOUT_MS;
    }

    private void holdMessages(Action action, Predicate<Request> filter, int durationMs) throws InterruptedException {
        try (ProxyRule unused = brokers.proxy().addRule(action, filter)) {
            Thread.sleep(durationMs);
        }
    }

    /** Applies {@code action} to the next few transactional requests of any worker. */
    private void failRequests(Action action, ApiKeys apiKey, int holdMs) throws InterruptedException {
        int requestCount = holdMs == 0 ? 5 : 1;
        try (ProxyRule rule =
                brokers.proxy().addRule(action, request -> request.isTransactional(apiKey), requestCount)) {
            ClusterAdmin.waitUntil(
                    requestCount + " " + apiKey + " requests", () -> rule.getMatchCount() == requestCount);
            Thread.sleep(holdMs);
        }
    }

    private int findCoordinator() {
        int[] index = {-1};
        ClusterAdmin.waitUntil("a coordinator", () -> {
            try {
                statusSource.readStatus().workers().stream()
                        .filter(row -> row.isCoordinator())
                        .forEach(row ->
                                index[0] = Integer.parseInt(row.worker().name().replace("worker-", "")));
            } catch (LogException | CompletionException e) {
                System.out.println("Cannot read the status during another fault: " + e);
            }
            return index[0] >= 0;
        });
        return index[0];
    }
}
