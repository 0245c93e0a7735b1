package dev.attest.recovery;

import dev.attest.log.LogReader;
import dev.attest.log.OffsetRange;
import dev.attest.snapshot.RecordTail;
import dev.attest.snapshot.TailReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Locates a snapshot's {@link RecordTail} in the offsets {@code range} of a mirror's {@code partition}. */
record TailSearch(DamagedLog log, TopicPartition partition, OffsetRange range, RecordTail tail) {
    /** Fewer records at the log start can be retries of the tail's last ones. */
    private static final int MIN_SUFFIX_COUNT = 32;

    private record HashedRecord(long offset, long contentHash, long timestampMs) {}

    /** Returns the offset after the tail, or nothing unless the mirror has the tail exactly once. Blocks. */
    OptionalLong findEndOffset() {
        if (tail.hashes().isEmpty()) {
            boolean isAtStart = tail.isWholePartition()
                    ? range.start() == 0
                    : !SummaryReader.hasRecords(log, partition, range.start(), range.end());
            return isAtStart ? OptionalLong.of(range.start()) : OptionalLong.empty();
        }
        List<Long> endOffsets = tail.isWholePartition() ? List.of() : findMatches();
        if (endOffsets.isEmpty()) {
            return matchLogStart();
        }
        return endOffsets.size() == 1 ? OptionalLong.of(endOffsets.get(0)) : OptionalLong.empty();
    }

    /** Returns the ends of the first two matches. None ends before the first record with the tail's highest timestamp. */
    private List<Long> findMatches() {
        List<Long> endOffsets = new ArrayList<>();
        long anchorOffset = findAnchorOffset();
        if (anchorOffset >= range.end()) {
            return endOffsets;
        }
        int count = tail.hashes().size();
        Deque<HashedRecord> window = new ArrayDeque<>();
        try (RecordScanner scanner = new RecordScanner(log, partition, findScanStart(anchorOffset), range.end())) {
            while (endOffsets.size() < 2 && scanner.advance()) {
                HashedRecord record = hashRecord(scanner);
                window.addLast(record);
                if (window.size() > count) {
                    window.removeFirst();
                }
                if (window.size() == count && matchesRecord(count - 1, record) && matchesSuffix(window)) {
                    endOffsets.add(record.offset() + 1);
                }
            }
        }
        return endOffsets;
    }

    /** An empty lookup proves nothing, so the last records' timestamp then gives a lower bound, or else the start of the range. */
    private long findAnchorOffset() {
        return findOffsetForTime(tail.maxTimestampMs())
                .orElseGet(() -> findOffsetForTime(Math.min(
                                tail.maxTimestampMs(), readTail(range.end()).maxTimestampMs()))
                        .orElse(range.start()));
    }

    private OptionalLong findOffsetForTime(long timestampMs) {
        return timestampMs < 0
                ? OptionalLong.of(range.start())
                : log.waitForResult(
                        "an offset of " + partition + " by its timestamp",
                        log.getSource().getLog().findOffsetForTime(partition, timestampMs));
    }

    /** Returns an offset from which {@code anchorOffset} has as many predecessors as a tail has records. */
    private long findScanStart(long anchorOffset) {
        return Math.max(range.start(), readTail(anchorOffset).startOffset());
    }

    private RecordTail readTail(long endOffset) {
        AtomicReference<@Nullable RecordTail> earlier = new AtomicReference<>();
        try (LogReader reader = log.getSource().getLog().openReader(LogReader.Purpose.INPUT);
                TailReader tailReader = new TailReader(
                        log.getSource().getLog(),
                        reader,
                        partition,
                        endOffset,
                        tail.hashes().size(),
                        log.getScheduling())) {
            log.waitUntil("the records before offset " + endOffset + " of " + partition, () -> {
                earlier.set(tailReader.pollTail());
                return earlier.get() != null;
            });
        }
        return Objects.requireNonNull(earlier.get());
    }

    /** Handles a tail without predecessors, and a mirror that lacks its first records, as after retention. */
    private OptionalLong matchLogStart() {
        List<HashedRecord> first = readFirstRecords(tail.hashes().size());
        int minCount =
                tail.isExpired() ? 1 : Math.min(MIN_SUFFIX_COUNT, tail.hashes().size());
        for (int count = first.size(); count >= minCount; count--) {
            if (matchesSuffix(first.subList(0, count))) {
                return OptionalLong.of(first.get(count - 1).offset() + 1);
            }
        }
        return tail.isExpired() ? OptionalLong.of(range.start()) : OptionalLong.empty();
    }

    /** Returns whether the mirror begins with the first records of the other cluster's partition, even if it ends early. Blocks. */
    boolean matchesPartitionStart() {
        List<HashedRecord> first = tail.isWholePartition()
                ? readFirstRecords(Math.min(MIN_SUFFIX_COUNT, tail.hashes().size()))
                : List.of();
        return !first.isEmpty()
                && IntStream.range(0, first.size()).allMatch(index -> matchesRecord(index, first.get(index)));
    }

    private List<HashedRecord> readFirstRecords(int maxCount) {
        List<HashedRecord> first = new ArrayList<>();
        try (RecordScanner scanner = new RecordScanner(log, partition, range.start(), range.end())) {
            while (first.size() < maxCount && scanner.advance()) {
                first.add(hashRecord(scanner));
            }
        }
        return first;
    }

    private boolean matchesSuffix(Collection<HashedRecord> records) {
        int index = tail.hashes().size() - records.size();
        for (HashedRecord record : records) {
            if (!matchesRecord(index++, record)) {
                return false;
            }
        }
        return true;
    }

    private boolean matchesRecord(int index, HashedRecord record) {
        return tail.matchesRecord(index, record.contentHash(), record.timestampMs());
    }

    private static HashedRecord hashRecord(RecordScanner scanner) {
        return new HashedRecord(
                scanner.getOffset(),
                RecordTail.hashContent(scanner.getRecords(), scanner.getIndex()),
                scanner.getRecords().getTimestamp(scanner.getIndex()));
    }
}
