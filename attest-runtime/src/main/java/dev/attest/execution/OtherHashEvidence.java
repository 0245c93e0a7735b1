package dev.attest.execution;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.api.Partitioner;
import dev.attest.program.ExecutionContext;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Records whether an input {@linkplain dev.attest.api.Topic#withAnyPartitionCount with any partition count} has keys in other tasks
 * than a stage would select. Such an input has no {@link ResizeGate}, whose evidence refuses a version that removes the stage.
 */
final class OtherHashEvidence {
    static final String ATTRIBUTE_PREFIX = "other-hash:";

    /** The evidence ends after this many distinct keys in a row agree, as they do once the topic or its producers have changed. */
    private static final int AGREEING_KEY_COUNT = 64;

    private final String attributeName;
    private final int task;
    private final int taskCount;
    private final Set<Long> agreeingKeyHashes = new HashSet<>();
    private boolean hasOtherHash;

    OtherHashEvidence(String topic, int taskCount, ExecutionContext context) {
        this.taskCount = taskCount;
        attributeName = ATTRIBUTE_PREFIX + topic;
        task = context.partition();
        hasOtherHash = context.progress().attributes().containsKey(attributeName);
    }

    void addKey(byte[] key) {
        if (Partitioner.MURMUR2.selectPartition(key, taskCount) != task) {
            hasOtherHash = true;
            agreeingKeyHashes.clear();
        } else if (hasOtherHash) {
            agreeingKeyHashes.add(Hashing.xxh3_64().hashBytesToLong(key));
            hasOtherHash = agreeingKeyHashes.size() < AGREEING_KEY_COUNT;
        }
    }

    void saveAttribute(Map<String, String> attributes) {
        if (hasOtherHash) {
            attributes.put(attributeName, "1");
        } else {
            attributes.remove(attributeName);
        }
    }
}
