package dev.attest.testkit;

import dev.attest.program.Program;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Loop;
import dev.attest.runtime.Stall;
import dev.attest.runtime.WorkerSettings;
import dev.attest.store.CommitPoint;
import dev.attest.store.FeatureLevel;
import dev.attest.store.StateDirectory;
import dev.attest.store.StateReader;
import dev.attest.store.StoreOptions;
import dev.attest.store.engine.StateDirectories;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import dev.attest.task.Verdict;
import dev.attest.task.WorkerListener;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedDisk;
import dev.attest.testkit.simulation.SimulatedFileSystem;
import dev.attest.testkit.simulation.SimulatedLog;
import dev.attest.worker.Worker;
import dev.attest.worker.WorkerEnvironment;
import dev.attest.worker.WorkerStatus;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** One run of the production worker on the simulated log and disk, from its start to its crash. */
final class DriverWorker {
    static final long COMMIT_INTERVAL_MS = 100;

    private final Scheduler scheduler;
    private final SimulatedLog log;
    private final SimulatedFileSystem fileSystem;
    private final Worker worker;
    private final Queue<TaskHaltedException> halts = new ArrayDeque<>();
    private final Set<Integer> haltedPartitions = new HashSet<>();

    DriverWorker(Program program, Scheduler scheduler, Clock clock, SimulatedCluster cluster, SimulatedDisk disk) {
        this(program, scheduler, clock, cluster, disk, 16 << 20);
    }

    DriverWorker(
            Program program,
            Scheduler scheduler,
            Clock clock,
            SimulatedCluster cluster,
            SimulatedDisk disk,
            int writeBufferBytes) {
        this.scheduler = scheduler;
        log = cluster.connect();
        fileSystem = disk.mount();
        StateDirectory directory = StateDirectories.open(
                fileSystem, Path.of("/state"), StoreOptions.forTests(), Runnable::run, scheduler.getRandom());
        WorkerListener listener = new WorkerListener() {
            @Override
            public void onVerdict(int partition, Verdict verdict) {
                if (verdict.kind() == Verdict.Kind.HALT && haltedPartitions.add(partition)) {
                    halts.add(new TaskHaltedException(partition, verdict.reason()));
                }
            }
        };
        worker = new Worker(
                new WorkerSettings(
                        TestDriver.APPLICATION_ID,
                        "test-driver",
                        "",
                        1,
                        0,
                        COMMIT_INTERVAL_MS,
                        writeBufferBytes,
                        200,
                        1_000,
                        10_000,
                        0,
                        30_000,
                        FeatureLevel.LATEST),
                program,
                new WorkerEnvironment(
                        log, directory, clock, scheduler.getRandom().split(), listener));
        for (Loop loop : worker.getActors()) {
            LoopRunner runner = new LoopRunner(loop);
            loop.setWakeup(() -> runner.scheduleStep(0));
            runner.scheduleStep(0);
        }
    }

    /** Returns whether every task has halted, has no known lag, or waits for a handover or for event time. */
    boolean isSettled(int taskCount) {
        worker.getStatus().report().copies().stream()
                .filter(copy -> copy.phase() == PhaseName.RUNNING && copy.stall() == null)
                .forEach(copy -> haltedPartitions.remove(copy.partition()));
        long runningCount = worker.getStatus().report().copies().stream()
                .filter(copy -> copy.phase() == PhaseName.RUNNING
                        && (hasCause(copy, Stall.Cause.STAGE_PENDING)
                                || hasCause(copy, Stall.Cause.HANDOVER)
                                || (copy.stall() == null && copy.inputLag() == 0))
                        && !haltedPartitions.contains(copy.partition()))
                .count();
        return runningCount + haltedPartitions.size() == taskCount;
    }

    private static boolean hasCause(CopyReport copy, Stall.Cause cause) {
        return copy.stall() != null && copy.stall().cause() == cause;
    }

    /** Throws the first halt that has not been thrown yet. */
    void throwNextHalt() {
        if (!halts.isEmpty()) {
            throw halts.remove();
        }
    }

    <T> CompletableFuture<T> readCommitted(int partition, BiFunction<StateReader, @Nullable CommitPoint, T> function) {
        return worker.readCommitted(partition, function);
    }

    CompletableFuture<Set<Integer>> eraseSubject(byte[] subject) {
        return worker.eraseSubject(subject);
    }

    long countCopies(PhaseName phase) {
        return worker.getStatus().report().copies().stream()
                .filter(copy -> copy.phase() == phase)
                .count();
    }

    WorkerStatus getStatus() {
        return worker.getStatus();
    }

    SimulatedLog getLog() {
        return log;
    }

    CompletableFuture<Void> requestStop() {
        worker.requestStop();
        return worker.getTermination();
    }

    void kill() {
        log.getConnection().kill();
        fileSystem.kill();
    }

    /** Steps one loop. Only the step that was scheduled last takes place. */
    private final class LoopRunner {
        private final Loop loop;
        private long dueMs = Long.MAX_VALUE;

        LoopRunner(Loop loop) {
            this.loop = loop;
        }

        void scheduleStep(long delayMs) {
            long timeMs = scheduler.getMonotonicMs() + Math.min(delayMs, Integer.MAX_VALUE);
            if (timeMs < dueMs) {
                dueMs = timeMs;
                scheduler.schedule(timeMs - scheduler.getMonotonicMs(), this::stepIfDue);
            }
        }

        private void stepIfDue() {
            if (!fileSystem.isKilled() && scheduler.getMonotonicMs() >= dueMs) {
                dueMs = Long.MAX_VALUE;
                scheduleStep(loop.step());
            }
        }
    }
}
