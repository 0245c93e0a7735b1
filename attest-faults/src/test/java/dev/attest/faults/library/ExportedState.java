package dev.attest.faults.library;

import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.reader.CsvReader;
import dev.attest.faults.process.CommandResult;
import dev.attest.faults.process.PaymentsJob;
import dev.attest.harness.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** A directory of compressed rows and their {@code positions.csv}. */
record ExportedState(Path directory) {
    static ExportedState exportJob(PaymentsJob job, Path directory) {
        assertThat(job.runCommand("export", "--threads=2", "--directory=" + directory)
                        .requireExitCode(0))
                .contains("tasks done", "Exported");
        return new ExportedState(directory);
    }

    Path getPositionsFile() {
        return directory.resolve("positions.csv");
    }

    void importInto(LocalCluster cluster, String applicationId, String inputTopic) throws IOException {
        Stream<String> options = Stream.of(
                "import",
                "--bootstrap-server=" + cluster.getBootstrapServers(),
                "--application-id=" + applicationId,
                "--input=" + inputTopic,
                "--progress-directory=" + directory);
        CommandResult.runAttest(Stream.concat(options, listFiles("").stream().map(Path::toString))
                        .toArray(String[]::new))
                .requireExitCode(0);
    }

    Map<Integer, Long> readNextOffsets() throws IOException {
        try (var reader = CsvReader.builder().ofNamedCsvRecord(getPositionsFile())) {
            return reader.stream()
                    .collect(Collectors.toMap(
                            row -> Integer.valueOf(row.getField("partition")),
                            row -> Long.valueOf(row.getField("next_offset"))));
        }
    }

    Set<List<String>> readIds() throws IOException {
        return readRows("ids", "merchant_id", "payment_id", "timestamp_ms");
    }

    Set<List<String>> readTotals() throws IOException {
        return readRows("totals", "merchant_id", "currency", "total_minor", "payment_count");
    }

    Set<List<String>> readRows(String filePrefix, String... columns) throws IOException {
        Set<List<String>> rows = new HashSet<>();
        for (Path file : listFiles(filePrefix)) {
            try (var reader = CsvReader.builder().ofNamedCsvRecord(new GZIPInputStream(Files.newInputStream(file)))) {
                reader.forEach(
                        row -> rows.add(Stream.of(columns).map(row::getField).toList()));
            }
        }
        return rows;
    }

    List<Path> listFiles(String prefix) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.getFileName().toString().matches(prefix + ".*\\.csv\\.gz"))
                    .sorted()
                    .toList();
        }
    }
}
