package dev.attest.examples;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;

import dev.attest.Attest;
import dev.attest.api.Application;
import dev.attest.api.Topic;
import dev.attest.config.AttestConfig;
import dev.attest.dsl.SlidingWindows;
import dev.attest.dsl.StreamsBuilder;
import java.nio.file.Path;
import org.apache.kafka.common.serialization.Serdes;

/** Reports each period of ten minutes in which a card was used more than five times, at any merchants. */
public final class CardVelocity {
    /** Key: merchant. Value: card. */
    public static final Topic<String, String> CARD_USES = Topic.of("card-uses", Serdes.String(), Serdes.String());

    /** Key: card. Value: the number of its uses in the period that ends at the record's timestamp. */
    public static final Topic<String, Long> ALERTS = Topic.of("card-alerts", Serdes.String(), Serdes.Long());

    /** Key and value: card. */
    public static final Topic<String, String> LATE_USES = Topic.of("late-card-uses", Serdes.String(), Serdes.String());

    private CardVelocity() {}

    public static StreamsBuilder defineSteps() {
        StreamsBuilder builder = new StreamsBuilder();
        builder.stream(CARD_USES)
                .keyBy("by-card", card -> card, Serdes.String())
                .windowedBy(SlidingWindows.ofTimeDifferenceAndGrace(ofMinutes(10), ofSeconds(30)))
                .sideOutputLateData(LATE_USES)
                .count("uses")
                .toStream()
                .filter((card, count) -> count > 5)
                .to(ALERTS);
        return builder;
    }

    public static Application createApplication() {
        return defineSteps().toApplicationBuilder().setMaxDelay(ofSeconds(5)).build();
    }

    public static void main(String[] arguments) {
        Attest.run(createApplication(), AttestConfig.load(Path.of(arguments[0])));
    }
}
