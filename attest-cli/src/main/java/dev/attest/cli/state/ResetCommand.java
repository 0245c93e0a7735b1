package dev.attest.cli.state;

import dev.attest.cli.ConnectionOptions;
import dev.attest.cli.JobOptions;
import dev.attest.cli.status.StatusSource;
import dev.attest.config.AttestConfig;
import dev.attest.config.ConfigurationException;
import dev.attest.execution.ApplicationProgram;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.log.Topics;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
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

    @Override
    public void run() {
        AttestConfig config = connection.createReachableConfig();
        String applicationId = config.getApplicationId();
        StatusSource.requireStopped(config);
        try (Admin admin = connection.connectAdmin()) {
            Topics topics = new ApplicationProgram(new JobOptions().createApplication(), applicationId).getTopics();
            List<String> internalTopics = listInternalTopics(admin, topics);
            if (mode.isExecution) {
                // The control topic goes last: while it exists, a worker refuses to start on recreated topics.
                internalTopics.forEach(topic -> ClusterAdmin.getResult(
                        admin.deleteTopics(List.of(topic)).all()));
                deleteGroup(admin, applicationId);
            }
            String verb = mode.isDryRun ? "Would delete" : "Deleted";
            internalTopics.forEach(topic -> System.out.println(verb + " topic " + topic));
            System.out.println(verb + " consumer group " + applicationId);
            System.out.println(
                    "Input and output topics stay, so the next start repeats the results of all retained input.");
            System.out.println("Before that start, delete " + applicationId + "/ in every worker's state directory.");
        }
    }

    private static List<String> listInternalTopics(Admin admin, Topics topics) {
        Set<String> existing = ClusterAdmin.getResult(admin.listTopics().names());
        // Without this topic, a topic such as <ID>-changelog may belong to other software.
        if (!existing.contains(topics.getControl().topic())) {
            throw new ConfigurationException("application " + topics.applicationId() + " has no topic "
                    + topics.getControl().topic() + ": nothing to reset");
        }
        return Stream.concat(
                        topics.managed().stream(),
                        Stream.of(
                                topics.getChangelog(),
                                topics.getHeartbeat().topic(),
                                topics.getControl().topic()))
                .filter(existing::contains)
                .toList();
    }

    private static void deleteGroup(Admin admin, String groupId) {
        try {
            ClusterAdmin.getResult(admin.deleteConsumerGroups(List.of(groupId)).all());
        } catch (GroupIdNotFoundException e) {
            // The application never published an offset, or its offsets have expired.
        }
    }
}
