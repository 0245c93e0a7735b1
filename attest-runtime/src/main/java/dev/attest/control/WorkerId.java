package dev.attest.control;

import java.util.UUID;

/**
 * One worker process.
 *
 * @param directoryId its state directory, which a restarted worker keeps
 * @param processId random for each start
 */
public record WorkerId(UUID directoryId, UUID processId) {
    public boolean hasSameDirectory(WorkerId other) {
        return directoryId.equals(other.directoryId);
    }

    // The generated methods call method handles, which are slow to link and to interpret on the failover path.
    @Override
    public boolean equals(Object other) {
        return other instanceof WorkerId id && processId.equals(id.processId) && directoryId.equals(id.directoryId);
    }

    @Override
    public int hashCode() {
        return 31 * directoryId.hashCode() + processId.hashCode();
    }

    @Override
    public String toString() {
        return directoryId.toString().substring(0, 8) + "/"
                + processId.toString().substring(0, 8);
    }
}
