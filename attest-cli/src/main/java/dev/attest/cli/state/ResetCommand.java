package dev.attest.cli.state;

import dev.attest.cli.common.ConnectionOptions;
import dev.attest.cli.importer.KafkaCluster;
import dev.attest.cli.status.StatusSource;
import dev.attest.config.AttestConfig;
import dev.attest.migration.Reset;
import java.util.List;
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
        try (KafkaCluster cluster = new KafkaCluster(connection)) {
            List<String> internalTopics = new Reset(cluster, applicationId, givenManagedTopics, areWorkersKilled)
                    .resetApplication(mode.isDryRun);
            String verb = mode.isDryRun ? "Would delete" : "Deleted";
            internalTopics.forEach(topic -> System.out.println(verb + " topic " + topic));
            System.out.println(verb + " consumer group " + applicationId);
            System.out.println(
                    "Input and output topics stay, so the next start repeats the results of all retained input.");
            System.out.println("Before that start, delete " + applicationId + "/ in every worker's state directory.");
        }
    }
}
