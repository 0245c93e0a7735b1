package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.StateReader;
import dev.attest.store.StoreDefinition;
import dev.attest.store.WindowedSetReader;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The expected state of a task, in plain maps. Keys and values are Latin-1 strings, which sort like unsigned bytes. */
final class ModelState {
    static final long WINDOW_SECONDS = 40;
    static final List<String> KEY_VALUE_NAMES = List.of("totals", "timers");
    static final String SET_NAME = "seen";
    static final List<StoreDefinition> DEFINITIONS = List.of(
            new StoreDefinition("totals", StoreDefinition.Kind.KEY_VALUE, 0),
            new StoreDefinition(SET_NAME, StoreDefinition.Kind.WINDOWED_SET, WINDOW_SECONDS),
            new StoreDefinition("timers", StoreDefinition.Kind.KEY_VALUE, 0));

    private final Map<String, TreeMap<String, String>> entries = new TreeMap<>();

    /** Includes expired members, so that their absence is checked too. */
    final TreeMap<String, Long> timestamps = new TreeMap<>();

    long timeSeconds;

    static byte[] encode(String text) {
        return text.getBytes(StandardCharsets.ISO_8859_1);
    }

    static String decode(byte[] bytes) {
        return bytes == null ? null : new String(bytes, StandardCharsets.ISO_8859_1);
    }

    static byte[] getSetKey(String member) {
        return encode("merchant" + member.length());
    }

    NavigableMap<String, String> getEntries(String name) {
        return entries.computeIfAbsent(name, unused -> new TreeMap<>());
    }

    boolean contains(String member) {
        return timestamps.containsKey(member) && timestamps.get(member) >= timeSeconds - WINDOW_SECONDS;
    }

    ModelState copy() {
        ModelState copy = new ModelState();
        entries.forEach((name, map) -> copy.getEntries(name).putAll(map));
        copy.timestamps.putAll(timestamps);
        copy.timeSeconds = timeSeconds;
        return copy;
    }

    void assertScanMatches(StateReader reader, String name, String from, String to, int limit) {
        List<Map.Entry<String, String>> expected = getEntries(name).tailMap(from).entrySet().stream()
                .filter(entry -> to == null || entry.getKey().compareTo(to) < 0)
                .limit(limit)
                .toList();
        List<Map.Entry<String, String>> actual =
                reader.getKeyValueStore(name).scan(encode(from), to == null ? null : encode(to), limit).stream()
                        .map(entry -> Map.entry(decode(entry.getKey()), decode(entry.getValue())))
                        .toList();
        assertThat(actual).as("scan of %s from %s to %s", name, from, to).isEqualTo(expected);
    }

    void assertMatches(StateReader reader) {
        KEY_VALUE_NAMES.forEach(name -> assertScanMatches(reader, name, "", null, Integer.MAX_VALUE));
        WindowedSetReader set = reader.getWindowedSet(SET_NAME);
        assertThat(timestamps.keySet().stream()
                        .filter(member ->
                                set.contains(getSetKey(member), encode(member), timeSeconds) != contains(member)))
                .as("members with a wrong answer")
                .isEmpty();
    }
}
