package dev.attest.task;

import dev.attest.runtime.Clock;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The signatures of the failures that one task has dead-lettered in the last minute. Their records get one retry. */
final class FailureSignatures {
    static final String ATTRIBUTE_NAME = "failure-signatures";
    private static final String VERSION_PREFIX = "1;";
    private static final long TIME_TO_LIVE_MS = 60_000;
    private static final int MAX_COMMITTED_COUNT = 16;

    /** Each change of an attribute adds the whole schema to a commit. */
    private static final long COMMITTED_RESOLUTION_MS = 5_000;

    private record Occurrence(long monotonicMs, long epochMs) {}

    private final Clock clock;
    private final Map<String, Occurrence> lastOccurrences = new TreeMap<>();

    FailureSignatures(Clock clock) {
        this.clock = clock;
    }

    boolean containsSignature(String signature) {
        removeExpired();
        return lastOccurrences.containsKey(signature);
    }

    void addSignature(String signature) {
        lastOccurrences.put(signature, new Occurrence(clock.getMonotonicMs(), clock.getEpochMs()));
    }

    /** Adds the signatures of an earlier execution with their ages. Clocks that disagree only cause retries. */
    void loadAttribute(@Nullable String value) {
        if (value == null || !value.startsWith(VERSION_PREFIX)) {
            return;
        }
        for (String entry : value.substring(VERSION_PREFIX.length()).split(",", -1)) {
            String[] fields = entry.split(":", -1);
            long epochMs = Long.parseLong(fields[1]);
            long ageMs = clock.getEpochMs() - epochMs;
            if (ageMs >= 0) {
                lastOccurrences.putIfAbsent(fields[0], new Occurrence(clock.getMonotonicMs() - ageMs, epochMs));
            }
        }
    }

    /** Returns null if there is no signature. */
    @Nullable
    String formatAttribute() {
        removeExpired();
        return lastOccurrences.isEmpty()
                ? null
                : lastOccurrences.entrySet().stream()
                        .limit(MAX_COMMITTED_COUNT)
                        .map(entry -> entry.getKey() + ":"
                                + entry.getValue().epochMs() / COMMITTED_RESOLUTION_MS * COMMITTED_RESOLUTION_MS)
                        .collect(Collectors.joining(",", VERSION_PREFIX, ""));
    }

    private void removeExpired() {
        lastOccurrences.values().removeIf(last -> clock.getMonotonicMs() - last.monotonicMs() > TIME_TO_LIVE_MS);
    }
}
