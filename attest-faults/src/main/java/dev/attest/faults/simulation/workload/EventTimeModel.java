package dev.attest.faults.simulation.workload;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One task of {@link EventTimeApplication} on plain maps. It is called in timestamp order, and sees nothing of the run. */
final class EventTimeModel {
    /** A window closes at a multiple of the period, and a timer fires 1 ms after one. */
    private record Due(long timeMs, String key) {}

    private record Visits(long count, long timeMs) {}

    private final long periodMs;
    private final SortedMap<Long, Long> outerSumsByCloseTime;
    private final List<String> results = new ArrayList<>();
    private final Map<String, String> rows = new HashMap<>();
    private final Map<String, Long> firstSeenSeconds = new HashMap<>();
    private final Map<String, Visits> visits = new HashMap<>();
    private final TreeMap<Due, Long> dueCounts =
            new TreeMap<>(Comparator.comparingLong(Due::timeMs).thenComparing(Due::key));

    /** All tasks add their closed windows to {@code outerSumsByCloseTime}. */
    EventTimeModel(long periodMs, SortedMap<Long, Long> outerSumsByCloseTime) {
        this.periodMs = periodMs;
        this.outerSumsByCloseTime = outerSumsByCloseTime;
    }

    List<String> getResults() {
        return results;
    }

    void advanceTime(long timeMs) {
        while (!dueCounts.isEmpty() && dueCounts.firstKey().timeMs() <= timeMs) {
            Map.Entry<Due, Long> entry = dueCounts.pollFirstEntry();
            Due due = entry.getKey();
            if (due.timeMs() % periodMs == 0) {
                results.add(due.timeMs() + " " + List.of("window", due.key(), entry.getValue()));
                long outerStartMs = (due.timeMs() - 1) / (2 * periodMs) * (2 * periodMs);
                outerSumsByCloseTime.merge(outerStartMs + 3 * periodMs, entry.getValue(), Long::sum);
            } else {
                results.add(due.timeMs() + " " + List.of("timer", due.key()));
            }
        }
    }

    void applyRow(String key, @Nullable String value, long timeMs) {
        advanceTime(timeMs);
        rows.put(key, String.valueOf(value));
    }

    void applyEvent(String key, long id, long timeMs) {
        advanceTime(timeMs);
        long endMs = timeMs - timeMs % periodMs + periodMs;
        dueCounts.merge(new Due(endMs, key), 1L, Long::sum);
        if (id % 3 == 0) {
            dueCounts.remove(new Due(endMs + 1, key));
            dueCounts.remove(new Due(endMs + 1 - periodMs, key));
        } else {
            dueCounts.put(new Due(endMs + 1, key), 0L);
        }
        boolean isNew = timeMs / 1000 - firstSeenSeconds.getOrDefault(key + "/" + id, 0L) > periodMs / 1000;
        if (isNew) {
            firstSeenSeconds.put(key + "/" + id, timeMs / 1000);
        }
        Visits previous = visits.getOrDefault(key, new Visits(0, timeMs));
        long visitCount = timeMs - previous.timeMs() > periodMs ? 1 : previous.count() + 1;
        visits.put(key, new Visits(visitCount, timeMs));
        results.add(timeMs + " " + List.of(key, isNew, visitCount, rows.getOrDefault(key, "null")));
    }
}
