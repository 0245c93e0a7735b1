package dev.attest.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.LongAdder;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportFileTest {
    @Test
    void idRowsAreThoseOfTheCsvLibrary(@TempDir Path directory) throws IOException {
        Path path = directory.resolve("ids.csv.gz");
        StringWriter expected = new StringWriter();
        try (ExportFile file = new ExportFile(path, ExportFile.ID_FIELDS, 3, 8, new LongAdder());
                CsvWriter writer =
                        CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(expected)) {
            for (char character = 0; character < 4_000; character++) {
                String merchant = character + "m";
                String id = "id" + (char) (character / 16);
                file.writeIdRow(merchant.getBytes(UTF_8), id.getBytes(UTF_8), 1_000L * character);
                writer.writeRecord(
                        merchant, id, Long.toString(1_000L * character), "3", "8", RowDecoder.EXPORT_VERSION);
            }
        }

        try (InputStream input = new GZIPInputStream(Files.newInputStream(path))) {
            assertThat(new String(input.readAllBytes(), UTF_8).split("\n", 2)[1])
                    .isEqualTo(expected.toString());
        }
    }
}
