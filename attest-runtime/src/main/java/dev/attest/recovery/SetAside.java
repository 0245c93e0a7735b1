package dev.attest.recovery;

import dev.attest.store.Evidence;
import dev.attest.store.StateDirectory;
import dev.attest.store.engine.TaskInspector;
import dev.attest.store.io.FileSystem;
import dev.attest.task.Verdict;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** Moves copies that contradict the log out of a worker's way, so that it rebuilds them. Deletes nothing. */
public final class SetAside {
    private SetAside() {}

    /** Considers every copy on the disk if {@code partitions} is empty. */
    public static void moveCopies(DamagedLog log, List<Integer> partitions, Path path, boolean mayRepeatResults) {
        RecoveryEnvironment environment = log.getEnvironment();
        TaskInspector inspector = new TaskInspector(environment.getFileSystem(), path);
        Path targetDirectory = path.resolve("set-aside")
                .resolve(Long.toString(environment.getClock().getEpochMs()));
        try (StateDirectory locked = environment.lockDirectory(path)) {
            for (int partition : locked.listPartitions()) {
                if (!partitions.isEmpty() && !partitions.contains(partition)) {
                    continue;
                }
                Verdict verdict = CopyAudit.auditCopy(inspector, log.getSource(), partition, false);
                if (verdict.kind() != Verdict.Kind.HALT) {
                    continue;
                }
                if (mayRepeatResults || isReplaceable(log, inspector, partition)) {
                    Path copy = path.resolve(Integer.toString(partition));
                    Path target = targetDirectory.resolve(copy.getFileName());
                    log.applyChange(
                            "move " + copy + " to " + target + ", because " + verdict.reason(),
                            () -> moveDirectory(environment.getFileSystem(), path, copy, target));
                } else {
                    log.printLine("Task " + partition
                            + ": kept, because the log cannot rebuild it. Reseed it first, or pass --repeat-results");
                }
            }
        }
    }

    /** A copy of another changelog can be the task's last one only while the task is halted for it. */
    private static boolean isReplaceable(DamagedLog log, TaskInspector inspector, int partition) {
        boolean isUnrelated = log.getControl().getTask(partition).halt() == null
                && Repin.listLogChanges(log).isEmpty()
                && (partition >= log.getSource().getPartitionCount()
                        || inspector
                                        .verifyTask(log.getSource().getIdentity(partition))
                                        .evidence()
                                        .kind()
                                == Evidence.Kind.FOREIGN);
        return isUnrelated
                || (partition < log.getSource().getPartitionCount()
                        && log.getSource().canRebuild(partition));
    }

    /** The target's parents are durable first, so that a power loss leaves the copy under one of its two names. */
    private static void moveDirectory(FileSystem fileSystem, Path root, Path source, Path target) {
        Path parent = Objects.requireNonNull(target.getParent());
        try {
            fileSystem.createDirectories(parent);
            fileSystem.syncDirectory(Objects.requireNonNull(parent.getParent()));
            fileSystem.syncDirectory(root);
            fileSystem.rename(source, target);
            fileSystem.syncDirectory(parent);
            fileSystem.syncDirectory(root);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
