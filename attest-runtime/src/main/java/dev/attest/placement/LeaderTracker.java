package dev.attest.placement;

import dev.attest.log.LogDescription;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Follows the changelog's partition leaders, often enough to notice a broker failure before the progress timeout. */
final class LeaderTracker {
    private static final long REFRESH_INTERVAL_MS = 2_000;

    private final PlacementContext context;
    private @Nullable CompletableFuture<LogDescription> request;
    private long requestMs = Long.MIN_VALUE / 2;
    private long lastChangeMs = Long.MIN_VALUE / 2;
    private List<Integer> leaders = List.of();

    LeaderTracker(PlacementContext context) {
        this.context = context;
    }

    void refresh(long nowMs) {
        if (leaders.isEmpty()) {
            accept(context.description().get(), nowMs);
        }
        if (request != null && request.isDone()) {
            if (!request.isCompletedExceptionally()) {
                accept(request.join(), nowMs);
            }
            request = null;
        }
        if (request == null && nowMs - requestMs >= REFRESH_INTERVAL_MS) {
            request = context.log().describeTopics(List.of(context.topics().getChangelog()));
            requestMs = nowMs;
        }
    }

    private void accept(LogDescription description, long nowMs) {
        LogDescription.Topic changelog =
                description.topics().get(context.topics().getChangelog());
        if (changelog == null) {
            return;
        }
        for (int partition = 0; partition < changelog.getPartitionCount(); partition++) {
            // The first leaders of a new topic are no change.
            if (getLeader(partition) >= 0
                    && getLeader(partition) != changelog.leaders().get(partition)) {
                lastChangeMs = nowMs;
            }
        }
        leaders = changelog.leaders();
    }

    /** Returns the broker ID, or -1. */
    int getLeader(int partition) {
        return partition < leaders.size() ? leaders.get(partition) : -1;
    }

    boolean hasLeaderlessPartition() {
        return leaders.contains(-1);
    }

    long getLastChangeMs() {
        return lastChangeMs;
    }
}
