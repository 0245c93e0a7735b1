package dev.attest.bench.recovery;

import java.util.Locale;

/** The workers and state on which a fault is injected. Faults with the same layout share their filled state. */
enum Layout {
    /** Three workers with one standby for each task. */
    STANDBY(3, 1, 1),
    /** One worker. */
    SINGLE(1, 0, 1),
    /** One worker with four times the state. */
    SINGLE_4X(1, 0, 4),
    /** One worker, whose changelog is written in commits as small as those of a lightly loaded task. */
    SMALL_COMMITS(1, 0, 1);

    final int workerCount;
    final int standbyCount;
    final int stateMultiplier;

    Layout(int workerCount, int standbyCount, int stateMultiplier) {
        this.workerCount = workerCount;
        this.standbyCount = standbyCount;
        this.stateMultiplier = stateMultiplier;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
