package dev.attest.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.KeyValueBuffer;
import dev.attest.store.ScanPage;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpiryPurgeTest {
    private static final byte[] EMPTY = new byte[0];

    private final MapStore entries = new MapStore();
    private final MapStore queue = new MapStore();
    private final SplittableRandom random = new SplittableRandom(1);
    private long nowMs;

    @ParameterizedTest
    @CsvSource({"10000,1,false", "10000,1,true", "10,1000,false", "10,1000,true"})
    void spaceWorkAndPausesAreBounded(long timeToLiveMs, int writesPerMs, boolean isAscending) {
        ExpiryPurge purge = new ExpiryPurge(entries, queue, timeToLiveMs);
        long writeCount = 0;
        while (nowMs < 10 * timeToLiveMs) {
            long previousCount = entries.scannedCount;
            advanceTime(purge, 1);
            assertThat(entries.scannedCount - previousCount).isLessThan(600L + 4L * writesPerMs);
            for (int count = 0; count < writesPerMs; count++, writeCount++) {
                putEntry(isAscending ? writeCount : random.nextLong(), timeToLiveMs);
            }
            assertThat(entries.map.size()).isLessThan(17_000);
        }
        assertThat(entries.scannedCount).isLessThan(4 * writeCount);
        assertThat(entries.map.values())
                .filteredOn(value -> TimePrefix.getTimeMs(value) > nowMs)
                .hasSize(10_000);
        advanceTime(purge, 1L << 40);
        assertThat(entries.map).isEmpty();
        assertThat(queue.map).hasSize(1);
    }

    @Test
    void entriesOfALongerTimeToLiveAreNotScannedInEveryPass() {
        random.longs(50_000).forEach(key -> putEntry(key, 1_000_000));
        ExpiryPurge purge = new ExpiryPurge(entries, queue, 100);
        while (nowMs < 1_000) {
            advanceTime(purge, 1);
        }
        assertThat(entries.scannedCount).isLessThan(10_000);
        assertThat(entries.map).hasSize(50_000);
    }

    @Test
    void shorterTimeToLiveTakesEffectAtOnce() {
        advanceTime(new ExpiryPurge(entries, queue, 1_000_000), 1);
        ExpiryPurge purge = new ExpiryPurge(entries, queue, 100);
        putEntry(1, 100);
        while (nowMs < 160) {
            advanceTime(purge, 1);
        }
        assertThat(entries.map).isEmpty();
    }

    @Test
    void queueOfAnEarlierReleaseBecomesACursor() {
        for (long key = 1; key <= 1_000; key++) {
            putEntry(key, key % 2 == 0 ? key : key + 500);
            queue.put(TimePrefix.prepend(key, TimePrefix.prepend(key, EMPTY)), EMPTY);
        }
        ExpiryPurge purge = new ExpiryPurge(entries, queue, 1_000);
        advanceTime(purge, 500);
        assertThat(entries.map).hasSize(751);
        while (nowMs < 3_000) {
            advanceTime(purge, 1);
        }
        assertThat(entries.map).isEmpty();
        assertThat(queue.map).hasSize(1);
    }

    private void putEntry(long key, long timeToLiveMs) {
        entries.put(TimePrefix.prepend(key, EMPTY), TimePrefix.prepend(nowMs + timeToLiveMs, EMPTY));
    }

    private void advanceTime(ExpiryPurge purge, long durationMs) {
        nowMs += durationMs;
        while (TimePrefix.getTimeMs(getCursor()) <= nowMs || purge.isScheduledTooLate(getCursor(), nowMs)) {
            purge.runStep(getCursor(), nowMs);
        }
    }

    private byte[] getCursor() {
        return queue.map.isEmpty() ? ExpiryPurge.INITIAL_CURSOR : queue.map.firstKey();
    }

    private static final class MapStore implements KeyValueBuffer {
        final NavigableMap<byte[], byte[]> map = new TreeMap<>(Arrays::compareUnsigned);
        long scannedCount;

        @Override
        public byte[] get(byte[] key) {
            return map.get(key);
        }

        @Override
        public ScanPage scanPage(byte[] from, byte[] to, int limit, int maxValueBytes) {
            var page = map.tailMap(from).entrySet().stream()
                    .limit(limit)
                    .map(Map.Entry::copyOf)
                    .toList();
            scannedCount += page.size();
            return new ScanPage(
                    page,
                    page.size() < limit
                            ? null
                            : Scans.getSuccessor(page.get(limit - 1).getKey()));
        }

        @Override
        public long estimateEntryCount() {
            return map.size();
        }

        @Override
        public void put(byte[] key, byte[] value) {
            map.put(key, value);
        }

        @Override
        public void delete(byte[] key) {
            map.remove(key);
        }
    }
}
