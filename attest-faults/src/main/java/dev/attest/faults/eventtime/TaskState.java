package dev.attest.faults.eventtime;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The specification's stores of one task. Every version of every value is kept. */
final class TaskState {
    /** A timer, or a window under the time at which it closes. */
    record DueEntry(long dueMs, int handlerIndex, String key) {}

    private record Version(OrderKey writer, @Nullable Integer value, long writeTimeMs) {}

    private static final Comparator<DueEntry> DUE_ORDER = Comparator.comparingLong(DueEntry::dueMs)
            .thenComparingInt(DueEntry::handlerIndex)
            .thenComparing(DueEntry::key);

    private final JobGraph graph;
    private final Map<Store, SortedMap<String, List<Version>>> versions = new HashMap<>();
    private final Map<String, Long> memberTimesMs = new HashMap<>();
    private final Map<Integer, NavigableMap<DueEntry, Integer>> dueEntriesByOperator = new HashMap<>();

    TaskState(JobGraph graph) {
        this.graph = graph;
    }

    @Nullable
    Integer getValue(Store store, String key, OrderKey reader, long timeMs) {
        return getVersions(store).getOrDefault(key, List.of()).stream()
                .filter(version ->
                        store.kind() != Store.Kind.TABLE || version.writer().compareTo(reader) < 0)
                .reduce((first, second) ->
                        first.writer().compareTo(second.writer()) > 0 && store.kind() == Store.Kind.TABLE
                                ? first
                                : second)
                .filter(version -> store.durationMs() == 0 || timeMs <= version.writeTimeMs() + store.durationMs())
                .map(Version::value)
                .orElse(null);
    }

    List<Map.Entry<String, Integer>> scanValues(Store store, OrderKey reader, long timeMs) {
        List<Map.Entry<String, Integer>> entries = new ArrayList<>();
        for (String key : getVersions(store).keySet()) {
            Integer value = getValue(store, key, reader, timeMs);
            if (value != null) {
                entries.add(Map.entry(key, value));
            }
        }
        return entries;
    }

    void putValue(Store store, String key, @Nullable Integer value, OrderKey writer, long timeMs) {
        getVersions(store).computeIfAbsent(key, absent -> new ArrayList<>()).add(new Version(writer, value, timeMs));
    }

    boolean addMember(Store set, String member, long timeMs, long writeTimeMs) {
        Long addedMs = memberTimesMs.get(set.name() + member);
        if (addedMs != null && timeMs / 1000 - addedMs / 1000 <= set.durationMs() / 1000) {
            return false;
        }
        memberTimesMs.put(set.name() + member, writeTimeMs);
        return true;
    }

    /** Creates, changes or, if {@code updater} returns null, removes a timer or window. Its initial value is 0. */
    void updateDueEntry(Store store, String key, long dueMs, Function<Integer, ? extends @Nullable Integer> updater) {
        getDueEntries(graph.getOperator(store.name()))
                .compute(
                        new DueEntry(dueMs, graph.getIndex(store.name()), key),
                        (entry, value) -> updater.apply(value == null ? 0 : value));
    }

    /** Returns the mutable timers and windows of {@code operator}, with each window's value. */
    NavigableMap<DueEntry, Integer> getDueEntries(int operator) {
        return dueEntriesByOperator.computeIfAbsent(operator, absent -> new TreeMap<>(DUE_ORDER));
    }

    private SortedMap<String, List<Version>> getVersions(Store store) {
        return versions.computeIfAbsent(store, absent -> new TreeMap<>());
    }
}
