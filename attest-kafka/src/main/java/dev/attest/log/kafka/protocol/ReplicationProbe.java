package dev.attest.log.kafka.protocol;

import dev.attest.log.CoordinatorMap;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/** Requests about the log partition of a transactional ID: a write that leaves that ID unchanged, and its leader epoch. */
final class ReplicationProbe {
    /** The multiplier of {@link String#hashCode}. */
    private static final int RADIX = 31;

    /** Enough digits of {@link #RADIX} for any 32-bit value. */
    private static final int DIGIT_COUNT = 7;

    private ReplicationProbe() {}

    static MetadataRequest.Builder createEpochRequest() {
        return new MetadataRequest.Builder(
                List.of(Topic.TRANSACTION_STATE_TOPIC_NAME), /* allowAutoTopicCreation= */ false);
    }

    /** Returns the leader epoch of the log partition of {@code transactionalId}, or empty without the ACL for it. */
    static OptionalInt readEpoch(AbstractResponse response, String transactionalId) {
        var topic = ((MetadataResponse) response).data().topics().find(Topic.TRANSACTION_STATE_TOPIC_NAME);
        Errors error = Errors.forCode(topic.errorCode());
        if (error == Errors.TOPIC_AUTHORIZATION_FAILED) {
            return OptionalInt.empty();
        }
        error.maybeThrow();
        int index = CoordinatorMap.selectPartition(
                transactionalId, topic.partitions().size());
        return topic.partitions().stream()
                .filter(partition -> partition.partitionIndex() == index)
                .mapToInt(partition -> partition.leaderEpoch())
                .findFirst();
    }

    /** {@link #readEpoch} has found an epoch in {@code response}. */
    static CoordinatorMap readCoordinatorMap(AbstractResponse response) {
        var topic = ((MetadataResponse) response).data().topics().find(Topic.TRANSACTION_STATE_TOPIC_NAME);
        return CoordinatorMap.fromReplicas(topic.partitions().stream()
                .sorted(Comparator.comparingInt(partition -> partition.partitionIndex()))
                .map(partition -> partition.replicaNodes().isEmpty()
                        ? List.of(partition.leaderId())
                        : List.copyOf(partition.replicaNodes()))
                .toList());
    }

    /** The coordinator waits for the replication for at most {@code transactionTimeoutMs}. */
    static InitProducerIdRequest.Builder createRequest(String transactionalId, int transactionTimeoutMs) {
        return new InitProducerIdRequest.Builder(new InitProducerIdRequestData()
                .setTransactionalId(createId(transactionalId))
                .setTransactionTimeoutMs(transactionTimeoutMs));
    }

    /**
     * Returns an ID with the prefix and the hash code of {@code transactionalId}, and so with its ACLs and its log
     * partition. It is new, because the coordinator replicates only one write of an ID at a time.
     */
    static String createId(String transactionalId) {
        String template = transactionalId + "-probe-"
                + Integer.toHexString(ThreadLocalRandom.current().nextInt()) + "A".repeat(DIGIT_COUNT);
        char[] characters = template.toCharArray();
        long difference = Integer.toUnsignedLong(transactionalId.hashCode() - template.hashCode());
        for (int index = characters.length - 1; difference > 0; index--, difference /= RADIX) {
            characters[index] = (char) ('A' + difference % RADIX);
        }
        return new String(characters);
    }
}
