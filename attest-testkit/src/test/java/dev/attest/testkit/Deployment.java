package dev.attest.testkit;

import dev.attest.api.Application;
import dev.attest.control.ControlState;
import dev.attest.control.ControlWriter;
import dev.attest.execution.ApplicationProgram;
import dev.attest.log.Cursor;
import dev.attest.log.Topics;
import dev.attest.store.InputPosition;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.ClusterFixture;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedDisk;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** Several simulated workers of one application, each with its own version of it and a disk that outlives it. */
final class Deployment {
    static final int TASK_COUNT = 4;
    static final Topics INTERNAL_TOPICS = Topics.createInternal(TestDriver.APPLICATION_ID);
    private static final long SETTLE_DURATION_MS = 15_000;

    final Scheduler scheduler;
    final SimulatedCluster cluster;
    final ControlWriter operator;
    private final Map<Integer, SimulatedDisk> disks = new HashMap<>();
    private final Map<Integer, DriverWorker> workers = new HashMap<>();

    Deployment(long seed, String... userTopics) {
        scheduler = new Scheduler(seed);
        cluster = new SimulatedCluster(scheduler);
        cluster.createTopics(
                new Topics(TestDriver.APPLICATION_ID, List.of(), List.of(userTopics), List.of()), TASK_COUNT, 1 << 20);
        operator = new ControlWriter(cluster.connect(), INTERNAL_TOPICS.getControl());
    }

    /** Replaces the topics by those that an older release has left at feature level 1. */
    void loadLevel1Fixture(String name) {
        ClusterFixture.loadFile(getLevel1Path(name), cluster, scheduler);
    }

    /** Gives a worker the state directory that an older release has left at feature level 1. Each line has a path and its bytes. */
    SimulatedDisk loadLevel1Disk(int workerIndex, String name) throws IOException {
        SimulatedDisk disk = new SimulatedDisk(workerIndex);
        for (String line : Files.readAllLines(getLevel1Path(name))) {
            String[] fields = line.split(" ", -1);
            disk.writeFile(Path.of(fields[0]), Base64.getDecoder().decode(fields[1]));
        }
        disks.put(workerIndex, disk);
        return disk;
    }

    private static Path getLevel1Path(String name) {
        return Path.of("../attest-testkit/src/test/resources/level-1", name + ".txt");
    }

    /** Starts or restarts the workers with {@code application}, and lets the placement settle. */
    void deploy(Application application, int... workerIndexes) {
        for (int index : workerIndexes) {
            restartWorker(index, application);
        }
        settle();
    }

    void restartWorker(int index, Application application) {
        killWorker(index);
        SimulatedDisk disk = disks.computeIfAbsent(index, SimulatedDisk::new);
        workers.put(
                index,
                new DriverWorker(
                        new ApplicationProgram(application, TestDriver.APPLICATION_ID),
                        scheduler,
                        scheduler,
                        cluster,
                        disk));
    }

    void killWorker(int index) {
        if (workers.containsKey(index)) {
            workers.remove(index).kill();
        }
    }

    DriverWorker getWorker(int index) {
        return workers.get(index);
    }

    long countRunningTasks(int workerIndex) {
        return workers.get(workerIndex).countCopies(PhaseName.RUNNING);
    }

    void settle() {
        scheduler.runFor(SETTLE_DURATION_MS);
    }

    /** Appends {@code value} to every task's partition of {@code topic}. */
    void sendToAll(String topic, String value, long timestampMs) {
        for (int partition = 0; partition < TASK_COUNT; partition++) {
            cluster.append(new ProducerRecord<>(
                    topic,
                    partition,
                    timestampMs,
                    ("key-" + partition).getBytes(StandardCharsets.UTF_8),
                    value.getBytes(StandardCharsets.UTF_8)));
        }
    }

    List<String> readValues(String topic, int partition) {
        return cluster.getPartition(new TopicPartition(topic, partition)).readCommitted(0).stream()
                .map(record -> new String(record.value(), StandardCharsets.UTF_8))
                .toList();
    }

    ControlState readControl() {
        return readControl(cluster);
    }

    static ControlState readControl(SimulatedCluster cluster) {
        SimulatedPartition partition = cluster.getPartition(INTERNAL_TOPICS.getControl());
        ControlState state = new ControlState();
        state.apply(
                new Cursor.Batch(
                        partition.readCommitted(0),
                        new InputPosition(partition.getOffsets().end(), -1)),
                changed -> {});
        return state;
    }
}
