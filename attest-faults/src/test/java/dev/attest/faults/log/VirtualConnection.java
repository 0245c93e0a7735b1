package dev.attest.faults.log;

import dev.attest.faults.log.VirtualCluster.View;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.DescribeClusterResponseData.DescribeClusterBroker;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.DescribeClusterResponse;
import org.apache.kafka.common.requests.DescribeTopicPartitionsResponse;
import org.apache.kafka.common.requests.DescribeTransactionsResponse;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.ListTransactionsResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.requests.SaslAuthenticateResponse;
import org.apache.kafka.common.requests.SaslHandshakeResponse;
import org.jspecify.annotations.Nullable;

/** One client connection to a broker of a {@link VirtualCluster}. */
final class VirtualConnection {
    private final VirtualCluster cluster;
    private final int brokerId;
    private final Socket client;
    private final Socket realBroker;

    VirtualConnection(VirtualCluster cluster, int brokerId, Socket client, Socket realBroker) throws IOException {
        this.cluster = cluster;
        this.brokerId = brokerId;
        this.client = client;
        this.realBroker = realBroker;
        client.setTcpNoDelay(true);
        realBroker.setTcpNoDelay(true);
    }

    /** After a request without a response, the connection stays open and silent until the client closes it. */
    void serveRequests() throws IOException {
        while (true) {
            ByteBuffer frame = readFrame(client);
            RequestHeader header = RequestHeader.parse(frame);
            AbstractRequest request = AbstractRequest.parseRequest(
                            header.apiKey(), header.apiVersion(), new ByteBufferAccessor(frame))
                    .request;
            AbstractResponse response = cluster.silentId == brokerId ? null : handleRequest(header, request);
            if (response == null || cluster.silentId == brokerId) {
                client.getInputStream().transferTo(OutputStream.nullOutputStream());
                return;
            }
            ResponseHeader responseHeader = header.toResponseHeader();
            if (cluster.malformedApis.remove(header.apiKey())) {
                responseHeader.data().setCorrelationId(header.correlationId() + 64);
            }
            writeFrame(
                    client,
                    RequestUtils.serialize(
                            responseHeader.data(),
                            responseHeader.headerVersion(),
                            response.data(),
                            header.apiVersion()));
        }
    }

    private @Nullable AbstractResponse handleRequest(RequestHeader header, AbstractRequest request) throws IOException {
        if (header.apiKey() == ApiKeys.SASL_HANDSHAKE) {
            return new SaslHandshakeResponse(new SaslHandshakeResponseData().setMechanisms(List.of("PLAIN")));
        } else if (header.apiKey() == ApiKeys.SASL_AUTHENTICATE) {
            return cluster.refusesAuthentication
                    ? request.getErrorResponse(Errors.SASL_AUTHENTICATION_FAILED.exception())
                    : new SaslAuthenticateResponse(new SaslAuthenticateResponseData());
        }
        Errors routingError = checkRoute(request, getLocalView());
        if (routingError != Errors.NONE) {
            return request.getErrorResponse(routingError.exception());
        }
        if (cluster.staleViews.containsKey(brokerId)
                && header.apiKey() != ApiKeys.LIST_OFFSETS
                && checkRoute(request, cluster.view) != Errors.NONE) {
            // A deposed leader waits for followers that have left it.
            return cluster.hasIncompleteTransaction && header.apiKey() == ApiKeys.ADD_PARTITIONS_TO_TXN
                    ? request.getErrorResponse(Errors.CONCURRENT_TRANSACTIONS.exception())
                    : null;
        }
        VirtualCluster.Treatment treatment = cluster.treatments.apply(header.apiKey());
        removeLeaderEpochs(request);
        AbstractResponse response = null;
        for (int count = 0; count < treatment.forwardCount(); count++) {
            writeFrame(realBroker, request.serializeWithHeader(header));
            response = AbstractResponse.parseResponse(readFrame(realBroker), header);
            if (request instanceof FetchRequest fetch) {
                addForeignPartitions(fetch, (FetchResponse) response);
            }
            translateResponse(response, treatment);
            if (cluster.missedGrowthId == brokerId && response instanceof DescribeTopicPartitionsResponse described) {
                described
                        .data()
                        .topics()
                        .forEach(topic -> topic.setPartitions(topic.partitions().subList(0, 1)));
            }
        }
        if (treatment.error() != Errors.NONE && !(response instanceof FetchResponse)) {
            return request.getErrorResponse(treatment.error().exception());
        }
        boolean isTooLarge = response instanceof FetchResponse fetched
                && fetched.data().responses().stream()
                                .flatMap(topic -> topic.partitions().stream())
                                .mapToInt(FetchResponse::recordsSize)
                                .sum()
                        > cluster.maxFetchBytes;
        return treatment.losesResponse() || isTooLarge ? null : response;
    }

    private View getLocalView() {
        return cluster.staleViews.getOrDefault(brokerId, cluster.view);
    }

    /** The partitions of a fetch are checked one by one, in its response. */
    private Errors checkRoute(AbstractRequest request, View view) {
        Stream<Integer> partitions = Stream.empty();
        if (request instanceof ProduceRequest produce) {
            partitions = produce.data().topicData().stream()
                    .flatMap(topic -> topic.partitionData().stream())
                    .map(data -> data.index());
        } else if (request instanceof ListOffsetsRequest lookup) {
            partitions = lookup.topics().stream()
                    .flatMap(topic -> topic.partitions().stream())
                    .map(data -> data.partitionIndex());
        }
        return switch (request.apiKey()) {
            case INIT_PRODUCER_ID, ADD_PARTITIONS_TO_TXN, END_TXN, DESCRIBE_TRANSACTIONS ->
                view.getCoordinator() == brokerId ? Errors.NONE : Errors.NOT_COORDINATOR;
            default ->
                partitions.allMatch(partition -> view.getLeader(partition) == brokerId)
                        ? Errors.NONE
                        : Errors.NOT_LEADER_OR_FOLLOWER;
        };
    }

    /** The real broker does not know the virtual epochs. */
    private static void removeLeaderEpochs(AbstractRequest request) {
        if (request instanceof FetchRequest fetch) {
            fetch.data().topics().forEach(topic -> topic.partitions().forEach(data -> data.setCurrentLeaderEpoch(-1)));
        } else if (request instanceof ListOffsetsRequest lookup) {
            lookup.topics().forEach(topic -> topic.partitions().forEach(data -> data.setCurrentLeaderEpoch(-1)));
        }
    }

    /** A session's response omits the partitions without news, but never one that the broker does not lead. */
    private void addForeignPartitions(FetchRequest request, FetchResponse response) {
        if (response.sessionId() == FetchMetadata.INVALID_SESSION_ID) {
            return;
        }
        Set<TopicIndex> members =
                cluster.sessionPartitions.computeIfAbsent(response.sessionId(), id -> ConcurrentHashMap.newKeySet());
        request.data()
                .topics()
                .forEach(topic -> topic.partitions()
                        .forEach(data -> members.add(new TopicIndex(topic.topicId(), data.partition()))));
        request.data()
                .forgottenTopicsData()
                .forEach(topic ->
                        topic.partitions().forEach(index -> members.remove(new TopicIndex(topic.topicId(), index))));
        Set<TopicIndex> omitted = new HashSet<>(members);
        response.data()
                .responses()
                .forEach(topic -> topic.partitions()
                        .forEach(data -> omitted.remove(new TopicIndex(topic.topicId(), data.partitionIndex()))));
        for (TopicIndex member : omitted) {
            if (getLocalView().getLeader(member.partition()) != brokerId) {
                response.data()
                        .responses()
                        .add(new FetchableTopicResponse()
                                .setTopicId(member.topicId())
                                .setPartitions(List.of(FetchResponse.partitionResponse(
                                        member.partition(), Errors.NOT_LEADER_OR_FOLLOWER))));
            }
        }
    }

    private void translateResponse(AbstractResponse response, VirtualCluster.Treatment treatment) {
        View view = response instanceof MetadataResponse
                ? Objects.requireNonNullElse(cluster.metadataView, getLocalView())
                : getLocalView();
        response.maybeSetThrottleTimeMs(treatment.throttleMs());
        if (response instanceof MetadataResponse metadata) {
            metadata.data().setControllerId(view.liveIds().get(0)).brokers().clear();
            for (int id : view.liveIds()) {
                metadata.data()
                        .brokers()
                        .add(new MetadataResponseBroker()
                                .setNodeId(id)
                                .setHost("127.0.0.1")
                                .setPort(view.ports().get(id)));
            }
            for (var topic : metadata.data().topics()) {
                if (cluster.unknownTopic.equals(topic.name())) {
                    topic.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code())
                            .partitions()
                            .clear();
                }
                topic.partitions()
                        .forEach(data -> data.setLeaderId(view.getLeader(data.partitionIndex()))
                                .setLeaderEpoch(view.leaderEpoch()));
                if (cluster.hasSingleReplicas) {
                    topic.partitions()
                            .forEach(data -> data.setReplicaNodes(List.of(data.leaderId()))
                                    .setIsrNodes(List.of(data.leaderId())));
                }
            }
        } else if (response instanceof DescribeClusterResponse described) {
            described.data().setControllerId(view.liveIds().get(0)).brokers().clear();
            for (int id : view.liveIds()) {
                described
                        .data()
                        .brokers()
                        .add(new DescribeClusterBroker()
                                .setBrokerId(id)
                                .setHost("127.0.0.1")
                                .setPort(view.ports().get(id)));
            }
        } else if (response instanceof DescribeTopicPartitionsResponse described) {
            for (var topic : described.data().topics()) {
                topic.partitions()
                        .forEach(data -> data.setLeaderId(view.getLeader(data.partitionIndex()))
                                .setLeaderEpoch(view.leaderEpoch())
                                .setReplicaNodes(VirtualCluster.ALL_IDS)
                                .setOfflineReplicas(VirtualCluster.ALL_IDS.stream()
                                        .filter(id -> !view.liveIds().contains(id))
                                        .toList()));
            }
        } else if (response instanceof ApiVersionsResponse versions && cluster.outdatedId == brokerId) {
            var markerVersions = versions.apiVersion(ApiKeys.WRITE_TXN_MARKERS.id);
            if (markerVersions != null) {
                markerVersions.setMaxVersion((short) 1);
            }
        } else if (response instanceof FindCoordinatorResponse found) {
            int id = view.getCoordinator();
            found.data()
                    .coordinators()
                    .forEach(data -> data.setNodeId(id).setPort(view.ports().get(id)));
        } else if (response instanceof ListOffsetsResponse offsets && cluster.staleViews.containsKey(brokerId)) {
            offsets.topics().forEach(topic -> topic.partitions().forEach(data -> data.setOffset(0)));
        } else if (response instanceof ListTransactionsResponse listed && cluster.staleCoordinatorId == brokerId) {
            listed.data().transactionStates().forEach(data -> data.setTransactionState("CompleteCommit"));
        } else if (response instanceof DescribeTransactionsResponse described
                && cluster.staleCoordinatorId == brokerId) {
            described.data().transactionStates().forEach(data -> data.setTransactionState("CompleteCommit"));
        } else if (response instanceof FetchResponse fetch) {
            translateFetch(fetch, view, treatment);
        }
        if (cluster.transactionLeaderId != VirtualCluster.NO_BROKER && response instanceof MetadataResponse metadata) {
            metadata.data()
                    .topics()
                    .findAll(Topic.TRANSACTION_STATE_TOPIC_NAME)
                    .forEach(
                            topic -> topic.partitions().forEach(data -> data.setLeaderId(cluster.transactionLeaderId)));
        }
        if (cluster.isTransactionLogOffline && response instanceof ListTransactionsResponse listed) {
            listed.data().transactionStates().clear();
        } else if (cluster.isTransactionLogOffline && response instanceof DescribeTopicPartitionsResponse described) {
            described
                    .data()
                    .topics()
                    .findAll(Topic.TRANSACTION_STATE_TOPIC_NAME)
                    .forEach(topic ->
                            topic.partitions().forEach(data -> data.setLeaderId(MetadataResponse.NO_LEADER_ID)));
        } else if (cluster.isTransactionLogOffline && response instanceof MetadataResponse metadata) {
            metadata.data()
                    .topics()
                    .findAll(Topic.TRANSACTION_STATE_TOPIC_NAME)
                    .forEach(topic ->
                            topic.partitions().forEach(data -> data.setLeaderId(MetadataResponse.NO_LEADER_ID)));
        }
    }

    private void translateFetch(FetchResponse fetch, View view, VirtualCluster.Treatment treatment) {
        if (treatment.throttleMs() > 0) {
            fetch.data().responses().clear();
        }
        for (var topic : fetch.data().responses()) {
            for (var data : topic.partitions()) {
                Errors error = view.getLeader(data.partitionIndex()) == brokerId
                        ? treatment.error()
                        : Errors.NOT_LEADER_OR_FOLLOWER;
                if (error != Errors.NONE) {
                    data.setErrorCode(error.code()).setRecords(MemoryRecords.EMPTY);
                } else if (cluster.view.getLeader(data.partitionIndex()) != brokerId) {
                    data.setErrorCode(cluster.deposedFetchError.code()).setRecords(MemoryRecords.EMPTY);
                }
            }
        }
    }

    private static ByteBuffer readFrame(Socket socket) throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        byte[] payload = new byte[input.readInt()];
        input.readFully(payload);
        return ByteBuffer.wrap(payload);
    }

    private static void writeFrame(Socket socket, ByteBuffer payload) throws IOException {
        socket.getOutputStream()
                .write(ByteBuffer.allocate(Integer.BYTES + payload.remaining())
                        .putInt(payload.remaining())
                        .put(payload)
                        .array());
    }
}
