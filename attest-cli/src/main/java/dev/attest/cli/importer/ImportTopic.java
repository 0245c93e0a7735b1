package dev.attest.cli.importer;

import dev.attest.cli.ConnectionOptions;
import dev.attest.config.ConfigurationException;
import dev.attest.config.KafkaScope;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.payments.Payments;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** An application's import topic, and how far its workers have applied it. */
record ImportTopic(Admin admin, String applicationId, TopicDescription description) {
    static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(2);

    static ImportTopic open(Admin admin, String applicationId) throws ExecutionException, InterruptedException {
        return new ImportTopic(
                admin,
                applicationId,
                describeTopic(
                        admin,
                        Payments.IMPORTS.resolveName(applicationId),
                        "check --application-id, and start a worker of the application first"));
    }

    static TopicDescription describeTopic(Admin admin, String name, String remedy)
            throws ExecutionException, InterruptedException {
        try {
            return Objects.requireNonNull(
                    admin.describeTopics(List.of(name)).allTopicNames().get().get(name));
        } catch (ExecutionException e) {
            if (e.getCause() instanceof UnknownTopicOrPartitionException) {
                throw new ConfigurationException("Topic " + name + " does not exist; " + remedy, e);
            }
            throw e;
        }
    }

    int getPartitionCount() {
        return description.partitions().size();
    }

    void checkInput(TopicDescription input) {
        if (input.partitions().size() != getPartitionCount()) {
            throw new ConfigurationException(
                    "Topic " + input.name() + " has " + input.partitions().size()
                            + " partitions, but the application has " + getPartitionCount() + " tasks; check --input");
        }
    }

    /** @param timeout how long the workers may make no progress */
    ImportSession openSession(ConnectionOptions connection, Duration timeout, PrintWriter output) {
        ClusterAdmin.waitForLeaders(admin, description.name(), getPartitionCount());
        Map<String, Object> settings = connection.getClientProperties(KafkaScope.PRODUCER);
        settings.putIfAbsent("compression.type", "lz4");
        // The producer visits every partition after each write to a socket, so writes and requests must be large.
        settings.putIfAbsent("send.buffer.bytes", -1);
        settings.putIfAbsent("max.request.size", 4 << 20);
        // The markers and the totals rely on the order and the durability of confirmed writes.
        settings.putAll(Map.of("acks", "all", "enable.idempotence", true));
        return new ImportSession(
                new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer()),
                description.name(),
                new ImportProgress(getPartitionCount(), this::fetchPositions, timeout, output));
    }

    /** Reads the consumer group's offsets, which are copies of committed positions. */
    private ImportProgress.Positions fetchPositions() {
        long[] offsets = new long[getPartitionCount()];
        boolean hasPayments = false;
        for (var entry : ClusterAdmin.getResult(
                        admin.listConsumerGroupOffsets(applicationId).partitionsToOffsetAndMetadata())
                .entrySet()) {
            long offset = entry.getValue() == null ? 0 : entry.getValue().offset();
            if (entry.getKey().topic().equals(description.name())) {
                offsets[entry.getKey().partition()] = offset;
            } else {
                hasPayments |= offset > 0;
            }
        }
        return new ImportProgress.Positions(offsets, hasPayments);
    }
}
