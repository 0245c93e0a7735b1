package dev.attest.log.kafka.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4FrameInputStream;
import org.junit.jupiter.api.Test;

/** The library's decoders and its compressor are the reference. */
class Lz4FrameEncoderTest {
    private final Random random = new Random(1);

    @Test
    void templateBlocksDecodeToTheirInputWhateverItIs() {
        for (int round = 0; round < 100; round++) {
            String[] parts = IntStream.range(0, 1 + random.nextInt(6))
                    .mapToObj(index -> createText(1 << random.nextInt(10)))
                    .toArray(String[]::new);
            byte[] sample = createRecords(parts, 0);
            TemplateCompressor template =
                    TemplateCompressor.learnTemplate(sample, 0, sample.length, 1 + sample.length / 20);
            byte[] source = createRecords(parts, random.nextInt(3) * 0.05);
            for (int trial = 0; trial < 40; trial++) {
                int start = random.nextInt(source.length / 4 + 1);
                int end = start + random.nextInt(Math.min(64 << 10, source.length - start) + 1);
                byte[] block = new byte[Lz4FrameEncoder.computeMaxBytes(end - start)];
                int blockBytes = template.compressBlock(Arrays.copyOf(source, end), start, end, block, 0);
                byte[] decoded = new byte[end - start];
                LZ4Factory.fastestInstance().safeDecompressor().decompress(block, 0, blockBytes, decoded, 0);
                assertThat(Arrays.mismatch(decoded, Arrays.copyOfRange(source, start, end)))
                        .isEqualTo(-1);
            }
        }
    }

    @Test
    void templateCompressesJsonAboutAsWellAsTheLibrary() {
        byte[] source = createJson("status", 400);
        int blockBytes = TemplateCompressor.learnTemplate(source, 0, source.length, source.length / 400)
                .compressBlock(source, 0, source.length, new byte[2 * source.length], 0);
        assertThat(blockBytes).isLessThan(measureLibraryBytes(source) * 12 / 10);
    }

    @Test
    void framesStaySmallWhenTheRecordsChange() throws IOException {
        Lz4FrameEncoder encoder = new Lz4FrameEncoder();
        byte[] incompressible = new byte[200_000];
        random.nextBytes(incompressible);
        for (byte[] source : new byte[][] {
            createJson("status", 2_000), createJson("outcome", 2_000), new byte[200_000], incompressible
        }) {
            ByteBuffer frame = ByteBuffer.allocate(Lz4FrameEncoder.computeMaxBytes(source.length));
            encoder.encodeFrame(source, 0, source.length, 2_000, frame);
            assertThat(new LZ4FrameInputStream(new ByteArrayInputStream(frame.array(), 0, frame.position()))
                            .readAllBytes())
                    .isEqualTo(source);
            assertThat(frame.position()).isLessThan(measureLibraryBytes(source) * 12 / 10 + 100);
        }
    }

    private static int measureLibraryBytes(byte[] source) {
        return LZ4Factory.fastestInstance().fastCompressor().compress(source).length;
    }

    private byte[] createJson(String name, int recordCount) {
        return IntStream.range(0, recordCount)
                .mapToObj(index -> "{\"%s\":\"accepted\",\"id\":\"%s\",\"total_minor\":%d,\"offset\":%d}"
                        .formatted(name, new UUID(random.nextLong(), random.nextLong()), random.nextInt(), index))
                .collect(Collectors.joining())
                .getBytes(ISO_8859_1);
    }

    /** Returns 20 records of constant {@code parts}, each of which {@code omissionChance} drops, and variable ones. */
    private byte[] createRecords(String[] parts, double omissionChance) {
        StringBuilder records = new StringBuilder();
        for (int index = 0; index < 20 * parts.length; index++) {
            records.append(random.nextDouble() < omissionChance ? "" : parts[index % parts.length]);
            records.append(createText(1 << random.nextInt(10)));
        }
        return records.toString().getBytes(ISO_8859_1);
    }

    /** A small alphabet makes matches that overlap. */
    private String createText(int maxLength) {
        int alphabetSize = 1 << random.nextInt(9);
        return random.ints(random.nextInt(maxLength + 1), 0, alphabetSize)
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
    }
}
