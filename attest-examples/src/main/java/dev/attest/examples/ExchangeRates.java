package dev.attest.examples;

import dev.attest.Attest;
import dev.attest.api.Application;
import dev.attest.api.Topic;
import dev.attest.config.AttestConfig;
import dev.attest.dsl.StreamsBuilder;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.kafka.common.serialization.Serdes;
import org.jspecify.annotations.Nullable;

/** Converts each sale to euros, at the rate of its time. */
public final class ExchangeRates {
    /** Key: merchant. Value: an amount, a space and its currency. */
    public static final Topic<String, String> SALES = Topic.of("sales", Serdes.String(), Serdes.String());

    /** Key: currency. Value: its price in euros. The topic can be compacted, and have one partition. */
    public static final Topic<String, String> RATES = Topic.of("rates", Serdes.String(), Serdes.String());

    /** Key: merchant. */
    public static final Topic<String, String> EURO_SALES = Topic.of("euro-sales", Serdes.String(), Serdes.String());

    private ExchangeRates() {}

    public static Application createApplication() {
        StreamsBuilder builder = new StreamsBuilder();
        builder.stream(SALES)
                .leftJoin(
                        "convert",
                        builder.globalTable(RATES),
                        (merchant, sale) -> getField(sale, 1),
                        ExchangeRates::convert)
                .to(EURO_SALES);
        return builder.toApplicationBuilder().setMaxDelay(Duration.ofSeconds(1)).build();
    }

    private static String convert(String sale, @Nullable String rate) {
        return rate == null
                ? "no rate for " + sale
                : new BigDecimal(getField(sale, 0)).multiply(new BigDecimal(rate)) + " EUR";
    }

    private static String getField(String sale, int index) {
        return sale.split(" ", 2)[index];
    }

    public static void main(String[] arguments) {
        Attest.run(createApplication(), AttestConfig.load(Path.of(arguments[0])));
    }
}
