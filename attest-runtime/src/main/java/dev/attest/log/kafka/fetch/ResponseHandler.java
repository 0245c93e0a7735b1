package dev.attest.log.kafka.fetch;

import dev.attest.log.LogReader;
import dev.attest.log.PositionLostException;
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

/** Decides what each partition's part of a response means for its cursor: batches, a retry or a failure. */
final class ResponseHandler {
    private final BrokerConnections connections;
    private final BatchFilter filter = new BatchFilter();
    private long serviceCount;

    ResponseHandler(BrokerConnections connections) {
        this.connections = connections;
    }

    /** Returns the size of the response's batches. A session's response omits the partitions without news. */
    long handleFetch(List<Demand> demands, FetchResponse response) {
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

    void retryAll(List<Demand> demands) {
        demands.forEach(demand -> retryLater(demand.cursor().state));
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
            handleLostPosition(demand, "it is outside the partition's offset range, or its leader epoch is unknown");
        } else if (error != Errors.NONE) {
            handleError(cursor, error);
        } else if (FetchResponse.isDivergingEpoch(data)) {
            FetchResponseData.EpochEndOffset common = data.divergingEpoch();
            if (common.endOffset() < position.offset()) {
                handleLostPosition(
                        demand, "the log diverged at offset " + common.endOffset() + ", after epoch " + common.epoch());
            } else {
                // A replica that was copied after compaction knows only the epochs that still have batches.
                state.compactedPosition = demand.position();
                state.precedingEpoch = common.epoch();
            }
        } else if (FetchResponse.isPreferredReplica(data)) {
            state.readReplicaId = data.preferredReadReplica();
            state.readReplicaExpiryMs =
                    BrokerConnections.getNowMs() + connections.getMetadata().metadataExpireMs();
        } else {
            addBatches(demand, position, data);
        }
    }

    private void addBatches(Demand demand, InputPosition position, PartitionData data) {
        QueueCursor cursor = demand.cursor();
        List<CommittedBatches> pieces = new ArrayList<>();
        RuntimeException corruption = null;
        try {
            filter.filterBatches(
                    (MemoryRecords) FetchResponse.recordsOrFail(data),
                    Objects.requireNonNullElse(data.abortedTransactions(), List.of()),
                    position.offset(),
                    pieces::add);
        } catch (RuntimeException e) {
            corruption = e;
        }
        if (!pieces.isEmpty()) {
            cursor.state.serviceNumber = ++serviceCount;
            cursor.state.failureCount = 0;
        } else if (demand.position().offset() == LogReader.EARLIEST) {
            pieces.add(new CommittedBatches(new byte[0], position.offset(), position));
        }
        cursor.state.hasResponse = true;
        cursor.addResponse(demand.position(), pieces, data.lastStableOffset());
        if (corruption != null) {
            cursor.fail(cursor.createFailure(corruption));
        }
    }

    private void handleLostPosition(Demand demand, String reason) {
        QueueCursor cursor = demand.cursor();
        if (cursor.state.readReplicaId != PartitionState.NO_REPLICA) {
            // Only the leader's answer is final.
            retryLater(cursor.state);
        } else if (demand.position().offset() == LogReader.EARLIEST) {
            cursor.state.startOffset = LogReader.EARLIEST;
            retryLater(cursor.state);
        } else {
            cursor.fail(new PositionLostException("Offset " + demand.position().offset() + " of " + cursor.partition
                    + " is not in the log: " + reason));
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
        retryLater(cursor.state);
    }

    private void retryLater(PartitionState state) {
        state.readReplicaId = PartitionState.NO_REPLICA;
        backOff(state);
    }

    private void backOff(PartitionState state) {
        state.retryAtMs = BrokerConnections.getNowMs() + connections.computeRetryDelayMs(state.failureCount++);
    }
}
