package dev.attest.faults.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Compares the results of successive {@link JobFeatures} with their models. A step is checked from the end of the deployment that adds
 * it until the start of the one that removes it, and so across every change of other steps, and of its own grace period.
 */
final class VersionOracle {
    private record Result(String step, String key, long timeMs, String value) {}

    /** The step has had every record from {@code startMs} on. Its results since then begin at {@code firstIndex} of {@link #results}. */
    private record Lifetime(StepModel model, long startMs, int firstIndex) {}

    private final Map<String, List<Long>> timestampsByAccount = new TreeMap<>();
    private final Map<String, Lifetime> lifetimes = new TreeMap<>();
    private final List<Result> results = new ArrayList<>();
    private final Set<Result> lookups = new HashSet<>();
    private int eventCount;
    private int totalCount;

    void addEvent(String account, long timestampMs) {
        timestampsByAccount.computeIfAbsent(account, key -> new ArrayList<>()).add(timestampMs);
        eventCount++;
    }

    /** The results of one key must be added in the order of the output. */
    void addResult(String text) {
        String[] fields = text.split(" ", -1);
        Result result = new Result(fields[0], fields[1], Long.parseLong(fields[2]), fields[3]);
        results.add(result);
        // These hold during the deployments that add and remove the step too.
        if (result.step.equals("lookup") && !(result.value.equals("found") && lookups.add(result))) {
            throw new AssertionError("the lookup lacks its row, or is repeated: " + text);
        }
        totalCount += fields[0].equals("totals") ? 1 : 0;
    }

    int getEventCount() {
        return eventCount;
    }

    /** Returns the number of results of the step that every version has, which gives one for each event. */
    int getTotalCount() {
        return totalCount;
    }

    /** Notes that the steps of {@code features} get every record from {@code startMs} on. */
    void beginSteps(JobFeatures features, long startMs) {
        features.listSteps()
                .forEach((name, model) -> lifetimes.putIfAbsent(name, new Lifetime(model, startMs, results.size())));
    }

    /** Checks the results so far, and ends the steps that {@code next} lacks. Returns the number of checked results. */
    long retainSteps(JobFeatures next) {
        long count = checkResults(Long.MIN_VALUE);
        lifetimes
                .entrySet()
                .removeIf(step -> !step.getValue().model.equals(next.listSteps().get(step.getKey())));
        return count;
    }

    /** Each key's results must be the first of its model, in order, and include all before {@code endMs}. Returns their number. */
    long checkResults(long endMs) {
        return lifetimes.entrySet().stream()
                .mapToLong(step -> checkStep(step.getKey(), step.getValue(), endMs))
                .sum();
    }

    private long checkStep(String name, Lifetime lifetime, long endMs) {
        long startMs = lifetime.startMs + lifetime.model.getLookbackMs();
        Map<String, List<Result>> actualByKey = new HashMap<>();
        results.subList(lifetime.firstIndex, results.size()).stream()
                .filter(result -> result.step.equals(name) && result.timeMs >= startMs)
                .forEach(result -> actualByKey
                        .computeIfAbsent(result.key, key -> new ArrayList<>())
                        .add(result));
        Map<String, List<Long>> timestampsByKey = new TreeMap<>();
        timestampsByAccount.forEach((account, timestamps) -> timestampsByKey
                .computeIfAbsent(lifetime.model.getKey(account), key -> new ArrayList<>())
                .addAll(timestamps));
        if (!timestampsByKey.keySet().containsAll(actualByKey.keySet())) {
            throw new AssertionError(name + " has results for a key without input, among " + actualByKey.keySet());
        }
        timestampsByKey.forEach((key, timestamps) -> compareResults(
                name + " " + key,
                lifetime.model.computeResults(timestamps).tailMap(startMs),
                actualByKey.getOrDefault(key, List.of()),
                endMs));
        return actualByKey.values().stream().mapToLong(List::size).sum();
    }

    private static void compareResults(String subject, SortedMap<Long, String> model, List<Result> actual, long endMs) {
        List<Map.Entry<Long, String>> expected = List.copyOf(model.entrySet());
        for (int index = 0;
                index < actual.size()
                        || (index < expected.size() && expected.get(index).getKey() < endMs);
                index++) {
            var expectedResult = index < expected.size() ? expected.get(index) : null;
            var actualResult =
                    index < actual.size() ? Map.entry(actual.get(index).timeMs, actual.get(index).value) : null;
            if (!Objects.equals(expectedResult, actualResult)) {
                throw new AssertionError(
                        "result " + index + " of " + subject + " is " + actualResult + " instead of " + expectedResult);
            }
        }
    }
}
