package dev.attest.placement;

/**
 * The thresholds of {@link TargetPlanner}. Load is per thread.
 *
 * @param minGain the fraction by which a move leaves the receiver's load below the donor's previous one
 * @param transferCost the further gain that some move must have before large copies are built for balance
 * @param smallCopyBytes the size up to which a new copy counts as free
 * @param minGroupedShare the share of a worker's tasks on its main brokers below which large copies are built to regroup
 * @param minSpread a failed worker's tasks go to about this many workers at least
 * @param standbyTolerance the fraction by which a worker's standbys may exceed its share
 * @param maxVisitCount the candidates that one stage may examine in one plan
 * @param maxStageMs the time that it may take
 */
record PlannerSettings(
        double minGain,
        double transferCost,
        long smallCopyBytes,
        double minGroupedShare,
        int minSpread,
        double standbyTolerance,
        int maxVisitCount,
        long maxStageMs) {
    static final PlannerSettings DEFAULT = new PlannerSettings(0.1, 0.05, 8L << 20, 0.75, 4, 0.15, 100_000, 50);
}
