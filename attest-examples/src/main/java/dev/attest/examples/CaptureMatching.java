package dev.attest.examples;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;

import dev.attest.Attest;
import dev.attest.api.Application;
import dev.attest.api.Topic;
import dev.attest.config.AttestConfig;
import dev.attest.dsl.JoinWindows;
import dev.attest.dsl.StreamsBuilder;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.kafka.common.serialization.Serdes;
import org.jspecify.annotations.Nullable;

/** Matches each authorization with its captures of the following week, and reports those that have none. */
public final class CaptureMatching {
    /** Key: authorization ID. Value: amount. */
    public static final Topic<String, Long> AUTHORIZATIONS = Topic.of("authorizations", Serdes.String(), Serdes.Long());

    /** Key: authorization ID. Value: amount. */
    public static final Topic<String, Long> CAPTURES = Topic.of("captures", Serdes.String(), Serdes.Long());

    /** Key: authorization ID. */
    public static final Topic<String, String> OUTCOMES = Topic.of("capture-outcomes", Serdes.String(), Serdes.String());

    private CaptureMatching() {}

    public static Application createApplication() {
        StreamsBuilder builder = new StreamsBuilder();
        JoinWindows followingWeek =
                JoinWindows.ofTimeDifferenceAndGrace(ofDays(7), ofMinutes(5)).before(Duration.ZERO);
        builder.stream(AUTHORIZATIONS)
                .leftJoin("matches", builder.stream(CAPTURES), CaptureMatching::describeOutcome, followingWeek)
                .to(OUTCOMES);
        return builder.build();
    }

    private static String describeOutcome(long authorized, @Nullable Long captured) {
        return captured == null ? "expired " + authorized : "captured " + captured + " of " + authorized;
    }

    public static void main(String[] arguments) {
        Attest.run(createApplication(), AttestConfig.load(Path.of(arguments[0])));
    }
}
