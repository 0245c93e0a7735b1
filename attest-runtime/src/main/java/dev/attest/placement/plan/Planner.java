package dev.attest.placement.plan;

/** Computes the next placements. Equal inputs give equal outputs. */
public final class Planner {
    private Planner() {}

    public static Plan computePlan(ClusterState state) {
        Draft draft = new Draft(state);
        OwnerSelector.selectOwners(draft);
        StandbySelector.removeSurplusStandbys(draft);
        if (state.scope() != ClusterState.Scope.REPAIR) {
            LoadBalancer.startMoves(draft);
        }
        StandbySelector.addMissingStandbys(draft);
        // The later goals wait for the earlier ones, because a pending move changes their input.
        if (state.scope() == ClusterState.Scope.GROUP_BY_LEADER && draft.isStable()) {
            LeaderGrouper.startSwaps(draft);
        }
        if (state.scope() != ClusterState.Scope.REPAIR && draft.isStable()) {
            StandbySelector.relocateStandbys(draft);
        }
        return draft.toPlan();
    }
}
