package dev.attest.store.kv;

import static org.assertj.core.api.Assertions.assertThat;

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
}
