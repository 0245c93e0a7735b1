package dev.attest.payments;

import java.nio.ByteBuffer;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;

/** The running total of one merchant in one currency. */
public record Total(long totalMinor, long paymentCount) {
    static final Total ZERO = new Total(0, 0);
    static final int MAX_ENCODED_BYTES = 20;

    /** Two zigzag varints: a changed total is the largest part of a commit record after the IDs. */
    static final Serde<Total> SERDE =
            Serdes.serdeFrom((topic, total) -> total.encode(), (topic, bytes) -> decode(bytes));

    byte[] encode() {
        ByteBuffer buffer = ByteBuffer.allocate(Varints.computeSize(totalMinor) + Varints.computeSize(paymentCount));
        writeFields(buffer);
        return buffer.array();
    }

    void writeFields(ByteBuffer buffer) {
        Varints.writeLong(totalMinor, buffer);
        Varints.writeLong(paymentCount, buffer);
    }

    static Total decode(byte[] bytes) {
        return readFields(ByteBuffer.wrap(bytes));
    }

    static Total readFields(ByteBuffer buffer) {
        return new Total(Varints.readLong(buffer), Varints.readLong(buffer));
    }
}
