package dev.attest.recovery;

import dev.attest.log.OffsetRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Reads the committed records that one partition retains, in either direction. */
final class SummaryReader {
    private static final long MIN_SPAN = 64;
    private static final long MAX_SPAN = 65_536;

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

    Tail openTail(long endOffset) {
        return new Tail(Math.min(endOffset, range.end()));
    }

    /** The records before an offset, newest first. They are fetched on demand. */
    final class Tail {
        private final List<RecordSummary> summaries = new ArrayList<>();
        private long unreadEndOffset;
        private long span = MIN_SPAN;

        private Tail(long endOffset) {
            unreadEndOffset = endOffset;
        }

        /** Returns null if there are at most {@code index} records. */
        @Nullable
        RecordSummary findRecord(int index) {
            while (index >= summaries.size() && unreadEndOffset > range.start()) {
                List<RecordSummary> earlier = readRecords(unreadEndOffset - span, unreadEndOffset, Integer.MAX_VALUE);
                Collections.reverse(earlier);
                summaries.addAll(earlier);
                unreadEndOffset -= span;
                span = Math.min(MAX_SPAN, 4 * span);
            }
            return index < summaries.size() ? summaries.get(index) : null;
        }

        RecordSummary getRecord(int index) {
            return Objects.requireNonNull(findRecord(index));
        }

        /** Iterates from {@code startIndex} on, and holds only one fetched page. All earlier indexes must have been read. */
        Iterator<RecordSummary> iterateRecords(int startIndex) {
            return new Iterator<>() {
                private final Tail earlier = new Tail(unreadEndOffset);
                private Iterator<RecordSummary> page = List.copyOf(summaries.subList(startIndex, summaries.size()))
                        .iterator();

                @Override
                public boolean hasNext() {
                    if (!page.hasNext() && earlier.findRecord(0) != null) {
                        page = List.copyOf(earlier.summaries).iterator();
                        earlier.summaries.clear();
                    }
                    return page.hasNext();
                }

                @Override
                public RecordSummary next() {
                    if (!hasNext()) {
                        throw new NoSuchElementException();
                    }
                    return page.next();
                }
            };
        }
    }
}
