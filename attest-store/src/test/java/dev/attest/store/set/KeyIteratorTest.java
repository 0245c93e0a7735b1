package dev.attest.store.set;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyIteratorTest {
    /** The longer keys do not fit into a run's dictionary. */
    @ParameterizedTest
    @ValueSource(ints = {1, 1_000})
    void returnsEveryKeyWhileRunsAreFlushedAndMerged(int prefixLength) {
        SetFixture set = new SetFixture(1_000);
        Set<String> expected = new HashSet<>();
        for (int commitIndex = 0; commitIndex < 20; commitIndex++) {
            set.finishFlush(set.prepareFlush());
            for (int index = 0; index < 1_200; index++) {
                String key = "k".repeat(prefixLength) + expected.size();
                expected.add(key);
                set.getBuffer().add(key.getBytes(UTF_8), new byte[1], 1);
            }
            set.commit(1);
        }
        Set<String> actual = new HashSet<>();
        Iterator<byte[]> keys = set.getBuffer().iterateKeys();
        for (int index = 0; index < 3_000; index++) {
            actual.add(new String(keys.next(), UTF_8));
        }
        set.checkpoint();
        assertThat(set.table.getFiles()).hasSizeLessThan(19);
        keys.forEachRemaining(key -> actual.add(new String(key, UTF_8)));
        assertThat(actual).isEqualTo(expected);
    }
}
