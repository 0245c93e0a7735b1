package dev.attest.bench.recovery;

import java.util.Locale;

/** The workers and state on which a fault is injected. Faults with the same layout share their filled state. */
enum Layout {
    /** {@code --workers} workers with one standby for each task. */
    STANDBY(1, 1),
    /** One worker. */
    SINGLE(0, 1),
    /** One worker with four times the state. */
    SINGLE_4X(0, 4),
    /** One worker, whose changelog is written in commits as small as those of a lightly loaded task. */
    SMALL_COMMITS(0, 1);

    final int standbyCount;
    final int stateMultiplier;

    Layout(int standbyCount, int stateMultiplier) {
        this.standbyCount = standbyCount;
        this.stateMultiplier = stateMultiplier;
    }

    int getWorkerCount(RecoveryOptions options) {
        return this == STANDBY ? options.workerCount : 1;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
