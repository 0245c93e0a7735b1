package dev.attest.cli.common;

import dev.attest.api.Application;
import dev.attest.api.Partitioner;
import dev.attest.api.StartPosition;
import dev.attest.payments.InputFormats;
import dev.attest.payments.Payments;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe the payments job. */
public final class JobOptions {
    private static final String INPUT = "--input";
    private static final String OUTPUT = "--output";
    private static final String WINDOW = "--window";
    private static final String INPUT_FORMAT = "--input-format";
    private static final String PARTITIONER = "--partitioner";

    @Option(names = INPUT, paramLabel = "TOPIC", description = "Default: ${DEFAULT-VALUE}.")
    public String inputTopic = "payments";

    @Option(names = OUTPUT, paramLabel = "TOPIC", description = "Default: ${DEFAULT-VALUE}.")
    public String outputTopic = "merchant-totals";

    @Option(names = WINDOW, paramLabel = "DURATION", description = "How long a payment ID is remembered. Default: 7d.")
    public Duration window = Duration.ofDays(7);

    @Option(
            names = PARTITIONER,
            paramLabel = "NAME",
            description =
                    "The producers' partitioner: murmur2 (Java), crc32 (librdkafka) or fnv1a (Sarama) rejects misrouted payments, and any accepts them. Default: learned, which halts at one.")
    public Partitioner partitioner = Partitioner.LEARNED;

    @Option(
            names = INPUT_FORMAT,
            paramLabel = "FORMAT[@TIME],...",
            description =
                    "What to accept besides plain JSON: schema-registry, connect, json-string, protobuf-json, integral-double, unusual-json, wrapped-key. To add one to an existing application, append a time after the deployment, as in connect@2030-01-01T00:00:00Z. Default: json, or for check the application's.")
    public @Nullable String inputFormats;

    /** Returns false if {@code name} is not one of these options. */
    public boolean setOption(String name, String value) {
        switch (name) {
            case INPUT -> inputTopic = value;
            case OUTPUT -> outputTopic = value;
            case WINDOW -> window = Durations.parseDuration(value);
            case INPUT_FORMAT -> inputFormats = value;
            case PARTITIONER -> partitioner = Partitioner.valueOf(value.toUpperCase(Locale.ROOT));
            default -> {
                return false;
            }
        }
        return true;
    }

    public Application createApplication() {
        return createApplication(/* awaitsHandover= */ false, StartPosition.OLDEST);
    }

    public Application createApplication(boolean awaitsHandover, StartPosition start) {
        return Payments.createApplication(
                inputTopic,
                outputTopic,
                window,
                partitioner,
                awaitsHandover,
                inputFormats == null ? InputFormats.PLAIN : InputFormats.parseList(inputFormats),
                start);
    }
}
