package dev.attest.log.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.log.Cursor;
import dev.attest.log.FetchedRecords;
import dev.attest.log.kafka.protocol.NativeCodecs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Decodes batches in a process of its own, which has a small heap and no usable temporary directory. */
class RestrictedProcessTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void codecNeedsNoTemporaryDirectory(CompressionType codec) throws Exception {
        Path regularFile = Files.createFile(directory.resolve("file"));
        String output = runDecoder(Compression.of(codec).build(), 2_000, 1_000, 1, regularFile.resolve("tmp"));

        assertThat(output).contains("native snappy false, native zstd false");
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 22})
    void zstdLevelWithALargeWindowNeedsNoTemporaryDirectory(int level) throws Exception {
        Path regularFile = Files.createFile(directory.resolve("file"));
        String output =
                runDecoder(Compression.zstd().level(level).build(), 2_000, 1_000, 1, regularFile.resolve("tmp"));

        assertThat(output).contains("native zstd false");
    }

    @ParameterizedTest
    @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void largeRecordsOfManyCursorsCanExceedTheHeap(CompressionType codec) throws Exception {
        assertThat(runDecoder(Compression.of(codec).build(), 2, 4 << 20, 32, directory))
                .contains("64 records");
    }

    private String runDecoder(
            Compression compression, int recordCount, int valueBytes, int cursorCount, Path temporaryDirectory)
            throws Exception {
        SimpleRecord[] records = new SimpleRecord[recordCount];
        Arrays.setAll(records, offset -> new SimpleRecord(createValue(offset, valueBytes)));
        Path batchFile = Files.write(
                directory.resolve("batch"),
                Utils.toArray(MemoryRecords.withRecords(compression, records).buffer()));
        Path outputFile = directory.resolve("output");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        "-Djava.io.tmpdir=" + temporaryDirectory,
                        "-cp",
                        System.getProperty("java.class.path"),
                        DecoderMain.class.getName(),
                        batchFile.toString(),
                        Integer.toString(cursorCount),
                        Integer.toString(valueBytes))
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
        } finally {
            process.destroyForcibly();
        }
        String output = Files.readString(outputFile);
        assertThat(output).contains("verified " + recordCount * cursorCount + " records");
        return output;
    }

    private static byte[] createValue(long offset, int valueBytes) {
        byte[] prefix = new byte[100];
        new Random(offset).nextBytes(prefix);
        return Arrays.copyOf(prefix, valueBytes);
    }

    /** Every cursor holds its next records before any of them is read, as the tasks of a thread do. */
    static final class DecoderMain {
        private DecoderMain() {}

        public static void main(String[] arguments) throws IOException {
            byte[] bytes = Files.readAllBytes(Path.of(arguments[0]));
            RecordDecoder decoder = new RecordDecoder(RecordDecoder.Policy.createForInput(0));
            List<RecordDecoder.Source> sources = new ArrayList<>();
            for (int count = Integer.parseInt(arguments[1]); count > 0; count--) {
                sources.add(RecordDecoderTest.openSource(decoder, bytes, 0));
            }
            int verifiedCount = 0;
            while (!sources.isEmpty()) {
                List<FetchedRecords> held = new ArrayList<>();
                for (RecordDecoder.Source source : sources) {
                    Cursor.Batch batch = source.decodeNext(RecordDecoder.MAX_TARGET_BYTES);
                    held.add(batch == null ? FetchedRecords.EMPTY : batch.records());
                }
                for (FetchedRecords records : held) {
                    for (var record : records) {
                        byte[] expected = createValue(record.offset(), Integer.parseInt(arguments[2]));
                        verifiedCount += Arrays.equals(record.value(), expected) ? 1 : 0;
                    }
                }
                sources.removeIf(RecordDecoder.Source::isFinished);
            }
            System.out.printf(
                    "verified %d records; native snappy %b, native zstd %b%n",
                    verifiedCount,
                    NativeCodecs.isAvailable(CompressionType.SNAPPY),
                    NativeCodecs.isAvailable(CompressionType.ZSTD));
        }
    }
}
