package dev.attest.bench.copy;

import dev.attest.bench.system.Job;
import dev.attest.bench.testbed.Deployment;
import dev.attest.membership.Heartbeat;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Reads the heartbeats of attest's workers. {@code attest status} shows the same, but only once a second. */
final class HeartbeatProbe implements CopyProbe {
    private final int taskCount;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final Map<String, Heartbeat> lastReports = new HashMap<>();

    HeartbeatProbe(Job job) {
        taskCount = job.partitionCount();
        consumer = new KafkaConsumer<>(
                Map.of("bootstrap.servers", job.bootstrapServers()),
                new ByteArrayDeserializer(),
                new ByteArrayDeserializer());
        consumer.assign(consumer.partitionsFor(job.applicationId() + "-heartbeat").stream()
                .map(info -> new TopicPartition(info.topic(), info.partition()))
                .toList());
        consumer.assignment().forEach(consumer::position);
    }

    @Override
    public State readState(int workerIndex) {
        consumer.endOffsets(consumer.assignment()).forEach((partition, endOffset) -> {
            while (consumer.position(partition) < endOffset) {
                consumer.poll(Duration.ofMillis(10)).forEach(this::addRecord);
            }
        });
        Heartbeat last = lastReports.get(Deployment.getWorkerName(workerIndex));
        List<CopyReport> copies = last == null
                ? List.of()
                : Objects.requireNonNull(last.details()).copies();
        if (copies.stream()
                        .filter(copy -> copy.phase() == PhaseName.RUNNING || copy.isCaughtUpStandby())
                        .count()
                == taskCount) {
            return State.CAUGHT_UP;
        }
        return copies.stream().anyMatch(copy -> copy.phase() == PhaseName.RESTORING) ? State.RESTORING : State.WAITING;
    }

    private void addRecord(ConsumerRecord<byte[], byte[]> record) {
        if (record.key() != null || record.value() == null) {
            return;
        }
        Heartbeat heartbeat = Heartbeat.decode(record.value());
        if (heartbeat.state() == Heartbeat.State.EXITED) {
            lastReports.values().removeIf(report -> report.worker().equals(heartbeat.worker()));
        } else if (heartbeat.details() != null) {
            lastReports.put(heartbeat.details().workerName(), heartbeat);
        }
    }

    @Override
    public void close() {
        consumer.close();
    }
}
