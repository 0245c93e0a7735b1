package dev.attest.program;

import dev.attest.api.Partitioner;
import dev.attest.log.LogDescription;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Request;
import dev.attest.store.FeatureLevel;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** What an execution asks Kafka besides its input. Each request starts when it is made, and wakes the task when it ends. */
public interface LogQueries {
    /** Returns a time that the brokers' clock has passed, or {@link Long#MIN_VALUE}. */
    long getBrokerTimeLowerBoundMs();

    Request<Long> requestBrokerTimeMs();

    /** Returns the wall clock on which most workers agree, or else that of {@code ownClock}. */
    default long getWorkerTimeMs(Clock ownClock) {
        return ownClock.getEpochMs();
    }

    /** Returns whether the worker is about to stop, and should process only what empties its repartition topics. */
    default boolean isDraining() {
        return false;
    }

    default Watermarks getWatermarks() {
        return Watermarks.NONE;
    }

    default FeatureLevel getFeatureLevel() {
        return FeatureLevel.LATEST;
    }

    /** Schedules a step of the task at most {@code delayMs} from now. It applies only until the next step. */
    default void scheduleWakeup(long delayMs) {}

    /** Returns how many bytes of one ordered stage's waiting records the task may keep in memory. It can change. */
    default long getStageBufferBytes() {
        return 1 << 20;
    }

    /** Returns the latest description of the topics, of which {@code initial} is an earlier one. */
    default LogDescription getLatestDescription(LogDescription initial) {
        return initial;
    }

    /** Succeeds once {@link #getLatestDescription} is newer than this call. */
    Request<Boolean> refreshDescription();

    /** Succeeds only if {@code topic} still has {@code partitionCount} partitions. Otherwise the execution is about to end. */
    Request<Boolean> confirmPartitionCount(String topic, int partitionCount);

    /** Like {@link #confirmPartitionCount} for each topic of {@code counts}, but asks only one broker, whose metadata can lag. */
    Request<Boolean> probePartitionCounts(Map<String, Integer> counts);

    /** Returns how many partitions of the input {@code topic} the tasks read, or 0 for one for each task. It never decreases. */
    default int getInputPartitionCount(String topic) {
        return 0;
    }

    /** Returns how often this worker has begun to probe the partition counts of all inputs. */
    default long getStartedProbeCount() {
        return 0;
    }

    /** Returns the number, from 1 on, of the latest such probe that has found no partition beyond {@link #getInputPartitionCount}. */
    default long getPassedProbeNumber() {
        return 0;
    }

    /**
     * Gives an offset above that of every acknowledged record of {@code partition}. That is the offset of an appended
     * record with {@code barrierValue}, or, if that is null, the end offset from a leader that its followers confirm.
     */
    Request<Long> requestEndOffset(TopicPartition partition, byte @Nullable [] barrierValue);

    /** Once this succeeds, no query skips the task {@code partition} because it has reported {@code hash}. */
    Request<Boolean> revokePartitioner(int partition, Partitioner hash);

    default SettingsGate getSettingsGate() {
        return SettingsGate.OPEN;
    }

    default PartitionerCandidates getPartitionerCandidates() {
        return PartitionerCandidates.UNCHECKED;
    }

    /** Returns the partition count that an output had at its first use, or that an operator has accepted for an input. */
    int getPinnedPartitionCount(String topic);

    /** Returns a request that has {@code result} without asking Kafka. */
    <T> Request<T> createAnswer(T result);
}
