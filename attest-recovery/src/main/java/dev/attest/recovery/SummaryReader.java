package dev.attest.recovery;

import dev.attest.log.OffsetRange;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Reads the committed records that one partition retains, in either direction. */
final class SummaryReader {
    private final DamagedLog log;
    private final TopicPartition partition;
    private final Function<ConsumerRecord<byte[], byte[]>, @Nullable RecordSummary> parser;
    private final OffsetRange range;

    /** {@code parser} returns null for a record that is to be left out. */
    SummaryReader(
            DamagedLog log,
            TopicPartition partition,
            Function<ConsumerRecord<byte[], byte[]>, @Nullable RecordSummary> parser) {
        this(log, partition, InputProbe.getOffsets(log, partition), parser);
    }

    /** Reads only the retained offsets of {@code range}. */
    SummaryReader(
            DamagedLog log,
            TopicPartition partition,
            OffsetRange range,
            Function<ConsumerRecord<byte[], byte[]>, @Nullable RecordSummary> parser) {
        this.log = log;
        this.partition = partition;
        this.parser = parser;
        this.range = range;
    }

    /** Returns whether {@code partition} has a record from {@code startOffset} to before {@code endOffset}. */
    static boolean hasRecords(DamagedLog log, TopicPartition partition, long startOffset, long endOffset) {
        return countRecords(log, partition, startOffset, endOffset, 1) > 0;
    }

    static int countRecords(DamagedLog log, TopicPartition partition, long startOffset, long endOffset, int maxCount) {
        return new SummaryReader(log, partition, record -> new RecordSummary(record.offset(), 0, null, 0, false))
                .readRecords(startOffset, endOffset, maxCount)
                .size();
    }

    long getStartOffset() {
        return range.start();
    }

    long getEndOffset() {
        return range.end();
    }

    /** Returns the first {@code maxCount} records from {@code startOffset} to before {@code endOffset}. */
    List<RecordSummary> readRecords(long startOffset, long endOffset, int maxCount) {
        List<RecordSummary> summaries = new ArrayList<>();
        try (RecordScanner scanner = new RecordScanner(
                log, partition, Math.max(startOffset, range.start()), Math.min(endOffset, range.end()))) {
            while (summaries.size() < maxCount && scanner.advance()) {
                RecordSummary summary = parser.apply(scanner.copyRecord());
                if (summary != null) {
                    summaries.add(summary);
                }
            }
        }
        return summaries;
    }

    /** Returns all records from {@code startOffset} to before {@code endOffset}, as a list that need not fit the heap. */
    List<RecordSummary> viewRecords(long startOffset, long endOffset) {
        PagedRecords<RecordSummary> records = openPages(startOffset, endOffset);
        int recordCount = records.countRecords();
        return new AbstractList<>() {
            @Override
            public RecordSummary get(int index) {
                return Objects.requireNonNull(
                        records.findRecord(recordCount - 1 - Objects.checkIndex(index, recordCount)));
            }

            @Override
            public int size() {
                return recordCount;
            }
        };
    }

    Tail openTail(long endOffset) {
        return new Tail(openPages(0, endOffset));
    }

    private PagedRecords<RecordSummary> openPages(long startOffset, long endOffset) {
        return new PagedRecords<>(
                Math.max(startOffset, range.start()),
                Math.min(endOffset, range.end()),
                page -> readRecords(page.start(), page.end(), Integer.MAX_VALUE));
    }

    /** The records before an offset, newest first. They are fetched on demand. */
    static final class Tail {
        private final PagedRecords<RecordSummary> records;

        private Tail(PagedRecords<RecordSummary> records) {
            this.records = records;
        }

        /** Returns null if there are at most {@code index} records. */
        @Nullable
        RecordSummary findRecord(int index) {
            return records.findRecord(index);
        }

        RecordSummary getRecord(int index) {
            return Objects.requireNonNull(findRecord(index));
        }

        /** Iterates from {@code startIndex} on. */
        Iterator<RecordSummary> iterateRecords(int startIndex) {
            return IntStream.iterate(startIndex, index -> findRecord(index) != null, index -> index + 1)
                    .mapToObj(this::getRecord)
                    .iterator();
        }
    }
}
