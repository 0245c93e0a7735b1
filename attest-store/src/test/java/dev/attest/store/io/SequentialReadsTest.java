package dev.attest.store.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SequentialReadsTest {
    private static final int WRITTEN_BYTES = 300 * BlockFile.BLOCK_BYTES;
    private static final int FILE_BYTES = WRITTEN_BYTES - 100;

    @TempDir
    private Path directory;

    @Test
    void scanReturnsTheRangeWhetherOrNotItIsCached() throws IOException {
        byte[] content = new byte[WRITTEN_BYTES];
        new Random(1).nextBytes(content);
        Path path = writeUncachedFile(content);
        try (FileSystem.ReadableFile file = new LocalFileSystem().openFile(path)) {
            for (int pass = 0; pass < 2; pass++) {
                for (int end : new int[] {FILE_BYTES, FILE_BYTES - 28, 200 * BlockFile.BLOCK_BYTES}) {
                    ByteBuffer actual = ByteBuffer.allocate(end - BlockFile.BLOCK_BYTES);
                    file.scanRange(BlockFile.BLOCK_BYTES, end, true, actual::put);
                    assertThat(actual.flip())
                            .isEqualTo(ByteBuffer.wrap(Arrays.copyOfRange(content, BlockFile.BLOCK_BYTES, end)));
                }
                file.preload();
            }
            assertThatThrownBy(() -> file.scanRange(0, FILE_BYTES + 1, false, chunk -> {}))
                    .isInstanceOf(EOFException.class);
        }
    }

    /** The file is cached if the file system has no direct I/O. */
    private Path writeUncachedFile(byte[] content) throws IOException {
        Path path = Files.createFile(directory.resolve("file"));
        ByteBuffer aligned = ByteBuffer.allocateDirect(2 * content.length).alignedSlice(BlockFile.BLOCK_BYTES);
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE, ExtendedOpenOption.DIRECT)) {
            channel.write(aligned.put(content).flip());
            channel.truncate(FILE_BYTES);
            return path;
        } catch (IOException | UnsupportedOperationException e) {
            return Files.write(path, Arrays.copyOf(content, FILE_BYTES));
        }
    }
}
