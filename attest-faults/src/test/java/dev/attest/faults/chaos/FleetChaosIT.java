package dev.attest.faults.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.chaos.ClientHistory.Send;
import dev.attest.faults.process.PaymentsJob;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.load.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Injects each fault during a backlog and an import, into workers that hold hundreds of copies and more totals than
 * fit their memory budget. Most faults hit several workers at once.
 */
@EnabledIfSystemProperty(named = "chaos.fleet", matches = "true")
class FleetChaosIT {
    private static final int PARTITION_COUNT = Integer.getInteger("chaos.partitions", 320);
    private static final int WORKER_COUNT = Integer.getInteger("chaos.workers", 4);
    private static final int BACKLOG_EVENT_COUNT = Integer.getInteger("chaos.events", 400_000);
    private static final Workload WORKLOAD =
            ChaosIT.WORKLOAD.withMerchants(9_000_000, 0.9).withDuplicateShare(0.2);
    private static final List<ChaosFault> FAULTS = List.of(
            ChaosFault.KILL_SEVERAL_WORKERS,
            ChaosFault.PAUSE_SEVERAL_WORKERS,
            ChaosFault.CUT_OFF_SEVERAL_WORKERS,
            ChaosFault.LOSE_SEVERAL_DISKS,
            ChaosFault.KILL_ALL_WORKERS_BUT_ONE,
            ChaosFault.KILL_ALL_WORKERS,
            ChaosFault.LOSE_ALL_DISKS,
            ChaosFault.RESTART_WORKERS_IN_TURN,
            ChaosFault.RESTORE_OLD_DISK,
            ChaosFault.PAUSE_COORDINATOR,
            ChaosFault.CUT_OFF_WORKER_EXCEPT_COMMITS,
            ChaosFault.KILL_BROKER,
            ChaosFault.CUT_OFF_BROKER,
            ChaosFault.REPLACE_BROKER_DISK);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void faultsDuringBacklogsAndImportsKeepEveryPromise() throws Exception {
        System.out.println("Seed " + WORKLOAD.seed() + "; a failure keeps the logs in " + directory);
        try (ProxiedCluster brokers = ProxiedCluster.start(directory, 3, ChaosIT.createBrokerOptions());
                PaymentsJob job = new PaymentsJob(
                        brokers.cluster(), directory, "fleet", PARTITION_COUNT, Duration.ofDays(7), WORKLOAD);
                ImportLoad imports = new ImportLoad(brokers.cluster(), job, directory, WORKLOAD)) {
            job.setProperty("num.standby.replicas", 2);
            job.setProperty("memory.budget.bytes", 16 << 20);
            List<ChildProcess> workers = BacklogChaosIT.startWorkers(job, WORKER_COUNT);

            ClientHistory history = recordHistory(brokers, job, workers, imports);
            ChaosIT.checkClientHistory(
                    job,
                    history,
                    job.checkResults(),
                    new RecordingReader(brokers.cluster().getBootstrapServers(), job.getOutputTopic()).readToEnd());
            imports.checkTotals();
            workers.forEach(ChildProcess::requireAlive);
            workers.forEach(ChildProcess::kill);

            ChaosIT.checkChangelog(brokers.cluster(), job);
            ChaosIT.checkDisks(job);
        }
    }

    private static ClientHistory recordHistory(
            ProxiedCluster brokers, PaymentsJob job, List<ChildProcess> workers, ImportLoad imports) throws Exception {
        String servers = brokers.cluster().getBootstrapServers();
        Random random = new Random(WORKLOAD.seed());
        List<ChaosFault> faults = new ArrayList<>(FAULTS);
        Collections.shuffle(faults, random);
        try (FaultInjector injector = new FaultInjector(brokers, job, workers, 0);
                RecordingReader reader = new RecordingReader(servers, job.getOutputTopic());
                RecordedLoad load = new RecordedLoad(
                        servers,
                        job.getInputTopic(),
                        WORKLOAD.withSeed(-WORKLOAD.seed()),
                        ChaosIT.EVENTS_PER_SECOND / 4)) {
            int backlogFaultCount = 0;
            for (ChaosFault fault : faults) {
                long lag = LongStream.of(new Backlog(brokers.cluster(), job)
                                .start(BACKLOG_EVENT_COUNT, random, imports::startImport))
                        .sum();
                backlogFaultCount += lag > BACKLOG_EVENT_COUNT / 2 && imports.isRunning() ? 1 : 0;
                System.out.println("Lag: " + lag + ". Import running: " + imports.isRunning());
                injector.injectFault(fault, random);
                imports.finishImport();
                System.out.println(job.checkResults());
            }
            List<Send> sends = new ArrayList<>(load.stopAndResend());
            sends.addAll(imports.resendIds());
            job.resendAllEvents();
            job.checkResults();
            assertThat(backlogFaultCount)
                    .as("faults that began during a backlog and an import")
                    .isGreaterThan(FAULTS.size() / 2);
            return new ClientHistory(sends, reader.readToEnd());
        }
    }
}
