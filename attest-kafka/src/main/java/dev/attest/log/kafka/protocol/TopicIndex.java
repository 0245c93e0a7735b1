package dev.attest.log.kafka.protocol;

import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** A partition as responses name it. The generated methods of a record are slow until they are fully compiled. */
public record TopicIndex(Uuid topicId, int partition) {
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TopicIndex index && partition == index.partition && topicId.equals(index.topicId);
    }

    @Override
    public int hashCode() {
        return 31 * topicId.hashCode() + partition;
    }
}
