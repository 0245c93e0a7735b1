package dev.attest.testkit;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.InputRecord;
import dev.attest.api.Topic;
import dev.attest.dsl.KStream;
import dev.attest.dsl.StreamsBuilder;
import dev.attest.dsl.TimeWindows;
import dev.attest.faults.KnownBug;
import org.junit.jupiter.api.Test;

/** A record joins the row of its timestamp. */
class TableJoinTimeTest {
    private static final Topic<String, String> ORDERS = SimulatedJob.createTopic("orders");
    private static final Topic<String, String> PRICES = SimulatedJob.createTopic("prices");
    private static final Topic<String, String> OUTPUT = SimulatedJob.createTopic("output");

    private final StreamsBuilder builder = new StreamsBuilder();

    @Test
    @KnownBug("later price")
    void recordThatArrivesAfterALaterRowJoinsItsOwn() {
        TestDriver driver = startJoin(builder.stream(ORDERS));
        driver.processInput();

        driver.send(ORDERS, "key", "", 15);

        assertOwnPrice(driver);
    }

    @Test
    @KnownBug("later price")
    void windowResultJoinsTheRowOfItsTimestamp() {
        TestDriver driver = startJoin(builder.stream(ORDERS)
                .windowedBy(TimeWindows.ofSizeAndGrace(ofMillis(1), ofMillis(100)))
                .reduce("windows", String::concat)
                .toStream());

        driver.send(ORDERS, "key", "", 15);
        driver.send(ORDERS, "key", "", 1_000);

        assertOwnPrice(driver);
    }

    @Test
    void timelyRecordJoinsTheRowOfItsTimestamp() {
        TestDriver driver = startJoin(builder.stream(ORDERS));

        driver.send(ORDERS, "key", "", 15);

        assertOwnPrice(driver);
    }

    private TestDriver startJoin(KStream<String, String> orders) {
        orders.join("priced", builder.table(PRICES), (order, price) -> price).to(OUTPUT);
        TestDriver driver = new TestDriver(builder.build());
        driver.send(PRICES, "key", "own price", 10);
        driver.send(PRICES, "key", "later price", 20);
        return driver;
    }

    private static void assertOwnPrice(TestDriver driver) {
        assertThat(driver.readOutput(OUTPUT)).extracting(InputRecord::getValue).containsExactly("own price");
    }
}
