package dev.attest.faults.simulation;

import dev.attest.config.ConfigurationException;
import dev.attest.control.FirstStartOptions;
import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.FetchedRecords;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.program.TaskAnswer;
import dev.attest.runtime.Loop;
import dev.attest.runtime.TransferSettings;
import dev.attest.runtime.WorkerSettings;
import dev.attest.snapshot.SnapshotService;
import dev.attest.store.InputProgress;
import dev.attest.store.StateDirectory;
import dev.attest.store.engine.StateDirectories;
import dev.attest.store.error.StoreException;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.SimulatedConnection;
import dev.attest.testkit.simulation.SimulatedCrash;
import dev.attest.testkit.simulation.SimulatedFileSystem;
import dev.attest.testkit.simulation.SimulatedLog;
import dev.attest.testkit.simulation.SimulatedPeerNetwork;
import dev.attest.worker.Worker;
import dev.attest.worker.WorkerEnvironment;
import dev.attest.worker.WorkerStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of the production worker and store, on a simulated disk, log, clock and threads. */
final class WorkerProcess {
    private static final int JOB_THREAD_COUNT = 4;

    private final String name;
    private final StateDisk disk;
    private final Environment environment;
    private final Runnable onExit;
    private final SimulatedFileSystem fileSystem;
    private final SimulatedLog log;
    private final SimulatedPeerNetwork peers;
    private ResponseFilter responseFilter;
    private TransferSettings transferSettings;
    private final SkewedClock clock;
    private final SimulatedHardware hardware;
    private final ProcessObserver observer;
    private final List<SimulatedThread> threads = new ArrayList<>();
    private final List<Runnable> jobs = new ArrayList<>();
    private final SimulatedThread jobThread;
    private @Nullable StateDirectory directory;
    private @Nullable Worker worker;
    private boolean isAlive = true;
    private boolean isStopRequested;
    private boolean isPowerLost;
    private int pauseCount;

    /** The process opens its disk in a later event, so that faults can be set first. */
    WorkerProcess(WorkerSettings settings, StateDisk disk, Environment environment, Runnable onExit) {
        this.name = settings.workerName();
        this.disk = disk;
        this.environment = environment;
        this.onExit = onExit;
        transferSettings = environment.scenario().createTransferSettings();
        responseFilter = environment.scenario().faults().isEmpty()
                ? ResponseFilter.NONE
                : ResponseFilter.createBitFlips(environment.scheduler().getMonotonicMs());
        fileSystem = disk.device().mount();
        clock = new SkewedClock(environment.scheduler());
        hardware = new SimulatedHardware(environment.scheduler());
        observer = new ProcessObserver(name, disk, environment);
        log = environment.cluster().connect();
        log.setTopics(environment.getTopics());
        log.getConnection().setMaxLatencyMs(environment.scenario().maxLatencyMs());
        log.setFailFastProbability(environment.scheduler().getRandom().nextDouble());
        log.setAppendListener(observer::onAppended);
        log.setStoreListener(observer::onStored);
        peers = environment
                .cluster()
                .createPeerNetwork(event -> runStep(() -> {
                    event.run();
                    return SimulatedThread.IDLE;
                }));
        peers.setMaxLatencyMs(environment.scenario().maxLatencyMs());
        jobThread = addThread(environment.scenario().maxJobDelayMs(), () -> runJob(jobs));
        addThread(
                        environment.scenario().maxThreadDelayMs(),
                        () -> worker == null ? startWorker(settings) : SimulatedThread.IDLE)
                .wake();
    }

    String getName() {
        return name;
    }

    boolean isAlive() {
        return isAlive;
    }

    SimulatedFileSystem getFileSystem() {
        return fileSystem;
    }

    SimulatedConnection getConnection() {
        return log.getConnection();
    }

    SimulatedPeerNetwork getPeers() {
        return peers;
    }

    /** Requires that the worker has not started. */
    void configureTransfers(TransferSettings newSettings, ResponseFilter filter) {
        transferSettings = newSettings;
        responseFilter = filter;
    }

    SkewedClock getClock() {
        return clock;
    }

    SimulatedHardware getHardware() {
        return hardware;
    }

    ProcessObserver getObserver() {
        return observer;
    }

    List<SimulatedThread> getThreads() {
        return threads;
    }

    /** Returns the thread of the flushes and merges. */
    SimulatedThread getJobThread() {
        return jobThread;
    }

    /** Requires that the worker has started. */
    boolean isControlThreadPaused() {
        return threads.get(threads.size()
                        - Objects.requireNonNull(worker).getActors().size())
                .isPaused();
    }

    /** Returns the worker's status, or null before it has started. */
    @Nullable
    WorkerStatus getStatus() {
        return worker == null ? null : worker.getStatus();
    }

    /** Delays the store's flushes and merges, as large files would. */
    void pauseJobs(long durationMs) {
        jobThread.pause();
        environment.scheduler().schedule(durationMs, jobThread::resume);
    }

    /** Pauses every thread and the Kafka client, and returns the action that resumes them. */
    Runnable pause() {
        List<SimulatedThread> paused = List.copyOf(threads);
        paused.forEach(SimulatedThread::pause);
        getConnection().setPaused(++pauseCount > 0);
        peers.setPaused(true);
        return () -> {
            paused.forEach(SimulatedThread::resume);
            getConnection().setPaused(--pauseCount > 0);
            peers.setPaused(pauseCount > 0);
        };
    }

    /** Reads a task's committed state as an application would. The worker refuses unless the task is running. */
    void readCommitted(int partition) {
        if (worker != null) {
            var unused = worker.readCommitted(partition, (state, commit) -> {
                observer.record(new Event.StateRead(observer.getCopy(partition), state, commit));
                return true;
            });
        }
    }

    CompletableFuture<List<TaskAnswer>> runQuery(String queryName, byte[] key, int partition) {
        return worker == null || pauseCount > 0
                ? new CompletableFuture<>()
                : worker.runQuery(queryName, key, partition);
    }

    /** Gives the progress of the commit that a read of the task's state sees. */
    CompletableFuture<InputProgress> readProgress(int partition) {
        return worker == null
                ? new CompletableFuture<>()
                : worker.readCommitted(
                        partition, (state, commit) -> commit.header().progress());
    }

    CompletableFuture<Set<Integer>> eraseSubject(byte[] subject) {
        return Objects.requireNonNull(worker).eraseSubject(subject);
    }

    boolean isStopRequested() {
        return isStopRequested;
    }

    void requestStop() {
        isStopRequested = true;
        if (worker != null) {
            worker.requestStop();
        }
    }

    /** Ends the process between two events. */
    void crash(boolean isPowerLoss) {
        if (isAlive) {
            peers.kill(isPowerLoss);
            endProcess();
            if (worker != null
                    && worker.getStatus().report().copies().stream()
                            .anyMatch(copy -> copy.phase() == PhaseName.RUNNING)) {
                environment.recorder().note("crash with a running task", name);
            }
            if (isPowerLoss) {
                disk.device().losePower();
            }
            environment.recorder().record(new Event.Crashed(name, disk, isPowerLoss));
            onExit.run();
        }
    }

    /** Returns the error that ends the process from inside one of its own steps. */
    SimulatedCrash createCrash(boolean isPowerLoss) {
        isPowerLost = isPowerLoss;
        peers.kill(isPowerLoss);
        fileSystem.kill();
        getConnection().kill();
        return new SimulatedCrash();
    }

    private void endProcess() {
        isAlive = false;
        peers.close();
        fileSystem.kill();
        getConnection().kill();
    }

    private SimulatedThread addThread(long maxDelayMs, LongSupplier step) {
        SimulatedThread thread = new SimulatedThread(environment.scheduler(), maxDelayMs, () -> runStep(step));
        threads.add(thread);
        return thread;
    }

    private long runStep(LongSupplier step) {
        if (!isAlive) {
            return SimulatedThread.IDLE;
        }
        long delayMs = SimulatedThread.IDLE;
        try {
            delayMs = step.getAsLong();
            if (worker != null && worker.getTermination().isDone() && !fileSystem.isKilled()) {
                exit(worker);
            }
        } catch (RuntimeException | Error e) {
            handleFailure(e);
        }
        if (fileSystem.isKilled()) {
            crash(isPowerLost);
        }
        return delayMs;
    }

    /** A disk error before the worker has joined ends the process with that error, and so does the refusal of a first start. Nothing else may. */
    private void handleFailure(Throwable failure) {
        if (fileSystem.isKilled()) {
            return;
        }
        if (failure instanceof StoreException
                && observer.hasHadDiskFault()
                && (worker == null || !worker.getStatus().hasJoined())) {
            environment.recorder().note("start-up failed", name + ": " + failure.getMessage());
            endProcess();
            onExit.run();
        } else if (failure instanceof ConfigurationException
                && environment.scenario().damage() != null
                && Stream.of("this new application could repeat results", "the control topic has lost records")
                        .anyMatch(String.valueOf(failure.getMessage())::contains)) {
            environment.recorder().record(new Event.FirstStartRefused(name));
            endProcess();
            onExit.run();
        } else if ((failure instanceof ConfigurationException || failure.getCause() instanceof ConfigurationException)
                && environment.workload().acceptRefusal(String.valueOf(failure.getMessage()))) {
            environment.recorder().note("worker refused", name + ": " + failure.getMessage());
            endProcess();
            onExit.run();
        } else {
            environment.recorder().recordViolation("WorkerNeverFails", name + " threw " + failure, failure);
        }
    }

    private long startWorker(WorkerSettings settings) {
        SplittableRandom random = environment.scheduler().getRandom().split();
        directory = StateDirectories.open(
                fileSystem, StateDisk.DIRECTORY, environment.scenario().storeOptions(), this::addJob, random.split());
        if (settings.standbyCount() == 0) {
            directory.preloadTasks();
        }
        Worker started = new Worker(
                settings,
                hardware.observeProgram(environment.workload().getProgram()),
                new WorkerEnvironment(
                        log,
                        StoreObserver.observe(directory, observer),
                        hardware.addWorkTime(clock),
                        random,
                        observer,
                        responseFilter.decorateNetwork(peers),
                        transferSettings,
                        new FirstStartOptions(Set.of(), environment.workload().getResultFormat()),
                        createSnapshotService(),
                        hardware));
        worker = started;
        // The supervisor replaces a worker that asks for it.
        var unused = started.getRestartRequest()
                .thenRun(() -> environment.scheduler().schedule(0, this::requestStop));
        FetchedRecords fetchedRecords =
                new FetchedRecords(environment.getTopics().inputs());
        if (environment.scenario().damage() != null) {
            log.setFetchListener(fetchedRecords);
        }
        environment.recorder().record(new Event.WorkerStarted(name, started.getId(), fetchedRecords));
        for (Loop loop : started.getActors()) {
            LongSupplier step =
                    () -> loop.getTermination().isDone() ? SimulatedThread.IDLE : clock.convertToVirtualMs(loop.step());
            boolean isControlLoop = loop.equals(started.getActors().get(0));
            SimulatedThread thread = addThread(
                    environment.scenario().maxThreadDelayMs(), isControlLoop ? step : () -> hardware.runTaskStep(step));
            loop.setWakeup(thread::wake);
            thread.wake();
        }
        if (isStopRequested) {
            started.requestStop();
        }
        return SimulatedThread.IDLE;
    }

    /** A run without snapshots has no thread for them, which a fault could pause. */
    private SnapshotService createSnapshotService() {
        if (!environment.bucket().isEnabled()) {
            return environment.bucket().createService(this, Runnable::run);
        }
        List<Runnable> steps = new ArrayList<>();
        SimulatedThread thread = addThread(environment.scenario().maxJobDelayMs() / 4, () -> runJob(steps));
        return environment.bucket().createService(this, step -> {
            steps.add(step);
            thread.wake();
        });
    }

    /** Makes the disk a slow one from now on, whose lookups another thread runs. */
    void delayLookups() {
        if (fileSystem.findLookupExecutor() == null) {
            List<Runnable> reads = new ArrayList<>();
            SimulatedThread thread = addThread(environment.scenario().maxJobDelayMs() / 16, () -> {
                environment.recorder().note("background lookups", name);
                while (!reads.isEmpty()) {
                    runJob(reads);
                }
                return SimulatedThread.IDLE;
            });
            fileSystem.setLookupExecutor(read -> {
                reads.add(read);
                thread.wake();
            });
        }
    }

    private void addJob(Runnable job) {
        jobs.add(job);
        jobThread.wake();
    }

    /** Runs one of the oldest jobs, which a pool of several threads can finish in any order. */
    private long runJob(List<Runnable> queue) {
        if (!queue.isEmpty()) {
            queue.remove(environment.scheduler().getRandom().nextInt(Math.min(queue.size(), JOB_THREAD_COUNT)))
                    .run();
        }
        return queue.isEmpty() ? SimulatedThread.IDLE : 0;
    }

    private void exit(Worker stopped) {
        stopped.getTermination().join();
        boolean isOrderly = stopped.getActors().stream()
                .allMatch(loop -> loop.getTermination().isDone());
        stopped.closeStores();
        Objects.requireNonNull(directory).close();
        while (!jobs.isEmpty()) {
            runJob(jobs);
        }
        if (!fileSystem.listOpenFiles().isEmpty()) {
            environment
                    .recorder()
                    .recordViolation("StopLeaksNothing", name + " left " + fileSystem.listOpenFiles() + " open", null);
        }
        environment.recorder().note(isOrderly ? "worker stopped" : "worker stopped after a timeout", name);
        endProcess();
        onExit.run();
    }
}
