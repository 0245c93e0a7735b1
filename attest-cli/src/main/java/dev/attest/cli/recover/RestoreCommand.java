package dev.attest.cli.recover;

import dev.attest.backup.Restoration;
import dev.attest.backup.Restoration.Condition;
import dev.attest.backup.Restoration.TaskStatus;
import dev.attest.cli.common.ConnectionOptions;
import dev.attest.cli.common.ExitCodes;
import dev.attest.cli.common.ScratchDirectory;
import dev.attest.cli.importer.KafkaCluster;
import dev.attest.cli.status.StatusSource;
import dev.attest.cli.status.TaskRow;
import dev.attest.config.AttestConfig;
import dev.attest.migration.Successors;
import dev.attest.objectstore.ObjectStore;
import dev.attest.objectstore.ObjectStores;
import dev.attest.plan.RefusalException;
import dev.attest.recovery.Recovery;
import dev.attest.runtime.Stall;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        description =
                "Restores an application from its snapshots after the loss of its disks or internal topics, or on another cluster, while its workers run."
                        + " Returns when every task is live. See docs/snapshots.md and docs/regions.md.")
public final class RestoreCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--from", required = true, paramLabel = "URI", description = "The snapshot store.")
    String storeUri = "";

    @Option(
            names = "--changelog",
            paramLabel = "ID",
            description =
                    "The application's last changelog, as 'attest snapshot list' shows it. Needed only if the store"
                            + " has unrelated ones.")
    @Nullable
    UUID changelogId;

    @Option(
            names = "--source-stopped",
            description = "For a failover: states that the other cluster's workers and the mirror have stopped.")
    boolean isSourceStopped;

    // Saves a read of the whole input. Off by default, as a false statement loses results (journal/region-failover.md).
    @Option(
            names = "--mirror-first",
            description = "For a failover: states that only the mirror wrote to this cluster's input until it stopped."
                    + " Saves reading the whole input.")
    boolean isMirrorFirst;

    @Option(
            names = "--accept",
            split = ",",
            paramLabel = "HASH",
            description = "Accepts the losses and repeats of the printed plan that has this hash.")
    List<String> acceptedHashes = new ArrayList<>();

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            defaultValue = "24h",
            description = "The longest wait for the tasks. Default: 24h.")
    Duration timeout = Duration.ZERO;

    @Override
    public Integer call() throws IOException {
        try (ObjectStore store = ObjectStores.openStore(ObjectStores.parseUri(storeUri));
                ScratchDirectory scratch = ScratchDirectory.create()) {
            connection.setSetting(AttestConfig.SNAPSHOT_STORE, storeUri);
            AttestConfig config = connection.createReachableConfig();
            KafkaRecoveryEnvironment environment = new KafkaRecoveryEnvironment(connection);
            Recovery recovery = new Recovery(environment, Set.copyOf(acceptedHashes));
            recovery.setMirrorFirst(isMirrorFirst);
            Restoration restoration = new Restoration(environment, recovery, ObjectStores.parseUri(storeUri), store);
            restoration.setChangelogId(changelogId);
            var unused = restoration.listStoredTasks();
            restoration.createTopics();
            requireNoSuccessor();
            restoration.pinTopics();
            try (StatusSource status = new StatusSource(config)) {
                restoration.restoreTasks(
                        scratch.path(),
                        isSourceStopped,
                        () -> status.readStatus().tasks().stream()
                                .map(RestoreCommand::describeTask)
                                .toList(),
                        timeout);
            }
        }
        return ExitCodes.SUCCESS;
    }

    private void requireNoSuccessor() {
        try (KafkaCluster cluster = new KafkaCluster(connection)) {
            Successors.describeReplacement(cluster, cluster.getApplicationId()).ifPresent(cause -> {
                throw new RefusalException(cause);
            });
        }
    }

    private static TaskStatus describeTask(TaskRow task) {
        Stall stall = task.stall();
        return new TaskStatus(
                task.partition(),
                Condition.fromStall(task.isRunning(), stall),
                task.phase() + (stall == null ? "" : ", " + stall.detail()));
    }
}
