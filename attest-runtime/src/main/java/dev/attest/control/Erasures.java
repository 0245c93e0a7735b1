package dev.attest.control;

import dev.attest.program.Erasure;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The erasure records of a prefix of the control topic. One thread applies records; any thread reads. */
public final class Erasures {
    private final Map<Integer, Set<UUID>> reports = new ConcurrentHashMap<>();
    private final Map<Integer, Map<UUID, Erasure>> tombstones = new ConcurrentHashMap<>();
    private final AtomicLong version = new AtomicLong();
    private final Map<UUID, ControlRecord.ErasureRequest> requests = new ConcurrentSkipListMap<>();

    void applyRequest(ControlRecord.ErasureRequest request, boolean isLive) {
        if (isLive) {
            requests.put(request.erasure().id(), request);
        } else {
            requests.remove(request.erasure().id());
        }
        version.incrementAndGet();
    }

    void applyReport(ControlRecord.ErasureReport report) {
        reports.put(report.partition(), Set.copyOf(report.requestIds()));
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
        return requests.values().stream()
                .map(ControlRecord.ErasureRequest::erasure)
                .toList();
    }

    public boolean hasRequest(UUID id) {
        return requests.containsKey(id);
    }

    /** Returns null unless the request is live and has terms. */
    public @Nullable ErasureTerms findTerms(UUID id) {
        ControlRecord.ErasureRequest request = requests.get(id);
        return request == null ? null : request.terms().orElse(null);
    }

    public Collection<ControlRecord.ErasureRequest> listRequestRecords() {
        return Collections.unmodifiableCollection(requests.values());
    }

    public boolean isReported(int partition, UUID requestId) {
        return reports.getOrDefault(partition, Set.of()).contains(requestId);
    }

    /** Returns whether every task has reported the request, and its caller no longer needs it. One without terms has no expiry time. */
    public boolean isExpired(UUID requestId, int taskCount, long epochMs) {
        ErasureTerms terms = findTerms(requestId);
        return (terms == null || terms.expiryMs() <= epochMs)
                && IntStream.range(0, taskCount).allMatch(task -> isReported(task, requestId));
    }

    /** Returns the task's tombstones by their IDs. */
    public Map<UUID, Erasure> getTombstones(int partition) {
        return Collections.unmodifiableMap(tombstones.getOrDefault(partition, Map.of()));
    }
}
