package dev.attest.migration;

import dev.attest.config.ConfigurationException;
import dev.attest.control.ControlView;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.payments.PaymentResults;
import dev.attest.payments.Payments;
import dev.attest.recovery.RunningWorkerCheck;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the internal topics and the consumer group of a stopped application. It can be repeated after a failure.
 *
 * @param managedTopics the full names of the managed topics, or null for the payments job
 * @param areWorkersKilled whether the workers that have not announced their exit are dead
 */
public record Reset(
        Cluster cluster, String applicationId, @Nullable List<String> managedTopics, boolean areWorkersKilled) {
    /** Returns the topics that it has deleted, or with {@code isDryRun} would delete. No worker may be sending heartbeats. */
    public List<String> resetApplication(boolean isDryRun) {
        Topics topics = Topics.createInternal(applicationId);
        try (Log log = cluster.openLog(applicationId)) {
            Applications applications = new Applications(cluster, log);
            // Without this topic, a topic such as <ID>-changelog may belong to other software.
            if (!applications.hasControlTopic(applicationId)) {
                throw new ConfigurationException("application " + applicationId + " has no topic "
                        + topics.getControl().topic() + ": nothing to reset");
            }
            ControlView control = applications.getMetadata(applicationId).control();
            // The control topic goes last: while it exists, a worker refuses to start on recreated topics.
            List<String> names = Stream.concat(
                            selectManagedTopics(topics, control).stream(),
                            Stream.of(
                                    topics.getChangelog(),
                                    topics.getHeartbeat().topic(),
                                    topics.getControl().topic()))
                    .filter(applications.getTopics()::containsKey)
                    .toList();
            requireEmptyGroup();
            if (!areWorkersKilled) {
                requireAnnouncedExits(log, control);
            }
            if (isDryRun) {
                return names;
            }
            if (areWorkersKilled) {
                ApplicationFence.fenceForReset(
                        cluster, applicationId, RunningWorkerCheck.getTaskCount(applicationId, control));
            }
            new ResetNotes(cluster, new Applications(cluster, log), applicationId).annotatePredecessors();
            clearStateFlag(log);
            cluster.deleteGroup(applicationId);
            names.forEach(cluster::deleteTopic);
            return names;
        }
    }

    /** Kafka deletes no group that has members. Workers are none, so each belongs to another program. */
    private void requireEmptyGroup() {
        List<String> members = cluster.listGroupMembers(applicationId);
        String prefix = "application " + applicationId + " is not reset: its consumer group has ";
        if (members.contains(OldSystem.FENCE_MEMBER)) {
            throw new IllegalStateException(prefix + "the member " + OldSystem.FENCE_MEMBER
                    + ", the fence of a cut-over to another application. Once that cut-over is complete, remove"
                    + " --start-from-group from that application's workers, run 'attest cutover --release-group"
                    + " --start-from-group " + applicationId
                    + "' with its --application-id and --input, and repeat this command");
        }
        if (!members.isEmpty()) {
            throw new IllegalStateException(
                    prefix + "the members " + members + ". Stop those consumers, and repeat this command");
        }
    }

    private void requireAnnouncedExits(Log log, ControlView control) {
        RunningWorkerCheck.findWorkerWithoutExit(log, applicationId, control, cluster.getScheduling())
                .ifPresent(worker -> {
                    throw new IllegalStateException("worker " + worker + " of application " + applicationId
                            + " has not announced its exit, so it can be paused or cut off. Once you have ended"
                            + " every worker's process, repeat this command with --workers-killed");
                });
    }

    /** The identity records do not tell a managed topic from a user's topic whose name has the same prefix. */
    private List<String> selectManagedTopics(Topics topics, ControlView control) {
        List<String> candidates = control.getIdentities().stream()
                .flatMap(identity -> identity.topics().keySet().stream())
                .distinct()
                .filter(name -> name.startsWith(applicationId + "-")
                        && !topics.listAll().contains(name))
                .toList();
        if (managedTopics != null) {
            if (!candidates.containsAll(managedTopics)) {
                throw new IllegalArgumentException(
                        "--managed-topics must be among " + candidates + ", but is " + managedTopics);
            }
            return managedTopics;
        }
        if (control.getIdentities().stream()
                .allMatch(identity -> identity.stores().keySet().equals(PaymentResults.STORE_NAMES))) {
            return List.of(Payments.IMPORTS.resolveName(applicationId));
        }
        if (!candidates.isEmpty()) {
            throw new IllegalArgumentException("application " + applicationId + " uses " + candidates
                    + ": name those that it manages after --managed-topics, or give that option without a value");
        }
        return List.of();
    }

    /** Precedes every deletion, because a start on empty topics halts while the flag is set. */
    private void clearStateFlag(Log log) {
        try {
            cluster.getScheduling().waitForResult("the removal of the state flag", log.clearStateFlag());
        } catch (CompletionException e) {
            throw new IllegalStateException(
                    "application " + applicationId + " is not reset: "
                            + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
                    e);
        }
    }
}
