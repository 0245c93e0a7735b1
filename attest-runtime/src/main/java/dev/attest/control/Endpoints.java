package dev.attest.control;

import dev.attest.control.ControlRecord.Endpoint;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The live {@link Endpoint} records. One thread applies records; any thread reads. */
public final class Endpoints {
    private final NavigableMap<WorkerId, Endpoint> records = new ConcurrentSkipListMap<>(
            Comparator.comparing(WorkerId::processId).thenComparing(WorkerId::directoryId));
    private final Map<String, WorkerId> workersByFingerprint = new ConcurrentHashMap<>();
    private volatile long changeOffset = -1;

    void applyRecord(Endpoint record, boolean isLive, long offset) {
        if (isLive) {
            workersByFingerprint.put(record.address().fingerprint(), record.worker());
            records.put(record.worker(), record);
        } else {
            records.remove(record.worker());
            workersByFingerprint.remove(record.address().fingerprint());
        }
        changeOffset = offset;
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
                .filter(other -> !isReportedEnded(other))
                .limit(count)
                .toList();
    }

    /** Returns whether a watcher has seen the process end, and the process has not refuted that. */
    public boolean isReportedEnded(WorkerId worker) {
        return hasStatus(worker, Endpoint.Status.ENDED);
    }

    /** Returns whether a closed connection to the process that cannot be reopened means that it has ended. */
    public boolean isEndObservable(WorkerId worker) {
        return hasStatus(worker, Endpoint.Status.LISTENING);
    }

    private boolean hasStatus(WorkerId worker, Endpoint.Status status) {
        Endpoint record = records.get(worker);
        return record != null && record.status() == status;
    }
}
