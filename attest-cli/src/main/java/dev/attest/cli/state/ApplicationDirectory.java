package dev.attest.cli.state;

import dev.attest.store.engine.TaskInspector;
import dev.attest.store.io.LocalFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** One application's part of a state directory, opened for reading. */
public record ApplicationDirectory(Path path) {
    /** Returns the applications' directories in {@code stateDirectory}, by name. */
    static List<ApplicationDirectory> listApplications(Path stateDirectory) {
        if (!Files.isDirectory(stateDirectory)) {
            throw new IllegalArgumentException("the state directory " + stateDirectory + " does not exist");
        }
        return listEntries(stateDirectory).stream()
                .filter(Files::isDirectory)
                .map(ApplicationDirectory::new)
                .toList();
    }

    String getApplicationId() {
        return path.getFileName().toString();
    }

    /** Returns the tasks that have any file, so that one which lost its manifest is included. */
    public List<Integer> listPartitions() {
        return listEntries(path).stream()
                .filter(task -> task.getFileName().toString().matches("0|[1-9][0-9]{0,8}"))
                .filter(task -> Files.isDirectory(task) && !listEntries(task).isEmpty())
                .map(task -> Integer.parseInt(task.getFileName().toString()))
                .sorted()
                .toList();
    }

    public TaskInspector createInspector() {
        return new TaskInspector(new LocalFileSystem(), path);
    }

    private static List<Path> listEntries(Path directory) {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.sorted().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
