package dev.attest.payments;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.junit.jupiter.api.Test;

class VarintsTest {
    @Test
    void matchesKafkasCodecAtEveryLengthBoundary() {
        for (int shift = 0; shift < Long.SIZE; shift++) {
            long power = 1L << shift;
            for (long value : new long[] {power - 1, power, -power, -power - 1}) {
                ByteBuffer expected = ByteBuffer.allocate(ByteUtils.sizeOfVarlong(value));
                ByteUtils.writeVarlong(value, expected);
                ByteBuffer actual = ByteBuffer.allocate(Varints.computeSize(value));
                Varints.writeLong(value, actual);
                assertThat(actual.array()).isEqualTo(expected.array());
                assertThat(Varints.readLong(expected.flip())).isEqualTo(value);
            }
        }
    }

    @Test
    void rejectsMoreThanTenBytes() {
        byte[] bytes = new byte[11];
        Arrays.fill(bytes, 0, 10, (byte) 0x80);
        assertThatIllegalArgumentException().isThrownBy(() -> Varints.readLong(ByteBuffer.wrap(bytes)));
    }
}
