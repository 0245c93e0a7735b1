package dev.attest;

import dev.attest.api.CommittedState;
import dev.attest.api.QueryException;
import dev.attest.api.QueryResult;
import dev.attest.api.QuerySpec;
import dev.attest.config.AttestConfig;
import dev.attest.control.FirstStartOptions;
import dev.attest.execution.ApplicationProgram;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.snapshot.RestoreSignal;
import dev.attest.snapshot.RestoreWatch;
import dev.attest.snapshot.SnapshotService;
import dev.attest.task.WorkerListener;
import dev.attest.worker.Worker;
import dev.attest.worker.WorkerStatus;
import dev.attest.worker.WorkerThreads;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** A worker that {@link Attest#start} has started. Thread-safe. */
public final class RunningWorker implements AutoCloseable {

    private static final long MAX_HOLD_MS = 300_000;

    private final ApplicationProgram program;
    private final AttestConfig config;
    private final WorkerListener listener;
    private final FirstStartOptions firstStart;
    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private volatile Worker worker;
    private volatile boolean isClosed;
    private CompletableFuture<Void> workerEnd = CompletableFuture.completedFuture(null);

    RunningWorker(
            ApplicationProgram program, AttestConfig config, WorkerListener listener, FirstStartOptions firstStart) {
        this.firstStart = firstStart;
        this.program = program;
        this.config = config;
        this.listener = listener;
        synchronized (this) {
            worker = startWorker();
        }
    }

    private Worker startWorker() {
        WorkerResources resources = WorkerResources.open(config, program.getTopics());
        try {
            TransactionalIdAccess.requireAccess(resources.log(), program, config, firstStart);
            Worker started =
                    new Worker(config.getWorkerSettings(), program, resources.createEnvironment(listener, firstStart));
            var unusedStop = started.getRestartRequest().thenRun(() -> {
                Thread thread = new Thread(this::restartWorker, "attest-restart");
                thread.setDaemon(false);
                thread.start();
            });
            CompletableFuture<Void> end = new CompletableFuture<>();
            AtomicBoolean hasReleasedResources = new AtomicBoolean();
            workerEnd = end;
            WorkerThreads.start(started, listener, failure -> {
                if (!hasReleasedResources.getAndSet(true)) {
                    Utils.closeQuietly(resources, "the worker's resources");
                }
                if (failure != null) {
                    termination.completeExceptionally(failure);
                    end.completeExceptionally(failure);
                } else if (!started.getRestartRequest().isDone()) {
                    termination.complete(null);
                }
                end.complete(null);
            });
            return started;
        } catch (RuntimeException e) {
            resources.close();
            throw e;
        }
    }

    /** Its thread keeps the JVM alive between the two workers. */
    private synchronized void restartWorker() {
        worker.requestStop();
        try {
            join(workerEnd);
            if (worker.isHeld()) {
                waitForRestore();
            }
            if (isClosed) {
                termination.complete(null);
            } else {
                worker = startWorker();
            }
        } catch (RuntimeException | Error e) {
            termination.completeExceptionally(e);
        }
    }

    /** An earlier start is safe, and only makes the command wait for this worker again. */
    private void waitForRestore() {
        BlockingScheduling scheduling = new BlockingScheduling();
        long deadlineMs = scheduling.getNowMs() + MAX_HOLD_MS;
        try (SnapshotService snapshots = new SnapshotService(config.getSnapshotSettings())) {
            RestoreWatch watch = new RestoreWatch(snapshots, config.getApplicationId());
            RestoreSignal signal = null;
            while (!isClosed && scheduling.getNowMs() < deadlineMs && (signal == null || signal.isHold())) {
                scheduling.sleepMs(1);
                signal = watch.pollSignal(scheduling);
            }
        }
    }

    /** Returns the worker's health, and the phase, verdict and lag of each of its tasks. */
    public WorkerStatus getStatus() {
        return worker.getStatus();
    }

    /**
     * Calls {@code function} with the committed state of one task. It runs on the task's thread, so it must be quick.
     * The result fails with {@link IllegalStateException} unless the task is verified and running on this worker.
     */
    public <T> CompletableFuture<T> readCommitted(int partition, Function<CommittedState, T> function) {
        return worker.readCommitted(
                partition, (reader, commit) -> program.readCommittedState(reader, commit, function));
    }

    /**
     * Returns the answer of each task that has state for {@code key}, on whichever worker it runs: normally one, or none.
     * Each reflects every commit that was visible in its changelog before this call. The result completes on a thread of
     * the worker, which must not be blocked, and fails with {@link QueryException} if a task gives no answer within 5 s.
     */
    public <K, V> CompletableFuture<List<QueryResult<V>>> runQuery(QuerySpec<K, V> query, K key) {
        return routeQuery(query, key, null);
    }

    /** Like {@link #runQuery(QuerySpec, Object)}, but asks only the task of {@code partition}. */
    public <K, V> CompletableFuture<List<QueryResult<V>>> runQuery(QuerySpec<K, V> query, K key, int partition) {
        return routeQuery(query, key, partition);
    }

    private <K, V> CompletableFuture<List<QueryResult<V>>> routeQuery(
            QuerySpec<K, V> query, K key, @Nullable Integer partition) {
        return worker.runQuery(
                        query.name(),
                        query.keySerde()
                                .serializer()
                                .serialize(query.name(), key)
                                .clone(),
                        partition)
                .thenApply(answers -> answers.stream()
                        .filter(answer -> answer.value() != null)
                        .map(answer -> new QueryResult<>(
                                answer.partition(),
                                answer.commitSequence(),
                                answer.inputOffsets(),
                                query.valueSerde().deserializer().deserialize(query.name(), answer.value())))
                        .toList());
    }

    /**
     * Deletes the entries of {@code subject} from the {@linkplain dev.attest.api.ApplicationBuilder#addErasure(dev.attest.api.KeyValueSpec,
     * java.util.function.Function) erasable stores} of every task, after all input that precedes this call. The result has the tasks that had entries.
     * It completes on a thread of the worker, once each task has committed the erasure and its tombstone is in the snapshot store, and so waits
     * for a halted task. It fails with {@link IllegalStateException} below feature level 4, or if this worker stops first.
     */
    public CompletableFuture<Set<Integer>> eraseSubject(byte[] subject) {
        return worker.eraseSubject(subject);
    }

    /** Returns a future that completes once the worker has stopped and released its resources. */
    public CompletableFuture<Void> getTermination() {
        return termination.copy();
    }

    /** Waits until the worker has stopped, and throws the failure that stopped it, if any. */
    public void awaitTermination() {
        join(termination);
    }

    /** Hands the tasks over to other workers, and waits until the worker has stopped. Throws no earlier failure. */
    @Override
    public void close() {
        isClosed = true;
        synchronized (this) {
            worker.requestStop();
        }
        termination.exceptionally(failure -> null).join();
    }

    /** Waits for {@code future}, and throws its unchecked failure without a wrapper. */
    static <T> T join(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
