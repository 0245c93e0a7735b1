package dev.attest.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.store.io.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
    private static final Path DIRECTORY = Path.of("/state");
    private static final Path FIRST = DIRECTORY.resolve("first");
    private static final Path SECOND = DIRECTORY.resolve("second");

    private final SimulatedDisk disk = new SimulatedDisk(1);
    private final SimulatedFileSystem fileSystem = disk.mount();

    @org.junit.jupiter.api.BeforeEach
    void createDirectory() throws IOException {
        fileSystem.createDirectories(DIRECTORY);
        fileSystem.syncDirectory(DIRECTORY.getParent());
    }

    @Test
    void powerLossKeepsSyncedFiles() throws IOException {
        writeFile(FIRST, "ab", true);
        fileSystem.syncDirectory(DIRECTORY);
        assertThat(collectOutcomes()).containsExactly("first=ab;");
    }

    @Test
    void powerLossTruncatesAndZeroesUnsyncedContent() throws IOException {
        writeFile(FIRST, "ab", false);
        fileSystem.syncDirectory(DIRECTORY);
        assertThat(collectOutcomes()).contains("first=;", "first=a;", "first=ab;", "first=\0\0;");
    }

    @Test
    void powerLossKeepsAnySubsetOfUnsyncedDirectoryChanges() throws IOException {
        writeFile(FIRST, "a", true);
        fileSystem.syncDirectory(DIRECTORY);
        fileSystem.delete(FIRST);
        writeFile(SECOND, "b", true);
        assertThat(collectOutcomes()).containsExactlyInAnyOrder("", "first=a;", "second=b;", "first=a;second=b;");
    }

    @Test
    void renameIsAtomicButNotDurable() throws IOException {
        writeFile(FIRST, "a", true);
        writeFile(SECOND, "b", true);
        fileSystem.syncDirectory(DIRECTORY);
        fileSystem.rename(SECOND, FIRST);
        assertThat(collectOutcomes()).containsExactlyInAnyOrder("first=a;second=b;", "first=b;");
    }

    @Test
    void retriedSyncDoesNotMakeContentDurable() throws IOException {
        try (FileSystem.WritableFile file = fileSystem.createFile(FIRST)) {
            file.append(ByteBuffer.wrap(new byte[] {'a'}));
            fileSystem.failAfter(0);
            assertThatThrownBy(file::sync).isInstanceOf(IOException.class);
            file.sync();
        }
        fileSystem.syncDirectory(DIRECTORY);
        assertThat(collectOutcomes()).contains("first=;");
    }

    @Test
    void killKeepsUnsyncedDataAndReleasesTheLock() throws IOException {
        assertThat(fileSystem.tryLock(SECOND)).isNotNull();
        assertThat(disk.mount().tryLock(SECOND)).isNull();
        fileSystem.crashAfter(2);
        assertThatThrownBy(() -> writeFile(FIRST, "ab", true)).isInstanceOf(SimulatedCrash.class);
        assertThatThrownBy(() -> fileSystem.delete(FIRST)).isInstanceOf(SimulatedCrash.class);
        assertThat(disk.readFile(FIRST)).asString(UTF_8).isEqualTo("ab");
        assertThat(disk.mount().tryLock(SECOND)).isNotNull();
    }

    @Test
    void fullDiskWritesAPrefix() {
        disk.setCapacityBytes(1);
        assertThatThrownBy(() -> writeFile(FIRST, "ab", true)).hasMessageContaining("No space left");
        assertThat(disk.readFile(FIRST)).asString(UTF_8).isEqualTo("a");
    }

    @Test
    void reportsUnclosedFiles() throws IOException {
        writeFile(FIRST, "a", true);
        FileSystem.ReadableFile file = fileSystem.openFile(FIRST);
        assertThat(fileSystem.listOpenFiles()).containsExactly(FIRST);
        file.close();
        assertThat(fileSystem.listOpenFiles()).isEmpty();
    }

    private void writeFile(Path path, String content, boolean isSynced) throws IOException {
        try (FileSystem.WritableFile file = fileSystem.createFile(path)) {
            file.append(ByteBuffer.wrap(content.getBytes(UTF_8)));
            if (isSynced) {
                file.sync();
            }
        }
    }

    private Set<String> collectOutcomes() {
        Set<String> outcomes = new TreeSet<>();
        for (long seed = 0; seed < 500; seed++) {
            SimulatedDisk copy = disk.copy(seed);
            copy.losePower();
            outcomes.add(copy.listFiles().stream()
                    .map(file -> file.getFileName() + "=" + new String(copy.readFile(file), UTF_8) + ";")
                    .collect(Collectors.joining()));
        }
        return outcomes;
    }
}
