package dev.attest.worker;

import dev.attest.control.ControlWriter;
import dev.attest.control.ErasureCall;
import dev.attest.program.Erasure;
import dev.attest.runtime.Scheduling;
import dev.attest.task.WorkerContext;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the erasures that this worker's application requests. Any thread adds one, and the control loop polls them. */
final class ErasureCalls {
    private static final class Call {
        final byte[] subject;
        final CompletableFuture<Set<Integer>> result = new CompletableFuture<>();

        @Nullable
        ErasureCall request;

        Call(byte[] subject) {
            this.subject = subject;
        }
    }

    private final Queue<Call> calls = new ConcurrentLinkedQueue<>();
    private final WorkerContext context;
    private final Scheduling scheduling;
    private final Supplier<UUID> ids;
    private volatile boolean isClosed;

    ErasureCalls(WorkerContext context, Scheduling scheduling, Supplier<UUID> ids) {
        this.context = context;
        this.scheduling = scheduling;
        this.ids = ids;
    }

    /** See {@link dev.attest.RunningWorker#eraseSubject}. */
    CompletableFuture<Set<Integer>> addCall(byte[] subject) {
        if (!context.program().supportsErasure()) {
            return CompletableFuture.failedFuture(
                    new IllegalStateException("the application does not call addErasure()"));
        }
        Call call = new Call(subject.clone());
        calls.add(call);
        if (isClosed) {
            close();
        }
        return call.result;
    }

    /** Requires that the worker has joined its application. */
    void poll() {
        calls.removeIf(this::pollCall);
    }

    private boolean pollCall(Call call) {
        if (call.request == null) {
            try {
                call.request = new ErasureCall(
                        Erasure.hashSubject(context.settings().applicationId(), call.subject),
                        ids,
                        context.monitor().getChangelog().getPartitionCount(),
                        new ControlWriter(
                                context.log(), context.program().getTopics().getControl()),
                        context.ownership().control(),
                        scheduling);
            } catch (IllegalStateException e) {
                call.result.completeExceptionally(e);
                return true;
            }
        }
        if (call.request.poll()) {
            call.result.complete(call.request.getTombstones().keySet());
        }
        return call.result.isDone();
    }

    void close() {
        isClosed = true;
        calls.forEach(call -> call.result.completeExceptionally(new IllegalStateException(
                "the worker has stopped before the end of the erasure. Repeat it on another one")));
    }
}
