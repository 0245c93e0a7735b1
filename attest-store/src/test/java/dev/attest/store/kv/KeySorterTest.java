package dev.attest.store.kv;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeySorterTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 9, 400, 40_000})
    void agreesWithUnsignedComparison(int maxLength) {
        SplittableRandom random = new SplittableRandom(maxLength);
        VersionLog log = new VersionLog();
        List<byte[]> expected = new ArrayList<>();
        long[] addresses = new long[1000];
        for (int index = 0; index < addresses.length; index++) {
            // Mostly zeros, so that keys repeat, share long prefixes and extend each other.
            byte[] key = new byte[random.nextInt(maxLength + 1)];
            for (int changeCount = random.nextInt(3); changeCount > 0 && key.length > 0; changeCount--) {
                key[random.nextInt(key.length)] = (byte) random.nextInt(-2, 3);
            }
            expected.add(key);
            addresses[index] = log.appendVersion(key, 0, key.length, -1, 0, VersionLog.NONE);
            log.setValue(addresses[index], Entries.hashKey(key), key, 0);
        }
        expected.sort(Arrays::compareUnsigned);
        assertThat(Arrays.deepEquals(
                        Arrays.stream(KeySorter.sortVersions(log, addresses))
                                .mapToObj(log::copyKey)
                                .toArray(),
                        expected.toArray()))
                .isTrue();
    }
}
