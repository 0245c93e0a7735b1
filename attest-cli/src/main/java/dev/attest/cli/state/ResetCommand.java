package dev.attest.cli.state;

import dev.attest.cli.ConnectionOptions;
import dev.attest.cli.JobOptions;
import dev.attest.cli.importer.ApplicationFence;
import dev.attest.cli.importer.FenceAssignor;
import dev.attest.cli.importer.ResetNotes;
import dev.attest.cli.status.StatusSource;
import dev.attest.config.AttestConfig;
import dev.attest.config.ConfigurationException;
import dev.attest.control.ControlView;
import dev.attest.execution.ApplicationProgram;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.log.kafka.KafkaLog;
import dev.attest.program.Program;
import dev.attest.recovery.RunningWorkerCheck;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.store.StoreDefinition;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "reset",
        description =
                "Deletes a stopped application's internal topics. Its next start has no state and reads the input from the beginning.")
public final class ResetCommand implements Runnable {
    static final class Mode {
        @Option(names = "--dry-run", required = true, description = "Lists what would be deleted.")
        boolean isDryRun;

        @Option(names = "--execute", required = true, description = "Deletes it.")
        boolean isExecution;
    }

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @ArgGroup(multiplicity = "1")
    Mode mode = new Mode();

    @Option(
            names = "--managed-topics",
            paramLabel = "TOPIC",
            arity = "0..*",
            description = "The full names of the managed topics, if the application is not the payments job.")
    @Nullable
    List<String> givenManagedTopics;

    @Option(
            names = "--workers-killed",
            description = "Confirms that the workers which have not announced their exit are dead, and fences them.")
    boolean areWorkersKilled;

    @Override
    public void run() {
        AttestConfig config = connection.createReachableConfig();
        String applicationId = config.getApplicationId();
        StatusSource.requireStopped(config);
        try (Admin admin = connection.connectAdmin()) {
            List<String> internalTopics = listInternalTopics(admin, config);
            requireEmptyGroup(admin, applicationId);
            checkSilentWorkers(admin, config);
            if (mode.isExecution) {
                ResetNotes.annotatePredecessors(connection, admin, applicationId);
                clearStateFlag(config);
                deleteGroup(admin, applicationId);
                // The control topic goes last: while it exists, a worker refuses to start on recreated topics.
                internalTopics.forEach(topic -> ClusterAdmin.getResult(
                        admin.deleteTopics(List.of(topic)).all()));
            }
            String verb = mode.isDryRun ? "Would delete" : "Deleted";
            internalTopics.forEach(topic -> System.out.println(verb + " topic " + topic));
            System.out.println(verb + " consumer group " + applicationId);
            System.out.println(
                    "Input and output topics stay, so the next start repeats the results of all retained input.");
            System.out.println("Before that start, delete " + applicationId + "/ in every worker's state directory.");
        }
    }

    /** Kafka deletes no group that has members. Workers are none, so each belongs to another program. */
    private static void requireEmptyGroup(Admin admin, String applicationId) {
        List<String> members;
        try {
            members =
                    ClusterAdmin.getResult(admin.describeConsumerGroups(List.of(applicationId))
                                    .all())
                            .values()
                            .stream()
                            .flatMap(group -> group.members().stream())
                            .map(member -> member.groupInstanceId().orElse(member.consumerId()))
                            .toList();
        } catch (GroupIdNotFoundException e) {
            return;
        }
        String prefix = "application " + applicationId + " is not reset: its consumer group has ";
        if (members.contains(FenceAssignor.NAME)) {
            throw new IllegalStateException(prefix + "the member " + FenceAssignor.NAME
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

    private void checkSilentWorkers(Admin admin, AttestConfig config) {
        String applicationId = config.getApplicationId();
        try (Log log = KafkaLog.connect(config, applicationId)) {
            ControlView control = new ControlSnapshot(log, Topics.createInternal(applicationId)).getView();
            if (!areWorkersKilled) {
                RunningWorkerCheck.findWorkerWithoutExit(log, applicationId, control, new BlockingScheduling())
                        .ifPresent(worker -> {
                            throw new IllegalStateException("worker " + worker + " of application " + applicationId
                                    + " has not announced its exit, so it can be paused or cut off. Once you have ended"
                                    + " every worker's process, repeat this command with --workers-killed");
                        });
            } else if (mode.isExecution) {
                ApplicationFence.fenceApplication(
                        config,
                        admin,
                        applicationId,
                        RunningWorkerCheck.getTaskCount(applicationId, control),
                        "'attest reset' has begun to delete the application. Stop every worker, and run it again");
            }
        }
    }

    private List<String> listInternalTopics(Admin admin, AttestConfig config) {
        Topics topics = Topics.createInternal(config.getApplicationId());
        Set<String> existing = ClusterAdmin.getResult(admin.listTopics().names());
        // Without this topic, a topic such as <ID>-changelog may belong to other software.
        if (!existing.contains(topics.getControl().topic())) {
            throw new ConfigurationException("application " + topics.applicationId() + " has no topic "
                    + topics.getControl().topic() + ": nothing to reset");
        }
        return Stream.concat(
                        selectManagedTopics(config, topics).stream(),
                        Stream.of(
                                topics.getChangelog(),
                                topics.getHeartbeat().topic(),
                                topics.getControl().topic()))
                .filter(existing::contains)
                .toList();
    }

    /** The identity records do not tell a managed topic from a user's topic whose name has the same prefix. */
    private List<String> selectManagedTopics(AttestConfig config, Topics topics) {
        ControlSnapshot control;
        try (Log log = KafkaLog.connect(config, topics.applicationId())) {
            control = new ControlSnapshot(log, topics);
        }
        List<String> candidates = control.listPinnedTopics().stream()
                .filter(name -> name.startsWith(topics.applicationId() + "-")
                        && !topics.listAll().contains(name))
                .toList();
        if (givenManagedTopics != null) {
            if (!candidates.containsAll(givenManagedTopics)) {
                throw new IllegalArgumentException(
                        "--managed-topics must be among " + candidates + ", but is " + givenManagedTopics);
            }
            return givenManagedTopics;
        }
        Program payments = new ApplicationProgram(new JobOptions().createApplication(), topics.applicationId());
        Set<String> paymentStores =
                payments.getStores().stream().map(StoreDefinition::name).collect(Collectors.toSet());
        if (control.getIdentities().stream()
                .allMatch(identity -> identity.stores().keySet().equals(paymentStores))) {
            return payments.getTopics().managed();
        }
        if (!candidates.isEmpty()) {
            throw new IllegalArgumentException("application " + topics.applicationId() + " uses " + candidates
                    + ": name those that it manages after --managed-topics, or give that option without a value");
        }
        return List.of();
    }

    /** Precedes every deletion, because a start on empty topics halts while the flag is set. */
    private static void clearStateFlag(AttestConfig config) {
        try (Log log = KafkaLog.connect(config, config.getApplicationId())) {
            log.clearStateFlag().join();
        } catch (CompletionException e) {
            throw new IllegalStateException(
                    "application " + config.getApplicationId() + " is not reset: "
                            + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
                    e);
        }
    }

    private static void deleteGroup(Admin admin, String groupId) {
        try {
            ClusterAdmin.getResult(admin.deleteConsumerGroups(List.of(groupId)).all());
        } catch (GroupIdNotFoundException e) {
            // The application never published an offset, or its offsets have expired.
        }
    }
}
