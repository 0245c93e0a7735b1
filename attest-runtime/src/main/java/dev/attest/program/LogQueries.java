package dev.attest.program;

import dev.attest.api.Partitioner;
import dev.attest.log.LogDescription;
import dev.attest.log.PublishedOffset;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Request;
import java.util.List;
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

    /** Returns the latest description of the topics, of which {@code initial} is an earlier one. */
    default LogDescription getLatestDescription(LogDescription initial) {
        return initial;
    }

    /** Succeeds once {@link #getLatestDescription} is newer than this call. */
    Request<Boolean> refreshDescription();

    /** Returns whether commits keep the task's attributes, which they do from feature level 2 on. */
    default boolean canCommitAttributes() {
        return true;
    }

    /** Succeeds only if {@code topic} still has {@code partitionCount} partitions. Otherwise all tasks are about to halt. */
    Request<Boolean> confirmPartitionCount(String topic, int partitionCount);

    /**
     * Gives an offset above that of every acknowledged record of {@code partition}. That is the offset of an appended
     * record with {@code barrierValue}, or, if that is null, the end offset from a leader that its followers confirm.
     */
    Request<Long> requestEndOffset(TopicPartition partition, byte @Nullable [] barrierValue);

    /** Gives the end offset of every partition of {@code inputs}. */
    Request<Map<TopicPartition, Long>> requestEndOffsets(List<String> inputs);

    /** Gives positions in {@code inputs} that the tasks have committed. They can be old, and some can be missing. */
    Request<Map<TopicPartition, PublishedOffset>> requestCommittedOffsets(List<String> inputs);

    /** Returns the limit that all tasks of a worker share while it {@link #isDraining}. */
    default DrainLimit getDrainLimit() {
        return new DrainLimit();
    }

    /** Once this succeeds, no query skips the task {@code partition} because it has reported {@code hash}. */
    Request<Boolean> revokePartitioner(int partition, Partitioner hash);

    default PartitionerCandidates getPartitionerCandidates() {
        return PartitionerCandidates.UNCHECKED;
    }

    /** Returns the partition count that {@code topic} had when the application first used it. */
    int getPinnedPartitionCount(String topic);
}
