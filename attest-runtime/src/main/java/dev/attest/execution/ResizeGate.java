package dev.attest.execution;

import dev.attest.api.Partitioner;
import dev.attest.program.ExecutionContext;
import dev.attest.program.PartitionerCandidates;
import dev.attest.runtime.Request;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a task from processing a key that added input partitions have moved to it, in an application without a {@link
 * dev.attest.api.PartitionCheck}. A record waits for a confirmation of the partition count only if earlier keys do not
 * show that its key belongs here ({@code journal/partitioning.md}). All partitions of one input share a gate.
 */
final class ResizeGate {
    static final String ATTRIBUTE_PREFIX = "partitioner:";

    private final InputPartitions partitions;
    private final PartitionerEvidence evidence;
    private final String otherHashAttributeName;
    private final boolean hasCustomPartitioner;
    private final ExecutionContext context;
    private @Nullable Request<Boolean> revocation;

    /** The key of the current record, if it contradicts the partitioner that enough earlier keys have shown. */
    private byte @Nullable [] strayKey;

    ResizeGate(InputPartitions partitions, int taskCount, boolean hasCustomPartitioner, ExecutionContext context) {
        this.hasCustomPartitioner = hasCustomPartitioner;
        this.partitions = partitions;
        this.context = context;
        otherHashAttributeName = OtherHashEvidence.ATTRIBUTE_PREFIX + partitions.getTopic();
        evidence = new PartitionerEvidence(ATTRIBUTE_PREFIX + partitions.getTopic(), context.partition(), taskCount);
        evidence.loadAttribute(context.progress().attributes());
    }

    /**
     * Removes from the application's candidates each hash that fits no input of this task, so that a task with few keys can use the
     * evidence of the others. The last candidate stays, because only {@link #checkEvidence} decides that none fits.
     */
    static void shareEvidence(List<ResizeGate> gates, PartitionerCandidates shared) {
        List<Partitioner> hashes = gates.isEmpty() ? List.of() : shared.getHashes();
        if (hashes.size() > 1) {
            List<Partitioner> remaining = hashes.stream()
                    .filter(hash -> gates.stream()
                            .anyMatch(gate -> gate.evidence.getCandidates().contains(hash)))
                    .toList();
            var unused = !remaining.isEmpty() && remaining.size() < hashes.size() && shared.pollSeed(remaining);
        }
    }

    /** Precedes each slice. A task without a known partitioner tells all workers, so that no task reads an added partition. */
    void checkEvidence() {
        if (evidence.isRefuted()) {
            if (revocation == null) {
                revocation = context.queries().revokePartitioner(context.partition(), Partitioner.ANY);
            }
            var unused = revocation.poll();
            partitions.checkEvidence(evidence);
        }
    }

    /**
     * Returns why the first record of {@code queue} is misrouted, or null if it may be processed.
     *
     * @throws PendingAnswerException if that needs the {@code confirmation} of the partition count
     */
    @Nullable
    String checkFirstRecord(InputQueue queue, CoveringRequest<Boolean> confirmation) {
        strayKey = null;
        if (confirmation.hasAnswer() && evidence.isRefuted() && evidence.isFull()) {
            return null;
        }
        byte[] key = queue.getRecords().copyKey(queue.getFirstIndex());
        if (key == null || evidence.isExpected(key)) {
            return null;
        }
        confirmation.requireAnswer();
        if (key.length == 0 && evidence.getCandidates().contains(Partitioner.CRC32)) {
            // The default partitioner of librdkafka chooses a random partition for an empty key.
            return null;
        }
        String misrouting = partitions.findMisrouting(
                evidence, context.queries().getPartitionerCandidates().getHashes(), key);
        if (misrouting == null
                && !hasCustomPartitioner
                && evidence.getPartitioner() != null
                && evidence.listContradicted(key).containsAll(evidence.getCandidates())) {
            strayKey = key;
        } else if (misrouting == null) {
            evidence.addKey(key);
        }
        return misrouting;
    }

    /** Returns the hashes that agree with all keys so far. */
    List<Partitioner> getCandidates() {
        return evidence.getCandidates();
    }

    boolean hasStrayKey() {
        return strayKey != null;
    }

    /** Returns why the current record must not use {@code key} in the store {@code node}, or null. */
    @Nullable
    String findSecondState(String node, byte[] key) {
        Partitioner hash = evidence.getPartitioner();
        return hash == null || !Arrays.equals(key, strayKey)
                ? null
                : ("the record is misrouted, and its key would get a second state in %s: the earlier keys of topic %s agree with"
                                + " partitioner %s, which puts its key in partition %d. Fix its producer, and skip or dead-letter the"
                                + " record. If a custom partitioner has placed it, declare the topic withCustomPartitioner()")
                        .formatted(
                                node,
                                partitions.getTopic(),
                                hash,
                                hash.selectPartition(key, partitions.getPartitionCount()));
    }

    /** Follows the call of a record that {@link #hasStrayKey}. If that has had an effect, the producers follow no known hash. */
    void acceptStrayKey() {
        evidence.addKey(Objects.requireNonNull(strayKey));
        strayKey = null;
    }

    void saveAttributes(Map<String, String> attributes) {
        evidence.saveAttribute(attributes);
        if (evidence.getPartitioner() != null) {
            // Enough keys now show the hash, which supersedes what a former version has recorded.
            attributes.remove(otherHashAttributeName);
        }
    }
}
