package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.api.Application;
import dev.attest.api.Topic;
import dev.attest.control.ControlWriter;
import dev.attest.execution.ApplicationProgram;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.jspecify.annotations.Nullable;

/** One worker of a job whose records are strings, with access to its cluster and its control topic. */
final class SimulatedJob {
    private static final int MAX_RECORD_BYTES = 1 << 20;

    final Scheduler scheduler = new Scheduler(1);
    final SimulatedCluster cluster = new SimulatedCluster(scheduler);
    final ControlWriter operator;
    int writeBufferBytes = 16 << 20;

    private final SimulatedDisk disk = new SimulatedDisk(1);
    private final int taskCount;
    private ApplicationProgram program;
    private @Nullable DriverWorker worker;

    SimulatedJob(Application application, int taskCount) {
        this.taskCount = taskCount;
        program = new ApplicationProgram(application, TestDriver.APPLICATION_ID);
        cluster.createTopics(program.getTopics(), taskCount, MAX_RECORD_BYTES);
        operator = new ControlWriter(cluster.connect(), program.getTopics().getControl());
    }

    static Topic<String, String> createTopic(String name) {
        return Topic.of(name, Serdes.String(), Serdes.String());
    }

    /** Replaces the worker, and lets no time pass. */
    DriverWorker startWorker() {
        stopWorker();
        worker = new DriverWorker(program, scheduler, scheduler, cluster, disk, writeBufferBytes);
        return worker;
    }

    DriverWorker restartWorker() {
        DriverWorker started = startWorker();
        settle();
        return started;
    }

    int getPartitionCount(Topic<?, ?> topic) {
        return cluster.describeTopics(List.of(topic.name()))
                .topics()
                .get(topic.name())
                .getPartitionCount();
    }

    /** Restarts the worker with {@code application}, and creates its added topics. */
    void deployVersion(Application application) {
        program = new ApplicationProgram(application, TestDriver.APPLICATION_ID);
        List<String> topics = program.getTopics().listAll();
        Set<String> existing = cluster.describeTopics(topics).topics().keySet();
        topics.stream()
                .filter(topic -> !existing.contains(topic))
                .forEach(topic -> cluster.createTopic(topic, taskCount, MAX_RECORD_BYTES));
        restartWorker();
    }

    void stopWorker() {
        if (worker != null) {
            worker.kill();
            worker = null;
        }
    }

    void settle() {
        scheduler.runFor(20_000);
    }

    void sendRecord(Topic<?, ?> topic, int partition, String key, String value, long timestampMs) {
        cluster.append(
                new ProducerRecord<>(topic.name(), partition, timestampMs, key.getBytes(UTF_8), value.getBytes(UTF_8)));
    }

    /** Settles, and returns all committed values. */
    List<String> readValues(Topic<?, ?> topic) {
        settle();
        return listValues(topic);
    }

    List<String> listValues(Topic<?, ?> topic) {
        return IntStream.range(0, taskCount)
                .mapToObj(partition -> cluster.getPartition(new TopicPartition(topic.name(), partition)))
                .flatMap(partition -> partition.readCommitted(0).stream())
                .map(record -> new String(record.value(), UTF_8))
                .toList();
    }
}
