package dev.attest.cli.snapshot;

import dev.attest.backup.SnapshotCreation;
import dev.attest.backup.SnapshotVerification;
import dev.attest.cli.common.ConnectionOptions;
import dev.attest.cli.common.ExitCodes;
import dev.attest.cli.common.ScratchDirectory;
import dev.attest.cli.common.TextTable;
import dev.attest.cli.recover.KafkaRecoveryEnvironment;
import dev.attest.objectstore.ObjectStore;
import dev.attest.objectstore.ObjectStores;
import dev.attest.snapshot.SnapshotDamageException;
import dev.attest.snapshot.StoredSnapshot;
import dev.attest.snapshot.StoredTask;
import dev.attest.store.CommitHeader;
import dev.attest.store.io.LocalFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "snapshot",
        description = "Creates, lists or verifies the snapshots in an object store. See docs/snapshots.md.")
public final class SnapshotCommand {
    /** Selects snapshots without Kafka. */
    static final class StoreOptions {
        @Option(
                names = "--snapshot-store",
                required = true,
                paramLabel = "URI",
                description = "s3://bucket/prefix or file:///directory.")
        String uri = "";

        @Option(names = "--application-id", paramLabel = "ID", description = "Default: every application in the store.")
        @Nullable
        String applicationId;

        ObjectStore openStore() {
            return ObjectStores.openStore(ObjectStores.parseUri(uri));
        }
    }

    @Command(
            name = "create",
            description =
                    "Returns when every task has a snapshot of all commits before the call. The workers take them.")
    void createSnapshots(
            @Mixin ConnectionOptions connection,
            @Option(
                            names = "--deep",
                            description = "Also reads each reused object again, and replaces the damaged ones.")
                    boolean isDeep,
            @Option(names = "--timeout", paramLabel = "DURATION", defaultValue = "6h", description = "Default: 6h.")
                    Duration timeout) {
        var unused = connection.createReachableConfig();
        SnapshotCreation.createSnapshots(new KafkaRecoveryEnvironment(connection), isDeep, timeout);
    }

    @Command(name = "list", description = "Lists the confirmed snapshots, newest first for each task.")
    void listSnapshots(
            @Mixin StoreOptions options,
            @Option(names = "--latest", description = "Lists only the latest one of each task.") boolean isLatestOnly)
            throws IOException {
        TextTable table =
                new TextTable("APPLICATION", "CHANGELOG", "TASK", "NUMBER", "TAKEN", "COMMIT", "BYTES", "NEXT OFFSETS");
        try (ObjectStore store = options.openStore()) {
            StoredTask.listTasks(store, options.applicationId).parallelStream()
                    .flatMap(task -> task.listConfirmations().stream()
                            .limit(isLatestOnly ? 1 : Long.MAX_VALUE)
                            .map(confirmation -> describeSnapshot(task, confirmation)))
                    .forEachOrdered(row -> table.addRow(row.toArray()));
        }
        System.out.print(table);
    }

    private static List<Object> describeSnapshot(StoredTask task, String confirmation) {
        List<Object> row = new ArrayList<>(List.of(
                task.applicationId(), task.changelogId(), task.partition(), StoredTask.parseNumber(confirmation)));
        try {
            StoredSnapshot snapshot = task.readSnapshot(confirmation);
            CommitHeader commit = snapshot.checkpoint().commit().header();
            row.addAll(List.of(
                    Instant.ofEpochMilli(snapshot.entry().timeMs()).truncatedTo(ChronoUnit.SECONDS),
                    commit.sequence(),
                    snapshot.getByteCount(),
                    commit.progress().positions().entrySet().stream()
                            .map(position -> position.getKey() + "="
                                    + position.getValue().offset())
                            .collect(Collectors.joining(" "))));
        } catch (SnapshotDamageException e) {
            row.addAll(List.of("", "", "", "damaged: " + e.getMessage()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return row;
    }

    @Command(
            name = "verify",
            description = "Reads every object, and compares every entry of each task's latest snapshot with its commit."
                    + " Exits with 1 if one is damaged, or a task has none.")
    int verifySnapshots(@Mixin StoreOptions options) throws IOException {
        try (ObjectStore store = options.openStore()) {
            List<SnapshotVerification> results = StoredTask.listTasks(store, options.applicationId).parallelStream()
                    .map(SnapshotCommand::verifyTask)
                    .toList();
            List<String> findings = new ArrayList<>(SnapshotVerification.listFindings(results));
            findings.addAll(SnapshotVerification.verifyTombstones(store, results));
            findings.forEach(System.out::println);
            int intactCount =
                    results.stream().mapToInt(SnapshotVerification::intactCount).sum();
            System.out.println(
                    results.isEmpty()
                            ? options.uri + " has no snapshot."
                            : intactCount + " snapshots of " + results.size() + " tasks are intact; " + findings.size()
                                    + " findings.");
            return findings.isEmpty() && !results.isEmpty() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
        }
    }

    private static SnapshotVerification verifyTask(StoredTask task) {
        try (ScratchDirectory scratch = ScratchDirectory.create()) {
            return SnapshotVerification.verifyTask(task, new LocalFileSystem(), scratch.path());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
