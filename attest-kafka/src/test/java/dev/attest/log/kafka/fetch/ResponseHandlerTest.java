package dev.attest.log.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.log.LogException;
import dev.attest.log.LogReader;
import dev.attest.log.PositionLostException;
import dev.attest.log.PositionLostException.Divergence;
import dev.attest.log.kafka.fetch.FetchQueues.Demand;
import dev.attest.log.kafka.fetch.FetchQueues.QueueCursor;
import dev.attest.log.kafka.protocol.BrokerConnections;
import dev.attest.log.kafka.protocol.LeaderConfirmation.Leader;
import dev.attest.store.InputPosition;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.EpochEndOffset;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The responses that a broker gives only in rare states. */
class ResponseHandlerTest {
    private static final InputPosition POSITION = new InputPosition(10, 5);

    /** Never polled, so it opens no connection. */
    @AutoClose
    private final BrokerConnections connections =
            new BrokerConnections(new AdminClientConfig(Map.of("bootstrap.servers", "127.0.0.1:1")));

    private final ResponseHandler handler = new ResponseHandler(connections);
    private final FetchQueues queues =
            new FetchQueues(new FetchQueues.Limits(1 << 20, Duration.ZERO), () -> 0, () -> {});

    @ParameterizedTest
    @ValueSource(longs = {10, 200})
    void epochThatTheLeaderLacksIsLost(long precedingEpochEndOffset) {
        QueueCursor cursor = openCursor(POSITION);
        respond(createDivergence(3, precedingEpochEndOffset));
        assertDivergence(cursor, new Divergence(new InputPosition(10, 3), false));
    }

    @Test
    void truncatedEpochNamesThePointOfDivergence() {
        QueueCursor cursor = openCursor(POSITION);
        respond(createDivergence(5, 7));
        assertDivergence(cursor, new Divergence(new InputPosition(7, 5), true));
    }

    @Test
    void onlyTheLeaderDecidesThatAPositionIsLost() {
        QueueCursor cursor = openCursor(POSITION);
        respond(new PartitionData().setPreferredReadReplica(2));
        respond(createError(Errors.OFFSET_OUT_OF_RANGE));
        assertThat(cursor.poll()).isNull();
        respond(createError(Errors.OFFSET_OUT_OF_RANGE));
        assertThatThrownBy(cursor::poll).isInstanceOf(PositionLostException.class);
    }

    @Test
    void onlyAConfirmedLeaderDecidesThatAPositionIsLost() {
        QueueCursor cursor = openCursor(POSITION);
        for (Leader confirmed :
                Arrays.asList(null, new Leader(Uuid.ZERO_UUID, 2, 7), new Leader(Uuid.ONE_UUID, 1, 6))) {
            cursor.state.confirmedLeader = confirmed;
            respond(createError(Errors.OFFSET_OUT_OF_RANGE));
            respond(createDivergence(3, 10));
            assertThat(cursor.poll()).isNull();
        }
    }

    @Test
    void logStartThatMovedAfterItsLookupIsLookedUpAgain() {
        InputPosition earliest = new InputPosition(LogReader.EARLIEST, -1);
        QueueCursor cursor = openCursor(earliest);
        handler.handleStartOffsets(queues.listDemands(), partition -> 7L);
        assertThat(cursor.state.resolvePosition(earliest).offset()).isEqualTo(7);
        respond(createError(Errors.OFFSET_OUT_OF_RANGE));
        assertThat(cursor.poll()).isNull();
        assertThat(cursor.state.resolvePosition(earliest)).isEqualTo(earliest);
    }

    @Test
    void transientErrorsAreRetriedAndACorruptLogIsNot() {
        QueueCursor cursor = openCursor(POSITION);
        List.of(
                        Errors.NOT_LEADER_OR_FOLLOWER,
                        Errors.FENCED_LEADER_EPOCH,
                        Errors.UNKNOWN_LEADER_EPOCH,
                        Errors.OFFSET_NOT_AVAILABLE,
                        Errors.KAFKA_STORAGE_ERROR,
                        Errors.UNKNOWN_TOPIC_OR_PARTITION,
                        Errors.UNKNOWN_TOPIC_ID,
                        Errors.INCONSISTENT_TOPIC_ID,
                        Errors.UNKNOWN_SERVER_ERROR)
                .forEach(error -> respond(createError(error)));
        assertThat(cursor.poll()).isNull();
        respond(createError(Errors.CORRUPT_MESSAGE));
        assertThatThrownBy(cursor::poll).isExactlyInstanceOf(LogException.class);
    }

    private QueueCursor openCursor(InputPosition start) {
        QueueCursor cursor = (QueueCursor) queues.openCursor(new TopicPartition("topic", 0), start, () -> {});
        cursor.state.leader = new Metadata.LeaderAndEpoch(Optional.empty(), Optional.of(6));
        cursor.state.confirmedLeader = new Leader(Uuid.ZERO_UUID, 1, 6);
        return cursor;
    }

    private void respond(PartitionData data) {
        List<Demand> demands = queues.listDemands();
        FetchableTopicResponse topic =
                new FetchableTopicResponse().setTopicId(Uuid.ZERO_UUID).setPartitions(List.of(data));
        handler.handleFetch(demands, FetchResponse.of(new FetchResponseData().setResponses(List.of(topic))));
    }

    private static PartitionData createDivergence(int epoch, long endOffset) {
        return new PartitionData()
                .setDivergingEpoch(new EpochEndOffset().setEpoch(epoch).setEndOffset(endOffset));
    }

    private static void assertDivergence(QueueCursor cursor, Divergence expected) {
        assertThatThrownBy(cursor::poll)
                .isInstanceOfSatisfying(
                        PositionLostException.class,
                        lost -> assertThat(lost.getDivergence()).isEqualTo(expected));
    }

    private static PartitionData createError(Errors error) {
        return new PartitionData().setErrorCode(error.code());
    }
}
