package dev.attest.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Topic;
import dev.attest.testkit.TestDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DslExamplesTest {
    private static final long MINUTE_MS = 60_000;
    private static final long DAY_MS = 1_440 * MINUTE_MS;

    @Test
    void sixthUseWithinTenMinutesIsReported() {
        TestDriver driver = new TestDriver(CardVelocity.createApplication(), 4);
        for (int use = 0; use < 6; use++) {
            driver.send(CardVelocity.CARD_USES, "shop-" + use, "fast", (60 + 2 * use) * MINUTE_MS);
            driver.send(CardVelocity.CARD_USES, "shop-" + use, "slow", (60 + 2 * use) * MINUTE_MS + use);
        }
        driver.send(CardVelocity.CARD_USES, "shop-0", "other", DAY_MS);
        driver.send(CardVelocity.CARD_USES, "shop-0", "slow", 65 * MINUTE_MS);

        assertThat(readLines(driver, CardVelocity.ALERTS)).containsExactly("fast=6@" + 70 * MINUTE_MS);
        assertThat(readLines(driver, CardVelocity.LATE_USES)).containsExactly("slow=slow@" + 65 * MINUTE_MS);
    }

    @Test
    void manualShowsTheGraph() throws IOException {
        assertThat(Files.readString(Path.of("../docs/dsl.md")))
                .contains(CardVelocity.defineSteps().describe());
    }

    @Test
    void authorizationIsCapturedOrExpires() {
        TestDriver driver = new TestDriver(CaptureMatching.createApplication());
        driver.send(CaptureMatching.AUTHORIZATIONS, "a", 120L, 1);
        driver.send(CaptureMatching.AUTHORIZATIONS, "b", 50L, 2);
        driver.send(CaptureMatching.CAPTURES, "a", 100L, DAY_MS);
        driver.send(CaptureMatching.CAPTURES, "b", 50L, 8 * DAY_MS);

        assertThat(readLines(driver, CaptureMatching.OUTCOMES))
                .containsExactly("a=captured 100 of 120@" + DAY_MS, "b=expired 50@2");
    }

    @Test
    void pauseOfHalfAnHourEndsASession() {
        TestDriver driver = new TestDriver(UserSessions.createApplication());
        for (long minute : List.of(1, 31, 62, 200)) {
            driver.send(UserSessions.CLICKS, "ada", "/home", minute * MINUTE_MS);
        }

        assertThat(readLines(driver, UserSessions.SESSIONS))
                .containsExactly("ada=2 clicks since 60000@1860000", "ada=1 clicks since 3720000@3720000");
    }

    @Test
    void everyTaskConvertsAtTheRateOfTheSalesTime() {
        TestDriver driver = new TestDriver(ExchangeRates.createApplication(), 4, Map.of("rates", 1));
        for (int partition = 0; partition < 4; partition++) {
            driver.sendToPartition(ExchangeRates.SALES, partition, "shop", "10 USD", 10L * partition + 5);
            driver.send(ExchangeRates.RATES, "USD", "0." + (partition + 1), 10L * partition + 10);
        }

        assertThat(readLines(driver, ExchangeRates.EURO_SALES))
                .containsExactlyInAnyOrder(
                        "shop=no rate for 10 USD@5", "shop=1.0 EUR@15", "shop=2.0 EUR@25", "shop=3.0 EUR@35");
    }

    private static List<String> readLines(TestDriver driver, Topic<?, ?> topic) {
        return driver.readOutput(topic).stream()
                .map(record -> record.getKey() + "=" + record.getValue() + "@" + record.getTimestampMs())
                .toList();
    }
}
