package dev.attest.control;

import dev.attest.log.Cursor;
import dev.attest.log.FetchedRecords;
import dev.attest.log.Log;
import dev.attest.log.LogException;
import dev.attest.log.LogReader;
import dev.attest.log.OffsetRange;
import dev.attest.runtime.Scheduling;
import dev.attest.store.InputPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongPredicate;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Searches the timestamps of committed input records, in a bounded number of partitions at once. */
final class CommittedScans implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(CommittedScans.class);
    private static final int MAX_CURSOR_COUNT = 64;
    private static final long WARNING_INTERVAL_MS = 30_000;

    private record Scan(
            TopicPartition partition,
            OffsetRange range,
            LongPredicate isMatch,
            CompletableFuture<OptionalLong> result) {}

    private record OpenScan(Scan scan, Cursor cursor) {}

    private final Log log;
    private final Scheduling scheduling;
    private final Queue<Scan> waitingScans = new ConcurrentLinkedQueue<>();
    private final List<OpenScan> openScans = new ArrayList<>();
    private @Nullable LogReader reader;
    private long nextWarningMs;

    CommittedScans(Log log, Scheduling scheduling) {
        this.log = log;
        this.scheduling = scheduling;
    }

    /**
     * Returns the offset of the first committed record in {@code range} whose timestamp satisfies {@code isMatch}. It
     * waits for the transactions that are open in the range. Thread-safe, for one call per partition at a time.
     */
    CompletableFuture<OptionalLong> findFirst(TopicPartition partition, OffsetRange range, LongPredicate isMatch) {
        if (range.start() >= range.end()) {
            return CompletableFuture.completedFuture(OptionalLong.empty());
        }
        Scan scan = new Scan(partition, range, isMatch, new CompletableFuture<>());
        waitingScans.add(scan);
        scheduling.wake();
        return scan.result;
    }

    /** Reads at most one batch of each open scan. */
    void poll() {
        while (openScans.size() < MAX_CURSOR_COUNT && !waitingScans.isEmpty()) {
            if (reader == null) {
                reader = log.openReader(LogReader.Purpose.INPUT);
            }
            Scan scan = waitingScans.remove();
            InputPosition start = new InputPosition(scan.range.start(), -1);
            openScans.add(new OpenScan(scan, reader.openCursor(scan.partition, start, scheduling::wake)));
            nextWarningMs = scheduling.getNowMs() + WARNING_INTERVAL_MS;
        }
        openScans.removeIf(this::advanceScan);
        if (!openScans.isEmpty() && scheduling.hasReached(nextWarningMs)) {
            nextWarningMs = scheduling.getNowMs() + WARNING_INTERVAL_MS;
            OpenScan oldest = openScans.get(0);
            LOGGER.warn(
                    "The search for the start position still reads {} up to offset {}. Its last stable offset is {}",
                    oldest.scan.partition,
                    oldest.scan.range.end(),
                    oldest.cursor.getEndOffset());
        }
    }

    /** Returns whether the scan has ended. */
    private boolean advanceScan(OpenScan open) {
        Scan scan = open.scan;
        Cursor.Batch batch;
        try {
            batch = open.cursor.poll();
        } catch (LogException e) {
            open.cursor.close();
            scheduling.wake();
            scan.result.completeExceptionally(e);
            return true;
        }
        if (batch == null) {
            return false;
        }
        scheduling.wake();
        OptionalLong match = findMatch(scan, batch.records());
        if (match.isEmpty() && batch.next().offset() < scan.range.end()) {
            return false;
        }
        open.cursor.close();
        scan.result.complete(match);
        return true;
    }

    private static OptionalLong findMatch(Scan scan, FetchedRecords records) {
        for (int index = 0; index < records.size() && records.getOffset(index) < scan.range.end(); index++) {
            if (scan.isMatch.test(records.getTimestamp(index))) {
                return OptionalLong.of(records.getOffset(index));
            }
        }
        return OptionalLong.empty();
    }

    /** Releases the connections, and fails the open scans. A later {@link #poll} starts further ones. */
    @Override
    public void close() {
        for (OpenScan open : openScans) {
            open.cursor.close();
            open.scan.result.completeExceptionally(new LogException("the search was closed", null));
        }
        openScans.clear();
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }
}
