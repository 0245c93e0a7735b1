package dev.attest.faults.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.api.CommittedState;
import dev.attest.execution.ApplicationProgram;
import dev.attest.faults.eventtime.JobApplication;
import dev.attest.faults.eventtime.JobOracle;
import dev.attest.faults.eventtime.RandomJob;
import dev.attest.faults.eventtime.StateOracle;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Passes the commits of a {@link RandomJob} to its oracles. */
public final class RandomJobWorkload implements Workload {
    private final RandomJob job;
    private final JobOracle oracle;
    private final ApplicationProgram program;
    private final Set<Integer> observedPartitions = new HashSet<>();

    public RandomJobWorkload(RandomJob job, JobOracle oracle) {
        this.job = job;
        this.oracle = oracle;
        program = new ApplicationProgram(JobApplication.buildApplication(job), APPLICATION_ID);
    }

    @Override
    public ApplicationProgram getProgram() {
        return program;
    }

    @Override
    public ProducerRecord<byte[], byte[]> createInput(int partition, long eventTimeMs) {
        throw new UnsupportedOperationException("a random job defines all its input");
    }

    @Override
    public int getSourcePartition(ConsumerRecord<byte[], byte[]> output) {
        return isResult(output)
                ? output.partition()
                : JobApplication.parseSendingTask(new String(output.value(), UTF_8));
    }

    /** The first model of a task sees each of its commits; later ones replay a prefix of them. */
    @Override
    public TaskModel createModel(int partition) {
        boolean isFirst = observedPartitions.add(partition);
        StateOracle states = new StateOracle(job);
        return new TaskModel() {
            @Override
            public void applyCommit(
                    SortedMap<String, List<ConsumerRecord<byte[], byte[]>>> inputs,
                    List<ConsumerRecord<byte[], byte[]>> outputs) {
                for (ConsumerRecord<byte[], byte[]> output : outputs) {
                    if (isResult(output)) {
                        states.addResult(new String(output.value(), UTF_8));
                    }
                    if (isFirst
                            && (isResult(output) || output.topic().equals(JobOracle.getProbeTopic(APPLICATION_ID)))) {
                        oracle.addOutput(output);
                    }
                }
            }

            @Override
            public void checkState(CommittedState state) {
                states.checkState(state);
            }
        };
    }

    private static boolean isResult(ConsumerRecord<byte[], byte[]> output) {
        return output.topic().equals(JobApplication.RESULTS.name());
    }
}
