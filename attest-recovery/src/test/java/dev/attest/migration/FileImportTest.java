package dev.attest.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Partitioner;
import dev.attest.payments.ImportBatch;
import dev.attest.payments.Total;
import dev.attest.runtime.Clock;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FileImportTest {
    private static final String JSON = """
            {"merchant_id":"é,1","payment_id":"a","timestamp_ms":1700000000000,"note":{"x":[1.5]}}
            {"merchant_id":"é,1","payment_id":42,"timestamp":"2023-11-14 23:13:21+0100","currency":null}

            {"merchant_id":"é,1","currency":"eur","total_minor":-5,"payment_count":"2"}
            """;
    private static final String CSV = """
            "merchant_id"@Payment ID@timestamp_ms@currency@total_minor@payment_count
            "é,1"@a@1700000000000@@@
            @@@@@
            "é,1"@42@1700000001000@@@
            "é,1"@@@EUR@-5@2
            """;

    @TempDir
    Path directory;

    private final MockProducer<byte[], byte[]> producer =
            new MockProducer<>(true, null, new ByteArraySerializer(), new ByteArraySerializer());
    private final StringWriter output = new StringWriter();

    @ParameterizedTest
    @CsvSource({"a.jsonl,'',UTF-8", "a.jsonl,'',UTF-16", "a.csv,',',UTF-8", "a.CSV,;,UTF-8", "a.tsv,'\t',UTF-16"})
    void everyFormatGivesTheSameBatch(String name, String separator, String charset) throws IOException {
        String text = (separator.isEmpty() ? JSON : CSV.replace("@", separator)).replace("\n", "\r\n");
        sendFile(
                Files.write(
                        directory.resolve(name), ((charset.equals("UTF-8") ? "\uFEFF" : "") + text).getBytes(charset)),
                null);

        byte[] merchant = "é,1".getBytes(UTF_8);
        ImportBatch expected = new ImportBatch();
        expected.addId(merchant, "a".getBytes(UTF_8), 1_700_000_000_000L);
        expected.addId(merchant, "42".getBytes(UTF_8), 1_700_000_001_000L);
        expected.addTotal(merchant, "EUR".getBytes(UTF_8), new Total(-5, 2));
        assertThat(producer.history()).singleElement().satisfies(record -> {
            assertThat(record.value()).isEqualTo(expected.toByteArray());
            assertThat(record.timestamp()).isEqualTo(1_700_000_001_000L);
            assertThat(record.partition()).isEqualTo(Partitioner.MURMUR2.selectPartition(merchant, 8));
        });
    }

    @Test
    void batchHasFewTotals() throws IOException {
        String row = "{\"merchant_id\":\"m\",\"currency\":\"EUR\",\"total_minor\":1,\"payment_count\":1}\n";

        sendFile(Files.writeString(directory.resolve("a.jsonl"), row.repeat(1_000)), null);

        assertThat(producer.history()).hasSize(4);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"payment_id":"a","timestamp_ms":1700000000000}                               | merchant_id is missing
            {"merchant_id":"m","payment_id":"a","timestamp_ms":1700000000}                | expected milliseconds since 1970
            {"merchant_id":"m","payment_id":"a","timestamp_ms":1700000000000000}          | one hour from now
            {"merchant_id":"m","payment_id":"a","timestamp":"2023-11-14T22:13:20"}        | ISO 8601 with an offset
            {"merchant_id":"m","payment_id":"a"}                                          | exactly one of timestamp
            {"merchant_id":"m","payment_id":"a","total_minor":1}                          | exactly one of payment_id
            {"merchant_id":"m","payment_id":"a","timestamp_ms":1700000000000,"partition":8} | expected 0 to 7
            {"merchant_id":"m","currency":"EUR","total_minor":1.5,"payment_count":1}      | total_minor is 1.5
            {"merchant_id":"m","currency":"EUR","total_minor":1,"payment_count":-1}       | expected 0 or more
            {"merchant_id":"m","merchant_id":"n"}                                         | merchant_id is repeated
            {"merchant_id":"m"                                                            | not valid JSON
            merchant_id,payment_id                                                        | not valid JSON
            """)
    void invalidRowIsReportedWithItsLineAfterEarlierRowsAreSent(String line, String expectedMessage)
            throws IOException {
        Path file = Files.writeString(directory.resolve("a.jsonl"), JSON + line + "\n");
        assertThatThrownBy(() -> sendFile(file, null)).hasMessageContainingAll("a.jsonl, line 5: ", expectedMessage);
        assertThat(producer.history()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"sep=;\r\n", "\uFEFF\"sep=;\"\n", "Totals, by merchant, 2027;;;;;\nDate;9 January\n\n"})
    void titleBeforeTheHeaderIsSkipped(String title) throws IOException {
        sendFile(Files.writeString(directory.resolve("plain.csv"), CSV.replace('@', ';')), null);
        sendFile(Files.writeString(directory.resolve("titled.csv"), title + CSV.replace('@', ';')), null);

        assertThat(producer.history()).hasSize(2);
        assertThat(producer.history().get(1).value())
                .isEqualTo(producer.history().get(0).value());
    }

    @Test
    void rowBeforeTheHeaderIsNoTitle() throws IOException {
        Path file = Files.writeString(directory.resolve("a.csv"), "m,a,1700000000000\n" + CSV.replace('@', ','));
        assertThatThrownBy(() -> sendFile(file, null)).hasMessageContainingAll("line 1", "title lines");
    }

    @Test
    void emptyTotalIsNamed() throws IOException {
        Path file = Files.writeString(
                directory.resolve("a.csv"), CSV.replace('@', ',').replace("-5", ""));
        assertThatThrownBy(() -> sendFile(file, null))
                .hasMessageContainingAll("line 5", "total_minor is missing or empty");
    }

    @Test
    void validationListsEveryBadLine() throws IOException {
        Path file = Files.write(directory.resolve("a.csv"), """
                merchant_id,payment_id,timestamp_ms
                m,"two
                lines",1.7E+12
                m,,1700000000000
                é,a,1700000000000
                m, a,1700000000000
                m,1.23457E+15,1700000000000
                """.getBytes(StandardCharsets.ISO_8859_1));
        assertThatThrownBy(new FileImport(file, new PrintWriter(output))::validateRows)
                .hasMessageContainingAll(
                        "line 2: timestamp_ms is \"1.7E+12\"",
                        "line 4: expected exactly one",
                        "line 5: merchant_id is not valid UTF-8",
                        "line 6: payment_id is \" a\"; expected no padding",
                        "line 7: payment_id is \"1.23457E+15\"");
    }

    @Test
    void strayQuoteDoesNotHideLaterRows() throws IOException {
        Path file = Files.writeString(directory.resolve("a.csv"), """
                merchant_id,payment_id,timestamp_ms,note
                m,a,1700000000000,"two lines
                with,four,other,fields"
                m,b,1700000000000,"unclosed
                m,c,1700000000000,
                """);
        assertThatThrownBy(() -> sendFile(file, null)).hasMessageContaining("line 4: not valid CSV: Unclosed quoted");

        Files.writeString(file, Files.readString(file) + "m,d,1700000000000,5\"\n");
        assertThatThrownBy(() -> sendFile(file, null))
                .hasMessageContaining("line 4: a quoted field includes later rows");
    }

    @ParameterizedTest
    @CsvSource({"a.csv.gz", "a.jsonl.GZ"})
    void gzipFileIsReadUnlessItIsTruncated(String name) throws IOException {
        Path file = directory.resolve(name);
        try (OutputStream compressed = new GZIPOutputStream(Files.newOutputStream(file))) {
            compressed.write((name.contains("csv") ? CSV.replace('@', ',') : JSON).getBytes(UTF_8));
        }
        sendFile(file, null);
        assertThat(output.toString()).contains("sent 2 payment IDs and 1 totals");

        byte[] content = Files.readAllBytes(file);
        for (int length = 0; length < content.length; length++) {
            Files.write(file, Arrays.copyOf(content, length));
            assertThatThrownBy(() -> sendFile(file, null)).hasMessageContaining(name + " is truncated");
        }
    }

    @Test
    void gzipFileWithADamagedMemberSendsNoRow() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (int index = 0; index < 2; index++) {
            try (OutputStream member = new GZIPOutputStream(bytes)) {
                member.write(JSON.getBytes(UTF_8));
            }
        }
        byte[] content = bytes.toByteArray();
        Path file = directory.resolve("a.jsonl.gz");
        List<byte[]> damaged = new ArrayList<>();
        damaged.add(Arrays.copyOf(Arrays.copyOf(content, content.length / 2), content.length));
        IntStream.range(content.length / 2 + 1, content.length)
                .forEach(length -> damaged.add(Arrays.copyOf(content, length)));
        for (byte[] variant : damaged) {
            Files.write(file, variant);
            assertThatThrownBy(() -> sendFile(file, null)).hasMessageContaining("is truncated");
        }
        assertThat(producer.history()).isEmpty();

        sendFile(Files.write(file, content), null);
        assertThat(output.toString()).contains("sent 4 payment IDs and 2 totals");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1.2e+17",
                "1,2E+17",
                "1.2E17",
                "12345.0",
                "1,234,567",
                "a\u00a0",
                "\ufeffa",
                "=\"00123\"",
                "'00123",
                "\\N",
                "NULL",
                "\"q\"",
                "#N/A",
                "\\x706c61696e2d31",
                "A\\\\2027",
                "a\\tb"
            })
    void alteredIdIsRefusedAlsoBesideExportVersion(String id) throws IOException {
        for (String version : List.of("", "1")) {
            Path file = writeId(id, version);
            assertThatThrownBy(() -> sendFile(file, null))
                    .hasMessageContainingAll("line 2: payment_id is", "use JSON Lines");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"1e17", "00123", "12.5", "A\\2027\\new", "a b", "a=", "o'brien", "10.0.0.0", "#17"})
    void idWithoutATraceOfAToolIsSent(String id) throws IOException {
        sendFile(writeId(id, ""), null);
        assertThat(new String(producer.history().get(0).value(), UTF_8)).contains(id);
    }

    @Test
    void resumedImportSendsCorrectionsAfterARewrittenFile() throws IOException {
        String header = "merchant_id,currency,total_minor,payment_count\n";
        Path totals = Files.writeString(directory.resolve("totals.csv"), header + "m,EUR,1000,1\n");
        Path corrections = Files.writeString(directory.resolve("corrections.csv"), header + "m,EUR,1500,2\n");
        new ResumePoint(directory, corrections, "destination").writeRowCount(1);
        sendFiles(List.of(totals, corrections), null);

        ImportBatch expected = new ImportBatch();
        expected.addTotal("m".getBytes(UTF_8), "EUR".getBytes(UTF_8), new Total(1_500, 2));
        assertThat(producer.history()).last().extracting(ProducerRecord::value).isEqualTo(expected.toByteArray());
    }

    @Test
    void fileWithoutRowsIsRefused() throws IOException {
        Path file = Files.createFile(directory.resolve("a.jsonl"));
        assertThatThrownBy(() -> sendFile(file, null)).hasMessageContaining("has no rows");
    }

    @Test
    void resumeSkipsConfirmedRowsUnlessTheFileHasChanged() throws IOException {
        Path file = Files.writeString(directory.resolve("a.jsonl"), JSON);
        new ResumePoint(directory, file, "destination").writeRowCount(2);
        sendFile(file, null);
        assertThat(output.toString()).contains("resuming after row 2", "sent 0 payment IDs and 1 totals");

        sendFile(Files.writeString(file, JSON + JSON), null);
        assertThat(output.toString()).contains("sent 4 payment IDs and 2 totals");
    }

    @Test
    void totalsOfFilesThatAreReadInParallelKeepTheirOrder() throws IOException {
        List<String> lines = JSON.lines().filter(line -> !line.isEmpty()).toList();
        Path first =
                Files.writeString(directory.resolve("a.jsonl"), (lines.get(0) + "\n").repeat(10_000) + lines.get(2));
        Path second =
                Files.writeString(directory.resolve("b.jsonl"), lines.get(2).replace("-5", "9"));
        sendFiles(List.of(first, second), null);

        ImportBatch expected = new ImportBatch();
        expected.addTotal("é,1".getBytes(UTF_8), "EUR".getBytes(UTF_8), new Total(9, 2));
        assertThat(producer.history()).last().extracting(ProducerRecord::value).isEqualTo(expected.toByteArray());
    }

    @Test
    void fileThatGrowsDuringTheImportIsReported() throws IOException {
        Path file = Files.writeString(directory.resolve("a.jsonl"), JSON);
        ResumePoint resumePoint = new ResumePoint(directory, file, "destination");
        resumePoint.checkFileUnchanged();
        Files.writeString(file, JSON + JSON);
        assertThatThrownBy(resumePoint::checkFileUnchanged).hasMessageContaining("a.jsonl changed during the import");
    }

    @Test
    void partitionersMatchTheirPublishedTestVectors() {
        assertThat(Partitioner.CRC32.selectPartition("123456789".getBytes(UTF_8), 1_000))
                .isEqualTo((int) (0xCBF43926L % 1_000));
        assertThat(Partitioner.FNV1A.selectPartition("foobar".getBytes(UTF_8), 1_000))
                .isEqualTo(-(0xbf9cf968 % 1_000));
    }

    @Test
    void wrongPartitionerIsRefusedUnlessRowsNameTheirPartition() throws IOException {
        List<ConsumerRecord<byte[], byte[]>> sample = IntStream.range(0, 20)
                .mapToObj(index -> ("m" + index).getBytes(UTF_8))
                .map(key -> new ConsumerRecord<>("payments", Partitioner.CRC32.selectPartition(key, 8), 0, key, key))
                .toList();
        assertThat(PartitionerCheck.findMismatch(Partitioner.CRC32, sample, 8)).isNull();
        String mismatch = PartitionerCheck.findMismatch(Partitioner.MURMUR2, sample, 8);

        Path file = Files.writeString(directory.resolve("a.jsonl"), JSON);
        assertThatThrownBy(() -> sendFile(file, mismatch)).hasMessageContaining("use --partitioner crc32");
        assertThat(producer.history()).isEmpty();

        sendFile(Files.writeString(file, JSON.replace("{\"merchant", "{\"partition\":3,\"merchant")), mismatch);
        assertThat(producer.history()).extracting(ProducerRecord::partition).containsExactly(3);
    }

    private Path writeId(String id, String exportVersion) throws IOException {
        return Files.writeString(
                directory.resolve("a.tsv"),
                "merchant_id\tpayment_id\ttimestamp_ms\texport_version\nm\t" + id + "\t1700000000000\t" + exportVersion
                        + "\n");
    }

    private void sendFile(Path file, String partitionerMismatch) throws IOException {
        sendFiles(List.of(file), partitionerMismatch);
    }

    private void sendFiles(List<Path> files, String partitionerMismatch) throws IOException {
        PrintWriter printer = new PrintWriter(output);
        ImportSession session = new ImportSession(
                producer,
                "import",
                new ImportProgress(
                        8,
                        () -> new ImportProgress.Positions(new long[8], false),
                        Duration.ZERO,
                        Clock.SYSTEM,
                        durationMs -> {},
                        printer));
        List<ResumePoint> resumePoints = new ArrayList<>();
        for (Path file : files) {
            resumePoints.add(new ResumePoint(directory, file, "destination"));
        }
        Jobs.runJobs(
                FileImport.createJobs(
                        resumePoints,
                        () -> new ImportWriter(session, Partitioner.MURMUR2, partitionerMismatch, 1),
                        ConcurrentHashMap.newKeySet(),
                        printer),
                files.size());
    }
}
