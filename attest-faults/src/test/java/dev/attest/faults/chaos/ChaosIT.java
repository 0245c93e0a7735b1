package dev.attest.faults.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.chaos.ChaosFault.Target;
import dev.attest.faults.chaos.ClientHistory.Observation;
import dev.attest.faults.chaos.ClientHistory.Outcome;
import dev.attest.faults.chaos.ClientHistory.Send;
import dev.attest.faults.log.KafkaFixture;
import dev.attest.faults.process.PaymentsJob;
import dev.attest.faults.process.Transactions;
import dev.attest.harness.check.CheckReport;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.IdStyle;
import dev.attest.harness.load.Workload;
import dev.attest.program.FailurePolicy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.IsolationLevel;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Injects each selected {@link ChaosFault} once per round, up to three at a time, under load, and checks the recorded history
 * against each promise. The seed fixes the order, targets and durations of the faults, but not the processes' timing.
 */
class ChaosIT {
    static final int PROGRESS_TIMEOUT_MS = 3_000;

    private static final long SEED = Long.getLong("chaos.seed", 1);
    private static final int ROUND_COUNT = Integer.getInteger("chaos.rounds", 1);
    static final int EVENTS_PER_SECOND = Integer.getInteger("chaos.rate", 2_000);
    private static final boolean USES_LATEST_BROKERS = Boolean.getBoolean("chaos.latestBrokers");
    private static final boolean IS_EXTENDED = Boolean.getBoolean("chaos.extended");
    static final int WORKER_COUNT = 3;
    static final int PARTITION_COUNT = 9;
    static final Workload WORKLOAD = Workload.DEFAULT
            .withSeed(SEED)
            .withDuplicateShare(0.05)
            .withMalformedShare(0.01)
            .withIdStyle(IdStyle.MIXED);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @AutoClose
    PeerProxy peerProxy;

    @Test
    void recordedHistoryKeepsEveryPromise() throws Exception {
        System.out.println("Seed " + SEED + "; a failure keeps the logs in " + directory);
        try (ProxiedCluster brokers = ProxiedCluster.start(directory, 3, createBrokerOptions());
                PaymentsJob job = new PaymentsJob(
                        brokers.cluster(), directory, "chaos", PARTITION_COUNT, Duration.ofDays(7), WORKLOAD)) {
            String servers = brokers.cluster().getBootstrapServers();
            job.setProperty("memory.budget.bytes", 4 << 20);
            job.setProperty("num.stream.threads", 2);
            // A partition's share of a transaction then takes several requests.
            job.setProperty("producer.batch.size", 4 << 10);
            job.setProperty("progress.timeout.ms", PROGRESS_TIMEOUT_MS);
            List<ChildProcess> workers = new ArrayList<>();
            while (workers.size() < WORKER_COUNT) {
                if (workers.size() == WORKER_COUNT - 1) {
                    peerProxy = new PeerProxy(job);
                    peerProxy.startRandomFaults(new Random(SEED));
                }
                workers.add(job.startLibraryWorker(HangingPayments.class));
            }
            job.waitForRunningTasks(status -> status.workers().size() == WORKER_COUNT);

            ClientHistory history;
            CheckReport report;
            int abandonedRoundCount = 0;
            try (FaultInjector injector = new FaultInjector(brokers, job, workers, 128 + 15);
                    RecordingReader reader = new RecordingReader(servers, job.getOutputTopic());
                    RecordedLoad load = new RecordedLoad(servers, job.getInputTopic(), WORKLOAD, EVENTS_PER_SECOND)) {
                Random random = new Random(SEED);
                for (int round = 1; round <= ROUND_COUNT; round++) {
                    runRound(injector, reader, random);
                    boolean hasAbandonedCall = injector.pollExceededCallTimeout();
                    abandonedRoundCount += hasAbandonedCall ? 1 : 0;
                    System.out.println("Round " + round + ": "
                            + (hasAbandonedCall ? checkResultsWithRetries(job) : job.checkResults()));
                }
                List<Send> sends = load.stopAndResend();
                report = job.checkResults();
                history = new ClientHistory(sends, reader.readToEnd());
            }
            workers.forEach(ChildProcess::requireAlive);
            workers.forEach(ChildProcess::kill);

            checkClientHistory(job, history, report, new RecordingReader(servers, job.getOutputTopic()).readToEnd());
            checkChangelog(brokers.cluster(), job);
            boolean expectsCallTimeout = abandonedRoundCount > 0;
            checkDisks(
                    job,
                    halt -> expectsCallTimeout
                            && (halt.contains("the call has not returned for twice")
                                    || halt.contains(FailurePolicy.HOLD_REASON)));
        }
    }

    /** A record waits for an operator's retry if its worker dies before the abandoned call has returned. */
    private static CheckReport checkResultsWithRetries(PaymentsJob job) {
        CompletableFuture<CheckReport> report = CompletableFuture.supplyAsync(job::checkResults);
        while (!report.isDone()) {
            if (job.runCommand("status").output().contains(FailurePolicy.HOLD_REASON)) {
                System.out.println(job.runCommand("recover", "retry").output());
            }
        }
        return report.join();
    }

    static BrokerOptions createBrokerOptions() {
        return USES_LATEST_BROKERS ? KafkaFixture.createLatestBrokerOptions() : BrokerOptions.createForTests();
    }

    /** Two threads inject the faults of workers and requests, and a third those of brokers. */
    private static void runRound(FaultInjector injector, RecordingReader reader, Random random) throws Exception {
        List<ChaosFault> faults = new ArrayList<>(ChaosFault.selectFaults(IS_EXTENDED));
        Collections.shuffle(faults, random);
        Queue<Callable<Void>> brokerFaults = new ConcurrentLinkedQueue<>();
        Queue<Callable<Void>> otherFaults = new ConcurrentLinkedQueue<>();
        for (ChaosFault fault : faults) {
            Random faultRandom = new Random(random.nextLong());
            (fault.target == Target.BROKER ? brokerFaults : otherFaults).add(() -> {
                Thread.sleep(faultRandom.nextInt(fault.target == Target.BROKER ? 8_000 : 500));
                // Most faults hit a job that is committing; the others can hit a recovery.
                if (faultRandom.nextInt(4) > 0) {
                    int observedCount = reader.getObservedCount();
                    ClusterAdmin.waitUntil("a new result", () -> reader.getObservedCount() > observedCount);
                }
                injector.injectFault(fault, faultRandom);
                return null;
            });
        }
        ExecutorService executor = Executors.newCachedThreadPool();
        try {
            List<Callable<Void>> threads = Stream.of(brokerFaults, otherFaults, otherFaults)
                    .<Callable<Void>>map(queue -> () -> runAll(queue))
                    .toList();
            for (Future<Void> thread : executor.invokeAll(threads)) {
                thread.get();
            }
        } finally {
            executor.shutdownNow();
        }
    }

    private static Void runAll(Queue<Callable<Void>> faults) throws Exception {
        for (Callable<Void> fault = faults.poll(); fault != null; fault = faults.poll()) {
            fault.call();
        }
        return null;
    }

    /** Promises 1 and 2. {@code finalResults} is what a reader that starts after all faults receives. */
    static void checkClientHistory(
            PaymentsJob job, ClientHistory history, CheckReport report, List<Observation> finalResults) {
        System.out.printf(
                "Sends: %d committed, %d aborted, %d unknown. %s%n",
                history.countSends(Outcome.COMMITTED),
                history.countSends(Outcome.ABORTED),
                history.countSends(Outcome.UNKNOWN),
                report);
        assertThat(history.findViolations().stream().limit(20)).isEmpty();
        assertThat(report.getCorrectCount())
                .isEqualTo(job.getCommittedCount() + history.observations().size());
        assertThat(sortByPartition(finalResults).equals(sortByPartition(history.observations())))
                .as("the results that were read during the faults are those that the log holds afterwards")
                .isTrue();
        assertThat(List.of(history.countSends(Outcome.ABORTED), report.duplicateCount(), report.rejectedCount()))
                .doesNotContain(0L);
    }

    private static List<Observation> sortByPartition(List<Observation> observations) {
        return observations.stream()
                .sorted(Comparator.comparingInt(Observation::partition))
                .toList();
    }

    /** Promises 3 and 4. */
    static void checkChangelog(LocalCluster cluster, PaymentsJob job) {
        Transactions transactions = new Transactions(cluster, job.getApplicationId());
        String topic = transactions.applicationId() + "-changelog";
        LongAdder writtenCount = new LongAdder();
        transactions.forEachRecord(topic, IsolationLevel.READ_UNCOMMITTED, unused -> writtenCount.increment());
        LongAdder committedCount = new LongAdder();
        List<ChangelogHistory> tasks = ChangelogHistory.decodeRecords(decoder -> transactions.forEachRecord(
                topic, IsolationLevel.READ_COMMITTED, decoder.andThen(unused -> committedCount.increment())));
        long takeoverCount =
                tasks.stream().mapToLong(ChangelogHistory::countTakeovers).sum();
        System.out.printf(
                "Changelog: %d records committed, %d not committed, %d takeovers%n",
                committedCount.sum(), writtenCount.sum() - committedCount.sum(), takeoverCount);
        assertThat(tasks).hasSize(job.getPartitionCount()).allSatisfy(task -> {
            assertThat(task.findViolations()).isEmpty();
            assertThat(task.countTakeovers()).isPositive();
        });
    }

    /** Promise 4: no worker discarded files, and each checkpoint that the last kill left is a state of the log. */
    static void checkDisks(PaymentsJob job) {
        checkDisks(job, halt -> false);
    }

    private static void checkDisks(PaymentsJob job, Predicate<String> isExpectedHalt) {
        job.requireNoWipe(isExpectedHalt);
        for (int index = 0; index < job.getWorkerCount(); index++) {
            var audit = job.runCommand("verify", "--deep", "--state-directory=" + job.getStateDirectory(index));
            assertThat(audit.output()).as(audit.errors()).contains("task directories match the log");
            assertThat(audit.output().lines().filter(line -> line.contains("HALT") || line.contains("REBUILD")))
                    .allMatch(line -> line.contains("no manifest") || line.contains("an interrupted rebuild"));
        }
    }
}
