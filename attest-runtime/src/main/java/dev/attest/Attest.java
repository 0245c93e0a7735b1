package dev.attest;

import dev.attest.api.Application;
import dev.attest.config.AttestConfig;
import dev.attest.config.ConfigurationException;
import dev.attest.control.FirstStartOptions;
import dev.attest.control.ResultFormat;
import dev.attest.execution.ApplicationProgram;
import dev.attest.log.LogException;
import dev.attest.log.PreflightReport;
import dev.attest.log.kafka.Preflight;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.Clock;
import dev.attest.snapshot.SnapshotService;
import dev.attest.task.WorkerListener;
import dev.attest.worker.WorkerAdmission;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Starts workers. Run any number of them with the same {@code application.id}; they share its tasks. */
public final class Attest {
    private Attest() {}

    /**
     * Locks the state directory, checks Kafka, creates missing internal topics, and starts a worker on its own threads.
     * It returns before the worker has tasks.
     *
     * @throws ConfigurationException if the state directory is unusable or in use, or a topic or a setting is unsuitable
     * @throws LogException if Kafka cannot be reached
     */
    public static RunningWorker start(Application application, AttestConfig config) {
        return start(application, config, new WorkerListener() {});
    }

    /** Starts a worker that reports its events to {@code listener}. */
    public static RunningWorker start(Application application, AttestConfig config, WorkerListener listener) {
        return start(application, config, listener, null);
    }

    /** Starts a worker that refuses the application's first start if its output has results of its input in {@code resultFormat}. */
    public static RunningWorker start(
            Application application,
            AttestConfig config,
            WorkerListener listener,
            @Nullable ResultFormat resultFormat) {
        return new RunningWorker(
                new ApplicationProgram(application, config.getApplicationId()),
                config,
                listener,
                new FirstStartOptions(config.getSharingApplicationIds(), resultFormat));
    }

    /**
     * Lists everything that Kafka lacks for {@code application}, as seen with the credentials of {@code config}, and then the first
     * reason for which a worker with an empty disk would be refused or run no task. Writes to no topic of the application.
     *
     * @throws LogException if Kafka cannot be reached
     */
    public static PreflightReport checkCluster(Application application, AttestConfig config) {
        return checkCluster(application, config, null);
    }

    /** Checks the cluster for a worker that is {@linkplain #start(Application, AttestConfig, WorkerListener, ResultFormat) started} with {@code resultFormat}. */
    public static PreflightReport checkCluster(
            Application application, AttestConfig config, @Nullable ResultFormat resultFormat) {
        ApplicationProgram program = new ApplicationProgram(application, config.getApplicationId());
        try (SnapshotService snapshots = new SnapshotService(config.getSnapshotSettings())) {
            FirstStartOptions firstStart = new FirstStartOptions(config.getSharingApplicationIds(), resultFormat);
            WorkerAdmission admission =
                    new WorkerAdmission(config.getWorkerSettings(), program, firstStart, snapshots, Clock.SYSTEM);
            return Preflight.checkCluster(config, program.getTopics(), (log, description, absentTopics) -> {
                try {
                    TransactionalIdAccess.requireAccess(log, program, config, firstStart);
                } catch (ConfigurationException e) {
                    return List.of(String.valueOf(e.getMessage()));
                }
                return admission.findProblems(log, description, absentTopics, new BlockingScheduling());
            });
        }
    }

    /**
     * Runs a worker until the JVM begins to shut down, for example on SIGTERM, and hands its tasks over before the JVM
     * exits. Throws what {@link #start} and {@link RunningWorker#awaitTermination} throw.
     */
    public static void run(Application application, AttestConfig config) {
        RunningWorker worker = start(application, config);
        Runtime.getRuntime().addShutdownHook(new Thread(worker::close, "attest-shutdown"));
        worker.awaitTermination();
    }
}
