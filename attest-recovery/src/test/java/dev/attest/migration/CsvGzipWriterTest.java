package dev.attest.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

class CsvGzipWriterTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void rowsWithRandomUuidsShrinkToLessThanHalf() throws IOException {
        StringBuilder text = new StringBuilder();
        for (int row = 0; row < 2_000; row++) {
            text.append("merchant-%d,%s,%d000,3,26,2\n"
                    .formatted(
                            random.nextInt(100_000),
                            new UUID(random.nextLong(), random.nextLong()),
                            1_798_000_000 + random.nextInt(80_000)));
        }
        assertThat(assertRoundTrip(List.of(text.toString().getBytes(UTF_8)))).isLessThan(text.length() * 45 / 100);
    }

    @Test
    void noBlockAndEmptyBlocksAreAnEmptyFile() throws IOException {
        assertRoundTrip(List.of());
        assertRoundTrip(List.of(new byte[0], new byte[0]));
    }

    @Test
    void anyBytesAreRestored() throws IOException {
        for (int file = 0; file < 500; file++) {
            List<byte[]> blocks = new ArrayList<>();
            for (int count = random.nextInt(5); count > 0; count--) {
                byte[] alphabet = new byte[2 + random.nextInt(1 << random.nextInt(10))];
                random.nextBytes(alphabet);
                alphabet[0] = ',';
                alphabet[1] = '\n';
                byte[] block = new byte[random.nextInt(1 << random.nextInt(14))];
                for (int index = 0; index < block.length; index++) {
                    block[index] = alphabet[random.nextInt(alphabet.length)];
                }
                blocks.add(block);
            }
            assertRoundTrip(blocks);
        }
    }

    @Test
    void repeatedRowsOfAnyLengthAreRestored() throws IOException {
        List<byte[]> blocks = new ArrayList<>();
        for (int length = 1; length < 100_000; length += 1 + length / 50) {
            blocks.add(("x".repeat(length) + ",\n").repeat(4).getBytes(UTF_8));
        }
        for (int length = 32_764; length < 32_772; length++) {
            blocks.add(("x".repeat(length) + "\n").repeat(4).getBytes(UTF_8));
        }
        assertRoundTrip(blocks);
    }

    @Test
    void frequenciesThatNeedCodesAbove15BitsAreRestored() throws IOException {
        StringBuilder text = new StringBuilder();
        for (int bit = 0; bit < 20; bit++) {
            text.append(String.valueOf((char) ('a' + bit)).repeat(2 << bit));
        }
        assertRoundTrip(List.of(text.toString().getBytes(UTF_8)));
    }

    /** Returns the compressed size. */
    private static int assertRoundTrip(List<byte[]> blocks) throws IOException {
        ByteArrayOutputStream expected = new ByteArrayOutputStream();
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (CsvGzipWriter writer = new CsvGzipWriter(compressed, 6)) {
            for (byte[] block : blocks) {
                expected.writeBytes(block);
                writer.writeRows(Arrays.copyOf(block, block.length + 3), block.length);
            }
        }
        try (var input = new GZIPInputStream(new ByteArrayInputStream(compressed.toByteArray()))) {
            assertThat(Arrays.mismatch(input.readAllBytes(), expected.toByteArray()))
                    .isEqualTo(-1);
        }
        return compressed.size();
    }
}
