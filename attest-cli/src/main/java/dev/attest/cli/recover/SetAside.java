package dev.attest.cli.recover;

import dev.attest.cli.state.ApplicationDirectory;
import dev.attest.cli.state.CopyAudit;
import dev.attest.runtime.Clock;
import dev.attest.store.StateDirectory;
import dev.attest.task.Verdict;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** Moves copies that contradict the log out of a worker's way, so that it rebuilds them. Deletes nothing. */
final class SetAside {
    private SetAside() {}

    /** Considers every copy on the disk if {@code partitions} is empty. */
    static void moveCopies(DamagedLog log, List<Integer> partitions, Path path) {
        ApplicationDirectory directory = new ApplicationDirectory(path);
        Path targetDirectory = path.resolve("set-aside").resolve(Long.toString(Clock.SYSTEM.getEpochMs()));
        try (StateDirectory locked = LockedDisk.openDirectory(path)) {
            for (int partition : partitions.isEmpty() ? directory.listPartitions() : partitions) {
                Verdict verdict = CopyAudit.auditCopy(directory.createInspector(), log.getSource(), partition, false);
                Path copy = path.resolve(Integer.toString(partition));
                if (verdict.kind() == Verdict.Kind.HALT && Files.exists(copy)) {
                    Path target = targetDirectory.resolve(copy.getFileName());
                    log.applyChange(
                            "move " + copy + " to " + target + ", because " + verdict.reason(),
                            () -> moveDirectory(copy, target));
                }
            }
        }
    }

    private static void moveDirectory(Path source, Path target) {
        try {
            Files.createDirectories(target.getParent());
            Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
