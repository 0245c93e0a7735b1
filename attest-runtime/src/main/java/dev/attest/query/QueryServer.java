package dev.attest.query;

import dev.attest.api.QueryException;
import dev.attest.program.TaskAnswer;
import dev.attest.runtime.Scheduling;
import dev.attest.store.CommitPoint;
import dev.attest.task.WorkerContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers queries on this worker's tasks, never from state that the changelog has left behind. */
final class QueryServer {
    /** Slightly below the router's timeout, so that the caller learns the owner's cause. */
    private static final long TIMEOUT_MS = QueryRouter.TIMEOUT_MS - 100;

    private static final int MAX_PENDING_COUNT = 1_024;

    /** Bounds the reads for one request. The router requests the other tasks again, unless its locator excludes them by then. */
    private static final int MAX_TASK_COUNT = 16;

    /** A worker that is cut off together with a changelog's leader stops answering before that leader is replaced. */
    private static final long CONTROL_TIMEOUT_MS = 1_500;

    private record Read(TaskAnswer answer, @Nullable CommitPoint commit) {}

    private final WorkerContext context;
    private final CommittedReader tasks;
    private final FreshnessCheck freshness;
    private final QueryTimer timer;
    private final DecidedOffsets offsets;
    private long controlPosition;
    private volatile long controlDeadlineMs = Long.MIN_VALUE;

    QueryServer(WorkerContext context, CommittedReader tasks, Scheduling scheduling) {
        this.context = context;
        this.tasks = tasks;
        freshness =
                new FreshnessCheck(context.log(), context.program().getTopics().getChangelog(), scheduling);
        offsets =
                new DecidedOffsets(context.log(), context.program().getTopics().getChangelog(), scheduling);
        timer = new QueryTimer(context.clock(), TIMEOUT_MS, MAX_PENDING_COUNT);
    }

    /** Thread-safe. */
    CompletableFuture<List<TaskAnswer>> answerRequest(QueryRequest request) {
        CompletableFuture<List<TaskAnswer>> result = new CompletableFuture<>();
        AtomicInteger pendingReadCount = new AtomicInteger();
        Supplier<String> timeoutCause = () -> pendingReadCount.get() > 0
                ? "the owner's thread has not finished the query function"
                : "the owner cannot confirm its state against the changelog";
        if (context.clock().getMonotonicMs() > controlDeadlineMs) {
            result.completeExceptionally(
                    new QueryException("the owner has read no control record for " + CONTROL_TIMEOUT_MS + " ms"));
        } else if (timer.admitResult(result, timeoutCause)) {
            List<CompletableFuture<TaskAnswer>> answers = request.partitions().stream()
                    .limit(MAX_TASK_COUNT)
                    .map(partition -> offsets.requestOffset(partition)
                            .thenCompose(stableOffset ->
                                    readTask(request, partition, stableOffset, result, pendingReadCount)))
                    .toList();
            var unused = CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
                    .thenApply(done -> result.complete(
                            answers.stream().map(CompletableFuture::join).toList()))
                    .exceptionally(result::completeExceptionally);
        }
        return result;
    }

    private CompletableFuture<TaskAnswer> readTask(
            QueryRequest request,
            int partition,
            long stableOffset,
            CompletableFuture<?> result,
            AtomicInteger pendingReadCount) {
        if (result.isDone()) {
            return CompletableFuture.failedFuture(new QueryException("the query has timed out"));
        }
        int taskCount = context.monitor().getChangelog().getPartitionCount();
        CompletableFuture<Read> pendingRead = tasks.readCommitted(
                partition,
                (state, commit) -> new Read(
                        context.program()
                                .answerQuery(request.name(), request.key(), partition, taskCount, state, commit),
                        commit));
        pendingReadCount.incrementAndGet();
        var unusedCount = pendingRead.whenComplete((read, failure) -> pendingReadCount.decrementAndGet());
        var unused = result.whenComplete((answers, failure) -> pendingRead.cancel(false));
        return pendingRead.thenCompose(read -> freshness
                .isLastCommit(partition, read.commit(), stableOffset)
                .thenCompose(isLast -> isLast
                        ? CompletableFuture.completedFuture(read.answer())
                        : readTask(request, partition, stableOffset, result, pendingReadCount)));
    }

    void poll(Scheduling scheduling) {
        long position = context.ownership().control().getPosition();
        if (position != controlPosition) {
            controlPosition = position;
            controlDeadlineMs = scheduling.getNowMs() + CONTROL_TIMEOUT_MS;
        }
        offsets.poll();
        freshness.poll();
        timer.poll(scheduling);
    }

    void close() {
        timer.close();
    }
}
