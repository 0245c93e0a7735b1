package dev.attest.worker;

import dev.attest.control.ControlRecord;
import dev.attest.control.ControlView;
import dev.attest.control.ControlWriter;
import dev.attest.control.ErasureCall;
import dev.attest.control.Erasures;
import dev.attest.control.Reconciler;
import dev.attest.program.Erasure;
import dev.attest.runtime.Scheduling;
import dev.attest.task.WorkerContext;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the erasures that this worker's application requests, in batches that share one position and one scan. Any thread adds
 * one, and the control loop polls them.
 */
final class ErasureCalls {
    /** Each commit and each report of a task lists the live requests. */
    private static final int MAX_BATCH_SIZE = 1_000;

    private static final long EXPIRY_CHECK_INTERVAL_MS = 30_000;

    private record Call(String subjectHash, CompletableFuture<Set<Integer>> result) {}

    /** The calls of the batch come first. */
    private final Queue<Call> calls = new ConcurrentLinkedQueue<>();

    private List<Call> batchCalls = List.of();
    private @Nullable ErasureCall batch;
    private final WorkerContext context;
    private final Scheduling scheduling;
    private final Supplier<UUID> ids;
    private @Nullable Reconciler removals;
    private long nextExpiryCheckMs = Long.MIN_VALUE;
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
        Call call =
                new Call(Erasure.hashSubject(context.settings().applicationId(), subject), new CompletableFuture<>());
        calls.add(call);
        if (isClosed) {
            close();
        }
        return call.result;
    }

    /** Requires that the worker has joined its application. */
    void poll() {
        if (batch == null && !calls.isEmpty()) {
            batchCalls = calls.stream().limit(MAX_BATCH_SIZE).toList();
            try {
                batch = ErasureCall.createForWorker(
                        new ErasureCall.Caller(
                                context.log(),
                                context.program().getTopics().getControl(),
                                context.ownership().control(),
                                context.monitor().getChangelog().getPartitionCount(),
                                ids,
                                scheduling,
                                context.clock()),
                        batchCalls.stream().map(Call::subjectHash).toList());
            } catch (IllegalStateException e) {
                endBatch(call -> call.result.completeExceptionally(e));
            }
        }
        ErasureCall current = batch;
        if (current != null && current.poll()) {
            endBatch(call ->
                    call.result.complete(current.getTombstones(call.subjectHash).keySet()));
        }
    }

    /**
     * Removes the expired requests of callers that have ended, because each commit of each task lists them. Only the coordinator
     * calls it. A caller of release 0.4.0 can still wait for a request without terms.
     */
    void removeExpiredRequests() {
        if (scheduling.getNowMs() < nextExpiryCheckMs) {
            return;
        }
        nextExpiryCheckMs = scheduling.getNowMs() + EXPIRY_CHECK_INTERVAL_MS;
        ControlView control = context.ownership().control();
        if (removals == null) {
            removals = new Reconciler(
                    new ControlWriter(
                            context.log(), context.program().getTopics().getControl()),
                    control,
                    scheduling);
        }
        if (!removals.pollReady()) {
            return;
        }
        Erasures erasures = control.getErasures();
        for (ControlRecord.ErasureRequest request : erasures.listRequestRecords()) {
            if (request.terms().isPresent()
                    && erasures.isExpired(
                            request.erasure().id(),
                            context.monitor().getChangelog().getPartitionCount(),
                            context.queries().getMajorityClock().getEpochMs())) {
                removals.appendTombstone(new ControlRecord.ErasureRequest(request.erasure()));
            }
        }
    }

    private void endBatch(Consumer<Call> completion) {
        for (Call call : batchCalls) {
            completion.accept(call);
            calls.remove();
        }
        batchCalls = List.of();
        batch = null;
        scheduling.scheduleStep(0);
    }

    void close() {
        isClosed = true;
        calls.forEach(call -> call.result.completeExceptionally(new IllegalStateException(
                "the worker has stopped before the end of the erasure. Repeat it on another one")));
    }
}
