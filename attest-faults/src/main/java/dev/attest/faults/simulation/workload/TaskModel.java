package dev.attest.faults.simulation.workload;

import dev.attest.api.CommittedState;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** What one task must compute. Each method throws {@link AssertionError} on a difference. */
public interface TaskModel {
    /** Precedes {@link #applyCommit}, with the progress that the commit records. */
    default void prepareCommit(InputProgress progress) {}

    /** Returns the number of records of a repartition stage that commits cover, and that have no result yet. */
    default int getBufferedCount() {
        return 0;
    }

    /** Processes the inputs of one commit, by topic, and compares the results with the commit's {@code outputs}. */
    void applyCommit(
            SortedMap<String, List<ConsumerRecord<byte[], byte[]>>> inputs,
            List<ConsumerRecord<byte[], byte[]>> outputs);

    /** Like {@link #applyCommit}, and returns the results. A model that overrides it accepts input without output. */
    default List<Result> computeResults(
            SortedMap<String, List<ConsumerRecord<byte[], byte[]>>> inputs,
            List<ConsumerRecord<byte[], byte[]>> outputs) {
        applyCommit(inputs, outputs);

        return outputs.stream()
                .map(output -> new Result(
                        new TopicPartition(output.topic(), output.partition()),
                        Result.describeRecord(output),
                        List.of(),
                        true))
                .toList();
    }

    /** Compares {@code state} with the model. */
    void checkState(CommittedState state);

    /** Throws unless {@code actual} equals {@code expected}. */
    static void checkEqual(@Nullable Object expected, @Nullable Object actual, Supplier<String> subject) {
        if (!Objects.equals(expected, actual)) {
            throw new AssertionError(subject.get() + " is " + actual + "; expected " + expected);
        }
    }
}
