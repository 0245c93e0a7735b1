package dev.attest.changelog;

import dev.attest.control.OutputOffsets;
import dev.attest.log.BatchHeader;
import dev.attest.log.BatchPage;
import dev.attest.log.OutputIndex;
import dev.attest.log.TransactionId;
import dev.attest.store.CommitRecordDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Finds a task's torn transaction after a barrier. A task starts a transaction only once the previous one is known to be
 * whole, and a repair repeats all that is missing. So only the last transaction that has committed anywhere can need one
 * ({@code models/tear.pml}).
 */
public final class TearCheck {
    /** {@code lastBatch} decodes the batch that holds the transaction's last {@link OutputIndex}, if it has any. */
    private record Candidate(
            TransactionId id, BatchHeader firstBatch, Supplier<List<ConsumerRecord<byte[], byte[]>>> lastBatch) {}

    private record Decision(TransactionId transaction, long firstOffset, BatchHeader firstMarker) {
        /** The abort of the producer's next transaction has a higher producer epoch than {@code firstMarker}. */
        boolean isContradictedBy(BatchHeader marker) {
            return marker.producerEpoch() == firstMarker.producerEpoch()
                    && marker.coordinatorEpoch() > firstMarker.coordinatorEpoch()
                    && marker.kind() != firstMarker.kind();
        }
    }

    private final ChangelogAccess changelog;

    private final long barrierOffset;
    private final BatchScan batches;
    private final Map<Long, Candidate> candidatesByProducerId = new HashMap<>();

    /** The transactions that can be torn, by their first offset. */
    private final NavigableMap<Long, TransactionId> suspects = new TreeMap<>();

    /** The last decision of each producer ID since the last barrier. That barrier's writer has checked the earlier ones. */
    private final Map<Long, Decision> decisionsByProducerId = new HashMap<>();

    /** The suspects for which the changelog has a commit marker and an abort marker. */
    private final Set<TransactionId> conflicts = new HashSet<>();

    /** The findings for those {@link #conflicts} whose first markers do not disagree, from the last one on. */
    private final List<Tear> conflictFindings = new ArrayList<>();

    /** The first offset of the last committed transaction. Markers of different producers can arrive in any order. */
    private long lastCommittedOffset;

    private @Nullable MarkerComparison comparison;
    private @Nullable Tear tear;
    private OutputTopics outputs = OutputTopics.UNKNOWN;
    private boolean hasReadCommit;

    /** {@code startOffset} is that of the last commit before the barrier, or 0. A reader has passed the barrier. */
    public TearCheck(ChangelogAccess changelog, long startOffset, long barrierOffset) {
        this.changelog = changelog;
        this.barrierOffset = barrierOffset;
        batches = new BatchScan(changelog.log(), changelog.partition(), startOffset, changelog.scheduling());
    }

    /** Also checks transactions without an {@link OutputIndex}, in {@code topics}. Precedes {@link #poll}. */
    public void includeUnindexed(OutputTopics topics) {
        outputs = topics;
    }

    /** Returns whether the check has read a committed transaction from its first batch, so that no earlier one matters. */
    boolean hasReadCommit() {
        return hasReadCommit;
    }

    /** Advances the check, and returns whether it has ended. */
    public boolean poll() {
        if (!pollChangelog()) {
            return false;
        }
        suspects.headMap(lastCommittedOffset).clear();
        while (tear == null && !suspects.isEmpty()) {
            if (comparison == null) {
                var last = Objects.requireNonNull(suspects.lastEntry());
                comparison = new MarkerComparison(changelog, outputs, last.getValue(), last.getKey());
            }
            if (!comparison.poll()) {
                return false;
            }
            tear = comparison.getTear();
            if (tear == null && conflicts.contains(comparison.getTransaction())) {
                conflictFindings.add(comparison.createConflictFinding());
            }
            comparison = null;
            suspects.pollLastEntry();
        }
        return true;
    }

    /** Returns the finding, or null, after {@link #poll} has returned true. */
    public @Nullable Tear getTear() {
        // The repair of a conflict alone commits no record, and would hide the tear of an earlier transaction.
        return Stream.concat(Stream.ofNullable(tear), conflictFindings.stream())
                .reduce(Tear::addLosses)
                .orElse(null);
    }

    /** Returns what the check reads next. It changes while the check advances. */
    public String describeWait() {
        return "the markers of its last transaction, from "
                + (comparison == null ? batches.describePosition() : comparison.describePosition());
    }

    private boolean pollChangelog() {
        while (batches.getPosition() < barrierOffset || !candidatesByProducerId.isEmpty()) {
            BatchPage page = batches.pollPage();
            if (page == null) {
                return false;
            }
            if (page.batches().isEmpty()) {
                candidatesByProducerId.clear();
            }
            page.batches().forEach(batch -> readBatch(batch, page));
        }
        return true;
    }

    private void readBatch(BatchHeader batch, BatchPage page) {
        Candidate open = candidatesByProducerId.get(batch.producerId());
        if (batch.isMarker() && open != null) {
            candidatesByProducerId.remove(batch.producerId());
            readMarker(open, batch);
        } else if (batch.isMarker()) {
            Decision decision = decisionsByProducerId.get(batch.producerId());
            if (decision != null && decision.isContradictedBy(batch)) {
                conflicts.add(decision.transaction());
                // A power loss can remove a decision that the first coordinator had replicated.
                suspects.put(decision.firstOffset(), decision.transaction());
            }
        } else if (batch.kind() == BatchHeader.Kind.PLAIN) {
            decisionsByProducerId.clear();
        } else if (batch.baseOffset() < barrierOffset) {
            BatchHeader firstBatch = open == null ? batch : open.firstBatch();
            candidatesByProducerId.put(
                    batch.producerId(),
                    new Candidate(batch.getTransactionId(), firstBatch, () -> page.decodeRecords(batch)));
        }
    }

    private void readMarker(Candidate candidate, BatchHeader marker) {
        long firstOffset = candidate.firstBatch().baseOffset();
        OutputIndex index = null;
        boolean isUnindexedCommit = false;
        for (ConsumerRecord<byte[], byte[]> record : candidate.lastBatch().get()) {
            // The writer of an output header requests no commit before its index is acknowledged.
            isUnindexedCommit = !outputs.exclusive().isEmpty()
                    && isLastPart(record)
                    && (marker.kind() == BatchHeader.Kind.COMMIT
                            || OutputHeader.decodeHeader(record.headers()).equals(OutputOffsets.EMPTY));
            index = OutputIndex.decodeRecord(changelog.partition(), record.key(), record.value());
        }
        if (marker.kind() == BatchHeader.Kind.COMMIT) {
            lastCommittedOffset = Math.max(lastCommittedOffset, firstOffset);
            hasReadCommit |= candidate.firstBatch().baseSequence() == 0;
        }
        // A coordinator that was elected before the transaction began writes markers only for a replicated decision.
        // A worker's repair of a skipped marker does not raise the producer epoch, and repeats an old coordinator
        // epoch.
        if (isUnindexedCommit
                || (index != null
                        && (marker.coordinatorEpoch() != index.coordinatorEpoch()
                                || marker.producerEpoch() != candidate.id().producerEpoch() + 1))) {
            suspects.put(firstOffset, candidate.id());
        }
        if (isUnindexedCommit || index != null) {
            decisionsByProducerId.put(marker.producerId(), new Decision(candidate.id(), firstOffset, marker));
        } else {
            // A repeated repair of this marker has the producer epoch of the previous transaction's marker.
            decisionsByProducerId.computeIfPresent(
                    marker.producerId(),
                    (id, previous) -> suspects.containsKey(previous.firstOffset()) ? previous : null);
        }
    }

    private static boolean isLastPart(ConsumerRecord<byte[], byte[]> record) {
        return record.key() == null && record.value() != null && CommitRecordDecoder.isLastPart(record.value());
    }
}
