package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.api.Application;
import dev.attest.api.CommittedState;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Partitioning;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import dev.attest.execution.ApplicationProgram;
import dev.attest.faults.simulation.workload.TaskModel;
import dev.attest.faults.simulation.workload.Workload;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;

/** Passes each input through an unordered stage, which counts it, to an output. A record's value is its source partition. */
final class RelayWorkload implements Workload {
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("output", Serdes.String(), Serdes.String());
    private static final KeyValueSpec<String, Long> COUNT = KeyValueSpec.of("count", Serdes.String(), Serdes.Long());

    private final ApplicationProgram program = new ApplicationProgram(
            Application.builder()
                    .addStore(COUNT)
                    .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                    .addInput(INPUT, Processors.forward(STAGE))
                    .addRepartition(STAGE, task -> record -> {
                        var counts = task.getKeyValueStore(COUNT);
                        counts.put("", Objects.requireNonNullElse(counts.get(""), 0L) + 1);
                        task.getOutput(OUTPUT).emit(record.getKey(), record.getValue());
                    })
                    .build(),
            APPLICATION_ID);
    private long inputCount;

    @Override
    public ApplicationProgram getProgram() {
        return program;
    }

    @Override
    public ProducerRecord<byte[], byte[]> createInput(int partition, long eventTimeMs) {
        return new ProducerRecord<>(
                INPUT.name(),
                partition,
                eventTimeMs,
                Long.toString(inputCount++).getBytes(UTF_8),
                Integer.toString(partition).getBytes(UTF_8));
    }

    @Override
    public int getSourcePartition(ConsumerRecord<byte[], byte[]> output) {
        return output.topic().equals(OUTPUT.name())
                ? output.partition()
                : Integer.parseInt(new String(output.value(), UTF_8));
    }

    @Override
    public TaskModel createModel(int partition) {
        String stage = STAGE.resolveName(APPLICATION_ID);
        return new TaskModel() {
            private long count;

            @Override
            public void applyCommit(
                    SortedMap<String, List<ConsumerRecord<byte[], byte[]>>> inputs,
                    List<ConsumerRecord<byte[], byte[]>> outputs) {
                List<ConsumerRecord<byte[], byte[]>> records =
                        inputs.values().stream().flatMap(List::stream).toList();
                TaskModel.checkEqual(
                        listKeys(records, INPUT.name()), listKeys(outputs, stage), () -> "the stage's keys");
                TaskModel.checkEqual(
                        listKeys(records, stage), listKeys(outputs, OUTPUT.name()), () -> "the output's keys");
                count += listKeys(records, stage).size();
            }

            @Override
            public void checkState(CommittedState state) {
                TaskModel.checkEqual(
                        count,
                        Objects.requireNonNullElse(state.getKeyValueStore(COUNT).get(""), 0L),
                        () -> "the count");
            }
        };
    }

    private static List<String> listKeys(List<ConsumerRecord<byte[], byte[]>> records, String topic) {
        return records.stream()
                .filter(record -> record.topic().equals(topic))
                .map(record -> new String(record.key(), UTF_8))
                .sorted()
                .toList();
    }
}
