package dev.attest;

import dev.attest.config.AttestConfig;
import dev.attest.config.ConfigurationException;
import dev.attest.control.FirstStartOptions;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.log.kafka.KafkaLog;
import dev.attest.peer.PeerNetwork;
import dev.attest.peer.tls.TlsPeerNetwork;
import dev.attest.runtime.Clock;
import dev.attest.runtime.SpeedProbe;
import dev.attest.runtime.TransferSettings;
import dev.attest.snapshot.SnapshotService;
import dev.attest.store.StateDirectory;
import dev.attest.store.StoreOptions;
import dev.attest.store.engine.StateDirectories;
import dev.attest.store.error.StoreException;
import dev.attest.store.io.LocalFileSystem;
import dev.attest.task.WorkerListener;
import dev.attest.worker.SystemSpeedProbe;
import dev.attest.worker.WorkerEnvironment;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The real log, state directory and background threads of one worker. */
record WorkerResources(
        Log log,
        StateDirectory directory,
        ExecutorService background,
        SplittableRandom random,
        PeerNetwork peers,
        TransferSettings transferSettings,
        SnapshotService snapshots,
        SpeedProbe speedProbe)
        implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerResources.class);
    private static final long CLOSE_TIMEOUT_MS = 10_000;

    /** Opens the log and the directory in parallel: both are on the path from a restart to its first result. */
    static WorkerResources open(AttestConfig config, Topics topics) {
        StoreOptions options = config.createStoreOptions();
        ExecutorService background = Executors.newFixedThreadPool(
                Math.max(
                        options.getMinBackgroundThreadCount(),
                        options.maxConcurrentMerges()
                                + 1
                                + config.getWorkerSettings().threadCount()),
                createThreadFactory());
        CompletableFuture<Log> log = CompletableFuture.supplyAsync(() -> KafkaLog.open(config, topics), background);
        StateDirectory directory = null;
        try {
            SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());
            directory = openDirectory(config, options, background, random);
            if (config.getWorkerSettings().standbyCount() == 0) {
                // Without standbys, these tasks are placed here unless another worker has rebuilt them.
                directory.preloadTasks();
            }
            return new WorkerResources(
                    RunningWorker.join(log),
                    directory,
                    background,
                    random,
                    TlsPeerNetwork.open(config.getPeerSettings()),
                    config.getTransferSettings(),
                    new SnapshotService(config.getSnapshotSettings()),
                    new SystemSpeedProbe(
                            config.getWorkerSettings().threadCount(),
                            () -> StateDirectories.readUncachedBlock(getDirectoryPath(config))));
        } catch (RuntimeException e) {
            var unused = log.thenAccept(Log::close);
            if (directory != null) {
                directory.close();
            }
            background.shutdown();
            throw e;
        }
    }

    WorkerEnvironment createEnvironment(WorkerListener listener, FirstStartOptions firstStart) {
        return new WorkerEnvironment(
                log,
                directory,
                Clock.SYSTEM,
                random,
                listener,
                peers,
                transferSettings,
                firstStart,
                snapshots,
                speedProbe);
    }

    @Override
    public void close() {
        try {
            peers.close();
            log.close();
            snapshots.close();
        } finally {
            closeDirectory();
        }
    }

    /** Closing waits for running jobs, which hang with the disk. The directory stays locked until they end. */
    private void closeDirectory() {
        boolean isClosed = CompletableFuture.supplyAsync(
                        () -> {
                            try (directory) {
                                return true;
                            } finally {
                                background.shutdown();
                            }
                        },
                        job -> createThreadFactory().newThread(job).start())
                .completeOnTimeout(false, CLOSE_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .join();
        if (!isClosed) {
            LOGGER.warn(
                    "The worker stops with its state directory open: the disk has not answered for {} ms",
                    CLOSE_TIMEOUT_MS);
        }
    }

    private static Path getDirectoryPath(AttestConfig config) {
        return config.getStateDirectory().resolve(config.getApplicationId());
    }

    private static StateDirectory openDirectory(
            AttestConfig config, StoreOptions options, Executor background, RandomGenerator random) {
        try {
            return StateDirectories.open(new LocalFileSystem(), getDirectoryPath(config), options, background, random);
        } catch (StoreException e) {
            throw new ConfigurationException("Cannot use " + AttestConfig.STATE_DIR + ": " + e.getMessage(), e);
        }
    }

    private static ThreadFactory createThreadFactory() {
        AtomicInteger threadCount = new AtomicInteger();
        return job -> {
            Thread thread = new Thread(job, "attest-background-" + threadCount.incrementAndGet());
            thread.setDaemon(true);
            return thread;
        };
    }
}
