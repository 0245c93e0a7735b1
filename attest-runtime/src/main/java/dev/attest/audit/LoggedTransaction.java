package dev.attest.audit;

import dev.attest.changelog.OutputHeader;
import dev.attest.control.OutputOffsets;
import dev.attest.log.BatchHeader;
import dev.attest.log.OutputIndex;
import dev.attest.log.TransactionId;
import dev.attest.store.commit.CommitRecordDecoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.jspecify.annotations.Nullable;

/** What a task's changelog records about one transaction, whether it has committed or not. */
final class LoggedTransaction {
    final TransactionId id;
    private final NavigableMap<Long, OutputIndex> indexes = new TreeMap<>();
    private long firstOffset = Long.MAX_VALUE;
    private boolean hasFirstBatch;
    private @Nullable Headers commitHeaders;

    LoggedTransaction(TransactionId id) {
        this.id = id;
    }

    /** Batches can arrive in any order. */
    void addBatch(TopicPartition changelog, BatchHeader batch, List<ConsumerRecord<byte[], byte[]>> records) {
        firstOffset = Math.min(firstOffset, batch.baseOffset());
        hasFirstBatch |= batch.baseSequence() == 0;
        for (ConsumerRecord<byte[], byte[]> record : records) {
            OutputIndex index = OutputIndex.decodeRecord(changelog, record.key(), record.value());
            if (index != null) {
                indexes.put(record.offset(), index);
            } else if (isLastPart(record)) {
                // A lazily decoded header would keep its whole batch in memory.
                Headers copy = new RecordHeaders();
                record.headers().forEach(header -> copy.add(header.key(), header.value()));
                commitHeaders = copy;
            }
        }
    }

    static boolean isLastPart(ConsumerRecord<byte[], byte[]> record) {
        return record.key() == null && record.value() != null && CommitRecordDecoder.isLastPart(record.value());
    }

    long getFirstOffset() {
        return firstOffset;
    }

    boolean hasFirstBatch() {
        return hasFirstBatch;
    }

    boolean hasCommitRecord() {
        return commitHeaders != null;
    }

    OutputOffsets getOutputOffsets() {
        return commitHeaders == null ? OutputOffsets.EMPTY : OutputHeader.decodeHeader(commitHeaders);
    }

    @Nullable
    AuditedEpochs getAuditedEpochs() {
        return commitHeaders == null ? null : AuditedEpochs.decodeHeader(commitHeaders);
    }

    /** Returns whether the changelog has lost an output index, which follows the commit record. A coordinator can still commit it. */
    boolean lacksIndex() {
        return commitHeaders != null
                && AuditedEpochs.decodeOutputCount(commitHeaders) > getRanges().size();
    }

    /** Returns whether it is a commit from below feature level 4, which no checkpoint precedes. */
    boolean predatesCheckpoints() {
        return hasCommitRecord() && getAuditedEpochs() == null;
    }

    @Nullable
    OutputIndex getLastIndex() {
        return indexes.isEmpty() ? null : indexes.get(indexes.lastKey());
    }

    List<TransactionId> listRepairedTransactions() {
        OutputIndex index = getLastIndex();
        return index == null ? List.of() : index.repairedTransactions();
    }

    /** Returns the task's records in each output partition. */
    Map<TopicPartition, OutputIndex.Range> getRanges() {
        Map<TopicPartition, OutputIndex.Range> ranges = new LinkedHashMap<>();
        indexes.values().forEach(index -> index.ranges().forEach(range -> ranges.put(range.partition(), range)));
        return ranges;
    }
}
