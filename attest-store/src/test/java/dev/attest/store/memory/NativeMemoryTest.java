package dev.attest.store.memory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Fills a region in a JVM with a heap, and therefore a direct memory limit, of 64 MiB. */
class NativeMemoryTest {
    @Test
    void regionsExceedTheHeapAndTheDirectMemoryLimit() throws Exception {
        assertThat(runJvm()).contains("filled 256 MiB");
    }

    @Test
    void withoutTheNativeLibraryTheLimitIsHalfOfTheHeap() throws Exception {
        assertThat(runJvm("-Djna.nounpack=true", "-Djna.nosys=true", "-XX:+UseG1GC"))
                .contains("filled 32 MiB");
    }

    public static void main(String[] arguments) {
        MemoryRegion region = new MemoryRegion(256 << 20, released -> {});
        ByteBuffer bytes = ByteBuffer.allocate(1 << 20);
        while (region.getLength() < MemoryLimit.clampToCapacity(256 << 20)) {
            region.appendBytes(bytes, 0, bytes.capacity());
        }
        System.out.println("filled " + (MemoryRegion.getTotalBytes() >> 20) + " MiB");
        region.release();
    }

    private static String runJvm(String... options) throws Exception {
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString(), "-Xmx64m"));
        command.addAll(List.of(options));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), NativeMemoryTest.class.getName()));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
