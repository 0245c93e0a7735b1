package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.Output;
import dev.attest.api.Partitioner;
import dev.attest.api.Partitioning;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** A key reaches only one task, in a job without a partition check. */
class MovedKeyTest {
    private static final List<String> KEYS = List.of("EUR", "USD", "JPY", "CHF", "INR");

    private final Deployment deployment = new Deployment(1, INPUT.name(), OUTPUT.name());

    @Test
    void taskWithFewKeysRefusesAKeyThatAnUnevenCountHasMoved() {
        deployment.deploy(defineRelay(), 0);
        KEYS.forEach(key -> sendRecord(key, 4));
        deployment.settle();

        growInput();
        KEYS.forEach(key -> sendRecord(key, 6));
        growInput();

        assertThat(KEYS).allSatisfy(key -> assertThat(listTasks(key)).hasSize(1));
        assertThat(IntStream.range(0, Deployment.TASK_COUNT)
                        .map(task -> readKeys(task).size())
                        .sum())
                .isGreaterThan(KEYS.size());
    }

    private void growInput() {
        deployment.cluster.addPartition(INPUT.name());
        deployment.cluster.addPartition(INPUT.name());
        deployment.settle();
        deployment.settle();
    }

    private void sendRecord(String key, int partitionCount) {
        byte[] bytes = key.getBytes(UTF_8);
        int partition = Partitioner.CRC32.selectPartition(bytes, partitionCount);
        deployment.cluster.append(new ProducerRecord<>(INPUT.name(), partition, 1L, bytes, bytes));
    }

    private List<Integer> listTasks(String key) {
        return IntStream.range(0, Deployment.TASK_COUNT)
                .filter(task -> readKeys(task).contains(key))
                .boxed()
                .toList();
    }

    private List<String> readKeys(int task) {
        return deployment.readValues(OUTPUT.name(), task);
    }

    private static Application defineRelay() {
        return Application.builder()
                .addInput(INPUT, task -> {
                    Output<String, String> output = task.getOutput(OUTPUT);
                    return record -> output.emit(record.getKey(), record.getValue());
                })
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .build();
    }
}
