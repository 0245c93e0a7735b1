package dev.attest.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StatePermissionsTest {
    @TempDir
    Path temporaryDirectory;

    @Test
    void newStateIsAccessibleToItsOwnerOnly() throws IOException {
        Path root = temporaryDirectory.resolve("state");

        writeState(root.resolve("application"));

        assertOwnerOnly(root);
    }

    @Test
    void existingStateIsRestrictedWhenItIsOpened() throws IOException {
        Path root = temporaryDirectory.resolve("application");
        writeState(root);
        for (Path path : listTree(root)) {
            Files.setPosixFilePermissions(
                    path, PosixFilePermissions.fromString(Files.isDirectory(path) ? "rwxr-xr-x" : "rw-r--r--"));
        }

        FormatFixture.openDirectory(Files.createSymbolicLink(temporaryDirectory.resolve("link"), root))
                .close();

        assertOwnerOnly(root);
    }

    private static void writeState(Path path) {
        try (StateDirectory directory = FormatFixture.openDirectory(path)) {
            TaskStore store = directory.openTask(FormatFixture.IDENTITY);
            WriteBuffer buffer = store.openWriteBuffer(FormatFixture.DEFINITIONS);
            buffer.getKeyValueStore("totals").put(new byte[1], new byte[1]);
            store.apply(new CommittedRecord(buffer.seal(new UUID(0, 0), 0, InputProgress.INITIAL), 0));
            store.requestCheckpoint();
            store.runMaintenance(0);
        }
    }

    private static void assertOwnerOnly(Path root) throws IOException {
        assertThat(listTree(root))
                .anyMatch(path -> path.toString().endsWith(".run"))
                .allSatisfy(path -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                        .isEqualTo(Files.isDirectory(path) ? "rwx------" : "rw-------"));
    }

    private static List<Path> listTree(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.toList();
        }
    }
}
