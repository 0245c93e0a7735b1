package dev.attest.commit;

import dev.attest.log.TransactionWriter;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which of a session's tasks are <b>separated</b>: their partitions replicate much later than those of the others, so they
 * commit in transactions of their own ({@code journal/slow-broker.md}). Safety depends on none of these decisions.
 */
final class SlowTasks {
    private static final Logger LOGGER = LoggerFactory.getLogger(SlowTasks.class);

    /** Healthy batches take about 1.6 replications. */
    private static final int THRESHOLD_IN_REPLICATIONS = 3;

    private static final long THRESHOLD_MARGIN_MS = 20;

    /** Below this, the longer period of the single spare producer costs the slow tasks more than the others gain. */
    private static final long MIN_THRESHOLD_MS = 100;

    private static final double SMOOTHING_FACTOR = 0.125;

    /** While fewer transactions are late, none is sampled, so a healthy session sends no further request. */
    private static final double MIN_LATE_SHARE = 0.2;

    /** A sample that tells no task from another is not repeated for this time. */
    private static final long SAMPLE_BACKOFF_MS = 1_000;

    /** Two late samples in a row separate a task, and about twelve timely commits bring it back. */
    private static final double SCORE_SMOOTHING_FACTOR = 0.2;

    private static final double SEPARATION_SCORE = 0.3;
    private static final double MAX_TIMELY_SCORE = 0.15;
    private static final double MIN_SCORE = 0.03;

    /** Without a timely task for this long, the separation helps nobody. */
    private static final long IDLE_TIMEOUT_MS = 5_000;

    /** The spare producer's own coordinator can be what keeps a task late. */
    static final long MAX_SEPARATION_MS = 120_000;

    private static final class Score {
        /** The smoothed fraction of the task's commits that were late. */
        double lateShare;

        long lastCommitMs;
        long separationEndMs = Long.MIN_VALUE;

        boolean isSeparated() {
            return separationEndMs != Long.MIN_VALUE;
        }
    }

    /** Has only the tasks that were late recently. */
    private final Map<Participant, Score> scores = new HashMap<>();

    /** The time of one replication on the session's fastest brokers. */
    private double replicationMs = Double.NaN;

    private double lateShare;
    private int separatedCount;
    private long lastTimelyMs;
    private long nextRegularSampleMs = Long.MIN_VALUE;
    private long nextSpareSampleMs = Long.MIN_VALUE;

    boolean hasSeparatedTask() {
        return separatedCount > 0;
    }

    boolean isSeparated(Participant task) {
        Score score = separatedCount == 0 ? null : scores.get(task);
        return score != null && score.isSeparated();
    }

    /** Returns the argument of {@link TransactionWriter#setLateThresholdMs} for a transaction of {@code taskCount} tasks. */
    long selectThresholdMs(int taskCount, boolean isSpare, long nowMs) {
        boolean isDue = isSpare
                ? hasSeparatedTask() && nowMs >= nextSpareSampleMs
                : (lateShare >= MIN_LATE_SHARE || !scores.isEmpty()) && nowMs >= nextRegularSampleMs;
        return isDue && taskCount > 1 ? computeThresholdMs() : Long.MAX_VALUE;
    }

    private long computeThresholdMs() {
        return Double.isNaN(replicationMs)
                ? Long.MAX_VALUE
                : Math.max(
                        MIN_THRESHOLD_MS, Math.round(THRESHOLD_IN_REPLICATIONS * replicationMs) + THRESHOLD_MARGIN_MS);
    }

    /** Notes that {@code writer} has committed {@code tasks}, of which a sample has found {@code lateTasks} to be late. */
    void recordCommit(
            Collection<Participant> tasks,
            Set<Participant> lateTasks,
            TransactionWriter writer,
            boolean isSpare,
            long nowMs) {
        TransactionWriter.Replication replication = writer.getLastReplication();
        boolean isLate = replication.lastResponseMs() > computeThresholdMs();
        boolean isConclusive = !lateTasks.isEmpty() && lateTasks.size() < tasks.size();
        long nextSampleMs = lateTasks.size() == tasks.size() ? nowMs + SAMPLE_BACKOFF_MS : Long.MIN_VALUE;
        if (isSpare) {
            nextSpareSampleMs = Math.max(nextSpareSampleMs, nextSampleMs);
        } else {
            nextRegularSampleMs = Math.max(nextRegularSampleMs, nextSampleMs);
            lateShare += SMOOTHING_FACTOR * ((isLate ? 1 : 0) - lateShare);
            double sampleMs = Math.min(writer.getLastTimings().endTransactionMs(), replication.firstResponseMs());
            // One pause must not hide the slowness that follows it.
            replicationMs = Double.isNaN(replicationMs)
                    ? sampleMs
                    : replicationMs
                            + SMOOTHING_FACTOR * (Math.min(sampleMs, (double) computeThresholdMs()) - replicationMs);
        }
        if (isConclusive || !scores.isEmpty()) {
            for (Participant task : tasks) {
                if (isConclusive || !isLate) {
                    updateScore(task, isConclusive && lateTasks.contains(task), nowMs);
                } else if (isSeparated(task)) {
                    updateScore(task, /* isLate= */ true, nowMs);
                }
            }
            updateSeparation(tasks, nowMs);
        }
    }

    private void updateScore(Participant task, boolean isLate, long nowMs) {
        Score score = isLate ? scores.computeIfAbsent(task, unused -> new Score()) : scores.get(task);
        if (score != null) {
            score.lateShare += SCORE_SMOOTHING_FACTOR * ((isLate ? 1 : 0) - score.lateShare);
            score.lastCommitMs = nowMs;
        }
    }

    private void updateSeparation(Collection<Participant> tasks, long nowMs) {
        boolean hasTimelyTask = tasks.stream()
                .map(scores::get)
                .anyMatch(score -> score == null || (!score.isSeparated() && score.lateShare <= MAX_TIMELY_SCORE));
        lastTimelyMs = hasTimelyTask ? nowMs : lastTimelyMs;
        // A task that has left the thread commits no more.
        scores.values()
                .removeIf(score -> score.lateShare < MIN_SCORE || nowMs - score.lastCommitMs > 4 * IDLE_TIMEOUT_MS);
        int previousCount = separatedCount;
        separatedCount = 0;
        for (Score score : scores.values()) {
            if (!score.isSeparated()) {
                if (hasTimelyTask && score.lateShare > SEPARATION_SCORE) {
                    score.separationEndMs = nowMs + MAX_SEPARATION_MS;
                }
            } else if (nowMs >= score.separationEndMs || nowMs - lastTimelyMs > IDLE_TIMEOUT_MS) {
                score.separationEndMs = Long.MIN_VALUE;
                score.lateShare = Math.min(score.lateShare, SEPARATION_SCORE);
            }
            separatedCount += score.isSeparated() ? 1 : 0;
        }
        if (previousCount == 0 && separatedCount > 0) {
            LOGGER.info(
                    "{} tasks commit separately, because their partitions take over {} ms to replicate",
                    separatedCount,
                    computeThresholdMs());
        } else if (previousCount > 0 && separatedCount == 0) {
            LOGGER.info("All tasks of the session commit together again");
        }
    }

    /** Forgets the tasks of a session that has ended. */
    void clearTasks() {
        scores.clear();
        separatedCount = 0;
    }
}
