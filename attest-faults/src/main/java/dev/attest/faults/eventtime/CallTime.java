package dev.attest.faults.eventtime;

import dev.attest.store.io.ByteReader;
import java.util.Comparator;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** The specification's logical time. */
public record CallTime(long ms, long round, long pass) implements Comparable<CallTime> {
    static final CallTime ZERO = ofTimestamp(0);

    private static final Comparator<CallTime> ORDER = Comparator.comparingLong(CallTime::ms)
            .thenComparingLong(CallTime::round)
            .thenComparingLong(CallTime::pass);

    /** Returns the time in the header of a record of an ordered stage. */
    public static CallTime readHeader(ConsumerRecord<byte[], byte[]> record) {
        return readTime(openHeader(record));
    }

    /** Returns the task that has sent {@code record} to an ordered stage. */
    public static int readSendingTask(ConsumerRecord<byte[], byte[]> record) {
        ByteReader header = openHeader(record);
        var unused = readTime(header);
        return (int) header.readVarLong();
    }

    private static ByteReader openHeader(ConsumerRecord<byte[], byte[]> record) {
        ByteReader header =
                new ByteReader(record.headers().lastHeader("attest.source").value());
        header.skip(1);
        return header;
    }

    private static CallTime readTime(ByteReader header) {
        return new CallTime(header.readVarLong(), header.readSignedVarLong(), header.readVarLong());
    }

    static CallTime ofTimestamp(long timestampMs) {
        return new CallTime(timestampMs, 0, 0);
    }

    static CallTime ofDueTime(long dueMs) {
        return new CallTime(dueMs, -1, 0);
    }

    CallTime raiseTo(CallTime minimum) {
        return compareTo(minimum) < 0 ? minimum : this;
    }

    CallTime getNextRound() {
        return new CallTime(ms, round + 1, 0);
    }

    CallTime addFeedbackDelay(long delayMs) {
        return delayMs == 0 ? new CallTime(ms, round, pass + 1) : ofTimestamp(ms + delayMs);
    }

    @Override
    public int compareTo(CallTime other) {
        return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
        return "(" + ms + ", " + round + ", " + pass + ")";
    }
}
