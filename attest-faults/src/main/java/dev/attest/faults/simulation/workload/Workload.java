package dev.attest.faults.simulation.workload;

import dev.attest.api.Partitioner;
import dev.attest.control.ResultFormat;
import dev.attest.execution.ApplicationProgram;
import dev.attest.testkit.simulation.Scheduler;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/** An application, a generator of its input, and a model of it that shares no code with it. */
public interface Workload {
    String APPLICATION_ID = "app";

    /** Part of the reason of every halt that an injected mistake of an operator causes. */
    String INJECTED_FAILURE = "injected failure";

    /** The first event time. It is far enough in the past that no worker's skewed clock takes it for the future. */
    long START_TIME_MS = Scheduler.START_EPOCH_MS - Duration.ofDays(30).toMillis();

    ApplicationProgram getProgram();

    /** Returns a new input record for {@code partition} whose timestamp is near {@code eventTimeMs}. */
    ProducerRecord<byte[], byte[]> createInput(int partition, long eventTimeMs);

    /** Makes {@link #createInput} choose keys that the returned hash puts in the record's partition. */
    default Partitioner usePartitioner() {
        throw new UnsupportedOperationException("the keys of this workload follow no partitioner");
    }

    /** Returns the partition of the task that wrote {@code output}. */
    int getSourcePartition(ConsumerRecord<byte[], byte[]> output);

    /** Returns the model of a task that has processed nothing. */
    TaskModel createModel(int partition);

    /** Returns a text that is equal for a result and its repeat. */
    default String describeResult(ConsumerRecord<byte[], byte[]> output) {
        return Result.describeRecord(output);
    }

    /** Returns the inputs whose calls a commit has, given those that its positions have passed, and its {@code outputs}. */
    default List<ConsumerRecord<byte[], byte[]>> selectProcessedInputs(
            List<ConsumerRecord<byte[], byte[]>> coveredInputs, List<ConsumerRecord<byte[], byte[]>> outputs) {
        return coveredInputs;
    }

    /** Tells the models that offsets can be reused from now on, and that a task can repeat its results. */
    default void markLogDamaged() {}

    /** Sees each output record when its transaction is decided, even if the changelog has lost its commit. */
    default void observeOutput(ConsumerRecord<byte[], byte[]> record) {}

    /** Sees each input record when it is committed. */
    default void observeInput(ConsumerRecord<byte[], byte[]> record) {}

    /** Returns whether the results that depend on the input of several tasks are complete. Throws {@link AssertionError} for a wrong one. */
    default boolean checkResults() {
        return true;
    }

    /** Returns whether a worker may exit with the refusal in {@code message}, because an operator will act on it. */
    default boolean acceptRefusal(String message) {
        return false;
    }

    /** Returns null unless the workers know which input record a result names. */
    default @Nullable ResultFormat getResultFormat() {
        return null;
    }
}
