package dev.attest.program;

import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;

/**
 * The time that orders the calls of a job with ordered stages. Its components are compared in declaration order.
 *
 * @param round -1 for a timer, 0 for a timestamp, and higher for the floor of an idle partition
 * @param pass the number of feedback stages without delay that a record has passed
 */
public record LogicalTime(long ms, int round, int pass) implements Comparable<LogicalTime> {
    public static final LogicalTime MIN = new LogicalTime(0, -1, 0);
    public static final LogicalTime MAX = new LogicalTime(Long.MAX_VALUE, 0, 0);

    public static LogicalTime fromTimestamp(long timestampMs) {
        return new LogicalTime(timestampMs, 0, 0);
    }

    public static LogicalTime readFrom(ByteReader input) {
        return new LogicalTime(input.readVarLong(), (int) input.readSignedVarLong(), input.readVarInt());
    }

    public void writeTo(ByteWriter output) {
        output.writeVarLong(ms);
        output.writeSignedVarLong(round);
        output.writeVarLong(pass);
    }

    public static LogicalTime min(LogicalTime first, LogicalTime second) {
        return second.isBefore(first) ? second : first;
    }

    public static LogicalTime max(LogicalTime first, LogicalTime second) {
        return first.isBefore(second) ? second : first;
    }

    /** Returns the lowest time above all passes of this one. */
    public LogicalTime toNextRound() {
        return new LogicalTime(ms, Math.incrementExact(round), 0);
    }

    public boolean isBefore(LogicalTime other) {
        return compareTo(other) < 0;
    }

    @Override
    public int compareTo(LogicalTime other) {
        if (ms != other.ms) {
            return Long.compare(ms, other.ms);
        }
        return round != other.round ? Integer.compare(round, other.round) : Integer.compare(pass, other.pass);
    }
}
