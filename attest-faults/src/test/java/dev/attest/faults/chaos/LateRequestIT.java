package dev.attest.faults.chaos;

import static dev.attest.harness.cluster.ClusterAdmin.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.process.PaymentsJob;
import dev.attest.faults.process.Transactions;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.load.Workload;
import dev.attest.harness.proxy.ProxyRule;
import dev.attest.harness.proxy.ProxyRule.Action;
import dev.attest.harness.proxy.ProxyRule.Request;
import dev.attest.task.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One worker's requests are stopped at a chosen point of a transaction, and arrive at the worst time. */
class LateRequestIT {
    private static final int PARTITION_COUNT = 4;

    @TempDir
    static Path directory;

    @AutoClose
    static ProxiedCluster brokers;

    @BeforeAll
    static void startBrokers() {
        brokers = ProxiedCluster.start(directory, 2, BrokerOptions.createForTests());
    }

    @AfterEach
    void closeRules() {
        brokers.proxy().closeRules();
    }

    @Test
    void lateCommitEndsNoLaterTransactionAndLateWriteJoinsNone() throws InterruptedException {
        try (PaymentsJob job = createJob("late")) {
            ChildProcess worker = job.startWorker();
            job.startLoad(load -> load.setRate(2500));
            job.waitForRunningTasks(status -> true);
            job.checkResults();
            // The spare producer commits only for arriving tasks, so it may have no later transaction.
            String clientId = waitForCommitsOfOneProducer(request -> true);
            Predicate<Request> isOfProducer = request -> request.clientId().equals(clientId);
            ProxyRule lateCommit = brokers.proxy()
                    .addRule(
                            Action.HOLD_REQUEST, selectRequests(ApiKeys.END_TXN).and(isOfProducer), 1);
            waitForMatch(lateCommit);
            // The worker repeats the request on a new connection, and goes on.
            job.checkResults();
            // Kafka accepts the late request as a retry until its producer has had another turn.
            waitForCommitsOfOneProducer(isOfProducer);

            Transactions transactions = new Transactions(brokers.cluster(), job.getApplicationId());
            ProxyRule lateWrite = holdHalfOfATransaction(transactions, job.getOutputTopic(), isOfProducer);
            worker.kill();
            releaseAndRequireRefusal(lateCommit);
            assertThat(transactions.hasUncommittedRecords(job.getOutputTopic())).isTrue();

            job.startWorker();
            job.waitForRunningTasks(
                    status -> status.tasks().stream().allMatch(task -> "worker-1".equals(task.worker())));
            releaseAndRequireRefusal(lateWrite);
            checkJob(job);
        }
    }

    @Test
    void commitRequestThatArrivesAfterTheTakeoverIsRefused() {
        try (PaymentsJob job = createJob("zombie")) {
            job.startWorker();
            job.startLoad(load -> load.setRate(2500));
            job.waitForRunningTasks(status -> true);
            ProxyRule commits = brokers.proxy().addRule(Action.HOLD_REQUEST, selectRequests(ApiKeys.END_TXN));
            waitForMatch(commits);
            ProxyRule cutOff = brokers.proxy()
                    .addRule(
                            Action.HOLD_REQUEST,
                            request -> request.isFrom("worker-0") && request.apiKey() != ApiKeys.END_TXN);

            ChildProcess replacement = job.startWorker();
            job.waitForRunningTasks(
                    status -> status.tasks().stream().allMatch(task -> "worker-1".equals(task.worker())));
            job.checkResults();
            releaseAndRequireRefusal(commits);

            // The old worker takes every task back, on the disk that it had during the refused transaction.
            cutOff.close();
            job.waitForRunningTasks(status -> status.workers().size() == 2);
            replacement.kill();
            checkJob(job);
        }
    }

    @Test
    void commitWhoseResponseNeverArrivesIsReplayedFromTheLog() {
        try (PaymentsJob job = createJob("unconfirmed")) {
            ChildProcess worker = job.startWorker();
            job.sendEvents(1_000);
            job.checkResults();
            assertThat(worker.stop()).isZero();
            job.sendEvents(1_000);
            // During a slow acquisition, a producer commits an empty transaction first.
            Set<String> writingClientIds = ConcurrentHashMap.newKeySet();
            try (ProxyRule responses = brokers.proxy().addRule(Action.DROP_RESPONSE, request -> {
                if (selectRequests(ApiKeys.PRODUCE).test(request)) {
                    writingClientIds.add(request.clientId());
                }
                return selectRequests(ApiKeys.END_TXN).test(request) && writingClientIds.contains(request.clientId());
            })) {
                worker.start();
                waitUntil("repeated commit requests", () -> responses.getMatchCount() >= 5);
                worker.kill();
            }
            worker.start();
            job.startLoad(load -> load.setRate(2500));
            job.checkResults();
            assertThat(job.waitForVerdicts()).contains(Verdict.Kind.REPLAY).doesNotContain(Verdict.Kind.REBUILD);
            checkJob(job);
        }
    }

    @Test
    void hungProcessorLosesItsTasksAndCommitsNothingWhenItResumes() throws IOException {
        try (PaymentsJob job = createJob("hang")) {
            job.setProperty("progress.timeout.ms", ChaosIT.PROGRESS_TIMEOUT_MS);
            ChildProcess hung = job.startLibraryWorker(HangingPayments.class);
            ChildProcess other = job.startWorker();
            job.startLoad(load -> load.setRate(2500));
            job.waitForRunningTasks(status -> status.workers().stream()
                            .filter(row -> row.runningCount() > 0)
                            .count()
                    == 2);

            Path trigger = Files.createFile(HangingPayments.getTriggerFile(job.getStateDirectory(0)));
            waitUntil("the hang", () -> hung.readLog().contains(HangingPayments.HANG_MESSAGE));
            job.checkResults();
            Files.delete(trigger);
            waitUntil("the end of the hung session", () -> hung.readLog().contains("its tasks are verified again"));
            other.kill();
            checkJob(job);
        }
    }

    private static PaymentsJob createJob(String applicationId) {
        PaymentsJob job = new PaymentsJob(
                brokers.cluster(), directory, applicationId, PARTITION_COUNT, Duration.ofDays(7), Workload.DEFAULT);
        // Only a fence can end an open transaction within a test.
        job.setProperty("producer.transaction.timeout.ms", 900_000);
        return job;
    }

    /** Returns the client ID of the first producer that sends 20 commit requests which pass {@code filter}. */
    private static String waitForCommitsOfOneProducer(Predicate<Request> filter) {
        Map<String, Integer> commitCounts = new ConcurrentHashMap<>();
        AtomicReference<String> clientId = new AtomicReference<>();
        try (ProxyRule unused = brokers.proxy().addRule(Action.HOLD_REQUEST, request -> {
            if (selectRequests(ApiKeys.END_TXN).and(filter).test(request)
                    && commitCounts.merge(request.clientId(), 1, Integer::sum) == 20) {
                clientId.compareAndSet(null, request.clientId());
            }
            return false;
        })) {
            waitUntil("20 commits of one producer", () -> clientId.get() != null);
        }
        return clientId.get();
    }

    /** Holds the writes to broker 0 of a transaction that has also written output to broker 1. */
    private static ProxyRule holdHalfOfATransaction(
            Transactions transactions, String outputTopic, Predicate<Request> isOfProducer)
            throws InterruptedException {
        for (int attempt = 0; attempt < 100; attempt++) {
            // The first held write is that producer's. The others' writes are held too, so that their transactions
            // stand still.
            AtomicBoolean isHolding = new AtomicBoolean();
            ProxyRule writes = brokers.proxy()
                    .addRule(
                            Action.HOLD_REQUEST,
                            selectRequests(ApiKeys.PRODUCE)
                                    .and(request -> request.brokerId() == 0)
                                    .and(request -> {
                                        isHolding.compareAndSet(false, isOfProducer.test(request));
                                        return isHolding.get();
                                    }));
            waitForMatch(writes);
            // Lets the markers of the previous transaction arrive.
            Thread.sleep(1_000);
            if (transactions.hasUncommittedRecords(outputTopic)) {
                return writes;
            }
            writes.close();
        }
        throw new AssertionError("no transaction wrote to both brokers");
    }

    private static Predicate<Request> selectRequests(ApiKeys apiKey) {
        return request -> request.isFrom("worker-0") && request.isTransactional(apiKey);
    }

    private static void waitForMatch(ProxyRule rule) {
        waitUntil("a request for " + rule.getAction(), () -> rule.getMatchCount() > 0);
    }

    private static void releaseAndRequireRefusal(ProxyRule rule) {
        rule.close();
        waitUntil(
                "the responses to the late requests", () -> rule.getResponses().size() == rule.getMatchCount());
        assertThat(rule.getResponses()).allSatisfy(errors -> assertThat(errors).doesNotContain(Errors.NONE));
    }

    private static void checkJob(PaymentsJob job) {
        job.stopLoad();
        job.resendAndCheck();
        job.requireNoWipe();
        var changelog = new Transactions(brokers.cluster(), job.getApplicationId())
                .readTopic(job.getApplicationId() + "-changelog", IsolationLevel.READ_COMMITTED);
        assertThat(ChangelogHistory.decodeRecords(changelog))
                .hasSize(PARTITION_COUNT)
                .flatMap(ChangelogHistory::findViolations)
                .isEmpty();
    }
}
