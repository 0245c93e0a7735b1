package dev.attest.faults.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.process.PaymentsJob;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.load.Workload;
import dev.attest.log.Cursor;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Injects each fault while the workers drain a new backlog, of a size that neither {@link ChaosIT} nor a seed reaches. */
@EnabledIfSystemProperty(named = "chaos.backlog", matches = "true")
class BacklogChaosIT {
    private static final int BROKER_COUNT = Integer.getInteger("chaos.brokers", 3);
    private static final int BACKLOG_EVENT_COUNT = 1_000_000;
    private static final Duration WINDOW = Duration.parse(System.getProperty("chaos.window", "P7D"));
    private static final String SETTING_PREFIX = "chaos.setting.";
    private static final Workload WORKLOAD =
            ChaosIT.WORKLOAD.withMerchants(200_000, 0.8).withDuplicateShare(0.4).withStormShare(0.1);
    private static final List<ChaosFault> FAULTS = List.of(
            ChaosFault.KILL_WORKER,
            ChaosFault.PAUSE_WORKER,
            ChaosFault.CUT_OFF_WORKER,
            ChaosFault.CUT_OFF_WORKER_RESPONSES,
            ChaosFault.CUT_OFF_WORKER_EXCEPT_COMMITS,
            ChaosFault.KILL_ALL_WORKERS,
            ChaosFault.RESTART_WORKERS_IN_TURN,
            ChaosFault.LOSE_ALL_DISKS,
            ChaosFault.DROP_PRODUCE_RESPONSE,
            ChaosFault.DROP_END_TXN_RESPONSE,
            ChaosFault.DROP_FETCH_RESPONSES,
            ChaosFault.KILL_BROKER);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void faultsDuringBacklogsKeepEveryPromise() throws Exception {
        System.out.println("Seed " + WORKLOAD.seed() + "; a failure keeps the logs in " + directory);
        try (ProxiedCluster brokers = ProxiedCluster.start(directory, BROKER_COUNT, BrokerOptions.createForTests());
                PaymentsJob job = new PaymentsJob(
                        brokers.cluster(), directory, "backlog", ChaosIT.PARTITION_COUNT, WINDOW, WORKLOAD)) {
            List<ChildProcess> workers = startWorkers(job, ChaosIT.WORKER_COUNT);
            Random random = new Random(WORKLOAD.seed());
            List<ChaosFault> faults = new ArrayList<>(FAULTS);
            Collections.shuffle(faults, random);
            int backlogFaultCount = 0;
            try (FaultInjector injector = new FaultInjector(brokers, job, workers, 0)) {
                for (ChaosFault fault : faults) {
                    long taskCount = LongStream.of(new Backlog(brokers.cluster(), job)
                                    .start(
                                            BACKLOG_EVENT_COUNT,
                                            random,
                                            () -> job.startLoad(
                                                    settings -> settings.setRate(ChaosIT.EVENTS_PER_SECOND))))
                            .filter(lag -> lag >= Cursor.MIN_BACKLOG_OFFSETS)
                            .count();
                    backlogFaultCount += taskCount > 0 ? 1 : 0;
                    injector.injectFault(fault, random);
                    job.stopLoad();
                    System.out.println(taskCount + " tasks had a backlog. " + job.checkResults());
                }
            }
            System.out.println(job.resendAndCheck());
            workers.forEach(ChildProcess::requireAlive);
            workers.forEach(ChildProcess::kill);

            ChaosIT.checkChangelog(brokers.cluster(), job);
            ChaosIT.checkDisks(job);
            assertThat(backlogFaultCount)
                    .as("faults that began during a backlog")
                    .isGreaterThan(FAULTS.size() / 2);
        }
    }

    static List<ChildProcess> startWorkers(PaymentsJob job, int workerCount) {
        job.addJvmOption("-XX:TieredStopAtLevel=4 -Xmx" + System.getProperty("chaos.heap", "256m"));
        for (String name : System.getProperties().stringPropertyNames()) {
            if (name.startsWith(SETTING_PREFIX)) {
                job.setProperty(name.substring(SETTING_PREFIX.length()), System.getProperty(name));
            }
        }
        List<ChildProcess> workers =
                Stream.generate(job::startWorker).limit(workerCount).toList();
        job.waitForRunningTasks(status -> status.workers().size() == workerCount);
        return workers;
    }
}
