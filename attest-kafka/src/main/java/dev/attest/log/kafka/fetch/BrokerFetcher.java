package dev.attest.log.kafka.fetch;

import dev.attest.log.Cursor;
import dev.attest.log.LogReader;
import dev.attest.log.kafka.fetch.FetchQueues.Demand;
import dev.attest.log.kafka.protocol.BrokerConnections;
import dev.attest.log.kafka.protocol.OffsetLookup;
import dev.attest.store.InputPosition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.FetchSessionHandler;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * The requests to one broker, on three connections. Partitions at their end wait for records in a long poll on the second
 * one. The first carries only requests that are answered at once, so a new or resumed cursor never waits for that poll.
 * The third carries the fetches from tiered storage, which can take seconds.
 */
final class BrokerFetcher {
    /** The first version that names topics by ID. */
    private static final short MIN_FETCH_VERSION = 13;

    /** A broker has few session slots, and a request for fewer partitions is small anyway. */
    private static final int MIN_SESSION_PARTITIONS = 8;

    /** Most partitions of a deferred fetch have new records, so a session would omit few of them. */
    private static final int MIN_DEFERRED_SESSION_PARTITIONS = 64;

    /** Low, because a partition beyond a full response costs less than another request. */
    private static final int ESTIMATED_BYTES_PER_OFFSET = 64;

    /** The wait of a long poll while records keep arriving, so that a silent broker is noticed sooner. */
    private static final int BUSY_POLL_WAIT_MS = 200;

    private enum FetchKind {
        BACKLOG(0),
        TIERED_BACKLOG(0),
        DEFERRED_INPUT(0),
        /** For partitions that reached their end during a long poll, until they can join the next one. */
        SHORT_POLL(10),
        LONG_POLL(1_000);

        final int waitMs;

        FetchKind(int waitMs) {
            this.waitMs = waitMs;
        }

        boolean isBacklog() {
            return this == BACKLOG || this == TIERED_BACKLOG;
        }
    }

    /** When the partitions at their end are fetched. */
    enum Pacing {
        PERIODIC,
        DEFERRED,
        /** A deferral has just ended. */
        IMMEDIATE
    }

    private final FetchSettings settings;
    private final BrokerConnections connections;
    private final ResponseHandler handler;
    private final Executor completions;
    private final FetchSessionHandler session;
    private final PollPacer pacer;
    private final TieredReadDetector tieredReads;
    private final FetchSizeLimit sizeLimit = new FetchSizeLimit();
    private final DeferredFetch deferredFetch = new DeferredFetch();
    private long throttledUntilMs = Long.MIN_VALUE;
    private boolean isShortPolling;
    private boolean wasLongPollPrompt;

    BrokerFetcher(
            int brokerId,
            FetchSettings settings,
            BrokerConnections connections,
            ResponseHandler handler,
            Executor completions) {
        this.settings = settings;
        this.connections = connections;
        this.handler = handler;
        this.completions = completions;
        tieredReads = new TieredReadDetector(connections, completions);
        pacer = new PollPacer(settings.intervalMs(), settings.minBytes());
        session = new FetchSessionHandler(new LogContext(), brokerId);
    }

    /** Serves those of {@code demands} that a connection can take now, and returns the latest time of the next call. */
    long sendRequests(Node broker, List<Demand> demands, int maxBytes, int shareBytes, Pacing pacing, long nowMs) {
        List<Demand> withoutOffset = new ArrayList<>();
        List<Demand> behind = new ArrayList<>();
        List<Demand> tiered = new ArrayList<>();
        List<Demand> atEnd = new ArrayList<>();
        for (Demand demand : demands) {
            if (nowMs < throttledUntilMs) {
                demand.cursor().state.throttledUntilMs = throttledUntilMs;
            }
            long offset =
                    demand.cursor().state.resolvePosition(demand.position()).offset();
            long endOffset = demand.cursor().getEndOffset();
            if (offset == LogReader.EARLIEST) {
                withoutOffset.add(demand);
            } else if (endOffset >= 0 && offset >= endOffset) {
                atEnd.add(demand);
            } else {
                (TieredReadDetector.isTiered(demand) ? tiered : behind).add(demand);
            }
        }
        long deadlineMs = Long.MAX_VALUE;
        if (!atEnd.isEmpty() && pacing != Pacing.IMMEDIATE && !hasUrgentCursor(atEnd)) {
            long delayMs = pacer.computeDelayMs(nowMs);
            if (pacing == Pacing.DEFERRED) {
                atEnd.clear();
            } else if (delayMs > 0) {
                deadlineMs = nowMs + delayMs;
                atEnd.clear();
            }
        }
        for (List<Demand> due : List.of(withoutOffset, tiered, behind, atEnd)) {
            // A cursor with a long queue causes no request, so it waits for no response.
            due.stream()
                    .filter(Demand::isLow)
                    .forEach(demand -> demand.cursor().state.recordAttempt(broker.id(), nowMs));
        }
        if (!atEnd.isEmpty() && !isShortPolling) {
            Node connection = BrokerConnections.getConnection(broker, 1);
            if (connect(connection, atEnd)) {
                FetchKind kind = pacing == Pacing.IMMEDIATE ? FetchKind.DEFERRED_INPUT : FetchKind.LONG_POLL;
                sendFetch(connection, atEnd, kind, maxBytes, settings.maxPartitionBytes());
                if (pacing == Pacing.IMMEDIATE) {
                    deferredFetch.recordRequest(nowMs);
                }
                atEnd = List.of();
            }
        }
        boolean needsBacklog = !behind.isEmpty() && behind.stream().anyMatch(Demand::isLow);
        if ((needsBacklog || !withoutOffset.isEmpty() || !atEnd.isEmpty()) && connect(broker, demands)) {
            if (!withoutOffset.isEmpty()) {
                sendOffsetLookup(broker, withoutOffset);
            } else if (needsBacklog) {
                sendFetch(
                        broker,
                        selectFairly(atEnd, behind, maxBytes, shareBytes),
                        FetchKind.BACKLOG,
                        maxBytes,
                        shareBytes);
            } else {
                sendFetch(broker, atEnd, FetchKind.SHORT_POLL, maxBytes, shareBytes);
                if (pacing == Pacing.IMMEDIATE) {
                    deferredFetch.recordRequest(nowMs);
                }
            }
        }
        if (tiered.stream().anyMatch(Demand::isLow)) {
            Node connection = TieredReadDetector.getTieredConnection(broker);
            tiered.forEach(demand -> demand.cursor().state.recordError("no response from its tiered storage"));
            if (connect(connection, tiered)) {
                sendFetch(
                        connection,
                        selectFairly(List.of(), tiered, maxBytes, shareBytes),
                        FetchKind.TIERED_BACKLOG,
                        maxBytes,
                        shareBytes);
            }
        }
        return deadlineMs;
    }

    /** A configured interval of 0 turns the pacing off. */
    void setMinIntervalMs(int intervalMs) {
        pacer.setIntervalMs(Math.max(settings.intervalMs(), settings.intervalMs() == 0 ? 0 : intervalMs));
    }

    /** See {@link TieredReadDetector#checkSlowFetch}. */
    long checkSlowBacklogFetch(long nowMs) {
        return tieredReads.checkSlowFetch(nowMs);
    }

    DeferredFetch getDeferredFetch() {
        return deferredFetch;
    }

    private boolean connect(Node connection, List<Demand> demands) {
        if (connections.connect(connection)) {
            return true;
        }
        String obstacle = connections.findObstacle(connection);
        if (obstacle != null) {
            demands.forEach(demand -> demand.cursor().state.recordError(obstacle));
        }
        return false;
    }

    private static boolean hasUrgentCursor(List<Demand> demands) {
        for (Demand demand : demands) {
            if (demand.cursor().isUrgent) {
                return true;
            }
        }
        return false;
    }

    /** A broker fills a response in the order of the request, so the cursor that has waited longest comes first. */
    static List<Demand> selectFairly(List<Demand> atEnd, List<Demand> behind, int maxBytes, int shareBytes) {
        behind.sort(Comparator.comparingLong(demand -> demand.cursor().state.serviceNumber));
        List<Demand> selected = new ArrayList<>(atEnd);
        long estimatedBytes = 0;
        for (Demand demand : behind) {
            long endOffset = demand.cursor().getEndOffset();
            if (endOffset < 0) {
                selected.add(demand);
            } else if (estimatedBytes <= maxBytes) {
                selected.add(demand);
                estimatedBytes += Math.min(
                        shareBytes,
                        ESTIMATED_BYTES_PER_OFFSET
                                * (endOffset - demand.position().offset()));
            }
        }
        return selected;
    }

    private void sendFetch(Node connection, List<Demand> demands, FetchKind kind, int maxBytes, int partitionBytes) {
        Map<TopicPartition, FetchRequest.PartitionData> partitions = new LinkedHashMap<>();
        for (Demand demand : demands) {
            PartitionState state = demand.cursor().state;
            InputPosition position = state.resolvePosition(demand.position());
            // With the last fetched epoch, the broker checks in the same step that the log has not diverged.
            partitions.put(
                    demand.cursor().partition,
                    new FetchRequest.PartitionData(
                            state.topicId,
                            position.offset(),
                            FetchRequest.INVALID_LOG_START_OFFSET,
                            demand.cursor()
                                    .limitFetchBytes(
                                            demand.isBulk()
                                                    ? Math.min(maxBytes, settings.maxPartitionBytes())
                                                    : partitionBytes),
                            state.leader.epoch,
                            position.leaderEpoch() < 0 ? Optional.empty() : Optional.of(position.leaderEpoch())));
        }
        FetchRequest.Builder request;
        int waitMs = kind == FetchKind.LONG_POLL && wasLongPollPrompt ? BUSY_POLL_WAIT_MS : kind.waitMs;
        boolean usesSession = (kind == FetchKind.LONG_POLL && demands.size() >= MIN_SESSION_PARTITIONS)
                || (kind == FetchKind.DEFERRED_INPUT && demands.size() >= MIN_DEFERRED_SESSION_PARTITIONS);
        if (usesSession) {
            FetchSessionHandler.Builder builder = session.newBuilder(partitions.size(), false);
            partitions.forEach(builder::add);
            FetchSessionHandler.FetchRequestData changes = builder.build();
            request = createRequest(changes.toSend(), waitMs, maxBytes)
                    .metadata(changes.metadata())
                    .removed(changes.toForget())
                    .replaced(changes.toReplace());
        } else {
            request = createRequest(partitions, waitMs, maxBytes);
        }
        request.rackId(selectRack(demands));
        isShortPolling |= kind == FetchKind.SHORT_POLL;
        if (kind == FetchKind.BACKLOG) {
            tieredReads.startFetch(connection, demands);
        }
        // The broker's remote.fetch.max.wait.ms limits a tiered read, whatever the request says.
        int holdMs = kind == FetchKind.TIERED_BACKLOG ? connections.getMaxRequestTimeoutMs() : waitMs;
        send(connection, request, holdMs, demands, response -> {
            if (kind == FetchKind.BACKLOG) {
                tieredReads.finishFetch();
            }
            isShortPolling &= kind != FetchKind.SHORT_POLL;
            if (!kind.isBacklog()) {
                deferredFetch.recordResponse(BrokerConnections.getNowMs());
            }
            if (kind == FetchKind.LONG_POLL) {
                wasLongPollPrompt = response.requestLatencyMs() < BUSY_POLL_WAIT_MS / 4;
            }
            handleFetch(demands, response, kind, waitMs, usesSession);
        });
    }

    private FetchRequest.Builder createRequest(
            Map<TopicPartition, FetchRequest.PartitionData> partitions, int waitMs, int maxBytes) {
        return new FetchRequest.Builder(
                        MIN_FETCH_VERSION,
                        ApiKeys.FETCH.latestVersion(),
                        FetchRequest.CONSUMER_REPLICA_ID,
                        /* replicaEpoch= */ -1,
                        waitMs,
                        /* minBytes= */ 1,
                        partitions)
                .isolationLevel(IsolationLevel.READ_COMMITTED)
                .setMaxBytes(sizeLimit.limitRequest(maxBytes));
    }

    /** A leader redirects a request with a rack to a follower without validating its positions. */
    private String selectRack(List<Demand> demands) {
        if (settings.rack().isEmpty()) {
            return "";
        }
        long nowMs = BrokerConnections.getNowMs();
        return demands.stream().anyMatch(demand -> nowMs < demand.cursor().state.leaderOnlyUntilMs)
                ? ""
                : settings.rack();
    }

    private void handleFetch(
            List<Demand> demands, ClientResponse response, FetchKind kind, int waitMs, boolean usesSession) {
        AbstractResponse body = BrokerConnections.getBody(response);
        if (!(body instanceof FetchResponse fetched)) {
            if (usesSession) {
                session.handleError(DisconnectException.INSTANCE);
            }
            if (response.wasTimedOut() && response.requestLatencyMs() >= connections.getMaxRequestTimeoutMs()) {
                sizeLimit.recordLongestTimeout();
            }
            handler.retryAll(demands, "no response");
            return;
        }
        if (usesSession
                ? !session.handleResponse(fetched, response.requestHeader().apiVersion())
                : fetched.error() != Errors.NONE) {
            handler.retryAll(demands, fetched.error().name());
            return;
        }
        long fetchedBytes = handler.handleFetch(demands, fetched);
        if (fetched.throttleTimeMs() > 0) {
            // The margin covers the request that follows the delay.
            throttledUntilMs = Math.max(
                    throttledUntilMs, response.receivedTimeMs() + fetched.throttleTimeMs() + 2 * Cursor.MIN_STALL_MS);
        }
        sizeLimit.recordResponse(fetchedBytes, fetched.throttleTimeMs());
        if (kind == FetchKind.DEFERRED_INPUT && fetchedBytes > 0) {
            // The next deferral is expected within this interval.
            pacer.startInterval(response.receivedTimeMs());
        } else if (!kind.isBacklog()) {
            pacer.recordResponse(fetchedBytes, response.receivedTimeMs() - response.requestLatencyMs());
        }
        if (fetchedBytes == 0 && (waitMs == 0 || response.requestLatencyMs() < waitMs / 2)) {
            handler.delayUnserved(demands);
        }
    }

    private void sendOffsetLookup(Node broker, List<Demand> demands) {
        List<TopicPartition> partitions =
                demands.stream().map(demand -> demand.cursor().partition).toList();
        send(broker, OffsetLookup.LOG_START.createRequest(partitions, connections), 0, demands, response -> {
            AbstractResponse body = BrokerConnections.getBody(response);
            if (body == null) {
                handler.retryAll(demands, "no response");
            } else {
                handler.handleStartOffsets(demands, OffsetLookup.LOG_START.readResponse(partitions, body));
            }
        });
    }

    private void send(
            Node connection,
            AbstractRequest.Builder<?> request,
            int waitMs,
            List<Demand> demands,
            Consumer<ClientResponse> onResponse) {
        demands.forEach(demand -> demand.cursor().state.isInFlight = true);
        connections.sendLongPoll(
                connection,
                request,
                waitMs,
                response -> completions.execute(() -> {
                    demands.forEach(demand -> demand.cursor().state.isInFlight = false);
                    onResponse.accept(response);
                }));
    }
}
