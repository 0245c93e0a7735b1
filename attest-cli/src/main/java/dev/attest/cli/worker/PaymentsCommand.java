package dev.attest.cli.worker;

import dev.attest.Attest;
import dev.attest.RunningWorker;
import dev.attest.api.CounterSpec;
import dev.attest.cli.common.ConnectionOptions;
import dev.attest.cli.common.ExitCodes;
import dev.attest.cli.common.HttpEndpoints;
import dev.attest.cli.common.HttpOptions;
import dev.attest.cli.common.JobOptions;
import dev.attest.config.AttestConfig;
import dev.attest.config.ConfigurationException;
import dev.attest.config.LocalPaths;
import dev.attest.control.FirstStartOptions;
import dev.attest.runtime.Clock;
import dev.attest.task.WorkerListener;
import dev.attest.worker.WorkerStatus;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "payments",
        description =
                "Runs one worker of the payments job in the foreground. SIGTERM hands its tasks over. With --http-port, serves /metrics, /live and /ready.")
public final class PaymentsCommand implements Callable<Integer> {
    private static final String STATE_DIRECTORY = "--state-directory";
    private static final String THREADS = "--threads";
    private static final String STANDBY_REPLICAS = "--standby-replicas";
    private static final String NAME = "--name";
    private static final String ZONE = "--zone";
    private static final String PEER_PORT = "--peer-port";
    private static final String SNAPSHOT_STORE = "--snapshot-store";
    private static final String QUERY_PORT = "--query-port";
    private static final String QUERY_HOST = "--query-host";
    private static final long RECOVERY_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Mixin
    JobOptions job = new JobOptions();

    @Option(
            names = STATE_DIRECTORY,
            paramLabel = "DIRECTORY",
            description = "A worker requires it unless --config sets state.dir.")
    @Nullable
    Path stateDirectory;

    @Option(names = THREADS, paramLabel = "N", description = "Processing threads. Default: 1.")
    @Nullable
    Integer threadCount;

    @Option(
            names = STANDBY_REPLICAS,
            paramLabel = "N",
            description = "Copies of each task on other workers. Default: 1.")
    @Nullable
    Integer standbyCount;

    @Option(names = NAME, paramLabel = "NAME", description = "The worker's name in status output.")
    @Nullable
    String workerName;

    @Option(names = ZONE, paramLabel = "ZONE", description = "The worker's failure domain.")
    @Nullable
    String zone;

    @Option(
            names = PEER_PORT,
            paramLabel = "PORT",
            description = "The port for other workers, or -1 for none. Default: any free port.")
    @Nullable
    Integer peerPort;

    @Option(
            names = SNAPSHOT_STORE,
            paramLabel = "URI",
            description = "Keeps snapshots at s3://bucket/prefix or file:///directory. Default: none.")
    @Nullable
    String snapshotStore;

    @Mixin
    HttpOptions http = new HttpOptions();

    @Mixin
    HandoverOptions handover = new HandoverOptions();

    @Option(
            names = QUERY_PORT,
            paramLabel = "PORT",
            description = "Serves /totals?merchant=ID, without authentication. Default: no port is opened.")
    @Nullable
    Integer queryPort;

    @Option(
            names = QUERY_HOST,
            paramLabel = "HOST",
            description = "The address that the query port binds. Default: ${DEFAULT-VALUE}.")
    String queryHost = "127.0.0.1";

    /**
     * Parses the arguments after the command's name without picocli, whose start delays a restart (journal/start-up.md).
     * Returns null unless they are distinct options with valid values, so that picocli gives the help and every error.
     */
    public static @Nullable PaymentsCommand parsePlainArguments(List<String> arguments) {
        PaymentsCommand command = new PaymentsCommand();
        Set<String> names = new HashSet<>();
        for (Iterator<String> remaining = arguments.iterator(); remaining.hasNext(); ) {
            String[] parts = remaining.next().split("=", 2);
            String value = parts.length == 2 ? parts[1] : remaining.hasNext() ? remaining.next() : "";
            try {
                if (value.isEmpty()
                        || value.startsWith("-")
                        || !names.add(parts[0])
                        || !command.setOption(parts[0], value)) {
                    return null;
                }
            } catch (RuntimeException e) {
                return null;
            }
        }
        return command;
    }

    private boolean setOption(String name, String value) {
        switch (name) {
            case STATE_DIRECTORY -> stateDirectory = LocalPaths.parsePath(name, value);
            case THREADS -> threadCount = Integer.valueOf(value);
            case STANDBY_REPLICAS -> standbyCount = Integer.valueOf(value);
            case NAME -> workerName = value;
            case ZONE -> zone = value;
            case SNAPSHOT_STORE -> snapshotStore = value;
            case PEER_PORT -> peerPort = Integer.valueOf(value);
            case QUERY_PORT -> queryPort = Integer.valueOf(value);
            case QUERY_HOST -> queryHost = value;
            default -> {
                return connection.setOption(name, value)
                        || job.setOption(name, value)
                        || http.setOption(name, value)
                        || handover.setOption(name, value);
            }
        }
        return true;
    }

    @Override
    public Integer call() {
        CompletableFuture<RunningWorker> startup = new CompletableFuture<>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> handleShutdown(startup)));
        try (ProfilingDeferral deferral = ProfilingDeferral.start()) {
            startup.complete(startWorker());
            waitForRecovery(startup.join(), deferral);
        } catch (RuntimeException | Error e) {
            startup.completeExceptionally(e);
            throw e;
        }
        startup.join().getTermination().exceptionally(error -> null).join();
        return ExitCodes.SUCCESS;
    }

    private static void waitForRecovery(RunningWorker worker, ProfilingDeferral deferral) {
        while (!worker.getTermination().isDone()) {
            WorkerStatus status = worker.getStatus();
            if (!deferral.pollBenefit(status.isResuming(), status.report().copies(), Clock.SYSTEM.getMonotonicMs())) {
                return;
            }
            LockSupport.parkNanos(RECOVERY_POLL_INTERVAL_NANOS);
        }
    }

    private RunningWorker startWorker() {
        AttestConfig config = createConfig();
        HttpEndpoints endpoints = http.bindEndpoints();
        HttpEndpoints queries = queryPort == null ? null : new HttpEndpoints(queryHost, queryPort);
        RejectionMonitor rejections =
                new RejectionMonitor(Clock.SYSTEM, LoggerFactory.getLogger(RejectionMonitor.class)::warn);
        RunningWorker worker = handover.startWorker(
                connection,
                job,
                (application, resultFormat) -> endpoints == null
                        ? Attest.start(application, config, createListener(rejections), resultFormat)
                        : MonitoredWorker.startWorker(application, config, endpoints, resultFormat, rejections));
        if (queries != null) {
            queries.serveHandlers(Map.of("/totals", new TotalsEndpoint(worker)::handleRequest));
        }
        return worker;
    }

    private static WorkerListener createListener(RejectionMonitor rejections) {
        return new WorkerListener() {
            @Override
            public void onCounterIncreases(Map<CounterSpec, Long> increases) {
                rejections.addIncreases(increases);
            }
        };
    }

    /** Without halt, the JVM would exit with code 143 after SIGTERM. A failed {@code startup} keeps its own exit code. */
    private static void handleShutdown(CompletableFuture<RunningWorker> startup) {
        if (!startup.isDone()) {
            // There is no task to hand over yet, and the checks of Kafka can block for a minute.
            Runtime.getRuntime().halt(ExitCodes.SUCCESS);
        } else if (!startup.isCompletedExceptionally()) {
            Runtime.getRuntime().halt(stopWorker(startup.join()));
        }
    }

    /** Hands the tasks over unless the worker has already failed, and returns the process's exit code. */
    private static int stopWorker(RunningWorker worker) {
        try {
            worker.close();
            worker.getTermination().join();
            return ExitCodes.SUCCESS;
        } catch (RuntimeException e) {
            return ExitCodes.reportError(e);
        }
    }

    private AttestConfig createConfig() {
        Map<String, Object> settings = readSettings();
        if (!settings.containsKey(AttestConfig.STATE_DIR)) {
            throw new ConfigurationException("--state-directory is required");
        }
        return AttestConfig.of(settings);
    }

    Map<String, Object> readSettings() {
        Map<String, Object> settings = connection.readSettings();
        ConnectionOptions.overrideSetting(settings, AttestConfig.STATE_DIR, stateDirectory);
        ConnectionOptions.overrideSetting(settings, AttestConfig.NUM_STREAM_THREADS, threadCount);
        ConnectionOptions.overrideSetting(settings, AttestConfig.NUM_STANDBY_REPLICAS, standbyCount);
        ConnectionOptions.overrideSetting(settings, AttestConfig.WORKER_NAME, workerName);
        ConnectionOptions.overrideSetting(settings, AttestConfig.WORKER_ZONE, zone);
        ConnectionOptions.overrideSetting(settings, AttestConfig.PEER_PORT, peerPort);
        ConnectionOptions.overrideSetting(settings, AttestConfig.SNAPSHOT_STORE, snapshotStore);
        if (handover.awaitsCutover) {
            // 'attest cutover' halts and fences the applications with the same input and output.
            settings.put(AttestConfig.TOPICS_SHARED_WITH, FirstStartOptions.ANY_APPLICATION);
        }
        return settings;
    }
}
