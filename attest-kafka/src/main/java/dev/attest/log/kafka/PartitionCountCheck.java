package dev.attest.log.kafka;

import dev.attest.log.kafka.protocol.BrokerConnections;
import dev.attest.log.kafka.protocol.RequestLoop;
import dev.attest.log.kafka.protocol.Route;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.CreatePartitionsRequest;
import org.apache.kafka.common.requests.CreatePartitionsResponse;

/**
 * Finds partitions that were added to a topic. One broker's metadata can be older than a producer's, so this asks the
 * controller, or else every broker: a producer has learned of a partition from one of them.
 */
final class PartitionCountCheck {
    private static final long TIMEOUT_MS = 1_000;
    private static final long CONTROLLER_RETRY_DELAY_MS = 30_000;

    private final RequestLoop loop;
    private final BrokerSurvey survey;
    private final RequestLoop.Policy controllerPolicy;

    /** Cleared when the ACL Alter on a topic is missing, which the brokers would log for each request. */
    private volatile boolean mayAskController = true;

    private volatile long controllerRetryAtMs = Long.MIN_VALUE;

    /** A request that waits for the controller, or exceeds its quota, blocks the connection {@code controllerConnectionIndex}. */
    PartitionCountCheck(BrokerSurvey survey, int controllerConnectionIndex) {
        this.survey = survey;
        loop = survey.loop();
        controllerPolicy = new RequestLoop.Policy(controllerConnectionIndex, TIMEOUT_MS, /* isRepeatable= */ true);
    }

    CompletableFuture<Boolean> hasMorePartitions(String topic, int partitionCount) {
        if (mayAskController && BrokerConnections.getNowMs() >= controllerRetryAtMs) {
            return askController(topic, partitionCount)
                    .exceptionallyCompose(error -> askAllBrokers(topic, partitionCount)
                            .thenApply(hasMore -> {
                                controllerRetryAtMs = BrokerConnections.getNowMs() + CONTROLLER_RETRY_DELAY_MS;
                                return hasMore;
                            }));
        }
        return askAllBrokers(topic, partitionCount).whenComplete((hasMore, error) -> {
            if (error != null) {
                controllerRetryAtMs = Long.MIN_VALUE;
            }
        });
    }

    /** Validates the addition of one partition, which changes nothing. Brokers forward no read to the controller. */
    private CompletableFuture<Boolean> askController(String topic, int partitionCount) {
        var request = new CreatePartitionsRequestData().setValidateOnly(true).setTimeoutMs((int) TIMEOUT_MS);
        request.topics()
                .add(new CreatePartitionsRequestData.CreatePartitionsTopic()
                        .setName(topic)
                        .setCount(partitionCount + 1)
                        .setAssignments(null));
        return loop.call(Route.ANY_BROKER, controllerPolicy, new CreatePartitionsRequest.Builder(request), response -> {
            Errors error = Errors.forCode(((CreatePartitionsResponse) response)
                    .data()
                    .results()
                    .get(0)
                    .errorCode());
            if (error == Errors.INVALID_PARTITIONS) {
                return true;
            }
            if (error == Errors.TOPIC_AUTHORIZATION_FAILED) {
                mayAskController = false;
            }
            error.maybeThrow();
            return false;
        });
    }

    private CompletableFuture<Boolean> askAllBrokers(String topic, int partitionCount) {
        return survey.askAllBrokers(
                broker -> new ClusterInspector(loop)
                        .describeLastPartition(broker, survey.policy(), topic, partitionCount)
                        .thenApply(description -> description.partitions().size() > 1),
                Boolean::logicalOr);
    }
}
