package dev.attest.query;

import dev.attest.changelog.Changelog;
import dev.attest.changelog.CommitReader;
import dev.attest.log.Log;
import dev.attest.log.LogReader;
import dev.attest.runtime.Scheduling;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommittedRecord;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a commit is a task's last one below a last stable offset. State that passes reflects every commit that
 * a reader of the changelog could see at that offset, whoever owns the task by now.
 */
final class FreshnessCheck {
    private static final long SCAN_TIMEOUT_MS = 5_000;

    /** The changelog has no commit that starts after {@code commitOffset} and before {@code endOffset}. */
    private record EmptyRange(long commitOffset, long endOffset) {}

    private final Log log;
    private final String topic;
    private final Scheduling scheduling;
    private final Map<Integer, EmptyRange> emptyRanges = new ConcurrentHashMap<>();
    private final Map<Integer, Scan> scans = new ConcurrentSkipListMap<>();
    private @Nullable LogReader logReader;

    FreshnessCheck(Log log, String topic, Scheduling scheduling) {
        this.log = log;
        this.topic = topic;
        this.scheduling = scheduling;
    }

    /** Completes with false if a later commit exists, or the scan that the call has joined does not decide. Thread-safe. */
    CompletableFuture<Boolean> isLastCommit(int partition, @Nullable CommitPoint commit, long stableOffset) {
        if (isKnownLast(partition, commit, stableOffset)) {
            return CompletableFuture.completedFuture(true);
        }
        Scan scan = scans.computeIfAbsent(partition, key -> new Scan(partition, commit, stableOffset));
        scheduling.wake();
        return scan.completion.thenApply(done -> isKnownLast(partition, commit, stableOffset));
    }

    private boolean isKnownLast(int partition, @Nullable CommitPoint commit, long stableOffset) {
        // A later commit is stable only after its own record and a marker: a session has at most two open transactions.
        if (stableOffset <= getOffset(commit) + 2) {
            return true;
        }
        EmptyRange range = emptyRanges.get(partition);
        return range != null && range.commitOffset() == getOffset(commit) && range.endOffset() >= stableOffset;
    }

    private static long getOffset(@Nullable CommitPoint commit) {
        return commit == null ? -2 : commit.offset();
    }

    /** Advances the scans, on the control thread. */
    void poll() {
        for (Scan scan : scans.values()) {
            try {
                if (scan.poll()) {
                    scan.close();
                    scan.completion.complete(null);
                }
            } catch (RuntimeException e) {
                scan.close();
                scan.completion.completeExceptionally(e);
            }
        }
    }

    /** Reads past the barriers, markers and aborted records that follow a commit. */
    private final class Scan {
        final CompletableFuture<Void> completion = new CompletableFuture<>();
        private final int partition;
        private final @Nullable CommitPoint commit;
        private final long endOffset;
        private @Nullable CommitReader reader;
        private long deadlineMs;

        Scan(int partition, @Nullable CommitPoint commit, long endOffset) {
            this.partition = partition;
            this.commit = commit;
            this.endOffset = endOffset;
        }

        boolean poll() {
            if (reader == null) {
                reader = openReader();
                deadlineMs = scheduling.getNowMs() + SCAN_TIMEOUT_MS;
            }
            for (CommittedRecord next = reader.poll(); next != null; next = reader.poll()) {
                if (next.offset() > getOffset(commit)) {
                    return true;
                }
            }
            emptyRanges.put(partition, new EmptyRange(getOffset(commit), reader.getPosition()));
            return reader.getPosition() >= endOffset || scheduling.hasReached(deadlineMs);
        }

        private CommitReader openReader() {
            if (logReader == null) {
                logReader = log.openReader(LogReader.Purpose.CHANGELOG);
            }
            var changelog = new Changelog(new TopicPartition(topic, partition), log, logReader, scheduling);
            var opened = new CommitReader(changelog, Math.max(0, getOffset(commit)));
            if (commit != null) {
                opened.useSchemaOf(commit.header());
            }
            return opened;
        }

        void close() {
            scans.remove(partition);
            if (reader != null) {
                reader.close();
            }
        }
    }
}
