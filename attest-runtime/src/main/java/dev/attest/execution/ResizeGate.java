package dev.attest.execution;

import java.util.Map;

/**
 * Keeps a task from processing a key that added input partitions have moved to it, in an application without a {@link
 * dev.attest.api.PartitionCheck}. A record waits for a confirmation of the partition count only if earlier keys do not
 * show that its key belongs here ({@code journal/partitioning.md}).
 */
final class ResizeGate {
    private final InputQueue queue;
    private final CoveringRequest<Boolean> confirmation;
    private final PartitionerEvidence evidence;

    ResizeGate(InputQueue queue, CoveringRequest<Boolean> confirmation, PartitionerEvidence evidence) {
        this.queue = queue;
        this.confirmation = confirmation;
        this.evidence = evidence;
    }

    /** Throws {@link PendingAnswerException} unless the first record of the queue may be processed now. */
    void checkFirstRecord() {
        if (confirmation.hasAnswer() && evidence.isRefuted() && evidence.isFull()) {
            return;
        }
        byte[] key = queue.getRecords().copyKey(queue.getFirstIndex());
        if (key != null && !evidence.isExpected(key)) {
            confirmation.requireAnswer();
            evidence.addKey(key);
        }
    }

    void saveAttributes(Map<String, String> attributes) {
        evidence.saveAttribute(attributes);
    }
}
