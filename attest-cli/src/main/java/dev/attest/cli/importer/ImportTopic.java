package dev.attest.cli.importer;

import dev.attest.config.ConfigurationException;
import dev.attest.payments.Payments;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** An application's import topic, and how far its workers have applied it. */
record ImportTopic(Admin admin, String applicationId, TopicDescription description) {
    private static final long POLL_INTERVAL_MS = 250;
    private static final long REPORT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(3);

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

    /**
     * Waits until the workers have committed every batch that the topic has now. The consumer group's offsets are copies
     * of committed positions, so they can be behind the commits but never ahead of them.
     *
     * @return false if the workers made no progress for {@code timeout}
     */
    boolean waitUntilApplied(Duration timeout, PrintWriter output) throws ExecutionException, InterruptedException {
        Map<TopicPartition, OffsetSpec> request = IntStream.range(0, getPartitionCount())
                .boxed()
                .collect(Collectors.toMap(
                        index -> new TopicPartition(description.name(), index), index -> OffsetSpec.latest()));
        var ends = admin.listOffsets(request).all().get();
        long previousCount = Long.MAX_VALUE;
        long progressNs = System.nanoTime();
        long reportNs = progressNs;
        while (System.nanoTime() - progressNs < timeout.toNanos()) {
            Map<TopicPartition, OffsetAndMetadata> applied = admin.listConsumerGroupOffsets(applicationId)
                    .partitionsToOffsetAndMetadata()
                    .get();
            long remainingCount = 0;
            for (var end : ends.entrySet()) {
                OffsetAndMetadata position = applied.get(end.getKey());
                remainingCount += Math.max(0, end.getValue().offset() - (position == null ? 0 : position.offset()));
            }
            if (remainingCount == 0) {
                return true;
            }
            if (remainingCount < previousCount) {
                previousCount = remainingCount;
                progressNs = System.nanoTime();
            }
            if (System.nanoTime() - reportNs >= REPORT_INTERVAL_NS) {
                reportNs = System.nanoTime();
                output.printf(Locale.ROOT, "Waiting for the workers to apply %,d batches%n", remainingCount);
            }
            Thread.sleep(POLL_INTERVAL_MS);
        }
        return false;
    }
}
