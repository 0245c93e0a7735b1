package dev.attest.faults.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import dev.attest.payments.Payments;
import dev.attest.testkit.TestDriver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recovery from the shortest changelogs, and from unusual ones. */
class RecoveryEdgeTest {
    private static final Topic<String, String> INPUT = Topic.of("payments", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("results", Serdes.String(), Serdes.String());
    private static final List<Consumer<TestDriver>> RECOVERIES =
            List.of(TestDriver::crashAndRecover, TestDriver::crashAndRebuild);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void recoversEveryPaymentOfAShortChangelog(int paymentCount) {
        for (Consumer<TestDriver> recovery : RECOVERIES) {
            TestDriver driver = createPaymentsDriver();
            IntStream.range(0, paymentCount).forEach(index -> sendPayment(driver, index));
            recovery.accept(driver);
            for (int index = 0; index < 3; index++) {
                assertThat(sendPayment(driver, index))
                        .contains(index < paymentCount ? "duplicate" : "accepted")
                        .contains("\"payment_count\":" + Math.max(paymentCount, index + 1));
            }
        }
    }

    @Test
    void rejectedRecordsAtTheEndOfAPartitionAreNotReadAgain() {
        TestDriver driver = createPaymentsDriver();
        driver.send(INPUT, "m", "{", 0);
        driver.send(INPUT, null, null, 0);
        assertThat(driver.readOutput(OUTPUT))
                .extracting(InputRecord::getValue)
                .hasSize(2)
                .allMatch(result -> result.contains("rejected"));
        for (Consumer<TestDriver> recovery : RECOVERIES) {
            recovery.accept(driver);
            assertThat(driver.readOutput(OUTPUT)).isEmpty();
        }
    }

    @Test
    void keysNamedLikeMetadataAreOrdinaryKeysAndScansShowNoOthers() {
        KeyValueSpec<String, String> table = KeyValueSpec.of("table", Serdes.String(), Serdes.String());
        TestDriver driver = new TestDriver(Application.builder()
                .addStore(table)
                .addInput(INPUT, Processors.materialize(table))
                .build());
        List<String> keys = List.of("", "MANIFEST", "barrier", "payments", "position", "status", "table");
        keys.forEach(key -> driver.send(INPUT, key, key, 0));
        for (Consumer<TestDriver> recovery : RECOVERIES) {
            List<String> scanned = new ArrayList<>();
            driver.processInput();
            recovery.accept(driver);
            driver.readCommitted(0, state -> {
                state.getKeyValueStore(table).scanPrefix("").forEach(entry -> scanned.add(entry.getValue()));
                return scanned;
            });
            assertThat(scanned).isEqualTo(keys);
        }
    }

    private static TestDriver createPaymentsDriver() {
        return new TestDriver(Payments.createApplication("payments", "results", Duration.ofDays(7)));
    }

    /** Commits the payment by itself, and returns its result. */
    private static String sendPayment(TestDriver driver, int index) {
        driver.send(INPUT, "m", "{\"payment_id\":\"p" + index + "\",\"amount_minor\":1,\"currency\":\"EUR\"}", 0);
        List<InputRecord<String, String>> results = driver.readOutput(OUTPUT);
        assertThat(results).hasSize(1);
        return results.get(0).getValue();
    }
}
