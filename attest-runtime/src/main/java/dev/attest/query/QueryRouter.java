package dev.attest.query;

import dev.attest.api.QueryException;
import dev.attest.control.TaskControl;
import dev.attest.control.WorkerId;
import dev.attest.peer.PeerService;
import dev.attest.program.TaskAnswer;
import dev.attest.runtime.Backoff;
import dev.attest.runtime.Scheduling;
import dev.attest.runtime.SharedCall;
import dev.attest.task.WorkerContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.PriorityBlockingQueue;
import org.jspecify.annotations.Nullable;

/** Sends a query to the owner of every task that can have state for its key, and retries until each has answered. */
public final class QueryRouter implements AutoCloseable {
    static final long TIMEOUT_MS = 5_000;
    private static final long MIN_BACKOFF_MS = 20;
    private static final long MAX_BACKOFF_MS = 500;
    private static final int MAX_PENDING_COUNT = 1_024;
    private static final int MAX_KEY_BYTES = 64 << 10;

    /** The owners that one query asks at a time. */
    private static final int MAX_OWNER_COUNT = 8;

    private record Retry(long dueMs, Query query) {}

    /** A pending request. It lasts as long as its query, unless {@code owner} loses one of the {@code partitions}. */
    private record Attempt(WorkerId owner, List<Integer> partitions, CompletableFuture<?> response) {}

    private final WorkerContext context;
    private final Scheduling scheduling;
    private final QueryServer server;
    private final QueryTimer timer;
    private final KeyLocator locator;
    private final SharedCall<Long> controlEndLookup;

    /** The queries that have their answers, and wait for the control topic. */
    private final Queue<Query> unconfirmed = new ConcurrentLinkedQueue<>();

    private final Queue<Retry> retries = new PriorityBlockingQueue<>(1, Comparator.comparingLong(Retry::dueMs));
    private final Set<Attempt> attempts = Collections.synchronizedSet(new LinkedHashSet<>());

    /** {@code scheduling} is that of the thread that calls {@link #poll}. */
    public QueryRouter(WorkerContext context, CommittedReader tasks, Scheduling scheduling) {
        this.context = context;
        this.scheduling = scheduling;
        locator = new KeyLocator(context.ownership().control());
        controlEndLookup = new SharedCall<>(
                () -> context.log().getStableOffset(context.ownership().writer().partition()));
        server = new QueryServer(context, tasks, scheduling);
        timer = new QueryTimer(context.clock(), TIMEOUT_MS, MAX_PENDING_COUNT);
        context.peers()
                .registerHandler(
                        PeerService.QUERY,
                        (caller, request) -> server.answerRequest(QueryRequest.decode(request))
                                .thenApply(QueryRequest::encodeAnswers));
    }

    /**
     * Returns the answers of the tasks that were asked, by partition, or fails with {@link QueryException}. Thread-safe.
     *
     * @param partition the only task to ask, or null
     */
    public CompletableFuture<List<TaskAnswer>> runQuery(String name, byte[] key, @Nullable Integer partition) {
        if (key.length > MAX_KEY_BYTES) {
            throw new IllegalArgumentException("key has " + key.length + " bytes; the limit is " + MAX_KEY_BYTES);
        }
        Query query = new Query(name, key, partition);
        if (timer.admitResult(query.result, () -> query.lastFailure)) {
            query.askOwners();
        }
        return query.result;
    }

    public void poll() {
        server.poll(scheduling);
        timer.poll(scheduling);
        for (Attempt attempt : List.copyOf(attempts)) {
            if (!attempt.partitions().stream().map(this::getOwner).allMatch(attempt.owner()::equals)) {
                attempt.response().completeExceptionally(new QueryException("a task has moved"));
            }
        }
        for (Query query : List.copyOf(unconfirmed)) {
            if (query.result.isDone() || query.hasReadRevocations()) {
                unconfirmed.remove(query);
                query.askOwners();
            }
        }
        for (Retry retry = retries.peek();
                retry != null && scheduling.hasReached(retry.dueMs());
                retry = retries.peek()) {
            retries.remove().query().askOwners();
        }
    }

    /** This worker stands in for a missing owner, and refuses. */
    private WorkerId getOwner(int partition) {
        TaskControl task = context.ownership().control().getTask(partition);
        WorkerId owner =
                task.placement() == null ? null : task.placement().value().owner();
        return owner == null ? context.ownership().worker() : owner;
    }

    /** Fails the pending queries and all later ones. Thread-safe. */
    @Override
    public void close() {
        timer.close();
        server.close();
    }

    private final class Query {
        final CompletableFuture<List<TaskAnswer>> result = new CompletableFuture<>();
        volatile String lastFailure = "the owners have not answered";
        private final Backoff backoff = new Backoff(MIN_BACKOFF_MS, MAX_BACKOFF_MS);
        private final String name;
        private final byte[] key;
        private final @Nullable Integer onlyPartition;
        private final Map<Integer, TaskAnswer> answers = new ConcurrentSkipListMap<>();

        /** The offset up to which the control topic must be read before this query skips a task. */
        private volatile CompletableFuture<Long> controlEnd;

        Query(String name, byte[] key, @Nullable Integer onlyPartition) {
            this.name = name;
            this.key = key;
            this.onlyPartition = onlyPartition;
            controlEnd =
                    onlyPartition == null ? controlEndLookup.requestResult() : CompletableFuture.completedFuture(0L);
        }

        boolean hasReadRevocations() {
            return context.ownership().control().getPosition()
                    >= controlEnd.exceptionally(failure -> Long.MAX_VALUE).getNow(Long.MAX_VALUE);
        }

        private void waitForRevocations() {
            context.ownership().control().expediteReads();
            var unused = controlEnd.whenComplete((offset, failure) -> {
                lastFailure = "this worker has not read the control topic to its end";
                if (failure == null) {
                    unconfirmed.add(this);
                    scheduling.wake();
                } else {
                    controlEnd = controlEndLookup.requestResult();
                    scheduleRetry();
                }
            });
        }

        void askOwners() {
            if (result.isDone()) {
                return;
            }
            if (!context.monitor().isStarted()) {
                lastFailure = "this worker has not joined the application";
                scheduleRetry();
                return;
            }
            int taskCount = context.monitor().getChangelog().getPartitionCount();
            if (onlyPartition != null && (onlyPartition < 0 || onlyPartition >= taskCount)) {
                result.completeExceptionally(new IllegalArgumentException(
                        "partition must be from 0 to " + (taskCount - 1) + ", not " + onlyPartition));
                return;
            }
            boolean isLocatorCurrent = hasReadRevocations();
            Map<WorkerId, List<Integer>> missing = groupUnansweredByOwner(
                    onlyPartition == null ? locator.listPartitions(key, taskCount) : List.of(onlyPartition));
            if (missing.isEmpty()) {
                if (isLocatorCurrent || answers.size() == taskCount) {
                    result.complete(List.copyOf(answers.values()));
                } else {
                    waitForRevocations();
                }
                return;
            }
            var unused = CompletableFuture.allOf(missing.entrySet().stream()
                            .map(entry -> askOwner(entry.getKey(), entry.getValue()))
                            .toArray(CompletableFuture[]::new))
                    .whenComplete((done, failure) -> {
                        if (failure == null) {
                            askOwners();
                        } else {
                            scheduleRetry();
                        }
                    });
        }

        private Map<WorkerId, List<Integer>> groupUnansweredByOwner(List<Integer> partitions) {
            Map<WorkerId, List<Integer>> groups = new LinkedHashMap<>();
            for (int partition : partitions) {
                WorkerId owner = getOwner(partition);
                if (!answers.containsKey(partition) && (groups.size() < MAX_OWNER_COUNT || groups.containsKey(owner))) {
                    groups.computeIfAbsent(owner, id -> new ArrayList<>()).add(partition);
                }
            }
            return groups;
        }

        private CompletableFuture<?> askOwner(WorkerId owner, List<Integer> partitions) {
            QueryRequest request = new QueryRequest(name, key, partitions);
            CompletableFuture<List<TaskAnswer>> response =
                    owner.equals(context.ownership().worker())
                            ? server.answerRequest(request)
                            : context.peers()
                                    .sendRequest(owner, PeerService.QUERY, request.encode(), TIMEOUT_MS)
                                    .thenApply(QueryRequest::decodeAnswers);
            Attempt attempt = new Attempt(owner, partitions, response);
            attempts.add(attempt);
            return response.whenComplete((received, failure) -> {
                attempts.remove(attempt);
                if (failure != null) {
                    lastFailure = "tasks " + partitions + ": " + Scheduling.describeFailure(response);
                    return;
                }
                for (TaskAnswer answer : received) {
                    answers.put(answer.partition(), answer);
                    locator.setPartitioner(answer.partition(), answer.partitioner());
                }
            });
        }

        private void scheduleRetry() {
            long nowMs = context.clock().getMonotonicMs();
            retries.add(new Retry(nowMs + backoff.recordFailure(nowMs), this));
            scheduling.wake();
        }
    }
}
