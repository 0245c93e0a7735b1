package dev.attest.migration;

import dev.attest.config.ConfigurationException;
import dev.attest.plan.Loss;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.apache.commons.codec.digest.DigestUtils;

/** Lets the tasks replay what the old system commits, until they have caught up and it has stopped. */
final class GroupFollower {
    /** The tasks have caught up if they are where the old system was this many polls ago. Their published offsets lag. */
    private static final int MAX_LAG_POLLS = 6;

    /** The ledger property that records a group in which a member was seen, so that its stop is detectable. */
    private static final String MEMBER_SEEN_PREFIX = "member-seen/";

    private final OldSystem oldSystem;
    private final String groupId;
    private final ApplicationTasks tasks;
    private final TopicView input;
    private final Replay replay;
    private final long[] logStarts;

    /** Whether the group is that of an attest application, which need not be the exported one. */
    private final boolean isApplicationGroup;

    /** Whether it can be that of the exported application, whose offsets trail its commits. */
    private final boolean isSourceGroup;

    /** Refuses a group whose offsets are before the snapshot or past the end of the input. */
    GroupFollower(OldSystem oldSystem, Replay replay) {
        this.oldSystem = oldSystem;
        this.replay = replay;
        groupId = oldSystem.getGroupId();
        tasks = replay.tasks();
        input = replay.input();
        logStarts = input.fetchOffsets(Cluster.Bound.LOG_START);
        TaskContent content = replay.positions().get(0).content();
        boolean isExportedGroup = content != null && content.applicationId().equals(groupId);
        isApplicationGroup = isExportedGroup || ApplicationTasks.isApplication(input.cluster(), groupId);
        isSourceGroup = content == null ? isApplicationGroup : isExportedGroup;
        long[] offsets = checkOffsets(input.fetchGroupOffsets(groupId));
        long[] logEnds = input.fetchOffsets(Cluster.Bound.HIGH_WATERMARK);
        for (int partition = 0; partition < offsets.length; partition++) {
            if (offsets[partition] > logEnds[partition]) {
                throw new ConfigurationException("Consumer group " + groupId + " has committed offset "
                        + offsets[partition] + " of partition " + partition + ", which ends at offset "
                        + logEnds[partition] + ", so results would be lost");
            }
        }
    }

    /** Returns the group's final offsets. {@code properties} are those of the ledgers. */
    long[] followGroup(
            OrderedReplay ordered,
            TaskPhases phases,
            Map<String, String> properties,
            boolean isStopped,
            PrintWriter output) {
        String producerOutput = isApplicationGroup
                ? null
                : tasks.readMetadata().findOutputTopic().orElseThrow();
        String memberSeen = MEMBER_SEEN_PREFIX + DigestUtils.sha256Hex(groupId);
        boolean hasTakenOver = phases.hasAnyTakenOver();
        boolean isKnownStopped = isStopped || hasTakenOver;
        boolean isStopDetectable = isKnownStopped || properties.containsKey(memberSeen);
        if (producerOutput != null && !isKnownStopped) {
            oldSystem.reportFenceGap(producerOutput);
        }
        List<long[]> history = new ArrayList<>();
        Optional<String> stalledTask = Optional.empty();
        for (long pollCount = 0; ; pollCount++) {
            long[] offsets = requireNoOverlap(checkOffsets(input.fetchGroupOffsets(groupId)), phases);
            ordered.admitPayments(offsets);
            history.add(offsets);
            long[] expected = history.size() > MAX_LAG_POLLS ? history.remove(0) : history.get(0);
            long lag = replay.measureLag(isApplicationGroup && isStopped ? offsets : expected);
            boolean isReportDue = pollCount % Replay.POLLS_PER_REPORT == 0;
            if (isReportDue) {
                stalledTask = replay.stalledTask().get();
            }
            List<String> members = input.cluster().listGroupMembers(groupId);
            boolean hasOldMembers = !members.stream().allMatch(OldSystem.FENCE_MEMBER::equals);
            if (!isStopDetectable && !members.isEmpty()) {
                isStopDetectable = true;
                tasks.getSession().sendProperties(Map.of(memberSeen, RestoreState.TRUE));
            }
            // The fence would keep the old system from catching up. An application's results can follow its offsets.
            List<Loss> overruns = isApplicationGroup || replay.review().isWaived(Risk.SKIPPED_RESULTS)
                    ? List.of()
                    : TakeoverPlanner.findOverruns(
                            input.name(), phases.streamHandovers().toList(), offsets);
            if (!hasOldMembers) {
                replay.review().checkTasks(Risk.SKIPPED_RESULTS, () -> overruns);
                replay.review().requireAcceptance();
            }
            Optional<String> waitCause = hasOldMembers && !overruns.isEmpty()
                    ? Optional.of(overruns.get(0).description())
                    : stalledTask;
            if (hasTakenOver || (lag == 0 && waitCause.isEmpty())) {
                if (!isStopDetectable) {
                    throw new ConfigurationException(
                            "Caught up, but consumer group " + groupId
                                    + " has no member that could show a stop. Stop the old system, then repeat this command with --old-system-stopped");
                }
                Optional<Map<Integer, Long>> committed = oldSystem.pollFinalOffsets(producerOutput, isKnownStopped);
                if (committed.isPresent()) {
                    return requireNoOverlap(checkOffsets(committed.get()), phases);
                }
            }
            if (isReportDue) {
                output.println(waitCause
                        .map(cause -> "Keep the old system running: " + cause)
                        .orElseGet(() -> describeWait(lag, hasOldMembers)));
            }
            input.cluster().sleepMs(Replay.POLL_INTERVAL_MS);
        }
    }

    private String describeWait(long lag, boolean hasOldMembers) {
        if (lag > 0) {
            return String.format(Locale.ROOT, "Catching up: %,d offsets behind consumer group %s", lag, groupId);
        }
        return hasOldMembers
                ? "Caught up. Stop the old system now; waiting until consumer group " + groupId + " has no member"
                : "Caught up. Waiting for the open transactions of consumer group " + groupId + " and of the output";
    }

    private long[] checkOffsets(Map<Integer, Long> committed) {
        if (committed.isEmpty()) {
            throw input.createMissingGroupError(groupId);
        }
        long[] offsets = input.fillOffsets(committed, logStarts);
        long[] startOffsets = replay.getStartOffsets();
        for (int partition = 0; partition < offsets.length; partition++) {
            if (offsets[partition] < startOffsets[partition] && !isSourceGroup) {
                throw new ConfigurationException("The dump reflects partition " + partition + " up to offset "
                        + startOffsets[partition] + ", but consumer group " + groupId + " has committed only "
                        + offsets[partition] + ", so results would be lost");
            }
            offsets[partition] = Math.max(offsets[partition], startOffsets[partition]);
        }
        return offsets;
    }

    private long[] requireNoOverlap(long[] offsets, TaskPhases phases) {
        for (int task = 0; task < offsets.length; task++) {
            GroupTakeover.describeOverlap(groupId, task, offsets[task], phases.getHandover(task))
                    .ifPresent(overlap -> {
                        throw new IllegalStateException(overlap);
                    });
        }
        return offsets;
    }
}
