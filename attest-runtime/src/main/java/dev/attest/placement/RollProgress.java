package dev.attest.placement;

import dev.attest.control.ControlRecord.Placement;
import dev.attest.control.ControlView;
import dev.attest.control.Logged;
import dev.attest.membership.Member;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;

/**
 * The exits and restarts that can shorten the wait of one stopping worker: see {@link StopOrder}. Each directory that a
 * placement names when the stop begins counts with its first exit and its first start, so a crash loop cannot prolong the
 * stop indefinitely.
 */
final class RollProgress {
    private final long stopStartMs;
    private final Set<UUID> directoriesBeforeExit = new HashSet<>();
    private final Set<UUID> directoriesBeforeStart;
    private long progressMs;

    RollProgress(ControlView control, int taskCount, long stopStartMs) {
        this.stopStartMs = stopStartMs;
        progressMs = stopStartMs;
        for (int partition = 0; partition < taskCount; partition++) {
            Logged<Placement> placement = control.getTask(partition).placement();
            if (placement != null) {
                TaskView.listWorkers(
                                placement.value().owner(), placement.value().standbys())
                        .forEach(worker -> directoriesBeforeExit.add(worker.directoryId()));
            }
        }
        directoriesBeforeStart = new HashSet<>(directoriesBeforeExit);
    }

    long getStopStartMs() {
        return stopStartMs;
    }

    /** Returns the time of the last exit or start that counts, or {@code stopStartMs}. {@code members} is oldest first. */
    long pollProgressMs(Collection<Member> members) {
        for (Member member : members) {
            if (member.hasHeartbeat()) {
                countOnce(directoriesBeforeExit, member, member.getExitMs());
                countOnce(directoriesBeforeStart, member, member.getStartMs());
            }
        }
        return progressMs;
    }

    private void countOnce(Set<UUID> directories, Member member, long eventMs) {
        if (eventMs > stopStartMs && directories.remove(member.getId().directoryId())) {
            progressMs = Math.max(progressMs, eventMs);
        }
    }
}
