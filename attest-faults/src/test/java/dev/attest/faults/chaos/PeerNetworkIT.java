package dev.attest.faults.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.cli.status.StatusView;
import dev.attest.faults.process.PaymentsJob;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import dev.attest.testkit.simulation.SimulatedPeerNetwork.Fault;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The failure timeout outlasts each test, so only the peer network can declare a worker dead. */
class PeerNetworkIT {
    private static final String VERDICT = "is down: its peer port has closed";

    @TempDir
    static Path directory;

    @AutoClose
    static LocalCluster cluster;

    private final List<ChildProcess> workers = new ArrayList<>();

    @BeforeAll
    static void startBroker() {
        cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
    }

    @Test
    void killedWorkerAndKilledCoordinatorFailOverWithoutATimeout() {
        try (PaymentsJob job = createJob("kill")) {
            workers.addAll(List.of(job.startWorker(), job.startWorker(), job.startWorker()));
            waitForConnections(job, "open", "open", "open");

            for (boolean isCoordinator : List.of(false, true)) {
                StatusView before = job.waitForRunningTasks(
                        status -> status.workers().stream().anyMatch(StatusView.WorkerRow::isCoordinator));
                String name = before.workers().stream()
                        .filter(row -> row.isCoordinator() == isCoordinator)
                        .findFirst()
                        .orElseThrow()
                        .worker()
                        .name();
                workers.get(Integer.parseInt(name.replace("worker-", ""))).kill();
                job.sendEvents(1_000);
                job.checkResults();
            }

            assertThat(countVerdicts()).isGreaterThanOrEqualTo(2);
            job.resendAndCheck();
        }
    }

    @Test
    void firewallMovesNothingAndAClosingProxyMisleadsOnlyOnce() {
        try (PaymentsJob job = createJob("firewall")) {
            workers.add(job.startWorker());
            job.setProperty("peer.port", -1);
            workers.add(job.startWorker());
            try (PeerProxy proxy = new PeerProxy(job)) {
                workers.add(job.startWorker());
                job.startLoad(load -> load.setRate(500));
                waitForConnections(job, "open", "off", "open");

                injectFault(job, proxy, Fault.DROP);
                injectFault(job, proxy, Fault.RESET);
                assertThat(countVerdicts()).isZero();

                injectFault(job, proxy, Fault.CLOSE);
                long verdictCount = countVerdicts();
                assertThat(workers.get(2).readLog()).contains("Another worker took this one for dead");
                proxy.setFault(Fault.CLOSE);
                waitForStates(job, "open", "off", "blocked");
                assertThat(countVerdicts()).isEqualTo(verdictCount);
                assertThat(job.runCommand("status").output())
                        .contains("2 worker(s) reachable through Kafka only", "blocked at 127.0.0.1:");

                job.stopLoad();
                job.resendAndCheck();
            }
        }
    }

    private static void injectFault(PaymentsJob job, PeerProxy proxy, Fault fault) {
        proxy.setFault(fault);
        waitForStates(job, "open", "off", "blocked");
        job.checkResults();
        proxy.setFault(Fault.NONE);
        waitForStates(job, "open", "off", "open");
    }

    /** A port that has been open for longer than its watchers' timeout has their connections. */
    private static void waitForConnections(PaymentsJob job, String... states) {
        long deadlineMs = getUptimeMs(waitForStates(job, states)) + 7_000;
        job.waitForRunningTasks(status -> getUptimeMs(status) > deadlineMs);
        waitForStates(job, states);
    }

    private static long getUptimeMs(StatusView status) {
        return status.workers().get(0).worker().uptimeMs();
    }

    private static StatusView waitForStates(PaymentsJob job, String... states) {
        return job.waitForRunningTasks(status -> status.workers().stream()
                .map(row -> row.worker().peer().formatState())
                .toList()
                .equals(List.of(states)));
    }

    private long countVerdicts() {
        return workers.stream()
                .flatMap(worker -> worker.readLog().lines())
                .filter(line -> line.contains(VERDICT))
                .count();
    }

    private static PaymentsJob createJob(String applicationId) {
        PaymentsJob job = new PaymentsJob(cluster, directory, applicationId, 6, Duration.ofDays(7), Workload.DEFAULT);
        job.setProperty("failure.timeout.ms", 3_600_000);
        return job;
    }
}
