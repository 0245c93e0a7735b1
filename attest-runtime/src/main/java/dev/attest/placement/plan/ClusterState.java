package dev.attest.placement.plan;

import java.util.List;

/**
 * The planner's input.
 *
 * @param members includes every worker that {@code tasks} name
 * @param tasks by partition
 * @param sequence counts the plans; it varies where a stage with limited work starts, so that no task is always skipped
 */
public record ClusterState(
        List<Member> members, List<TaskState> tasks, int standbyCount, Start start, Scope scope, int sequence) {
    /** What tasks without a running owner wait for while the cluster starts. */
    public enum Start {
        /** Workers are joining in quick succession, so each task waits for its owner's disk. */
        AWAITING_OWNERS,
        /** More workers may join, so a task waits unless its owner's or a standby's disk is back. */
        AWAITING_DISKS,
        /** Every disk has just returned. Each task goes to its owner's, even if a standby opened sooner. */
        DISKS_RETURNED,
        COMPLETE
    }

    /** The optional moves that a plan may start. Each scope includes the ones before it. */
    public enum Scope {
        /** None: only failures, departures and missing standbys are handled. */
        REPAIR,
        /** Tasks go back to restarted workers, which needs neither weights nor a pause between joins. */
        RETURN_TASKS,
        /** Workers that have fewer copies than their share of the tasks take tasks. */
        FILL_NEW_WORKERS,
        /** Other workers take tasks too, but only those of which they have a copy. */
        SWAP_ROLES,
        BALANCE_LOAD,
        GROUP_BY_LEADER;

        public boolean includes(Scope other) {
            return compareTo(other) >= 0;
        }
    }
}
