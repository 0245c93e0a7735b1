package dev.attest.task;

import dev.attest.store.CopyRole;

/** Chooses a copy's role. A new owner is recovering until it has processed the input that waited for it. */
final class RoleTracker {
    /** Covers the commit of that input, and the interval until the next batch of moves. */
    private static final long MIN_RUNNING_MS = 1_000;

    /** Bounds the delay of merges by a long acquisition, and then by a long backlog. */
    private static final long MAX_RECOVERY_MS = 10_000;

    private CopyRole role = CopyRole.UNPLACED;
    private boolean wasRunning;
    private long sinceMs;

    boolean isOwner() {
        return role.isOwner();
    }

    CopyRole updateRole(boolean isOwner, boolean isPlaced, Phase phase, long nowMs) {
        ActiveTask task = phase instanceof Phase.Running running ? running.task() : null;
        if (!isOwner) {
            role = isPlaced ? CopyRole.STANDBY : CopyRole.UNPLACED;
        } else if (!role.isOwner() || (task != null && !wasRunning)) {
            role = CopyRole.RECOVERING;
            sinceMs = nowMs;
        } else if (role == CopyRole.RECOVERING) {
            boolean isCaughtUp = task != null && nowMs - sinceMs >= MIN_RUNNING_MS && task.hasCaughtUp();
            role = isCaughtUp || nowMs - sinceMs >= MAX_RECOVERY_MS ? CopyRole.OWNER : role;
        }
        wasRunning = task != null;
        return role;
    }
}
