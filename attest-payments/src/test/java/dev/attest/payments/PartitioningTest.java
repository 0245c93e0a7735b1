package dev.attest.payments;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.api.Partitioner;
import dev.attest.api.Partitioning;
import dev.attest.api.Topic;
import dev.attest.api.WindowedSetSpec;
import dev.attest.testkit.TaskHaltedException;
import dev.attest.testkit.TestDriver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The partitioning rules for task 0 of 4. */
class PartitioningTest {
    private static final Topic<String, String> INPUT = Topic.of("payments", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("results", Serdes.String(), Serdes.String());
    private static final long NOW_MS = 1_800_000_000_000L;
    private static final int PARTITION_COUNT = 4;
    private static final String STRAY = streamMerchants()
            .filter(merchant -> Partitioner.HASHES.stream().allMatch(hash -> selectPartition(hash, merchant) == 3))
            .findFirst()
            .orElseThrow();

    private final TestDriver driver = new TestDriver(createApplication(Partitioner.LEARNED), PARTITION_COUNT);

    @ParameterizedTest
    @EnumSource(names = {"MURMUR2", "CRC32", "FNV1A"})
    void learnedPartitionerHaltsUntilItIsNamed(Partitioner partitioner) {
        acceptMerchants(partitioner, 20);
        driver.crashAndRebuild();
        sendPayment(STRAY, "EUR");
        assertThatThrownBy(driver::processInput)
                .isInstanceOf(TaskHaltedException.class)
                .hasMessageContainingAll("misrouted", "offset 20", "--partitioner " + partitioner);
        driver.crashAndUpgrade(createApplication(partitioner));
        assertThat(readResults()).singleElement().asString().contains("rejected", "expected partition 3");
    }

    @Test
    void merchantThatWasAcceptedIsNeverMisrouted() {
        acceptMerchants(Partitioner.MURMUR2, 20);
        for (var step : List.of(Map.entry(Partitioner.ANY, "EUR"), Map.entry(Partitioner.LEARNED, "CHF"))) {
            driver.crashAndUpgrade(createApplication(step.getKey()));
            sendPayment(STRAY, step.getValue());
            assertThat(readResults()).singleElement().asString().contains("accepted");
        }
        assertThatThrownBy(() -> {
                    driver.crashAndUpgrade(createApplication(Partitioner.MURMUR2));
                    driver.processInput();
                })
                .hasMessageContainingAll("Cannot join", "murmur2", "Use --partitioner any");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 19})
    void merchantThatFitsNoCandidateHaltsFromTheFirstPaymentOn(int earlierMerchantCount) {
        acceptMerchants(Partitioner.MURMUR2, earlierMerchantCount);
        sendPayment(STRAY, "EUR");
        assertThatThrownBy(driver::processInput).hasMessageContainingAll("misrouted", "--partitioner any");
    }

    @Test
    void importOfAMerchantThatAnotherTaskHasAcceptedHalts() {
        String merchant = streamMerchants()
                .filter(candidate -> selectPartition(Partitioner.MURMUR2, candidate) == 1
                        && selectPartition(Partitioner.CRC32, candidate) == 0)
                .findFirst()
                .orElseThrow();
        driver.sendToPartition(
                INPUT, 1, merchant, "{\"payment_id\":\"a\",\"amount_minor\":1,\"currency\":\"EUR\"}", NOW_MS);
        assertThat(readResults()).singleElement().asString().contains("accepted");
        sendImport(List.of(merchant));
        assertThatThrownBy(driver::processInput).hasMessageContainingAll("test-import", "misrouted", "partition 1");
    }

    @Test
    void validationPrecedesTheCheck() {
        acceptMerchants(Partitioner.MURMUR2, 20);
        sendPayment(STRAY, "EURO");
        assertThat(readResults()).singleElement().asString().contains("rejected", "currency");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void allMerchantsOfAnEarlierVersionMustAgree(boolean hasStray) {
        driver.crashAndUpgrade(Application.builder()
                .addStore(WindowedSetSpec.of("seen-ids", Serdes.ByteArray(), Serdes.ByteArray(), Duration.ofDays(7)))
                .addStore(Payments.TOTALS)
                .addStore(Payments.IMPORTED_TOTALS)
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .addInput(
                        INPUT,
                        task -> record -> task.getKeyValueStore(Payments.TOTALS)
                                .put(
                                        TotalKeys.encodeKey(record.requireKey().getBytes(UTF_8), "EUR".getBytes(UTF_8)),
                                        Total.ZERO))
                .addInput(Payments.IMPORTS, InputMode.PRIORITY, task -> record -> {})
                .build());
        listMerchants(Partitioner.CRC32, 3_000).forEach(merchant -> sendPayment(merchant, "EUR"));
        if (hasStray) {
            // The longest merchant is the last one that the scan finds.
            sendPayment(
                    streamMerchants()
                            .map(merchant -> merchant + "-in-the-last-slice")
                            .filter(merchant -> selectPartition(Partitioner.CRC32, merchant) != 0)
                            .findFirst()
                            .orElseThrow(),
                    "EUR");
        }
        driver.processInput();
        driver.crashAndUpgrade(createApplication(Partitioner.LEARNED));
        sendPayment(STRAY, "EUR");
        if (hasStray) {
            assertThat(readResults()).singleElement().asString().contains("accepted");
        } else {
            assertThatThrownBy(driver::processInput).hasMessageContainingAll("misrouted", "crc32");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 5_000})
    void idsThatAnEarlierVersionImportedCount(int merchantCount) {
        var seenIds = WindowedSetSpec.of("seen-ids", Serdes.ByteArray(), Serdes.ByteArray(), Duration.ofDays(7));
        driver.crashAndUpgrade(Application.builder()
                .addStore(seenIds)
                .addStore(Payments.TOTALS)
                .addStore(Payments.IMPORTED_TOTALS)
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .addInput(
                        INPUT,
                        task -> record -> task.getWindowedSet(seenIds)
                                .add(record.requireKey().getBytes(UTF_8), new byte[] {'a'}))
                .addInput(Payments.IMPORTS, task -> record -> {})
                .build());
        listMerchants(Partitioner.CRC32, merchantCount).forEach(merchant -> sendPayment(merchant, "EUR"));
        driver.processInput();
        driver.crashAndUpgrade(createApplication(Partitioner.LEARNED));
        sendPayment(STRAY, "EUR");
        assertThatThrownBy(driver::processInput).hasMessageContainingAll("misrouted", "crc32");
    }

    @Test
    void importedIdsCount() {
        sendImport(listMerchants(Partitioner.MURMUR2, 20));
        driver.processInput();
        driver.crashAndRebuild();
        sendPayment(STRAY, "EUR");
        assertThatThrownBy(driver::processInput).hasMessageContainingAll("misrouted", "murmur2");
    }

    @Test
    void importThatContradictsANamedPartitionerHalts() {
        driver.crashAndUpgrade(createApplication(Partitioner.CRC32));
        sendImport(List.of(STRAY));
        assertThatThrownBy(driver::processInput).hasMessageContainingAll("imported row is misrouted", STRAY);
    }

    private static Application createApplication(Partitioner partitioner) {
        return Payments.createApplication(INPUT.name(), OUTPUT.name(), Duration.ofDays(7), partitioner);
    }

    private static Stream<String> streamMerchants() {
        return Stream.iterate(0, index -> index + 1).map(index -> "m" + index);
    }

    private static int selectPartition(Partitioner partitioner, String merchant) {
        return partitioner.selectPartition(merchant.getBytes(UTF_8), PARTITION_COUNT);
    }

    private static List<String> listMerchants(Partitioner partitioner, int count) {
        return streamMerchants()
                .filter(merchant -> selectPartition(partitioner, merchant) == 0)
                .limit(count)
                .toList();
    }

    private void acceptMerchants(Partitioner partitioner, int count) {
        listMerchants(partitioner, count).forEach(merchant -> sendPayment(merchant, "EUR"));
        assertThat(readResults()).hasSize(count).allMatch(result -> result.contains("accepted"));
    }

    private void sendPayment(String merchant, String currency) {
        driver.sendToPartition(
                INPUT,
                0,
                merchant,
                "{\"payment_id\":\"%s\",\"amount_minor\":1,\"currency\":\"%s\"}".formatted(currency, currency),
                NOW_MS);
    }

    private void sendImport(List<String> merchants) {
        ImportBatch batch = new ImportBatch();
        merchants.forEach(merchant -> batch.addId(merchant.getBytes(UTF_8), new byte[] {'a'}, NOW_MS));
        driver.sendToPartition(Payments.IMPORTS, 0, null, batch.toByteArray(), NOW_MS);
    }

    private List<String> readResults() {
        return driver.readOutput(OUTPUT).stream().map(InputRecord::requireValue).toList();
    }
}
