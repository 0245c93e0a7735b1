package dev.attest.log.kafka;

import dev.attest.log.Futures;
import dev.attest.log.Topics;
import dev.attest.log.kafka.protocol.RequestLoop;
import dev.attest.log.kafka.protocol.Route;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.HeartbeatRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.SecurityUtils;

/** Finds the ACLs that this client lacks, without the ACL that listing them needs and without changing anything. */
final class AclInspector {
    private final RequestLoop loop;

    AclInspector(RequestLoop loop) {
        this.loop = loop;
    }

    /** Returns the operations that a worker needs and may not use, for each topic that has any. The topics need not exist. */
    CompletableFuture<Map<String, Set<AclOperation>>> findDeniedOperations(Topics topics) {
        Map<String, Set<AclOperation>> denied = listRequiredOperations(topics);
        var request = new MetadataRequestData()
                .setTopics(MetadataRequest.convertToMetadataRequestTopic(denied.keySet()))
                .setAllowAutoTopicCreation(false)
                .setIncludeTopicAuthorizedOperations(true);
        return loop.call(Route.ANY_BROKER, loop.getDefaultPolicy(), new MetadataRequest.Builder(request), response -> {
            for (var topic : ((MetadataResponse) response).data().topics()) {
                // A broker omits the operations of a topic without Describe, which Read, Write and Delete imply.
                Set<Byte> allowedCodes = Utils.from32BitField(topic.topicAuthorizedOperations());
                denied.getOrDefault(topic.name(), EnumSet.noneOf(AclOperation.class))
                        .removeIf(operation -> allowedCodes.contains(operation.code()));
            }
            denied.values().removeIf(Set::isEmpty);
            return denied;
        });
    }

    CompletableFuture<Boolean> mayDescribeSettings(String topic) {
        var resource = new DescribeConfigsRequestData.DescribeConfigsResource()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName(topic);
        return isAuthorized(
                new DescribeConfigsRequest.Builder(new DescribeConfigsRequestData().setResources(List.of(resource))),
                Errors.TOPIC_AUTHORIZATION_FAILED);
    }

    CompletableFuture<Boolean> mayCreateTopics(Topics topics) {
        NewTopic topic = new NewTopic(topics.applicationId() + "-" + UUID.randomUUID(), 1, (short) 1).configs(Map.of());
        return TopicCreation.validateCreation(loop, topic)
                .handle((response, failure) ->
                        failure == null || !(Futures.unwrapCause(failure) instanceof AuthorizationException));
    }

    /** Any broker authorizes the request before it finds that the transactional ID is unknown. */
    CompletableFuture<Boolean> mayWriteTransactions(Topics topics) {
        var request = new EndTxnRequestData().setTransactionalId(topics.getTransactionalId(UUID.randomUUID()));
        return isAuthorized(new EndTxnRequest.Builder(request, true), Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
    }

    /** Any broker authorizes the request before it finds that the member is unknown. */
    CompletableFuture<Boolean> mayReadGroup(String groupId) {
        var request = new HeartbeatRequestData()
                .setGroupId(groupId)
                .setMemberId(UUID.randomUUID().toString());
        return isAuthorized(new HeartbeatRequest.Builder(request), Errors.GROUP_AUTHORIZATION_FAILED);
    }

    static String describeMissingAcl(Set<AclOperation> operations, String resource) {
        return "The ACL %s on %s is missing"
                .formatted(
                        operations.stream().map(SecurityUtils::operationName).collect(Collectors.joining(", ")),
                        resource);
    }

    private CompletableFuture<Boolean> isAuthorized(AbstractRequest.Builder<?> request, Errors denial) {
        return loop.call(
                Route.ANY_BROKER,
                loop.getDefaultPolicy(),
                request,
                response -> !response.errorCounts().containsKey(denial));
    }

    private static Map<String, Set<AclOperation>> listRequiredOperations(Topics topics) {
        Map<String, Set<AclOperation>> required = new LinkedHashMap<>();
        List<String> internal = new ArrayList<>(topics.managed());
        internal.addAll(Topics.createInternal(topics.applicationId()).listAll());
        for (String topic : topics.listAll()) {
            Set<AclOperation> operations =
                    EnumSet.of(AclOperation.READ, AclOperation.DESCRIBE, AclOperation.DESCRIBE_CONFIGS);
            if (internal.contains(topic)) {
                operations.addAll(Set.of(AclOperation.CREATE, AclOperation.WRITE, AclOperation.DELETE));
            } else if (topics.outputs().contains(topic)) {
                operations.add(AclOperation.WRITE);
            }
            required.put(topic, operations);
        }
        required.put(ClusterState.TRANSACTION_LOG, EnumSet.of(AclOperation.DESCRIBE));
        return required;
    }
}
