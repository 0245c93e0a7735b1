package dev.attest.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import dev.attest.store.InputProgress;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.ScanPage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeMap;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

/** Pins the names and bytes that released versions have written for timers, windows and times to live. */
class StoreLayoutTest {
    @Test
    void storedNamesAndEntriesAreUnchanged() {
        Serde<String> text = Serdes.String();
        var table = KeyValueSpec.of("a", text, text).withTimeToLive(Duration.ofMillis(16));
        var timers = TimerSpec.of("b", text);
        var windows = WindowSpec.tumbling("c", text, text, Duration.ofMillis(8), Duration.ofMillis(2));
        Application application = Application.builder()
                .addInput(Topic.of("input", text, text), task -> record -> {})
                .addStore(table)
                .addTimers(timers, task -> (key, timeMs) -> {})
                .addWindows(windows, task -> (key, window, value) -> {})
                .build();
        List<String> writes = new ArrayList<>();
        TypedStores stores = new TypedStores(
                "test",
                StoreLayout.listDefinitions(application),
                name -> new RecordingStore(name, writes),
                spec -> Long.MIN_VALUE,
                new TaskTime(new InputProgress(new TreeMap<>(), 1), null),
                enterScope());

        stores.openKeyValueStore(table).put("k", "v");
        stores.openPurge(table, Duration.ofMillis(16)).runStep(HexFormat.of().parseHex("00000000000000116b"), 17);
        stores.openTimers(timers).schedule("k", 258);
        stores.openWindowStore(windows, TypedWindowStore.LateListener.NONE).update("k", 9, () -> "v", value -> value);

        assertThat(writes)
                .containsExactly(
                        "a#time-to-live 6b=000000000000001176",
                        "a#time-to-live-index 00000000000000116b deleted",
                        "a#time-to-live-index 0000000000000011=",
                        "b#timers 00000000000001026b=",
                        "c#windows(size=8ms,advance=8ms,grace=2ms) 00000000000000126b=76");
    }

    private record RecordingStore(String name, List<String> writes) implements KeyValueBuffer {
        @Override
        public byte[] get(byte[] key) {
            return null;
        }

        @Override
        public ScanPage scanPage(byte[] from, byte[] to, int limit, int maxValueBytes) {
            return ScanPage.EMPTY;
        }

        @Override
        public void put(byte[] key, byte[] value) {
            writes.add(name + " " + HexFormat.of().formatHex(key) + "="
                    + HexFormat.of().formatHex(value));
        }

        @Override
        public void delete(byte[] key) {
            writes.add(name + " " + HexFormat.of().formatHex(key) + " deleted");
        }
    }

    private static AccessScope enterScope() {
        AccessScope access = new AccessScope();
        access.enter();
        return access;
    }
}
