package dev.attest.migration;

import dev.attest.config.ConfigurationException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;

/** Hides an export's files until all are durable. {@link SnapshotPosition#FILE_NAME} appears last. */
final class ExportDirectory implements Closeable {
    private static final String STAGING_NAME = ".incomplete-export";
    private static final String LOCK_NAME = "lock";
    private static final Pattern UNFINISHED_ENTRY =
            Pattern.compile(Pattern.quote(STAGING_NAME) + "|(ids|totals)-\\d+\\.csv\\.gz");

    private final Path directory;
    private final Path stagingDirectory;
    private final FileChannel lockChannel;

    /** Removes the files of an export that was killed. */
    ExportDirectory(Path directory) throws IOException {
        this.directory = directory;
        stagingDirectory = directory.resolve(STAGING_NAME);
        if (Files.exists(directory) && !(Files.isDirectory(directory) && isReusable(directory))) {
            throw new ConfigurationException("--directory is " + directory + "; expected a new or empty directory");
        }
        Files.createDirectories(
                stagingDirectory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        Path lockFile = stagingDirectory.resolve(LOCK_NAME);
        lockChannel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (lockChannel.tryLock() == null || !isReusable(directory)) {
            lockChannel.close();
            throw new ConfigurationException("--directory is " + directory + ", which another export is using");
        }
        for (Path parent : List.of(directory, stagingDirectory)) {
            for (Path entry : listEntries(parent)) {
                if (!entry.equals(stagingDirectory) && !entry.equals(lockFile)) {
                    Utils.delete(entry.toFile());
                }
            }
        }
    }

    private static boolean isReusable(Path directory) throws IOException {
        boolean isUnfinished = Files.exists(directory.resolve(STAGING_NAME));
        return listEntries(directory).stream()
                .allMatch(entry -> isUnfinished
                        && UNFINISHED_ENTRY.matcher(entry.toFile().getName()).matches());
    }

    /** Refuses a file that an export has published just before it was killed. */
    static void requireCompleteExport(Path file) {
        if (Files.exists(file.resolveSibling(STAGING_NAME))
                && !Files.exists(file.resolveSibling(SnapshotPosition.FILE_NAME))) {
            throw new ConfigurationException(file + " belongs to an export that has not finished");
        }
    }

    Path resolveStaged(String name) {
        return stagingDirectory.resolve(name);
    }

    void publishFiles(List<SnapshotPosition> positions) throws IOException {
        moveStagedFiles();
        SnapshotPosition.writePositions(resolveStaged(SnapshotPosition.FILE_NAME), positions);
        moveStagedFiles();
    }

    /** Keeps the staging directory, as a marker, if only some of the files were published. */
    @Override
    public void close() throws IOException {
        try (lockChannel) {
            if (listEntries(directory).size() == 1 || Files.exists(directory.resolve(SnapshotPosition.FILE_NAME))) {
                Utils.delete(stagingDirectory.toFile());
            }
        }
    }

    private void moveStagedFiles() throws IOException {
        for (Path file : listEntries(stagingDirectory)) {
            if (Files.isRegularFile(file) && !file.endsWith(LOCK_NAME)) {
                Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
                Utils.flushFileIfExists(file);
                Files.move(file, directory.resolve(file.getFileName()), StandardCopyOption.ATOMIC_MOVE);
            }
        }
        Utils.flushDir(directory);
    }

    private static List<Path> listEntries(Path parent) throws IOException {
        try (Stream<Path> entries = Files.list(parent)) {
            return entries.filter(entry -> !entry.endsWith("lost+found")).toList();
        }
    }
}
