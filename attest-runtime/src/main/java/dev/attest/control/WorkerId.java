package dev.attest.control;

import java.util.UUID;

/**
 * One worker process.
 *
 * @param directoryId its state directory, which a restarted worker keeps
 * @param processId random for each start
 */
public record WorkerId(UUID directoryId, UUID processId) {
    @Override
    public String toString() {
        return directoryId.toString().substring(0, 8) + "/"
                + processId.toString().substring(0, 8);
    }
}
