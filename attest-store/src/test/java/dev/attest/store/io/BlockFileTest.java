package dev.attest.store.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.store.error.CorruptionException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockFileTest {
    private final FileSystem fileSystem = new LocalFileSystem();

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4091, 4092, 4093, 16 * 4092, 200_000})
    void readsBackAnyRange(int length) {
        SplittableRandom random = new SplittableRandom(length);
        byte[] content = new byte[length];
        random.nextBytes(content);
        try (BlockFile file = writeFile(1, content)) {
            for (int count = 0; count < 50; count++) {
                int start = random.nextInt(length + 1);
                int end = random.nextInt(start, length + 1);
                byte[] expected = Arrays.copyOfRange(content, start, end);
                assertThat(file.read(start, end - start).readBytes(end - start)).isEqualTo(expected);
            }
            assertThatThrownBy(() -> file.read(length, 1)).isInstanceOf(CorruptionException.class);
        }
    }

    @Test
    void blockIsBoundToItsFileAndPosition() throws IOException {
        byte[] zeros = new byte[3 * BlockFile.PAYLOAD_BYTES];
        try (BlockFile first = writeFile(1, zeros);
                BlockFile second = writeFile(2, zeros)) {
            Path path = directory.resolve(first.getReference().getFileName());
            byte[] bytes = Files.readAllBytes(path);
            System.arraycopy(bytes, 0, bytes, 4096, 4096);
            System.arraycopy(
                    Files.readAllBytes(directory.resolve(second.getReference().getFileName())),
                    8192,
                    bytes,
                    8192,
                    4096);
            Files.write(path, bytes);
            first.verifyBlocks(0, 1);
            assertThatThrownBy(() -> first.verifyBlocks(1, 2))
                    .isInstanceOf(CorruptionException.class)
                    .hasMessageContaining("block 1");
            assertThatThrownBy(() -> first.verifyBlocks(2, 3))
                    .isInstanceOf(CorruptionException.class)
                    .hasMessageContaining("block 2");
        }
    }

    @Test
    void interruptDoesNotCloseAFile() throws IOException {
        Thread.currentThread().interrupt();
        try (BlockFile file = writeFile(1, new byte[] {7})) {
            fileSystem.syncDirectory(directory);
            assertThat(file.read(0, 1).readByte()).isEqualTo(7);
        } finally {
            assertThat(Thread.interrupted()).isTrue();
        }
    }

    private BlockFile writeFile(long id, byte[] content) {
        BlockFileWriter writer = new BlockFileWriter(fileSystem, directory, id, () -> {});
        writer.write(content, 0, content.length);
        return writer.finish();
    }
}
