package dev.attest.log;

import java.util.List;
import java.util.SortedMap;
import java.util.UUID;

/** The cluster ID and the existing topics, by name. */
public record LogDescription(String clusterId, SortedMap<String, Topic> topics) {
    /**
     * One topic.
     *
     * @param leaders the leader's broker ID for each partition, or -1
     * @param replicas the broker IDs of each partition's replicas
     * @param maxRecordBytes the largest sum of key, value and header bytes that a writer can send in one record
     * @param requiresKey whether the topic is compacted, and so refuses a record without a key
     * @param maxTimestampLeadMs how far ahead of the broker's clock a timestamp may be
     * @param tombstoneRetentionMs how long compaction keeps a tombstone, or {@link Long#MAX_VALUE} without compaction
     */
    public record Topic(
            UUID id,
            List<Integer> leaders,
            List<List<Integer>> replicas,
            int maxRecordBytes,
            boolean requiresKey,
            long maxTimestampLeadMs,
            long tombstoneRetentionMs) {
        /** Describes a topic that keeps its tombstones. */
        public Topic(
                UUID id,
                List<Integer> leaders,
                List<List<Integer>> replicas,
                int maxRecordBytes,
                boolean requiresKey,
                long maxTimestampLeadMs) {
            this(id, leaders, replicas, maxRecordBytes, requiresKey, maxTimestampLeadMs, Long.MAX_VALUE);
        }

        /** Describes an unreplicated topic that accepts any key and timestamp. */
        public Topic(UUID id, List<Integer> leaders, int maxRecordBytes) {
            this(id, leaders, leaders.stream().map(List::of).toList(), maxRecordBytes, false, Long.MAX_VALUE);
        }

        public Topic withPartitionsOf(Topic other) {
            return new Topic(
                    id,
                    other.leaders,
                    other.replicas,
                    maxRecordBytes,
                    requiresKey,
                    maxTimestampLeadMs,
                    tombstoneRetentionMs);
        }

        public Topic withTombstoneRetentionMs(long retentionMs) {
            return new Topic(id, leaders, replicas, maxRecordBytes, requiresKey, maxTimestampLeadMs, retentionMs);
        }

        public int getPartitionCount() {
            return leaders.size();
        }
    }
}
