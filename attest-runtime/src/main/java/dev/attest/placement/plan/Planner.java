package dev.attest.placement.plan;

/** Computes the next placements. Equal inputs give equal outputs. */
public final class Planner {
    private Planner() {}

    public static Plan computePlan(ClusterState state) {
        Draft draft = new Draft(state);
        OwnerSelector.selectOwners(draft);
        StandbySelector standbys = new StandbySelector(draft);
        standbys.removeSurplusStandbys();
        standbys.reuseRetainedCopies();
        if (state.scope() != ClusterState.Scope.REPAIR) {
            LoadBalancer.startMoves(draft);
        }
        if (state.scope() == ClusterState.Scope.GROUP_BY_LEADER && !draft.isWorkerAway()) {
            LeaderGrouper.startSwaps(draft);
        }
        standbys.addMissingStandbys();
        // Standbys follow the owners and the leaders, so they wait until those stay put.
        if (state.scope() == ClusterState.Scope.GROUP_BY_LEADER && !draft.isWorkerAway()) {
            standbys.relocateStandbys();
        }
        return draft.toPlan();
    }
}
