package dev.attest.payments;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@link Long#toString} is the reference. */
class DecimalsTest {
    @Test
    void formatsTheNeighborsOfEachPower() {
        LongStream.concat(
                        LongStream.iterate(1, power -> 10 * power).limit(19),
                        LongStream.range(0, Long.SIZE).map(bits -> 1L << bits))
                .flatMap(power -> LongStream.of(power - 1, power, power + 1, 1 - power, -power, -1 - power))
                .forEach(DecimalsTest::checkValue);
    }

    @Test
    void formatsEachGroupOfFourDigitsAndRandomValues() {
        SplittableRandom random = new SplittableRandom(1);
        for (int digits = 0; digits < 10_000; digits++) {
            checkValue(digits * 10_001L);
            checkValue(random.nextLong() >> random.nextInt(Long.SIZE));
        }
    }

    private static void checkValue(long value) {
        int length = Decimals.computeLength(value);
        byte[] target = new byte[7 + length];
        Decimals.writeLong(value, target, 7, target.length);
        assertThat(new String(target, 7, length, US_ASCII)).isEqualTo(Long.toString(value));
    }
}
