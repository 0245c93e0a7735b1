package dev.attest.faults.simulation.workload;

import dev.attest.api.CommittedState;
import dev.attest.execution.ApplicationProgram;
import dev.attest.faults.dsl.Event;
import dev.attest.faults.dsl.Pipeline;
import dev.attest.faults.dsl.PipelineApplication;
import dev.attest.faults.dsl.PipelineModel;
import dev.attest.faults.eventtime.CallTime;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Removes each committed output of a {@link Pipeline} from those that its model expects. */
public final class PipelineWorkload implements Workload {
    private final Pipeline pipeline;
    private final ApplicationProgram program;
    private final List<String> missingOutputs;

    /** A combiner finds late records before the stage, so their writer is not the task of their key. */
    private final boolean hasLateCombiner;

    private final Set<Integer> observedPartitions = new HashSet<>();

    public PipelineWorkload(Pipeline pipeline) {
        this.pipeline = pipeline;
        program = new ApplicationProgram(PipelineApplication.buildApplication(pipeline), APPLICATION_ID);
        missingOutputs = new ArrayList<>(PipelineModel.computeOutputs(pipeline));
        // Only the first such step gets late records.
        long stepIndex = pipeline.operations().stream()
                .takeWhile(operation -> !operation.kind().canHaveLateRecords())
                .count();
        hasLateCombiner = program.getTopics().inputs().contains(APPLICATION_ID + "-step" + stepIndex + "-partials");
    }

    public List<String> listMissingOutputs() {
        return missingOutputs;
    }

    @Override
    public ApplicationProgram getProgram() {
        return program;
    }

    @Override
    public ProducerRecord<byte[], byte[]> createInput(int partition, long eventTimeMs) {
        throw new UnsupportedOperationException("a pipeline defines all its input");
    }

    @Override
    public int getSourcePartition(ConsumerRecord<byte[], byte[]> output) {
        if (hasLateCombiner && output.topic().equals(Pipeline.LATE)) {
            return PipelineApplication.readInputPartition(output) % pipeline.taskCount();
        }
        return pipeline.listOutputs().contains(output.topic()) ? output.partition() : CallTime.readSendingTask(output);
    }

    /** The first model of a task sees each of its commits; later ones replay a prefix of them. */
    @Override
    public TaskModel createModel(int partition) {
        boolean isFirst = observedPartitions.add(partition);
        return new TaskModel() {
            @Override
            public void applyCommit(
                    SortedMap<String, List<ConsumerRecord<byte[], byte[]>>> inputs,
                    List<ConsumerRecord<byte[], byte[]>> outputs) {
                if (isFirst) {
                    removeOutputs(outputs.stream());
                }
            }

            /** The state shows in later outputs. */
            @Override
            public void checkState(CommittedState state) {}
        };
    }

    private void removeOutputs(Stream<ConsumerRecord<byte[], byte[]>> records) {
        Stream<Event> outputs = records.filter(record -> pipeline.listOutputs().contains(record.topic()))
                .map(record -> new Event(
                        record.topic(),
                        new String(record.key(), StandardCharsets.UTF_8),
                        ByteBuffer.wrap(record.value()).getLong(),
                        record.timestamp(),
                        0));
        for (String output : pipeline.describeOutputs(outputs)) {
            if (!missingOutputs.remove(output)) {
                throw new AssertionError("output " + output + " is wrong or repeated");
            }
        }
    }
}
