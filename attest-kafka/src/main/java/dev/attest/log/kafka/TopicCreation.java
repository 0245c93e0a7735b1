package dev.attest.log.kafka;

import dev.attest.log.kafka.protocol.RequestLoop;
import dev.attest.log.kafka.protocol.Route;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.requests.CreateTopicsResponse;

/** Creates a topic through any broker, which forwards the request to the controller. */
final class TopicCreation {
    private TopicCreation() {}

    /** After a timeout the topic can still be created. */
    static CompletableFuture<?> createTopic(RequestLoop loop, RequestLoop.Policy policy, NewTopic definition) {
        return sendRequest(loop, policy, convertDefinition(definition), new CreateTopicsRequestData());
    }

    /** Fails as a creation would. Creates nothing. */
    static CompletableFuture<?> validateCreation(RequestLoop loop, NewTopic definition) {
        return sendRequest(
                loop,
                loop.getDefaultPolicy(),
                convertDefinition(definition),
                new CreateTopicsRequestData().setValidateOnly(true));
    }

    private static CreatableTopic convertDefinition(NewTopic definition) {
        CreatableTopic topic = new CreatableTopic()
                .setName(definition.name())
                .setNumPartitions(definition.numPartitions())
                .setReplicationFactor(definition.replicationFactor());
        if (definition.replicasAssignments() != null) {
            definition
                    .replicasAssignments()
                    .forEach((partition, brokerIds) -> topic.assignments()
                            .add(new CreatableReplicaAssignment()
                                    .setPartitionIndex(partition)
                                    .setBrokerIds(brokerIds)));
        }
        definition
                .configs()
                .forEach((name, value) -> topic.configs()
                        .add(new CreatableTopicConfig().setName(name).setValue(value)));
        return topic;
    }

    /**
     * Gives true if the controller, which learns of a topic before any broker, would create {@code name}. Gives false if
     * it has that topic or gives no answer, as without the ACL Create. Creates nothing.
     */
    static CompletableFuture<Boolean> confirmAbsence(RequestLoop loop, String name) {
        return validateCreation(loop, new NewTopic(name, 1, (short) 1).configs(Map.of()))
                .handle((response, failure) -> failure == null);
    }

    private static CompletableFuture<?> sendRequest(
            RequestLoop loop, RequestLoop.Policy policy, CreatableTopic topic, CreateTopicsRequestData request) {
        request.setTimeoutMs((int) policy.timeoutMs());
        request.topics().add(topic);
        return loop.call(Route.ANY_BROKER, policy, new CreateTopicsRequest.Builder(request), response -> {
            for (var result : ((CreateTopicsResponse) response).data().topics()) {
                if (result.errorCode() != Errors.NONE.code()) {
                    throw Errors.forCode(result.errorCode()).exception(result.errorMessage());
                }
            }
            return response;
        });
    }
}
