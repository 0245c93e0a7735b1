package dev.attest.cli;

import dev.attest.api.Application;
import dev.attest.payments.Payments;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The options that describe the payments job. */
public final class JobOptions {
    @Option(names = "--input", paramLabel = "TOPIC", description = "Default: ${DEFAULT-VALUE}.")
    public String inputTopic = "payments";

    @Option(names = "--output", paramLabel = "TOPIC", description = "Default: ${DEFAULT-VALUE}.")
    public String outputTopic = "merchant-totals";

    @Option(
            names = "--window",
            paramLabel = "DURATION",
            description = "How long a payment ID is remembered. Default: 7d.")
    public Duration window = Duration.ofDays(7);

    /** Returns false if {@code name} is not one of these options. */
    public boolean setOption(String name, String value) {
        switch (name) {
            case "--input" -> inputTopic = value;
            case "--output" -> outputTopic = value;
            case "--window" -> window = Durations.parseDuration(value);
            default -> {
                return false;
            }
        }
        return true;
    }

    public Application createApplication() {
        return Payments.createApplication(inputTopic, outputTopic, window);
    }
}
