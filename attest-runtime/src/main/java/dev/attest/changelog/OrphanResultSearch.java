package dev.attest.changelog;

import dev.attest.log.BatchHeader;
import dev.attest.log.BatchPage;
import dev.attest.log.OffsetRange;
import dev.attest.log.OutputIndex;
import dev.attest.runtime.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * Searches one output partition, to which only this task writes, for an orphan result: one that a session of the
 * application has committed in a transaction of which the changelog has neither a commit nor an {@link OutputIndex}. With
 * an index, the {@link TearCheck} decides.
 */
final class OrphanResultSearch {
    private final Changelog changelog;
    private final long changelogStart;
    private final long changelogEnd;
    private final long outputEnd;
    private final List<Long> sessionProducerIds;
    private final BatchScan changelogScan;
    private final BatchScan outputScan;
    private final List<BatchHeader> changelogBatches = new ArrayList<>();

    /** The first batch of each output transaction without a marker so far, by producer ID. */
    private final Map<Long, BatchHeader> undecided = new LinkedHashMap<>();

    private final List<BatchHeader> committed = new ArrayList<>();
    /** Those of {@link #committed} whose marker can be the previous transaction's, which a broker before Kafka 4.2 accepts. */
    private final Set<BatchHeader> committedWithoutNewEpoch = new HashSet<>();

    private final Map<Long, Request<Boolean>> producerLookups = new HashMap<>();
    private long orphanOffset = -1;

    /** The transactions of the task's results in {@code outputRange} are in {@code changelogRange} unless they are lost. */
    OrphanResultSearch(
            Changelog changelog,
            OffsetRange changelogRange,
            TopicPartition output,
            OffsetRange outputRange,
            List<Long> sessionProducerIds) {
        this.sessionProducerIds = sessionProducerIds;
        this.changelog = changelog;
        changelogStart = changelogRange.start();
        changelogEnd = changelogRange.end();
        outputEnd = outputRange.end();
        changelogScan =
                new BatchScan(changelog.log(), changelog.partition(), changelogRange.start(), changelog.scheduling());
        outputScan = new BatchScan(changelog.log(), output, outputRange.start(), changelog.scheduling());
    }

    /** Returns a number that grows while the search advances. */
    long getProgressCount() {
        return changelogScan.getPosition() + outputScan.getPosition();
    }

    /** Returns the offset of an orphan result, or -1, after {@link #poll} has returned true. */
    long getOrphanOffset() {
        return orphanOffset;
    }

    /** Returns whether the search has ended. If {@code awaitsMarkers}, it waits for those of the application's sessions. */
    boolean poll(boolean awaitsMarkers) {
        if (changelogScan.getPosition() < changelogEnd) {
            pollChangelog();
        }
        if (needsOutputBatches(awaitsMarkers)) {
            outputScan.pollBatches().forEach(this::addOutputBatch);
        }
        committed.removeIf(this::isInChangelog);
        undecided.values().removeIf(this::isInChangelog);
        if (changelogScan.getPosition() >= changelogEnd) {
            committed.removeIf(batch -> hasLookupResult(batch, /* isSession= */ false));
            committedWithoutNewEpoch.retainAll(Set.copyOf(committed));
            if (outputScan.getPosition() >= outputEnd) {
                undecided.values().removeIf(batch -> hasLookupResult(batch, /* isSession= */ false));
            }
            orphanOffset = committed.stream()
                    .filter(batch -> hasLookupResult(batch, /* isSession= */ true))
                    .mapToLong(BatchHeader::baseOffset)
                    .findFirst()
                    .orElse(-1);
        }
        return orphanOffset >= 0 || (committed.isEmpty() && !needsOutputBatches(awaitsMarkers));
    }

    private void pollChangelog() {
        BatchPage page = changelogScan.pollPage();
        if (page != null) {
            page.batches().stream()
                    .filter(batch -> !batch.isMarker() && !isUncommittedWithoutIndex(page, batch))
                    .forEach(changelogBatches::add);
        }
    }

    /** The last commit begins in the batch at {@code changelogStart}, which accounts for its whole transaction. */
    private boolean isUncommittedWithoutIndex(BatchPage page, BatchHeader batch) {
        return batch.kind() == BatchHeader.Kind.TRANSACTIONAL
                && batch.baseOffset() > changelogStart
                && page.decodeRecords(batch).stream()
                        .allMatch(record ->
                                OutputIndex.decodeRecord(changelog.partition(), record.key(), record.value()) == null);
    }

    private boolean needsOutputBatches(boolean awaitsMarkers) {
        return outputScan.getPosition() < outputEnd || (awaitsMarkers && !undecided.isEmpty());
    }

    private void addOutputBatch(BatchHeader batch) {
        if (batch.kind() == BatchHeader.Kind.TRANSACTIONAL && batch.baseOffset() < outputEnd) {
            undecided.putIfAbsent(batch.producerId(), batch);
        } else if (batch.isMarker()) {
            BatchHeader first = undecided.remove(batch.producerId());
            if (first != null && batch.kind() == BatchHeader.Kind.COMMIT) {
                committed.add(first);
                if (batch.producerEpoch() == first.producerEpoch()) {
                    committedWithoutNewEpoch.add(first);
                }
            }
        }
    }

    private boolean isInChangelog(BatchHeader batch) {
        // The tear check does not suspect such a transaction, so only the last commit explains it.
        long maxOffset = committedWithoutNewEpoch.contains(batch) ? changelogStart : Long.MAX_VALUE;
        return changelogBatches.stream()
                .anyMatch(other -> other.baseOffset() <= maxOffset && batch.hasSameTransaction(other));
    }

    private boolean hasLookupResult(BatchHeader batch, boolean isSession) {
        if (sessionProducerIds.contains(batch.producerId())) {
            return isSession;
        }
        Request<Boolean> lookup = producerLookups.computeIfAbsent(
                batch.producerId(),
                id -> new Request<>(
                        "identify producer ID " + id,
                        changelog.scheduling(),
                        () -> changelog.log().isSessionProducer(id)));
        return lookup.poll() && lookup.getResult() == isSession;
    }
}
