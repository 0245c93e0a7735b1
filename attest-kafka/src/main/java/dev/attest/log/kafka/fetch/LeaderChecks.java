package dev.attest.log.kafka.fetch;

import dev.attest.log.Futures;
import dev.attest.log.kafka.fetch.FetchQueues.QueueCursor;
import dev.attest.log.kafka.protocol.BrokerConnections;
import dev.attest.log.kafka.protocol.LeaderConfirmation.Leader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;

/**
 * Has the leaders of a reader's cursors confirmed. A leader that has missed its successor's election reports later positions as
 * out of range, and otherwise answers like the leader of a partition without new records.
 */
public final class LeaderChecks {
    /** A new cursor without records waits this long for its first check, which keeps the requests out of a takeover. */
    private static final long FIRST_CHECK_DELAY_MS = 1_000;

    private static final long RETRY_DELAY_MS = 250;

    private final Function<TopicPartition, CompletableFuture<Leader>> confirmation;
    private final boolean precedesFirstFetch;

    /** With {@code precedesFirstFetch}, no end offset of a cursor is older than that cursor, but each needs the followers to start. */
    public LeaderChecks(Function<TopicPartition, CompletableFuture<Leader>> confirmation, boolean precedesFirstFetch) {
        this.confirmation = confirmation;
        this.precedesFirstFetch = precedesFirstFetch;
    }

    /**
     * Starts or finishes the check of {@code cursor}, whose leader is known, and returns whether it may fetch. One without batches is
     * checked at the multiples of {@code intervalMs}, so that the cursors share requests.
     */
    boolean advanceCheck(QueueCursor cursor, BrokerConnections connections, long intervalMs, long nowMs) {
        PartitionState state = cursor.state;
        if (state.leaderCheck != null && state.leaderCheck.isDone()) {
            finishCheck(cursor, state.leaderCheck, connections, nowMs);
        }
        if (state.nextLeaderCheckMs == PartitionState.UNSCHEDULED) {
            state.nextLeaderCheckMs = nowMs + FIRST_CHECK_DELAY_MS;
        }
        boolean isBlocked = (precedesFirstFetch || state.hasUnconfirmedLoss) && !state.hasConfirmedLeader();
        boolean isIdle = nowMs >= state.nextLeaderCheckMs
                && (state.serviceNumber == 0 || state.lastBatchMs < nowMs - intervalMs);
        if (state.leaderCheck == null && (isIdle || isBlocked) && nowMs >= state.retryAtMs) {
            state.nextLeaderCheckMs = (Math.floorDiv(nowMs, intervalMs) + 1) * intervalMs;
            state.leaderCheck = confirmation.apply(cursor.partition);
            var unused = state.leaderCheck.whenComplete((leader, failure) -> connections.wakeUp());
        }
        return !isBlocked;
    }

    private static void finishCheck(
            QueueCursor cursor, CompletableFuture<Leader> check, BrokerConnections connections, long nowMs) {
        PartitionState state = cursor.state;
        state.leaderCheck = null;
        try {
            state.confirmedLeader = check.join();
            connections.adoptLeader(cursor.partition, state.confirmedLeader);
            if (!state.confirmedLeader.topicId().equals(state.topicId)) {
                state.retryAtMs = nowMs + RETRY_DELAY_MS;
            }
        } catch (CompletionException e) {
            if (!state.hasConfirmedLeader()) {
                state.recordError(Futures.describeError(Futures.unwrapCause(e)));
                state.retryAtMs = Math.max(state.retryAtMs, nowMs + RETRY_DELAY_MS);
            }
        }
    }
}
