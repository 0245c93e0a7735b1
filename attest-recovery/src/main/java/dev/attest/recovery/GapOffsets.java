package dev.attest.recovery;

import dev.attest.log.BatchHeader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.apache.kafka.common.TopicPartition;

/** Finds the offsets of an output around which committed results can be missing, without the changelog's output indexes. */
final class GapOffsets {
    /** A task halts at the audit that follows such an abort, so only its last results can have one. */
    private static final long MAX_ABORT_DISTANCE = 1 << 18;

    private GapOffsets() {}

    /** An output loses records only at an election. It aborts a confirmed commit if Kafka loses the marker or the decision. */
    static SortedSet<Long> listOffsets(DamagedLog log, TopicPartition output, long startOffset) {
        SortedSet<Long> offsets = new TreeSet<>(log.waitForResult(
                        "the elections of " + output,
                        log.getSource().getLog().findLeaderChanges(output, 0, startOffset))
                .offsets());
        // After a lost marker, the next one decides several transactions of its producer.
        Map<Long, List<Long>> openOffsetsByProducerId = new HashMap<>();
        long endOffset = InputProbe.getOffsets(log, output).end();
        log.streamBatches(output, Math.max(startOffset, endOffset - MAX_ABORT_DISTANCE))
                .forEach(batch -> {
                    List<Long> open =
                            openOffsetsByProducerId.computeIfAbsent(batch.producerId(), id -> new ArrayList<>());
                    if (batch.kind() == BatchHeader.Kind.TRANSACTIONAL
                            && (open.isEmpty() || batch.baseSequence() == 0)) {
                        open.add(batch.baseOffset());
                    } else if (batch.isMarker()) {
                        if (batch.kind() == BatchHeader.Kind.ABORT) {
                            offsets.addAll(open);
                        }
                        open.clear();
                    }
                });
        return offsets;
    }
}
