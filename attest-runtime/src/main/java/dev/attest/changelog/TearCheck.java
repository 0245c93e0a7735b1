package dev.attest.changelog;

import dev.attest.log.BatchHeader;
import dev.attest.log.BatchPage;
import dev.attest.log.OutputIndex;
import dev.attest.log.TransactionId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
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
            TransactionId id, long firstOffset, Supplier<List<ConsumerRecord<byte[], byte[]>>> lastBatch) {}

    private final Changelog changelog;
    private final long barrierOffset;
    private final BatchScan batches;
    private final Map<Long, Candidate> candidatesByProducerId = new HashMap<>();

    /** The transactions that can be torn, by their first offset. */
    private final NavigableMap<Long, TransactionId> suspects = new TreeMap<>();

    /** The first offset of the last committed transaction. Markers of different producers can arrive in any order. */
    private long lastCommittedOffset;

    private @Nullable MarkerComparison comparison;
    private @Nullable Tear tear;

    /** {@code startOffset} is that of the last commit before the barrier, or 0. A reader has passed the barrier. */
    public TearCheck(Changelog changelog, long startOffset, long barrierOffset) {
        this.changelog = changelog;
        this.barrierOffset = barrierOffset;
        batches = new BatchScan(changelog.log(), changelog.partition(), startOffset, changelog.scheduling());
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
                comparison = new MarkerComparison(changelog, last.getValue(), last.getKey());
            }
            if (!comparison.poll()) {
                return false;
            }
            tear = comparison.getTear();
            comparison = null;
            suspects.pollLastEntry();
        }
        return true;
    }

    /** Returns the finding, or null, after {@link #poll} has returned true. */
    public @Nullable Tear getTear() {
        return tear;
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
        } else if (batch.kind() == BatchHeader.Kind.TRANSACTIONAL && batch.baseOffset() < barrierOffset) {
            long firstOffset = open == null ? batch.baseOffset() : open.firstOffset();
            candidatesByProducerId.put(
                    batch.producerId(),
                    new Candidate(batch.getTransactionId(), firstOffset, () -> page.decodeRecords(batch)));
        }
    }

    private void readMarker(Candidate candidate, BatchHeader marker) {
        OutputIndex index = null;
        for (ConsumerRecord<byte[], byte[]> record : candidate.lastBatch().get()) {
            index = OutputIndex.decodeRecord(changelog.partition(), record.key(), record.value());
        }
        if (marker.kind() == BatchHeader.Kind.COMMIT) {
            lastCommittedOffset = Math.max(lastCommittedOffset, candidate.firstOffset());
        }
        // A coordinator that was elected before the transaction began writes markers only for a replicated decision.
        // A worker's repair of a skipped marker does not raise the producer epoch, and repeats an old coordinator
        // epoch.
        if (index != null
                && (marker.coordinatorEpoch() != index.coordinatorEpoch()
                        || marker.producerEpoch() != candidate.id().producerEpoch() + 1)) {
            suspects.put(candidate.firstOffset(), candidate.id());
        }
    }
}
