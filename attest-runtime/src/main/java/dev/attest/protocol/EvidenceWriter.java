package dev.attest.protocol;

import dev.attest.audit.LostCommitCheck;
import dev.attest.changelog.OutputHeader;
import dev.attest.changelog.RecentWriters;
import dev.attest.commit.Participant;
import dev.attest.control.Agreement;
import dev.attest.control.ControlView;
import dev.attest.control.OutputOffsets;
import dev.attest.control.PublishedCommit;
import dev.attest.log.GapCheck;
import dev.attest.log.InputNames;
import dev.attest.log.PublishedOffset;
import dev.attest.log.TransactionWriter;
import dev.attest.log.WriteReceipt;
import dev.attest.program.ErasureCount;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Encodes what the {@link dev.attest.audit.LostCommitCheck} of a later owner needs to know about a running task's commits. */
public final class EvidenceWriter {
    private final TopicPartition changelog;
    private final UUID changelogId;
    private final long generation;
    private final ControlView control;
    private final SessionClaim claim;
    private final Map<TopicPartition, UUID> outputIds = new HashMap<>();
    private OutputOffsets outputOffsets = OutputOffsets.EMPTY;
    private long changelogEndOffset;
    private GapCheck.Start lastRecord;
    private WriteReceipt.@Nullable Append lastAppend;
    private @Nullable UUID lastCommitSessionId;

    EvidenceWriter(
            TopicPartition changelog,
            WriteReceipt.Origin origin,
            List<LostCommitCheck.OutputEnd> outputEnds,
            ControlView control,
            PassedBarrier barrier) {
        claim = barrier.getClaim();
        lastRecord = barrier.getGapStart();
        this.control = control;
        this.changelog = changelog;
        changelogId = origin.changelogId();
        generation = origin.generation();
        changelogEndOffset = origin.minOffset();
        lastAppend = origin.predecessor();
        for (LostCommitCheck.OutputEnd end : outputEnds) {
            outputIds.put(new TopicPartition(end.topic(), changelog.partition()), end.topicId());
            outputOffsets = outputOffsets.withOffset(end.topicId(), end.offset());
        }
    }

    /** Returns offsets above all results that the task has committed. */
    public OutputOffsets getOutputOffsets() {
        return outputOffsets;
    }

    /** Returns whether other tasks can write to {@code output}. */
    private boolean isShared(TopicPartition output) {
        UUID topicId = outputIds.get(output);
        return topicId == null || control.isOutputShared(topicId);
    }

    /** Returns null if results in each of {@code outputs} would show the loss of their commit. */
    public WriteReceipt.@Nullable Origin findReceiptOrigin(Set<TopicPartition> outputs) {
        for (TopicPartition output : outputs) {
            if (isShared(output)) {
                return new WriteReceipt.Origin(changelogId, generation, changelogEndOffset, lastAppend);
            }
        }
        return null;
    }

    /**
     * Returns the task's barrier or its last commit. Once a commit has the session's current ID, a successor fences its writer
     * even if the claim is lost, so only a lost fence remains to be found.
     */
    public GapCheck.Start getGapStart() {
        Map<TopicPartition, Long> outputEnds = new HashMap<>();
        outputIds.forEach((output, topicId) -> {
            if (!isShared(output)) {
                outputEnds.put(output, Objects.requireNonNull(outputOffsets.findOffset(topicId)));
            }
        });
        GapCheck.Start start = lastRecord.withOutputEnds(outputEnds);
        return claim.getSession().getId().equals(lastCommitSessionId) ? start.withoutShortGap() : start;
    }

    /** Notes the end offsets of the task's transaction, which {@code writer} has just committed. */
    public void updateOutputOffsets(TransactionWriter writer) {
        lastCommitSessionId = claim.getSession().getId();
        long commitEndOffset = writer.getLastEndOffset(changelog);
        if (commitEndOffset > changelogEndOffset) {
            changelogEndOffset = commitEndOffset;
            lastAppend = new WriteReceipt.Append(writer.getLastTransactionId(), commitEndOffset - 1);
            lastRecord = GapCheck.Start.atCommit(lastAppend.offset(), lastAppend.transaction());
        }
        outputIds.forEach((partition, topicId) -> {
            long endOffset = writer.getLastEndOffset(partition);
            if (endOffset >= 0) {
                outputOffsets = outputOffsets.withOffset(topicId, endOffset);
            }
        });
    }

    /** Returns the changelog records that carry {@code record}, the last one with the {@link OutputHeader}, the control epoch and {@code auditHeader}. */
    public List<ProducerRecord<byte[], byte[]>> encodeRecord(
            CommitRecord record, int maxRecordBytes, @Nullable Header auditHeader) {
        List<Header> headers = new ArrayList<>();
        if (auditHeader != null) {
            headers.add(auditHeader);
        }
        if (!outputIds.isEmpty()) {
            headers.add(OutputHeader.encodeHeader(outputOffsets));
        }
        if (claim.getControlEpoch() > 0) {
            headers.add(RecentWriters.encodeHeader(claim.getControlEpoch()));
        }
        int headerBytes = headers.stream()
                .mapToInt(header -> header.key().length() + header.value().length)
                .sum();
        var parts = Participant.encodeRecord(record, changelog, maxRecordBytes - headerBytes);
        headers.forEach(parts.get(parts.size() - 1).headers()::add);
        return parts;
    }

    /** Returns the consumer group's offsets for {@code commit}, which Kafka has confirmed. */
    public Map<TopicPartition, PublishedOffset> createGroupOffsets(CommitHeader commit) {
        String metadata =
                new PublishedCommit(changelogId, generation, commit.sequence(), commit.hash()).encodeMetadata()
                        + ErasureCount.formatMetadataSuffix(commit.progress());
        Map<TopicPartition, PublishedOffset> offsets = new HashMap<>();
        commit.progress()
                .positions()
                .forEach((name, position) -> offsets.put(
                        InputNames.parseName(name, changelog.partition()),
                        new PublishedOffset(position.offset(), metadata)));
        // A topic that a rollback has removed can be deleted, and Kafka would then refuse the request.
        Agreement agreement = control.getAgreement();
        offsets.keySet().removeIf(input -> agreement != null && agreement.hasRemovedTopic(input.topic()));
        return offsets;
    }
}
