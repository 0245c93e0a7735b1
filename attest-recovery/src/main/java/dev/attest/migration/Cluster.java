package dev.attest.migration;

import dev.attest.log.Log;
import dev.attest.log.OffsetRange;
import dev.attest.recovery.ChangelogSource;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.Clock;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * Kafka and time, as a command sees them. Beside {@link Log}, it has the requests that no worker needs. Its methods block,
 * and throw {@link org.apache.kafka.common.errors.AuthorizationException} at once if an ACL is missing.
 */
public interface Cluster {
    /** An offset of a partition. */
    enum Bound {
        LOG_START,
        STABLE_OFFSET,
        HIGH_WATERMARK
    }

    /** The caller closes the result. */
    Log openLog(String applicationId);

    /** Like {@link #openLog}, for a log that can fence sessions. */
    Log openWritingLog(String applicationId);

    /**
     * Returns an idempotent producer, once every partition of {@code topic} has a leader. Its records do not expire, so the
     * caller limits its waits. The caller closes it.
     */
    Producer<byte[], byte[]> openProducer(TopicView topic);

    /** Returns the topic IDs by name. */
    Map<String, Uuid> listTopics();

    Optional<TopicView> findTopic(String name);

    void deleteTopic(String name);

    long[] fetchOffsets(List<TopicPartition> partitions, Bound bound);

    /** Returns the first offset with a timestamp of at least {@code timestampMs} in each partition, or -1. */
    long[] fetchOffsetsAtTime(List<TopicPartition> partitions, long timestampMs);

    /**
     * Tests the retained, committed records of {@code ranges}, in offset order for each partition, until one satisfies {@code
     * condition}. It waits for the end of each range.
     */
    boolean hasRecord(Map<TopicPartition, OffsetRange> ranges, Predicate<ConsumerRecord<byte[], byte[]>> condition);

    /** Excludes the pending offsets of open transactions. */
    Map<TopicPartition, Long> fetchGroupOffsets(String groupId);

    /** Returns each member's {@code group.instance.id}, or else its member ID. An absent group has none. */
    List<String> listGroupMembers(String groupId);

    void removeGroupMember(String groupId, String instanceId);

    /** Does nothing if the group does not exist. */
    void deleteGroup(String groupId);

    List<String> listTransactionalIds();

    Clock getClock();

    /** Returns the means to wait on the calling thread. */
    BlockingScheduling getScheduling();

    /** Returns the number of threads that may read changelog partitions at once. */
    int getReaderCount();

    UUID createId();

    default void sleepMs(long durationMs) {
        long endMs = getClock().getMonotonicMs() + durationMs;
        getScheduling().waitUntil("the next poll", () -> getClock().getMonotonicMs() >= endMs);
    }

    /** The caller closes the result. */
    default ChangelogSource openChangelog(String applicationId) {
        return new ChangelogSource(openLog(applicationId), applicationId, this::getScheduling);
    }
}
