package dev.attest.api;

import java.time.Duration;
import java.time.Instant;

/**
 * Where a new input begins. The workers resolve it to offsets once, when the application gains the input, so it has no effect on an
 * input that the application already reads. See {@link ApplicationBuilder#startAt}.
 *
 * @param timestamp the time of {@link Kind#TIMESTAMP}; otherwise unused
 * @param lookback the event time before the start whose records go to {@link Processor#processLookback}
 * @param allowsDeletedRecords whether the worker starts although Kafka can have deleted records of the lookback
 * @param extension the event time before the lookback whose records go to {@link Processor#processLookbackExtension}
 */
public record StartPosition(
        Kind kind, Instant timestamp, Duration lookback, boolean allowsDeletedRecords, Duration extension) {
    /** The oldest retained record of each partition, which is the default. */
    public static final StartPosition OLDEST = new StartPosition(Kind.OLDEST, Instant.EPOCH, Duration.ZERO, false);

    /** The first record of each partition that is not committed yet. */
    public static final StartPosition END = new StartPosition(Kind.END, Instant.EPOCH, Duration.ZERO, false);

    /** How the start offsets are found. */
    public enum Kind {
        OLDEST,
        TIMESTAMP,
        END
    }

    public StartPosition {
        Arguments.checkDuration("lookback", lookback, 0);
        Arguments.checkDuration("extension", extension, 0);
        if (timestamp.isBefore(Instant.EPOCH)) {
            throw new IllegalArgumentException(
                    "timestamp is " + timestamp + "; expected " + Instant.EPOCH + " or later");
        }
        if (kind == Kind.OLDEST && !lookback.isZero()) {
            throw new IllegalArgumentException("lookback is " + lookback + ", but no record precedes the oldest one");
        }
    }

    /** Creates a position without an extension. */
    public StartPosition(Kind kind, Instant timestamp, Duration lookback, boolean allowsDeletedRecords) {
        this(kind, timestamp, lookback, allowsDeletedRecords, Duration.ZERO);
    }

    /** Returns the first record of each partition with at least {@code timestamp}, or its end if it has none. */
    public static StartPosition atTimestamp(Instant timestamp) {
        return new StartPosition(Kind.TIMESTAMP, timestamp, Duration.ZERO, false);
    }

    /** Returns this position with a lookback. The worker is refused if Kafka can have deleted records of it. */
    public StartPosition withLookback(Duration duration) {
        return new StartPosition(kind, timestamp, duration, false, extension);
    }

    /** Returns this position with as much of a lookback of {@code duration} as Kafka has retained. */
    public StartPosition withRetainedLookback(Duration duration) {
        return new StartPosition(kind, timestamp, duration, true, extension);
    }

    /** Returns this position with up to {@code duration} before its lookback. Records that Kafka has deleted or may soon delete are omitted. */
    public StartPosition withExtension(Duration duration) {
        return new StartPosition(kind, timestamp, lookback, allowsDeletedRecords, duration);
    }
}
