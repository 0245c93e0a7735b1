package dev.attest.recovery;

import dev.attest.control.Agreement;
import dev.attest.execution.TaskTime;
import dev.attest.store.InputProgress;
import dev.attest.store.StoreDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the causes for which a replay can decide a record otherwise than its lost commit did. */
final class ReplayHazards {
    private ReplayHazards() {}

    /** Describes such a cause for a replay of {@code inputs} from {@code progress}, or returns null. */
    static @Nullable String findHazard(
            DamagedLog log, int partition, InputProgress progress, List<RecordSummary> inputs) {
        TaskImports imports = TaskImports.findImports(log, partition, progress);
        long importedOffset = imports == null ? -1 : imports.findImportedInput(inputs);
        if (importedOffset >= 0) {
            return "the ID at offset " + importedOffset + " was also imported, and their order is lost";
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
        return findTimeJump(
                progress.streamTimeMs(), log.getEnvironment().getClock().getEpochMs(), inputs);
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
