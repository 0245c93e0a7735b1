package dev.attest.control;

import dev.attest.control.ControlRecord.Endpoint;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The live {@link Endpoint} records. One thread applies records; any thread reads. */
public final class Endpoints {
    private final NavigableMap<WorkerId, Endpoint> records = new ConcurrentSkipListMap<>(
            Comparator.comparing(WorkerId::processId).thenComparing(WorkerId::directoryId));
    private final Map<String, WorkerId> workersByFingerprint = new ConcurrentHashMap<>();
    private final Map<WorkerId, Integer> verdictCounts = new ConcurrentHashMap<>();
    private final AtomicLong refutationCount = new AtomicLong();
    private volatile long changeOffset = -1;

    void applyRecord(Endpoint record, boolean isLive, long offset) {
        if (isLive) {
            workersByFingerprint.put(record.address().fingerprint(), record.worker());
            boolean wasDead = isReportedDead(record.worker());
            if (record.status() == Endpoint.Status.LISTENING && hasStatus(record.worker(), Endpoint.Status.SUSPECTED)) {
                refutationCount.incrementAndGet();
            }
            Endpoint merged = records.merge(record.worker(), record, Endpoints::mergeRecords);
            if (!wasDead && merged.status() == Endpoint.Status.SILENT) {
                verdictCounts.merge(record.worker(), 1, Integer::sum);
            }
        } else {
            records.remove(record.worker());
            verdictCounts.remove(record.worker());
            workersByFingerprint.remove(record.address().fingerprint());
        }
        changeOffset = offset;
    }

    /**
     * A report of silence that a refutation has overtaken is no verdict. It counts as a suspicion, so that the process writes
     * another record, and compaction does not leave the report as the only one.
     */
    private static Endpoint mergeRecords(Endpoint previous, Endpoint next) {
        if (next.status() != Endpoint.Status.SUSPECTED && next.status() != Endpoint.Status.SILENT) {
            return next;
        }
        if (isDeathReport(previous)) {
            return previous;
        }
        return next.incarnation() < previous.incarnation() ? previous.withStatus(Endpoint.Status.SUSPECTED) : next;
    }

    private static boolean isDeathReport(@Nullable Endpoint record) {
        return record != null
                && (record.status() == Endpoint.Status.ENDED || record.status() == Endpoint.Status.SILENT);
    }

    /** Returns the offset of the last record or tombstone that was applied. */
    public long getChangeOffset() {
        return changeOffset;
    }

    public List<Endpoint> listRecords() {
        return List.copyOf(records.values());
    }

    public @Nullable Endpoint findRecord(WorkerId worker) {
        return records.get(worker);
    }

    public @Nullable WorkerId findWorker(String fingerprint) {
        return workersByFingerprint.get(fingerprint);
    }

    /** Returns the next {@code count} processes after {@code worker} that have not ended, in the cyclic order of their random IDs. */
    public List<WorkerId> listNeighbors(WorkerId worker, int count) {
        return Stream.concat(
                        records.tailMap(worker, false).keySet().stream(),
                        records.headMap(worker, false).keySet().stream())
                .filter(other -> !isReportedDead(other))
                .limit(count)
                .toList();
    }

    /** Returns whether a watcher has reported the process ended or silent, and the process has not refuted that. */
    public boolean isReportedDead(WorkerId worker) {
        return isDeathReport(records.get(worker));
    }

    /** Returns whether a closed connection to the process that cannot be reopened means that it has ended. */
    public boolean isEndObservable(WorkerId worker) {
        return hasStatus(worker, Endpoint.Status.LISTENING) || hasStatus(worker, Endpoint.Status.SUSPECTED);
    }

    /** Returns how often the process has been declared dead for its silence. */
    public int getVerdictCount(WorkerId worker) {
        return verdictCounts.getOrDefault(worker, 0);
    }

    /** Returns how many suspicions of any process were refuted before a verdict. */
    public long getRefutationCount() {
        return refutationCount.get();
    }

    public int getRecordCount() {
        return records.size();
    }

    private boolean hasStatus(WorkerId worker, Endpoint.Status status) {
        Endpoint record = records.get(worker);
        return record != null && record.status() == status;
    }
}
