package dev.attest.cli.importer;

import dev.attest.config.ConfigurationException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;

/** Hides an export's files until all are durable. {@link SnapshotPosition#FILE_NAME} appears last. */
final class ExportDirectory implements Closeable {
    private static final String STAGING_NAME = ".incomplete-export";

    private final Path directory;
    private final Path stagingDirectory;

    ExportDirectory(Path directory) throws IOException {
        if (Files.exists(directory)
                && !(Files.isDirectory(directory) && listEntries(directory).isEmpty())) {
            throw new ConfigurationException("--directory is " + directory + "; expected a new or empty directory");
        }
        this.directory = Files.createDirectories(directory);
        stagingDirectory = Files.createDirectory(directory.resolve(STAGING_NAME));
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
        if (listEntries(directory).size() == 1 || Files.exists(directory.resolve(SnapshotPosition.FILE_NAME))) {
            Utils.delete(stagingDirectory.toFile());
        }
    }

    private void moveStagedFiles() throws IOException {
        for (Path file : listEntries(stagingDirectory)) {
            if (Files.isRegularFile(file)) {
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
