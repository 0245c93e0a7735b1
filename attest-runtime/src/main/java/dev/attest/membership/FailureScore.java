package dev.attest.membership;

/**
 * The recent failures of a worker or of a copy, with exponential decay. Each failure starts a quarantine whose length
 * doubles with every point, so whatever fails repeatedly is tried ever less often.
 */
final class FailureScore {
    /** The points that give a quarantine of {@code baseQuarantineMs}. A score that rounds to less gives none. */
    private static final int BASE_POINTS = 2;

    /** What can fail, with its points and the highest score that it leads to. */
    enum Failure {
        /** A heartbeat after the verdict "dead". */
        PAUSE(1, 8),
        /** A worker's own finding that a watcher has suspected it, or has reported it dead, without need. */
        SUSPICION(1, 14),
        WRONG_VERDICT(6, 14),
        STALL(2, 8),
        /** The end of a period in which a slow CPU or disk has cost a worker its tasks. */
        DEGRADATION(1, 8),
        /** No new copy advances, as on a full disk, or a copy is foreign or keeps failing. A retry stalls no task. */
        STORAGE(4, 5);

        private final int points;
        private final int maxPoints;

        Failure(int points, int maxPoints) {
            this.points = points;
            this.maxPoints = maxPoints;
        }
    }

    private final long halfLifeMs;
    private final long baseQuarantineMs;
    private double points;
    private long updatedMs;
    private long quarantineMs;

    FailureScore(long halfLifeMs, long baseQuarantineMs) {
        this.halfLifeMs = halfLifeMs;
        this.baseQuarantineMs = baseQuarantineMs;
    }

    double getPoints(long nowMs) {
        return points == 0 ? 0 : points * StrictMath.pow(0.5, (double) (nowMs - updatedMs) / halfLifeMs);
    }

    /** Counts {@code failure}. Only the score above {@code commonPoints}, which most workers have, causes a quarantine. */
    void addFailure(Failure failure, double commonPoints, long nowMs) {
        long remainingMs = isQuarantined(nowMs) ? updatedMs + quarantineMs - nowMs : 0;
        points = Math.min(getPoints(nowMs) + failure.points, commonPoints + failure.maxPoints);
        updatedMs = nowMs;
        long doublingCount = Math.round(points - commonPoints) - BASE_POINTS;
        quarantineMs = Math.max(remainingMs, doublingCount < 0 ? 0 : baseQuarantineMs << doublingCount);
    }

    /** Notes that the last failure still lasts, so that the decay and the quarantine start at {@code nowMs}. */
    void prolongFailure(long nowMs) {
        updatedMs = nowMs;
    }

    boolean isQuarantined(long nowMs) {
        return quarantineMs > 0 && nowMs - updatedMs < quarantineMs;
    }
}
