package dev.attest.placement.plan;

import java.util.List;

/**
 * The planner's input.
 *
 * @param members includes every worker that {@code tasks} name
 * @param tasks by partition
 * @param isStarting whether more workers are about to join, so that tasks without a recent copy should wait
 * @param sequence counts the plans; it varies where a stage with limited work starts, so that no task is always skipped
 */
public record ClusterState(
        List<Member> members, List<TaskState> tasks, int standbyCount, boolean isStarting, Scope scope, int sequence) {
    /** The optional moves that a plan may start. Each scope includes the ones before it. */
    public enum Scope {
        /** None: only failures, departures and missing standbys are handled. */
        REPAIR,
        BALANCE_LOAD,
        GROUP_BY_LEADER
    }
}
