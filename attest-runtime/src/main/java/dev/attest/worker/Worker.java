package dev.attest.worker;

import dev.attest.control.WorkerId;
import dev.attest.program.Program;
import dev.attest.program.TaskAnswer;
import dev.attest.query.QueryRouter;
import dev.attest.runtime.Loop;
import dev.attest.runtime.WorkerSettings;
import dev.attest.store.CommitPoint;
import dev.attest.store.StateReader;
import dev.attest.task.CommittedReads;
import dev.attest.task.PhaseName;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One worker, as loops that {@link WorkerThreads} or a simulation drives. Thread-safe. */
public final class Worker {
    private final ControlLoop control;
    private final List<Loop> actors;
    private final WorkerEnvironment environment;

    public Worker(WorkerSettings settings, Program program, WorkerEnvironment environment) {
        this.environment = environment;
        control = new ControlLoop(settings, program, environment, this::readCommitted);
        var unusedClose = control.getTermination().whenComplete((result, failure) -> {
            control.getQueries().close();
            control.getErasures().close();
        });
        actors = Stream.<Loop>concat(Stream.of(control), control.getTaskLoops().stream())
                .toList();
        for (TaskLoop loop : control.getTaskLoops()) {
            var unused = loop.getTermination().whenComplete((result, failure) -> {
                if (failure != null) {
                    control.getTermination().completeExceptionally(failure);
                }
            });
        }
    }

    public WorkerId getId() {
        return control.getWorkerId();
    }

    /** Returns the control loop, then the processing loops. Each is stepped by one thread at a time. */
    public List<Loop> getActors() {
        return actors;
    }

    /** Returns the failure of an I/O thread after which this worker must stop, or null. */
    @Nullable
    Throwable findFatalError() {
        Throwable error = environment.log().getFatalError();
        return error != null ? error : environment.peers().getFatalError();
    }

    AbandonedCalls createAbandonedCalls() {
        return control.createAbandonedCalls();
    }

    /** Starts to hand the tasks over. */
    public void requestStop() {
        control.requestStop();
    }

    /** Completes after a requested stop, or exceptionally when a loop fails. No loop needs a step afterwards. */
    public CompletableFuture<Void> getTermination() {
        return control.getTermination();
    }

    /** Completes if this worker can run no task again, but a new one in its stead can. */
    public CompletableFuture<Void> getRestartRequest() {
        return control.getRestartRequest();
    }

    /** Returns whether the worker of {@link #getRestartRequest} must wait for a restore's next signal. */
    public boolean isHeld() {
        return control.isHeld();
    }

    public WorkerStatus getStatus() {
        return control.getStatus();
    }

    /**
     * Calls {@code function} on the task's thread with its committed state and last commit, which is null before the
     * first one. Fails with {@link IllegalStateException} unless the task is running on this worker.
     */
    public <T> CompletableFuture<T> readCommitted(
            int partition, BiFunction<StateReader, @Nullable CommitPoint, T> function) {
        TaskSlot slot = control.getDispatcher().getSlot(partition);
        if (slot == null) {
            return CompletableFuture.failedFuture(CommittedReads.createRefusal(partition, PhaseName.CLOSED));
        }
        CompletableFuture<T> result = slot.getTask().readCommitted(function);
        slot.wakeHost();
        if (getTermination().isDone()) {
            result.completeExceptionally(CommittedReads.createRefusal(partition, PhaseName.CLOSED));
        }
        return result;
    }

    /** See {@link QueryRouter#runQuery}. */
    public CompletableFuture<List<TaskAnswer>> runQuery(String name, byte[] key, @Nullable Integer partition) {
        return control.getQueries().runQuery(name, key, partition);
    }

    /** See {@link dev.attest.RunningWorker#eraseSubject}. */
    public CompletableFuture<Set<Integer>> eraseSubject(byte[] subject) {
        return control.getErasures().addCall(subject);
    }

    /** Closes the stores that an abnormal termination left open. Requires that no loop is in a step or gets another. */
    public void closeStores() {
        control.getDispatcher().getSlots().forEach(slot -> slot.getTask().close());
    }
}
