package dev.attest.bench.jobs;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;

/** Computes a job's results with plain collections. Timestamps must increase. */
final class JobModel {
    /** What follows one partition's stream time. */
    private record Partition(Map<String, Long> deadlines, SortedMap<Long, Map<String, Long>> sumsByStart) {}

    private final JobSpec spec;
    private final ResultDigest results = new ResultDigest();
    private final Map<Integer, Partition> partitions = new HashMap<>();
    private final Map<String, Queue<Long>> recentTimes = new HashMap<>();
    private final Map<String, String> owners = new HashMap<>();
    private final Map<String, Long> counts = new HashMap<>();

    JobModel(JobSpec spec) {
        this.spec = spec;
    }

    ResultDigest getResults() {
        return results;
    }

    void setOwner(String card, String owner) {
        owners.put(card, owner);
    }

    void addEvent(int partitionIndex, long timeMs, String card, long amount, String merchant) {
        Partition partition = partitions.computeIfAbsent(
                partitionIndex, index -> new Partition(new LinkedHashMap<>(), new TreeMap<>()));
        switch (spec.kind()) {
            case SCANS -> countRecentEvents(timeMs, card);
            case TIMERS -> matchEvent(partition.deadlines(), timeMs, card);
            case WINDOWS, HOPPING -> addToWindows(partition.sumsByStart(), timeMs, card, amount);
            case JOINS -> results.addResult(card, amount + "," + merchant + "," + owners.get(card));
            case REPARTITION -> results.addResult(merchant, String.valueOf(counts.merge(merchant, 1L, Long::sum)));
        }
    }

    private void countRecentEvents(long timeMs, String card) {
        Queue<Long> times = recentTimes.computeIfAbsent(card, absent -> new ArrayDeque<>(2));
        times.add(timeMs);
        while (times.size() > JobKind.MAX_SCANNED_COUNT || times.element() <= timeMs - spec.windowMs()) {
            times.remove();
        }
        results.addResult(card, String.valueOf(times.size()));
    }

    private void matchEvent(Map<String, Long> deadlines, long timeMs, String card) {
        for (Iterator<Map.Entry<String, Long>> oldestFirst =
                        deadlines.entrySet().iterator();
                oldestFirst.hasNext(); ) {
            Map.Entry<String, Long> deadline = oldestFirst.next();
            if (deadline.getValue() > timeMs) {
                break;
            }
            results.addResult(deadline.getKey(), "timeout " + deadline.getValue());
            oldestFirst.remove();
        }
        Long pendingMs = deadlines.remove(card);
        if (pendingMs == null) {
            deadlines.put(card, JobKind.computeDeadlineMs(timeMs, spec.windowMs()));
        } else {
            results.addResult(card, "matched " + pendingMs);
        }
    }

    private void addToWindows(SortedMap<Long, Map<String, Long>> sumsByStart, long timeMs, String card, long amount) {
        SortedMap<Long, Map<String, Long>> closed = sumsByStart.headMap(timeMs - spec.windowMs() + 1);
        closed.forEach((startMs, sums) -> sums.forEach((key, sum) -> results.addResult(key, startMs + "," + sum)));
        closed.clear();
        long advanceMs = spec.kind().getAdvanceMs(spec.windowMs());
        for (long startMs = timeMs / advanceMs * advanceMs; startMs > timeMs - spec.windowMs(); startMs -= advanceMs) {
            sumsByStart.computeIfAbsent(startMs, absent -> new HashMap<>()).merge(card, amount, Long::sum);
        }
    }
}
