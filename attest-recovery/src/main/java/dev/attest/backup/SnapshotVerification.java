package dev.attest.backup;

import dev.attest.objectstore.ObjectStore;
import dev.attest.snapshot.SnapshotDamageException;
import dev.attest.snapshot.SnapshotManifest.StoredFile;
import dev.attest.snapshot.StoredErasure;
import dev.attest.snapshot.StoredSnapshot;
import dev.attest.snapshot.StoredTask;
import dev.attest.store.io.FileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The result of reading every object of one task's snapshots, and every entry of its latest.
 *
 * @param taskCount that of the application, or 0 if no snapshot tells it
 * @param findings what is damaged
 */
public record SnapshotVerification(StoredTask task, int intactCount, int taskCount, List<String> findings) {

    /** Blocks, and leaves the latest snapshot's files in {@code scratchDirectory}. */
    public static SnapshotVerification verifyTask(StoredTask task, FileSystem fileSystem, Path scratchDirectory)
            throws IOException {
        List<String> findings = new ArrayList<>();
        Set<String> intactNames = new HashSet<>();
        int intactCount = 0;
        int taskCount = 0;
        for (String confirmation : task.listConfirmations()) {
            try {
                StoredSnapshot snapshot = task.readSnapshot(confirmation);
                taskCount = snapshot.manifest().taskCount();
                for (StoredFile file : snapshot.manifest().listFiles()) {
                    if (!intactNames.contains(file.name())) {
                        task.objects().verifyFile(file);
                        intactNames.add(file.name());
                    }
                }
                if (intactCount == 0) {
                    task.downloadSnapshot(snapshot, fileSystem, scratchDirectory);
                }
                intactCount++;
            } catch (SnapshotDamageException e) {
                if (!task.isRetired(confirmation)) {
                    findings.add("snapshot " + StoredTask.parseNumber(confirmation) + ": " + e.getMessage());
                }
            }
        }
        return new SnapshotVerification(task, intactCount, taskCount, findings);
    }

    /** Returns a line for each finding of {@code results}, and for each task of their changelogs without an intact snapshot. */
    public static List<String> listFindings(List<SnapshotVerification> results) {
        List<String> lines = new ArrayList<>();
        Map<String, List<SnapshotVerification>> byChangelog = results.stream()
                .collect(Collectors.groupingBy(
                        result -> result.task().applicationId() + "/"
                                + result.task().changelogId(),
                        TreeMap::new,
                        Collectors.toList()));
        byChangelog.forEach((name, tasks) -> {
            Set<Integer> covered = new HashSet<>();
            for (SnapshotVerification result : tasks) {
                result.findings()
                        .forEach(finding ->
                                lines.add(name + ", task " + result.task().partition() + ", " + finding));
                if (result.intactCount() > 0) {
                    covered.add(result.task().partition());
                }
            }
            int taskCount = tasks.stream()
                    .mapToInt(
                            result -> Math.max(result.taskCount(), result.task().partition() + 1))
                    .max()
                    .orElse(0);
            IntStream.range(0, taskCount)
                    .filter(task -> !covered.contains(task))
                    .forEach(task -> lines.add(name + ", task " + task + ": no intact snapshot"));
        });
        return lines;
    }

    /** Reads the erasures' tombstones of the applications of {@code results}, and returns a line for each with a damaged one. Blocks. */
    public static List<String> verifyTombstones(ObjectStore store, List<SnapshotVerification> results)
            throws IOException {
        List<String> lines = new ArrayList<>();
        for (String applicationId : results.stream()
                .map(result -> result.task().applicationId())
                .distinct()
                .toList()) {
            try {
                var unused = StoredErasure.readAll(store, applicationId);
            } catch (SnapshotDamageException e) {
                lines.add(String.valueOf(e.getMessage()));
            }
        }
        return lines;
    }
}
