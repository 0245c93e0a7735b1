package dev.attest.faults.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.InputRecord;
import dev.attest.api.Partitioner;
import dev.attest.api.Topic;
import dev.attest.check.PartitioningModel;
import dev.attest.faults.KnownBug;
import dev.attest.harness.check.PaymentModel;
import dev.attest.harness.check.Result;
import dev.attest.payments.ImportBatch;
import dev.attest.payments.InputFormat;
import dev.attest.payments.InputFormats;
import dev.attest.payments.Payments;
import dev.attest.testkit.TestDriver;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InputFormatTest {
    private static final Topic<String, String> INPUT = Topic.of("payments", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("results", Serdes.String(), Serdes.String());
    private static final Duration WINDOW = Duration.ofDays(7);
    private static final long START_MS = 1_700_000_000_000L;
    private static final String ALL = "schema-registry,connect,json-string,protobuf-json,integral-double";

    private static TestDriver createDriver(InputFormats formats) {
        return new TestDriver(
                Payments.createApplication(INPUT.name(), OUTPUT.name(), WINDOW, Partitioner.ANY, false, formats));
    }

    /** In {@code value}, # stands for a schema registry's prefix. */
    private static String processValue(String formats, String value) {
        TestDriver driver = createDriver(InputFormats.parseList(formats));
        driver.send(INPUT, "m", value.replace("#", "\0\0\0\0\7"), START_MS);
        return driver.readOutput(OUTPUT).get(0).requireValue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            schema-registry | #{"payment_id":"p","amount_minor":100,"currency":"EUR"}
            connect | {"schema":{"type":"struct"},"payload":{"payment_id":"p","amount_minor":100,"currency":"EUR"}}
            json-string | "{\\"payment_id\\":\\"p\\",\\"amount_minor\\":100,\\"currency\\":\\"EUR\\"}"
            protobuf-json | {"payment_id":"p","amount_minor":"100","currency":"EUR"}
            protobuf-json | {"paymentId":"p","amountMinor":"100","currency":"EUR"}
            integral-double | {"payment_id":"p","amount_minor":1.0E2,"currency":"EUR"}
            connect,json-string | "{\\"schema\\":null,\\"payload\\":{\\"payment_id\\":\\"p\\",\\"amount_minor\\":100,\\"currency\\":\\"EUR\\"}}"
            integral-double | {"payment_id":"p","amount_minor":100.000000000000000000000000000000,"currency":"EUR"}
            connect,json-string | {"payload":"{\\"payment_id\\":\\"p\\",\\"amount_minor\\":100,\\"currency\\":\\"EUR\\"}","schema":null}
            """)
    void formatIsAcceptedOnlyIfItIsNamed(String formats, String value) {
        assertThat(processValue(formats, value))
                .contains("\"accepted\",\"payment_id\":\"p\",\"currency\":\"EUR\",\"total_minor\":100,");
        assertThat(processValue("json", value)).contains("rejected", "see --input-format " + formats.split(",", -1)[0]);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"100.5", "9007199254740992.0", "1e999999999", "\"+1\"", "\"01\"", "\"9223372036854775808\""})
    void inexactAmountIsRejectedInEveryFormat(String amount) {
        assertThat(processValue(ALL, "#{\"payment_id\":\"p\",\"currency\":\"EUR\",\"amount_minor\":" + amount + "}"))
                .contains("rejected", "amount_minor must be an integer");
    }

    /** Connect writes the decimal -2658824 as the Base64 text 1234. */
    @ParameterizedTest
    @CsvSource({"bytes,'\"1234\"',rejected", "bytes,1234,accepted", "string,'\"1234\"',accepted"})
    void quotedAmountIsNoNumberIfItsSchemaDeclaresBytes(String type, String amount, String expectedStatus) {
        String value = """
                {"payload":{"payment_id":"p","amount_minor":%s,"currency":"EUR"},"schema":{"fields":[\
                {"type":"bytes","field":"payment_id"},[],{"type":"%s","parameters":{"scale":"0"},"field":"amount_minor"}]}}\
                """.formatted(amount, type);

        assertThat(processValue(ALL, value)).contains(expectedStatus);
    }

    private static String sendPayment(TestDriver driver, String key, String id, String currency, long timestampMs) {
        String value = "{\"payment_id\":\"%s\",\"amount_minor\":1,\"currency\":\"%s\"}".formatted(id, currency);
        driver.send(INPUT, key.replace("#", "\0\0\0\0\7"), value, timestampMs);
        List<InputRecord<String, String>> results = driver.readOutput(OUTPUT);
        return results.get(results.size() - 1).requireValue();
    }

    private static void makeStrict(TestDriver driver) {
        ImportBatch batch = new ImportBatch();
        batch.addProperty(InputFormats.STRICT_PROPERTY, "true");
        driver.send(Payments.IMPORTS, null, batch.toByteArray(), 0);
        driver.processInput();
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"m\"", "#m", "{\"schema\":null,\"payload\":\"m\"}"})
    void wrappedKeyIsNoSecondMerchant(String key) {
        TestDriver driver = createDriver(InputFormats.parseList(ALL));
        sendPayment(driver, "m", "p", "EUR", START_MS);

        assertThat(sendPayment(driver, key, "p", "EUR", START_MS)).contains("rejected", "--input-format wrapped-key");
        assertThat(sendPayment(createDriver(InputFormats.parseList(ALL + ",wrapped-key")), key, "p", "EUR", START_MS))
                .contains("accepted");
    }

    @Test
    void storedMerchantKeepsItsWrappedKey() {
        TestDriver driver =
                createDriver(new InputFormats(Map.of(InputFormat.CONNECT, Instant.ofEpochMilli(START_MS + 1))));
        sendPayment(driver, "\"m\"", "p", "EUR", START_MS);

        assertThat(sendPayment(driver, "\"m\"", "q", "USD", START_MS + 1)).contains("accepted");
        assertThat(sendPayment(driver, "\"n\"", "q", "USD", START_MS + 1)).contains("rejected");
    }

    @ParameterizedTest
    @CsvSource({"json,false", "connect,true"})
    @KnownBug("retry under a quoted key")
    void wrappedKeyIsTheSameMerchant(String formats, boolean isStrict) {
        TestDriver driver = createDriver(InputFormats.parseList(formats));
        if (isStrict) {
            makeStrict(driver);
        }
        sendPayment(driver, "m", "p", "EUR", START_MS);

        assertThat(sendPayment(driver, "\"m\"", "p", "EUR", START_MS))
                .as("retry under a quoted key")
                .doesNotContain("accepted");
    }

    @Test
    @KnownBug("result of a strict task")
    void strictTaskAcceptsValidJson() {
        TestDriver driver = createDriver(InputFormats.parseList("integral-double"));
        makeStrict(driver);
        driver.send(
                INPUT,
                "m",
                "{\"payment_id\":\"p\",\"currency\":\"EUR\",\"amount_minor\":100." + "0".repeat(30) + "}",
                START_MS);

        assertThat(driver.readOutput(OUTPUT).get(0).requireValue())
                .as("result of a strict task")
                .contains("accepted");
    }

    @Test
    void plainPaymentKeepsItsMeaning() {
        assertThat(
                        processValue(
                                ALL,
                                "{\"paymentId\":[],\"amountMinor\":\"7\",\"payment_id\":\"p\",\"amount_minor\":1,\"currency\":\"EUR\"}"))
                .contains("accepted", "\"total_minor\":1,");
    }

    @ParameterizedTest
    @CsvSource({"avro,is unknown", "connect@noon,must be like", "'connect,connect',named twice", "'',is unknown"})
    void invalidListNamesTheCause(String formats, String cause) {
        assertThatThrownBy(() -> InputFormats.parseList(formats)).hasMessageContaining(cause);
    }

    /** A strict task has the rules of release 0.4.0, and accepts unusual JSON only as a named format. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void processorMatchesTheCheckerForEverySetOfFormats(boolean isStrict) {
        Random random = new Random(1);
        int acceptedCount = 0;
        for (int mask = 0; mask < 1 << InputFormat.values().length; mask++) {
            Map<InputFormat, Instant> startTimes = new HashMap<>();
            Map<String, Instant> startTimesByLabel = new HashMap<>();
            List<InputFormat> formats = List.of(InputFormat.values());
            for (int index = 0; index < formats.size(); index++) {
                if ((mask >> index & 1) != 0) {
                    Instant start = Instant.ofEpochMilli(START_MS + random.nextInt(100));
                    startTimes.put(formats.get(index), start);
                    startTimesByLabel.put(formats.get(index).getLabel(), start);
                }
            }
            TestDriver driver = createDriver(new InputFormats(startTimes));
            if (isStrict) {
                makeStrict(driver);
                startTimesByLabel.put(InputFormat.WRAPPED_KEY.getLabel(), Instant.EPOCH);
            } else {
                startTimesByLabel.put(InputFormat.UNUSUAL_JSON.getLabel(), Instant.EPOCH);
            }
            PaymentModel model = new PaymentModel(
                            WINDOW, new PartitioningModel("any", 0, 1), (merchant, id) -> false, merchant -> null)
                    .setFormatStartTimes(startTimesByLabel);
            List<Result> expected = new ArrayList<>();
            List<String> values = new ArrayList<>();
            for (int offset = 0; offset < 400; offset++) {
                long timestampMs = START_MS + random.nextInt(offset + 1);
                values.add(drawValue(random));
                String key = random.nextInt(4) > 0 ? "m" : drawText(random, "\"", "\"m\"", "\0m", "{m}", "{\"m\":1}");
                driver.send(INPUT, key, values.get(offset), timestampMs);
                expected.add(model.apply(createRecord(offset, timestampMs, key, values.get(offset)), START_MS));
            }
            List<InputRecord<String, String>> results = driver.readOutput(OUTPUT);
            for (int offset = 0; offset < expected.size(); offset++) {
                assertThat(Result.parse(results.get(offset).requireValue().getBytes(UTF_8)))
                        .as("%s with %s", values.get(offset), startTimes)
                        .isEqualTo(expected.get(offset));
                acceptedCount += expected.get(offset).status().equals(Result.ACCEPTED) ? 1 : 0;
            }
        }
        assertThat(acceptedCount).isGreaterThan(1_000);
    }

    private static ConsumerRecord<byte[], byte[]> createRecord(int offset, long timestampMs, String key, String value) {
        return new ConsumerRecord<>(
                INPUT.name(),
                0,
                offset,
                timestampMs,
                TimestampType.CREATE_TIME,
                0,
                0,
                key.getBytes(UTF_8),
                value.getBytes(UTF_8),
                new RecordHeaders(),
                Optional.empty());
    }

    private static String drawValue(Random random) {
        String value = "{\"%s\":\"é%d\",\"%s\":%s,%s\"currency\":\"EUR\"}"
                .formatted(
                        drawText(random, "payment_id", "payment_id", "payment_id", "paymentId"),
                        random.nextInt(1_000),
                        drawText(random, "amount_minor", "amount_minor", "amount_minor", "amountMinor"),
                        drawText(
                                random,
                                "5",
                                "5",
                                "-5",
                                "\"-7\"",
                                "\"-0\"",
                                "3.00",
                                "3." + "0".repeat(40),
                                "3.5",
                                "2e3",
                                "9007199254740991.0",
                                "null"),
                        drawText(
                                random,
                                "",
                                "",
                                "",
                                "\"paymentId\":\"x\",",
                                "\"a\\ud83c\" :\"\\\":\",",
                                "\"payload\":{},\"schema\":1,"));
        for (int layerCount = random.nextInt(3); layerCount > 0; layerCount--) {
            String quoted = '"' + value.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
            value = drawText(
                    random,
                    quoted,
                    quoted + " 1",
                    "{\"schema\":{\"a\":[1]}, \"payload\" : " + value + " }",
                    "{\"payload\":" + value + ",\"schema\":\"s\"}",
                    "{\"schema\":{\"fields\":[{\"field\":\"amountMinor\",\"type\":\"bytes\"}]},\"payload\":" + value
                            + "}",
                    drawText(random, "{\"payload\":" + value + "}", "{\"schema\":1,\"payload\":12}"));
        }
        return drawText(random, "", "", "\0\0\0\0\7", "\0\0\0\1{", "\uFEFF", "\0\0\0\0\7\uFEFF") + value;
    }

    private static String drawText(Random random, String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
