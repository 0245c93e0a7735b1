package dev.attest.log.kafka.fetch;

import dev.attest.log.InputGaps;
import dev.attest.log.LogReader;
import dev.attest.log.PositionLostException;
import dev.attest.log.PositionLostException.Divergence;
import dev.attest.log.kafka.fetch.FetchQueues.Demand;
import dev.attest.log.kafka.fetch.FetchQueues.QueueCursor;
import dev.attest.log.kafka.protocol.BrokerConnections;
import dev.attest.log.kafka.protocol.TopicIndex;
import dev.attest.store.InputPosition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/** Decides what each partition's part of a response means for its cursor: batches, a retry or a failure. */
final class ResponseHandler {
    private final BrokerConnections connections;
    private final BatchFilter filter = new BatchFilter();
    private long serviceCount;
    private long responseMs;

    ResponseHandler(BrokerConnections connections) {
        this.connections = connections;
    }

    /** Returns the size of the response's batches. A session's response omits the partitions without news. */
    long handleFetch(List<Demand> demands, FetchResponse response) {
        responseMs = BrokerConnections.getNowMs();
        Map<TopicIndex, PartitionData> results = new HashMap<>();
        for (FetchResponseData.FetchableTopicResponse topic : response.data().responses()) {
            topic.partitions()
                    .forEach(data -> results.put(new TopicIndex(topic.topicId(), data.partitionIndex()), data));
        }
        long fetchedBytes = 0;
        Map<TopicPartition, Metadata.LeaderIdAndEpoch> leaderHints = new HashMap<>();
        for (Demand demand : demands) {
            QueueCursor cursor = demand.cursor();
            PartitionData data = results.get(new TopicIndex(cursor.state.topicId, cursor.partition.partition()));
            if (data == null) {
                if (response.throttleTimeMs() > 0 && results.isEmpty()) {
                    cursor.state.recordError("throttled by a quota for " + response.throttleTimeMs() + " ms");
                } else {
                    cursor.state.recordSuccess();
                }
                continue;
            }
            fetchedBytes += FetchResponse.recordsSize(data);
            FetchResponseData.LeaderIdAndEpoch hint = data.currentLeader();
            if (hint.leaderId() >= 0 && hint.leaderEpoch() > cursor.state.leader.epoch.orElse(-1)) {
                leaderHints.put(
                        cursor.partition,
                        new Metadata.LeaderIdAndEpoch(Optional.of(hint.leaderId()), Optional.of(hint.leaderEpoch())));
            }
            handlePartition(demand, data);
        }
        if (!leaderHints.isEmpty()) {
            List<Node> leaders = response.data().nodeEndpoints().stream()
                    .map(node -> new Node(node.nodeId(), node.host(), node.port(), node.rack()))
                    .toList();
            connections.getMetadata().updatePartitionLeadership(leaderHints, leaders);
        }
        return fetchedBytes;
    }

    void handleStartOffsets(List<Demand> demands, Function<TopicPartition, Long> startOffsets) {
        for (Demand demand : demands) {
            try {
                demand.cursor().state.startOffset = startOffsets.apply(demand.cursor().partition);
            } catch (ApiException e) {
                handleError(demand.cursor(), Errors.forException(e));
            }
        }
    }

    void retryAll(List<Demand> demands, String cause) {
        demands.forEach(demand -> retryLater(demand.cursor().state, cause));
    }

    /**
     * For an immediate response without any batch. A broker can throttle, compaction can have removed the end of the
     * log, or a new leader's last stable offset can still be below a position.
     */
    void delayUnserved(List<Demand> demands) {
        for (Demand demand : demands) {
            PartitionState state = demand.cursor().state;
            if (state.resolvePosition(demand.position()).offset()
                    != demand.cursor().getEndOffset()) {
                backOff(state);
            }
        }
    }

    private void handlePartition(Demand demand, PartitionData data) {
        QueueCursor cursor = demand.cursor();
        PartitionState state = cursor.state;
        InputPosition position = state.resolvePosition(demand.position());
        Errors error = Errors.forCode(data.errorCode());
        if (error == Errors.OFFSET_OUT_OF_RANGE) {
            handleLostPosition(
                    demand, "it is outside the partition's offset range, or its leader epoch is unknown", null);
        } else if (error != Errors.NONE) {
            handleError(cursor, error);
        } else if (FetchResponse.isDivergingEpoch(data)) {
            handleDivergence(demand, data.divergingEpoch());
        } else if (FetchResponse.isPreferredReplica(data)) {
            state.readReplicaId = data.preferredReadReplica();
            state.readReplicaExpiryMs =
                    BrokerConnections.getNowMs() + connections.getMetadata().metadataExpireMs();
        } else {
            state.recordSuccess();
            state.highWatermark = data.highWatermark();
            addBatches(demand, position, data);
        }
    }

    /**
     * {@code common} is the log's last epoch up to that of the position, and the start of its next one. A missing epoch counts
     * as lost even on a compacted topic, where nothing tells a loss from a removal ({@code journal/lost-epochs.md}).
     */
    private void handleDivergence(Demand demand, FetchResponseData.EpochEndOffset common) {
        InputPosition position = demand.position();
        handleLostPosition(
                demand,
                common.endOffset() >= position.offset()
                        ? "the log diverged: it lacks leader epoch " + position.leaderEpoch()
                        : "the log diverged at offset " + common.endOffset() + ", after epoch " + common.epoch(),
                new Divergence(
                        new InputPosition(Math.min(common.endOffset(), position.offset()), common.epoch()),
                        common.epoch() == position.leaderEpoch()));
    }

    private void addBatches(Demand demand, InputPosition position, PartitionData data) {
        QueueCursor cursor = demand.cursor();
        List<CommittedBatches> pieces = new ArrayList<>();
        RuntimeException corruption = null;
        try {
            MemoryRecords records = (MemoryRecords) FetchResponse.recordsOrFail(data);
            int gapIndex =
                    GapSearch.findGap(records.buffer(), Math.max(position.offset(), cursor.state.firstRequiredOffset));
            if (gapIndex == 0) {
                handleLostPosition(
                        demand,
                        InputGaps.describeGap(cursor.partition)
                                + "at or after it. Run 'attest recover move-input' to accept their loss",
                        null);
                return;
            }
            filter.filterBatches(
                    gapIndex < 0 ? records : records.slice(0, gapIndex),
                    Objects.requireNonNullElse(data.abortedTransactions(), List.of()),
                    position.offset(),
                    pieces::add);
        } catch (RuntimeException e) {
            corruption = e;
        }
        if (!pieces.isEmpty()) {
            cursor.state.serviceNumber = ++serviceCount;
            cursor.state.failureCount = 0;
            cursor.state.lastBatchMs = responseMs;
        } else if (demand.position().offset() == LogReader.EARLIEST) {
            pieces.add(new CommittedBatches(new byte[0], position.offset(), position));
        }
        cursor.state.hasResponse = true;
        cursor.addResponse(demand.position(), pieces, data.lastStableOffset());
        if (corruption != null) {
            cursor.fail(cursor.createFailure(corruption));
        }
    }

    private void handleLostPosition(Demand demand, String reason, @Nullable Divergence divergence) {
        QueueCursor cursor = demand.cursor();
        if (cursor.state.readReplicaId != PartitionState.NO_REPLICA) {
            // Only the leader's answer is final.
            retryLater(cursor.state, reason);
        } else if (demand.position().offset() == LogReader.EARLIEST) {
            cursor.state.startOffset = LogReader.EARLIEST;
            retryLater(cursor.state, reason);
        } else if (!cursor.state.hasConfirmedLeader()) {
            cursor.state.hasUnconfirmedLoss = true;
            cursor.state.recordError(
                    "offset " + demand.position().offset() + " is not in the log of an unconfirmed leader");
        } else {
            cursor.fail(new PositionLostException(
                    "Offset " + demand.position().offset() + " of " + cursor.partition + " is not in the log: "
                            + reason,
                    divergence));
        }
    }

    private void handleError(QueueCursor cursor, Errors error) {
        boolean isTransient = error == Errors.UNKNOWN_SERVER_ERROR
                || (error.exception() instanceof RetriableException && error != Errors.CORRUPT_MESSAGE);
        if (!isTransient) {
            cursor.fail(cursor.createFailure(error.exception()));
            return;
        }
        if (error.exception() instanceof InvalidMetadataException) {
            connections.refreshMetadata();
        }
        retryLater(cursor.state, error.name());
    }

    private void retryLater(PartitionState state, String cause) {
        state.recordError(cause);
        state.leaveReadReplica(BrokerConnections.getNowMs());
        backOff(state);
    }

    private void backOff(PartitionState state) {
        state.retryAtMs = BrokerConnections.getNowMs() + connections.computeRetryDelayMs(state.failureCount++);
    }
}
