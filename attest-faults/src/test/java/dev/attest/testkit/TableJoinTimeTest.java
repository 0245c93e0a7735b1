package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputRecord;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import dev.attest.dsl.KStream;
import dev.attest.dsl.KTable;
import dev.attest.dsl.StreamsBuilder;
import dev.attest.dsl.TimeWindows;
import dev.attest.faults.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A record joins the row of its timestamp. */
class TableJoinTimeTest {
    private static final Topic<String, String> ORDERS = SimulatedJob.createTopic("orders");
    private static final Topic<String, String> PRICES = SimulatedJob.createTopic("prices");
    private static final Topic<String, String> TAXES = SimulatedJob.createTopic("taxes");
    private static final Topic<String, String> OUTPUT = SimulatedJob.createTopic("output");

    private final StreamsBuilder builder = new StreamsBuilder();

    @Test
    void recordThatArrivesAfterALaterRowJoinsItsOwn() {
        TestDriver driver = startJoin(builder.stream(ORDERS));
        driver.processInput();

        driver.send(ORDERS, "key", "", 15);

        assertOwnPrice(driver);
    }

    @Test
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

    @ParameterizedTest
    @ValueSource(strings = {"key", "other"})
    void rowWithAnEarlyTimestampHidesNoLaterUpdate(String earlyKey) {
        TestDriver driver = startJoin(builder.stream(ORDERS));
        driver.send(PRICES, earlyKey, "early", 4_000);
        driver.send(PRICES, "key", "update", 30);
        driver.processInput();
        driver.send(ORDERS, "key", "", 15);
        driver.send(ORDERS, "key", "", 25);
        driver.send(ORDERS, "key", "", 35);

        assertThat(driver.readOutput(OUTPUT))
                .extracting(InputRecord::getValue)
                .containsExactly("own price", "later price", "update");
    }

    @Test
    @KnownBug("later price")
    void recordBeyondTheMaximumDelayJoinsItsOwnRow() {
        TestDriver driver = startJoin(builder.stream(ORDERS));
        driver.send(PRICES, "other", "", 10_000);
        driver.processInput();
        driver.send(ORDERS, "key", "", 15);

        assertOwnPrice(driver);
    }

    private static Application defineErasableJoin(boolean isErasable, boolean hasOtherJoin) {
        StreamsBuilder job = new StreamsBuilder();
        KTable<String, String> prices = job.table(PRICES);
        KStream<String, String> joined = job.stream(ORDERS).join("priced", prices, (order, price) -> price);
        (hasOtherJoin ? joined.join("taxed", job.table(TAXES), String::concat) : joined).to(OUTPUT);
        ApplicationBuilder application = job.toApplicationBuilder();
        return (isErasable ? application.addErasure(prices.getStore(), key -> key.getBytes(UTF_8)) : application)
                .build();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void historyOfATableThatBecomesErasableIsDeleted(boolean hasOtherJoin) {
        SimulatedJob job = new SimulatedJob(defineErasableJoin(false, hasOtherJoin), 1);
        job.restartWorker();
        for (int index = 1; index <= 200; index++) {
            job.sendRecord(PRICES, 0, "subject", "price", index);
        }
        if (hasOtherJoin) {
            job.sendRecord(TAXES, 0, "other", "tax", 1);
        }
        job.settle();
        assertThat(readHistoryKeys(job)).anyMatch(key -> key.contains("subject"));

        job.deployVersion(defineErasableJoin(true, hasOtherJoin));

        List<String> keys = readHistoryKeys(job);
        assertThat(keys).noneMatch(key -> key.contains("subject"));
        assertThat(keys.stream().anyMatch(key -> key.contains("other"))).isEqualTo(hasOtherJoin);
    }

    private static List<String> readHistoryKeys(SimulatedJob job) {
        var keys = job.restartWorker()
                .readCommitted(
                        0,
                        (state, commit) ->
                                state.getKeyValueStore("#row-history").scan(new byte[0], null, 1_000).stream()
                                        .map(entry -> new String(entry.getKey(), UTF_8))
                                        .toList());
        job.settle();
        return keys.join();
    }

    /** Each window's result has the timestamp 100 * index + 99, and runs 20 s later, after a rebuild. */
    @ParameterizedTest
    @ValueSource(strings = {"table", "staged stream", "staged table", "global table"})
    void windowResultsJoinTheRowsOfTheirTimestampsAfterALongGracePeriod(String kind) {
        KStream<String, String> orders = builder.stream(ORDERS);
        KStream<String, String> results = (kind.equals("staged stream") ? orders.repartition("stage") : orders)
                .windowedBy(TimeWindows.ofSizeAndGrace(ofMillis(100), ofMillis(20_000)))
                .reduce("windows", String::concat)
                .toStream();
        BiFunction<String, String, String> joiner = (order, price) -> order + "=" + price;
        (kind.equals("global table")
                        ? results.leftJoin("priced", builder.globalTable(PRICES), (key, order) -> key, joiner)
                        : results.leftJoin(
                                "priced",
                                builder.table(kind.equals("staged table") ? PRICES.withAnyPartitionCount() : PRICES),
                                joiner))
                .to(OUTPUT);
        TestDriver driver = new TestDriver(builder.build());
        List<String> expected = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            String price = index % 3 == 0 ? null : "price" + index;
            driver.send(ORDERS, "key", "order" + index, 100L * index + 1);
            driver.send(PRICES, "key", price, 100L * index + 99);
            driver.send(PRICES, "key", "too late", 100L * index + 100);
            expected.add("order" + index + "=" + price);
        }
        driver.send(PRICES, "other", "", 19_000);
        driver.send(ORDERS, "other", "", 19_000);
        driver.processInput();
        driver.crashAndRebuild();
        driver.send(ORDERS, "other", "", 30_000);

        assertThat(driver.readOutput(OUTPUT)).extracting(InputRecord::getValue).isEqualTo(expected);
    }

    @Test
    @KnownBug("later price")
    void windowThatOutlastsItsShortenedGracePeriodJoinsItsOwnRow() {
        TestDriver driver = startJoin(addWindows(builder, 60_000));
        driver.send(ORDERS, "key", "", 15);
        driver.send(ORDERS, "other", "", 50_000);
        driver.processInput();
        StreamsBuilder next = new StreamsBuilder();
        addWindows(next, 0)
                .join("priced", next.table(PRICES), (order, price) -> price)
                .to(OUTPUT);

        driver.crashAndUpgrade(next.toApplicationBuilder()
                .migrateWindows(defineWindows(60_000), defineWindows(0))
                .build());

        assertOwnPrice(driver);
    }

    private static KStream<String, String> addWindows(StreamsBuilder job, long graceMs) {
        return job.stream(ORDERS)
                .windowedBy(TimeWindows.ofSizeAndGrace(ofMillis(1), ofMillis(graceMs)))
                .reduce("windows", String::concat)
                .toStream();
    }

    private static WindowSpec<String, String> defineWindows(long graceMs) {
        return WindowSpec.tumbling("windows", Serdes.String(), Serdes.String(), ofMillis(1), ofMillis(graceMs));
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
