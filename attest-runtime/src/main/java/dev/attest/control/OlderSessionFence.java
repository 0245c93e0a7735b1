package dev.attest.control;

import dev.attest.log.Log;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import dev.attest.store.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences older workers that are only paused when a starting worker raises the feature level without them. It covers every
 * session of the application, because an owner of 0.1.0 or 0.2.0 runs no {@link dev.attest.log.GapCheck}, and nothing names
 * its session once its claim is lost ({@code models/claims.pml}).
 */
final class OlderSessionFence {
    private static final Logger LOGGER = LoggerFactory.getLogger(OlderSessionFence.class);
    private static final long WARNING_INTERVAL_MS = 20_000;
    private static final int MAX_CONCURRENT_FENCE_COUNT = 64;

    /** One worker's fences suffice, so a worker waits this long for each one that precedes it in the roster. */
    private static final long DELAY_PER_WORKER_MS = 30_000;

    private static final int MAX_PRECEDING_WORKER_COUNT = 10;

    private final Log log;
    private final WorkerId worker;
    private final ControlView control;
    private final Scheduling scheduling;
    private final List<Request<Void>> fences = new ArrayList<>();
    private @Nullable Request<List<UUID>> sessionIds;
    private @Nullable List<Request<Void>> claimFences;
    private long startMs = Long.MAX_VALUE;
    private long nextWarningMs = Long.MIN_VALUE;
    private int startedCount;

    OlderSessionFence(Log log, WorkerId worker, ControlView control, Scheduling scheduling) {
        this.log = log;
        this.worker = worker;
        this.control = control;
        this.scheduling = scheduling;
    }

    /** Returns whether the older workers are replaced, and all sessions are fenced. Requires that the roster has this worker. */
    boolean pollAllSessions(boolean hasEmptyDisk) {
        if (!pollReplacement(hasEmptyDisk)) {
            return false;
        }
        startMs = Math.min(startMs, scheduling.getNowMs());
        if (sessionIds == null && scheduling.hasReached(startMs + countPrecedingWorkers() * DELAY_PER_WORKER_MS)) {
            sessionIds = new Request<>("list the application's sessions", scheduling, log::listSessionIds);
        }
        if (sessionIds == null || !sessionIds.poll()) {
            return false;
        }
        fences.removeIf(Request::poll);
        while (fences.size() < MAX_CONCURRENT_FENCE_COUNT
                && startedCount < sessionIds.getResult().size()) {
            fences.add(startFence(sessionIds.getResult().get(startedCount++)));
        }
        return fences.isEmpty();
    }

    /**
     * Waits for the stopped workers of the older release, so that a canary keeps the rollback. A worker's registration removes
     * its predecessor's, and only one with an empty disk can stand for another directory's.
     */
    private boolean pollReplacement(boolean hasEmptyDisk) {
        int level = control.getFeatureLevel().getNumber();
        long olderCount =
                countDirectories(maxLevel -> maxLevel >= FeatureLevel.MINIMUM.getNumber() && maxLevel <= level);
        boolean areReplaced = olderCount <= (hasEmptyDisk ? countDirectories(maxLevel -> maxLevel > level) : 0);
        if (!areReplaced && scheduling.hasReached(nextWarningMs)) {
            nextWarningMs = scheduling.getNowMs() + WARNING_INTERVAL_MS;
            LOGGER.warn(
                    "No task runs: this worker's job or options need a feature level above {}, which ends the rollback, but {} stopped"
                            + " worker(s) are older. Upgrade them, or run 'attest upgrade remove --absent' if they will not return",
                    level,
                    olderCount);
        }
        return areReplaced;
    }

    private long countDirectories(IntPredicate hasMaxLevel) {
        return control.getRoster().listMembers().stream()
                .filter(member -> hasMaxLevel.test(member.maxLevel()))
                .map(member -> member.worker().directoryId())
                .distinct()
                .count();
    }

    /**
     * Returns whether the sessions are fenced that an older worker has started between {@link #pollAllSessions} and the rise of
     * the level to {@code level}. Under a later claim it runs no task. Returns true unless that method was called.
     */
    boolean pollLateSessions(FeatureLevel level, int taskCount) {
        if (startMs == Long.MAX_VALUE) {
            return true;
        }
        if (claimFences == null) {
            claimFences = IntStream.range(0, taskCount)
                    .boxed()
                    .flatMap(partition -> control.getTask(partition).claims().stream())
                    .map(Logged::value)
                    .filter(claim -> !control.getRoster().supportsLevel(claim.worker(), level))
                    .map(ControlRecord.Claim::sessionId)
                    .distinct()
                    .map(this::startFence)
                    .toList();
        }
        return claimFences.stream().allMatch(Request::poll);
    }

    private Request<Void> startFence(UUID sessionId) {
        return new Request<>("fence session " + sessionId, scheduling, () -> log.fence(sessionId));
    }

    /** Only releases that support level 4 have this class. */
    private long countPrecedingWorkers() {
        return control.getRoster().listMembers().stream()
                .takeWhile(member -> !member.worker().hasSameDirectory(worker))
                .filter(member -> member.maxLevel() >= FeatureLevel.LEVEL_4.getNumber())
                .limit(MAX_PRECEDING_WORKER_COUNT)
                .count();
    }
}
