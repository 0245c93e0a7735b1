package dev.attest.cli.worker;

import dev.attest.api.StartPosition;
import dev.attest.config.ConfigurationException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import picocli.CommandLine.Option;

/** The options by which a new application starts after the oldest payment. */
final class StartOptions {
    private static final String START_FROM = "--start-from";
    private static final String EARLIER_IDS = "--earlier-ids";

    /** Which IDs of the window before the start count. */
    enum EarlierIds {
        ALL,
        RETAINED,
        NONE
    }

    @Option(
            names = START_FROM,
            paramLabel = "POSITION",
            description =
                    "Where a new application starts: oldest, end, or a time such as 2026-03-01T00:00:00Z. Default: ${DEFAULT-VALUE}.")
    String position = "oldest";

    @Option(
            names = EARLIER_IDS,
            paramLabel = "WHICH",
            description =
                    "The IDs of the window before --start-from that make later payments duplicates: all (refuses to start if Kafka has deleted some), retained or none. Default: all.")
    EarlierIds earlierIds = EarlierIds.ALL;

    /** Returns false unless it has set an option. */
    boolean setOption(String name, String value) {
        switch (name) {
            case START_FROM -> position = value;
            case EARLIER_IDS -> earlierIds = EarlierIds.valueOf(value.toUpperCase(Locale.ROOT));
            default -> {
                return false;
            }
        }
        return true;
    }

    StartPosition createPosition(Duration window) {
        if (position.equals("oldest")) {
            return StartPosition.OLDEST;
        }
        StartPosition start = position.equals("end") ? StartPosition.END : StartPosition.atTimestamp(parseTime());
        return switch (earlierIds) {
            case ALL -> start.withLookback(window);
            case RETAINED -> start.withRetainedLookback(window);
            case NONE -> start;
        };
    }

    private Instant parseTime() {
        try {
            return OffsetDateTime.parse(position).toInstant();
        } catch (DateTimeParseException e) {
            throw new ConfigurationException(START_FROM + " is '" + position
                    + "'; expected oldest, end, or a time with an offset, such as 2026-03-01T00:00:00Z");
        }
    }
}
