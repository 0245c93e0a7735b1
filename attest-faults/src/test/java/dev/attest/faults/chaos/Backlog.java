package dev.attest.faults.chaos;

import dev.attest.faults.process.PaymentsJob;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Gives running workers a backlog. An open transaction on each input partition hides the events until all are sent. */
record Backlog(LocalCluster cluster, PaymentsJob job) {
    private static final List<String> CODECS = List.of("none", "lz4", "zstd", "snappy", "gzip");

    /** Sends {@code eventCount} events, waits for up to a fifth of their results, and returns each partition's lag. */
    long[] start(int eventCount, Random random, Runnable beforeRelease) {
        int resultCount = 1_000 + random.nextInt(eventCount / 5);
        long[] inputStarts = readEndOffsets(job.getInputTopic());
        long[] outputStarts = readEndOffsets(job.getOutputTopic());
        sendEvents(eventCount, random, beforeRelease);
        long[] inputEnds = readEndOffsets(job.getInputTopic());
        long expectedOffsetSum = LongStream.of(outputStarts).sum() + resultCount;
        ClusterAdmin.waitUntil(
                resultCount + " results", () -> sumEndOffsets(job.getOutputTopic()) >= expectedOffsetSum);
        long[] outputEnds = readEndOffsets(job.getOutputTopic());
        return IntStream.range(0, job.getPartitionCount())
                .mapToLong(index -> inputEnds[index] - inputStarts[index] - (outputEnds[index] - outputStarts[index]))
                .toArray();
    }

    long sumEndOffsets(String topic) {
        return LongStream.of(readEndOffsets(topic)).sum();
    }

    private void sendEvents(int eventCount, Random random, Runnable beforeRelease) {
        Map<String, Object> properties = Map.of(
                "bootstrap.servers",
                cluster.getBootstrapServers(),
                "transactional.id",
                "blocking-producer",
                "transaction.timeout.ms",
                600_000);
        try (var producer = new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
            producer.initTransactions();
            producer.beginTransaction();
            for (int partition = 0; partition < job.getPartitionCount(); partition++) {
                var unused = producer.send(new ProducerRecord<>(job.getInputTopic(), partition, null, new byte[0]));
            }
            producer.flush();
            Map<String, Object> batchProperties = Map.of(
                    "compression.type",
                    CODECS.get(random.nextInt(CODECS.size())),
                    "batch.size",
                    4_096 << random.nextInt(7));
            job.sendEvents(
                    eventCount,
                    settings -> settings.addClientProperties(batchProperties).setTransactions(20_000, 0.1));
            beforeRelease.run();
            producer.abortTransaction();
        }
    }

    private long[] readEndOffsets(String topic) {
        List<TopicPartition> partitions = IntStream.range(0, job.getPartitionCount())
                .mapToObj(index -> new TopicPartition(topic, index))
                .toList();
        var offsets = ClusterAdmin.getResult(cluster.getAdmin()
                .listOffsets(partitions.stream().collect(Collectors.toMap(key -> key, key -> OffsetSpec.latest())))
                .all());
        return partitions.stream()
                .mapToLong(partition -> offsets.get(partition).offset())
                .toArray();
    }
}
