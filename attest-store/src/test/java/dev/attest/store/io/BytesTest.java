package dev.attest.store.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class BytesTest {
    @Test
    void everyByteOfARangeIsCopiedAndCompared() {
        byte[] source = new byte[64];
        new Random(1).nextBytes(source);
        for (int length = 0; length <= 50; length++) {
            byte[] expected = new byte[source.length];
            System.arraycopy(source, 3, expected, 5, length);
            byte[] actual = new byte[source.length];

            Bytes.copy(source, 3, actual, 5, length);

            assertThat(actual).isEqualTo(expected);
            assertThat(Bytes.areEqual(length, source, 3, actual, 5)).isTrue();
            for (int index = 5; index < 5 + length; index++) {
                actual[index] ^= 1;
                assertThat(Bytes.areEqual(length, source, 3, actual, 5)).isFalse();
                actual[index] ^= 1;
            }
        }
    }
}
