package dev.attest.control;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The settings of the {@link FirstStartAdmission}.
 *
 * @param sharingApplicationIds the applications that may have the same input and output, or {@link #ANY_APPLICATION}
 * @param resultFormat null if the results do not name their input records
 */
public record FirstStartOptions(
        Set<String> sharingApplicationIds, @Nullable ResultFormat resultFormat) {
    public static final String ANY_APPLICATION = "*";
    public static final FirstStartOptions DEFAULT = new FirstStartOptions(Set.of(), null);

    /** Returns null if another application may write results of the same input. Before a held input starts, it always may. */
    public @Nullable ResultFormat findExclusiveFormat(boolean hasHeldInput) {
        return sharingApplicationIds.isEmpty() || hasHeldInput ? resultFormat : null;
    }
}
