package dev.attest.store.kv;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class VersionIndexTest {
    @Test
    void findsKeysAfterAddressesExceed32Bits() {
        VersionLog log = new VersionLog();
        VersionIndex index = new VersionIndex(log, 0x9E3779B97F4A7C15L);
        byte[] key = {1};
        long keyHash = Entries.hashKey(key);
        for (long step = 0; step < 40; step++) {
            log.truncate(log.getTail() + (1L << 28) - log.getTail() % (1L << 28));
            long previous = index.findVersion(key, 0, 1, keyHash);
            long address = log.appendVersion(key, 0, 1, -1, 0, previous);
            log.setValue(address, keyHash, key, 0);
            index.replaceVersion(keyHash, previous, address);
            assertThat(log.getPrevious(address)).isEqualTo(previous);
            log.dropBelow(address + step % 3 / 2);
            assertThat(index.findVersion(key, 0, 1, keyHash)).isEqualTo(step % 3 == 2 ? VersionLog.NONE : address);
        }
    }

    @Test
    void keysWithOneHashShareNoLongProbeSequence() throws ReflectiveOperationException {
        VersionLog log = new VersionLog();
        VersionIndex index = new VersionIndex(log, 0x9E3779B97F4A7C15L);
        long keyHash = Entries.hashKey(createCollidingKey(0));
        long[] addresses = new long[4_000];
        Arrays.fill(addresses, VersionLog.NONE);
        Random random = new Random(1);
        for (int step = 1; step <= 20_000; step++) {
            int keyIndex = random.nextInt(addresses.length);
            byte[] key = createCollidingKey(keyIndex);
            assertThat(Entries.hashKey(key)).isEqualTo(keyHash);
            long previous = addresses[keyIndex] >= log.getHead() ? addresses[keyIndex] : VersionLog.NONE;
            assertThat(index.findVersion(key, 0, key.length, keyHash)).isEqualTo(previous);
            long address = log.appendVersion(key, 0, key.length, -1, 0, previous);
            log.setValue(address, keyHash, key, 0);
            index.replaceVersion(keyHash, previous, address);
            if (random.nextInt(4) == 0) {
                index.replaceVersion(keyHash, address, previous);
            } else {
                addresses[keyIndex] = address;
            }
            if (step % 7_000 == 0) {
                log.dropBelow((log.getHead() + address) / 2);
            }
        }
        assertThat(findMaxClusterLength(index)).as("longest probe sequence").isLessThan(1_000);
    }

    /** XXH3 multiplies bytes 8 to 15 of such a key by 0, because its first 8 bytes equal those of the default secret. */
    private static byte[] createCollidingKey(int keyIndex) {
        return ByteBuffer.allocate(32)
                .putLong(0xB8FE6C3923A44BBEL)
                .putLong(keyIndex)
                .array();
    }

    private static int findMaxClusterLength(VersionIndex index) throws ReflectiveOperationException {
        Field slots = VersionIndex.class.getDeclaredField("slots");
        slots.setAccessible(true);
        int maxLength = 0;
        int length = 0;
        for (long slot : (long[]) slots.get(index)) {
            length = slot == 0 ? 0 : length + 1;
            maxLength = Math.max(maxLength, length);
        }
        return maxLength;
    }
}
