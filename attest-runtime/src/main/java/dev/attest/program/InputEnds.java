package dev.attest.program;

import java.util.List;
import java.util.SortedMap;
import java.util.UUID;

/** The confirmed end offsets of an application's inputs, by topic name, when an erasure was requested. */
public record InputEnds(SortedMap<String, Topic> topics) {
    /** {@code offsets} has one element for each partition. */
    public record Topic(UUID id, List<Long> offsets) {
        /** A partition that was added later had no record. */
        public long getOffset(int partition) {
            return partition < offsets.size() ? offsets.get(partition) : 0;
        }
    }
}
