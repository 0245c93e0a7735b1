package dev.attest.recovery;

import dev.attest.control.Agreement;
import dev.attest.execution.TaskTime;
import dev.attest.store.InputProgress;
import dev.attest.store.StoreDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the causes for which a replay can decide a record otherwise than its lost commit did. */
final class ReplayHazards {
    private ReplayHazards() {}

    /** Describes such a cause for a replay of {@code inputs} from {@code progress}, or returns null. {@code results} ends with one result per input. */
    static @Nullable String findHazard(
            DamagedLog log,
            int partition,
            InputProgress progress,
            List<RecordSummary> inputs,
            SummaryReader.Tail results) {
        TaskImports imports = TaskImports.findImports(log, partition, progress);
        long importedOffset = imports == null ? -1 : imports.findImportedInput(inputs);
        if (importedOffset >= 0) {
            return "the ID at offset " + importedOffset + " was also imported, and their order is lost";
        }
        if (imports != null && imports.hasUnreadIds()) {
            return "imported IDs can advance stream time, and their order with the replayed records is lost";
        }
        for (int index = 0; index < inputs.size(); index++) {
            RecordSummary result = results.findRecord(index);
            if (result != null && result.isMisrouted()) {
                return "the record at offset " + result.inputOffset()
                        + " was rejected as misrouted, which only workers with the same --partitioner repeat";
            }
        }
        Agreement agreement = log.getControl().getAgreement();
        for (StoreDefinition store : ControlRestoration.listCommittedStores(log.getSource(), partition)) {
            if (agreement != null
                    && agreement.listStoredStores().stream()
                            .anyMatch(agreed -> agreed.name().equals(store.name())
                                    && agreed.windowSeconds() != store.windowSeconds())) {
                return "the window of store " + store.name() + " has changed since the last commit";
            }
        }
        long nowMs = log.getEnvironment().getClock().getEpochMs();
        long windowSeconds = agreement == null
                ? 0
                : agreement.listStoredStores().stream()
                        .mapToLong(StoreDefinition::windowSeconds)
                        .filter(seconds -> seconds > 0)
                        .min()
                        .orElse(0);
        String jump = findTimeJump(progress.streamTimeMs(), nowMs, inputs);
        return jump != null ? jump : findUnknownExpiry(progress.streamTimeMs(), nowMs, windowSeconds, inputs);
    }

    /**
     * The window of an ID with an invalid timestamp starts at the brokers' clock, whose former reading is lost, but never
     * before stream time. So the ID is a certain duplicate only until stream time has advanced by {@code windowSeconds}.
     */
    static @Nullable String findUnknownExpiry(
            long startTimeMs, long nowMs, long windowSeconds, List<RecordSummary> inputs) {
        long streamTimeMs = startTimeMs;
        Map<Map.Entry<Integer, String>, Long> minExpirySeconds = new HashMap<>();
        for (RecordSummary input : inputs) {
            boolean isValid = input.timestampMs() >= 0 && input.timestampMs() <= nowMs + TaskTime.MAX_LEAD_MS;
            if (isValid) {
                streamTimeMs = Math.max(streamTimeMs, input.timestampMs());
            }
            String id = input.id();
            if (id == null) {
                continue;
            }
            Map.Entry<Integer, String> key = Map.entry(input.keyHash(), id);
            if (streamTimeMs / 1000 >= minExpirySeconds.getOrDefault(key, Long.MAX_VALUE)) {
                return "the ID at offset " + input.inputOffset()
                        + " occurred before with an invalid timestamp, so the start of its window is lost";
            }
            if (!isValid) {
                minExpirySeconds.putIfAbsent(key, streamTimeMs / 1000 + windowSeconds);
            }
        }
        return null;
    }

    /** The former clock reading is lost, but it was not far ahead of a later record's timestamp unless that was late. */
    private static @Nullable String findTimeJump(long startTimeMs, long nowMs, List<RecordSummary> inputs) {
        long streamTimeMs = startTimeMs;
        RecordSummary jump = null;
        for (RecordSummary input : inputs) {
            long timestampMs = input.timestampMs();
            if (timestampMs <= 0 || timestampMs > nowMs + TaskTime.MAX_LEAD_MS) {
                continue;
            }
            if (jump != null && timestampMs < jump.timestampMs() - TaskTime.MAX_LEAD_MS) {
                return "the timestamp at offset " + jump.inputOffset()
                        + " advances stream time now, but can have been over an hour ahead of the brokers' clock then";
            }
            if (timestampMs > streamTimeMs + TaskTime.MAX_LEAD_MS) {
                jump = input;
            }
            streamTimeMs = Math.max(streamTimeMs, timestampMs);
        }
        return null;
    }
}
