package dev.attest.bench.system;

import java.nio.file.Path;

/**
 * What one worker process is asked to do, in terms that every system understands.
 *
 * @param stateDirectory its last element also names the worker
 */
public record WorkerSpec(Job job, Path stateDirectory, int threadCount, int standbyCount, Traffic traffic) {
    /** How the input arrives, which selects each peer's best tuning. */
    public enum Traffic {
        BACKLOG,
        STEADY
    }

    public String getName() {
        return String.valueOf(stateDirectory.getFileName());
    }
}
