package dev.attest.control;

import dev.attest.program.Erasure;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** The erasure records of a prefix of the control topic. One thread applies records; any thread reads. */
public final class Erasures {
    private final Map<Integer, List<UUID>> reports = new ConcurrentHashMap<>();
    private final Map<Integer, Map<UUID, Erasure>> tombstones = new ConcurrentHashMap<>();
    private final AtomicLong version = new AtomicLong();
    private volatile List<Erasure> requests = List.of();

    void applyRequest(ControlRecord.ErasureRequest request, boolean isLive) {
        requests = Stream.concat(
                        requests.stream().filter(other -> !other.equals(request.erasure())),
                        isLive ? Stream.of(request.erasure()) : Stream.empty())
                .toList();
        version.incrementAndGet();
    }

    void applyReport(ControlRecord.ErasureReport report) {
        reports.put(report.partition(), report.requestIds());
        version.incrementAndGet();
    }

    void applyTombstone(ControlRecord.CommittedErasure erasure) {
        tombstones
                .computeIfAbsent(erasure.partition(), absent -> new ConcurrentSkipListMap<>())
                .put(erasure.tombstone().id(), erasure.tombstone());
        version.incrementAndGet();
    }

    /** Returns a number that each record changes. It is 0 before the first. */
    public long getVersion() {
        return version.get();
    }

    public List<Erasure> listRequests() {
        return requests;
    }

    public boolean isReported(int partition, UUID requestId) {
        return reports.getOrDefault(partition, List.of()).contains(requestId);
    }

    /** Returns the task's tombstones by their IDs. */
    public Map<UUID, Erasure> getTombstones(int partition) {
        return Collections.unmodifiableMap(tombstones.getOrDefault(partition, Map.of()));
    }
}
