package dev.attest.store.set;

import dev.attest.store.io.ByteReader;
import dev.attest.store.table.TableCommit;
import dev.attest.store.table.TableJob;
import dev.attest.store.table.WindowedSetTable;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Proves that the entries which a copy without bucket digests lacks have expired. The changelog's running totals summarize
 * the entries after any commit, so the proof is complete at the last commit that has an expired entry.
 */
final class ExpiryAudit {
    /** A scan of this many entries takes less time than the wait for a background job. */
    static final int MAX_INLINE_SCAN_COUNT = 1 << 16;

    /** The live entries that the copy held at {@code state}. */
    private record Scan(SetState state, DigestSummary held) {}

    private final String subject;
    private final PairHasher hasher;
    private @Nullable Scan scan;
    private boolean isScanDue;
    private boolean hasPassed;

    ExpiryAudit(String subject, PairHasher hasher) {
        this.subject = subject;
        this.hasher = hasher;
    }

    boolean hasPassed() {
        return hasPassed;
    }

    boolean isScanDue() {
        return isScanDue;
    }

    /** Returns null if {@link #prepareScan} must run first. */
    WindowedSetTable.@Nullable Migration pollComparison(SetState state, List<Run> runs, List<EntryLog> logs) {
        if (RunSet.sumDigestSummaries(selectPartlyExpired(runs, state)).count() <= MAX_INLINE_SCAN_COUNT) {
            scan = createScan(state, runs, logs).apply(() -> {});
        }
        if (scan != null && scan.state().equals(state)) {
            return new Comparison(scan);
        }
        isScanDue = true;
        return null;
    }

    TableJob prepareScan(SetState state, List<Run> runs, List<EntryLog> logs) {
        Function<Runnable, Scan> work = createScan(state, runs, logs);
        return new RunJob<Scan>(
                selectPartlyExpired(runs, state).stream()
                        .mapToLong(run -> run.getFile().getLength())
                        .sum(),
                context -> work.apply(context::checkCancelled),
                result -> {
                    scan = result;
                    isScanDue = false;
                });
    }

    /** The result takes a check for cancellation, and can run on any thread until a merge starts. */
    private Function<Runnable, Scan> createScan(SetState state, List<Run> runs, List<EntryLog> logs) {
        BucketLayout buckets = state.getOrCreateBuckets();
        BucketDigests unflushed = new BucketDigests(buckets);
        logs.forEach(unflushed::addLog);
        DigestSummary unexpired = RunSet.sumDigestSummaries(runs.stream()
                .filter(run -> run.getLayout().minTimestamp() >= buckets.floor())
                .toList());
        return cancellationCheck -> new Scan(
                state,
                selectPartlyExpired(runs, state).stream()
                        .map(run -> run.scanDigests(buckets, hasher, cancellationCheck)
                                .sumBuckets())
                        .reduce(unexpired.plus(unflushed.sumBuckets()), DigestSummary::plus));
    }

    private static List<Run> selectPartlyExpired(List<Run> runs, SetState state) {
        long floor = state.getRetentionFloor();
        return runs.stream()
                .filter(run -> run.getLayout().minTimestamp() < floor
                        && run.getLayout().maxTimestamp() >= floor)
                .toList();
    }

    private final class Comparison implements WindowedSetTable.Migration {
        private final Scan copy;
        private final BucketDigests liveEntries;
        private DigestSummary unreadEntries = DigestSummary.ZERO;

        Comparison(Scan copy) {
            this.copy = copy;
            liveEntries = new BucketDigests(copy.state().getOrCreateBuckets());
        }

        @Override
        public boolean addSection(ByteReader section, TableCommit commit) {
            SetState logged = SectionScan.scanSection(section, commit, hasher, liveEntries)
                    .state();
            unreadEntries = copy.state().inserted().minus(logged.inserted());
            return copy.held().equals(computeExpected());
        }

        @Override
        public void finishMigration() {
            copy.held().verifyEquals(computeExpected(), "compared with the changelog, " + subject);
            hasPassed = true;
        }

        private DigestSummary computeExpected() {
            return liveEntries.sumBuckets().plus(unreadEntries);
        }
    }
}
