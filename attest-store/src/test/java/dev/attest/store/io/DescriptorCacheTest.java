package dev.attest.store.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DescriptorCacheTest {
    private static final int FILE_COUNT = 20;

    private final DescriptorCache cache = new DescriptorCache(3);

    @Test
    void concurrentReadsOfMoreFilesThanTheLimitSucceed(@TempDir Path directory) throws IOException {
        List<FileSystem.ReadableFile> files = new ArrayList<>();
        for (int index = 0; index < FILE_COUNT; index++) {
            files.add(cache.openFile(Files.write(directory.resolve("file-" + index), new byte[] {(byte) index})));
        }
        assertThat(cache.getOpenCount()).isEqualTo(3);

        IntStream.range(0, 20_000)
                .parallel()
                .forEach(read ->
                        assertThat(readByte(files.get(read % FILE_COUNT))).isEqualTo(read % FILE_COUNT));

        for (FileSystem.ReadableFile file : files) {
            file.close();
        }
        assertThat(cache.getOpenCount()).isZero();
        assertThatThrownBy(files.get(0)::getLength).isInstanceOf(IOException.class);
    }

    private static int readByte(FileSystem.ReadableFile file) {
        ByteBuffer target = ByteBuffer.allocate(1);
        try {
            file.read(target, 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return target.get(0);
    }
}
