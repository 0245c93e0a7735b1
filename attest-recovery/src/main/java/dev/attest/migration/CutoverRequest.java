package dev.attest.migration;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the operator states for a {@link Cutover}.
 *
 * @param positionsFile null to start at offset 0
 * @param expectedImports the files that must be imported beside those of a backup, or null if they are not stated
 * @param isOldSystemStopped whether every process of the old system has ended for good
 * @param isOldInputDrained whether an exported input that this cluster lacks had no payment after the backup
 * @param waivedRisks the risks that are not checked
 * @param acceptedHashes the hashes of the printed plans whose losses are accepted
 */
public record CutoverRequest(
        String applicationId,
        String inputTopic,
        @Nullable Path positionsFile,
        @Nullable List<Path> expectedImports,
        boolean isOldSystemStopped,
        boolean isOldInputDrained,
        Set<Risk> waivedRisks,
        Set<String> acceptedHashes) {
    public static final String IMPORTS = "--imports";
    public static final String NO_IMPORTS = "--no-imports";
    public static final String OLD_INPUT_DRAINED = "--old-input-drained";
}
