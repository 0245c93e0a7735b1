package dev.attest.dsl;

import dev.attest.api.KeyValueSpec;
import dev.attest.api.KeyValueStore;
import dev.attest.api.Resource;
import dev.attest.api.StoreDescription;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Timers;
import dev.attest.api.Topic;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;

/** The stores in which a {@link StreamJoin} keeps the records of one of its inputs until their windows close. */
final class JoinSide<K, V> {
    /** {@code awaitsMatch} says that the record gives a result of its own if its window closes now. */
    record Entry<V>(V value, boolean awaitsMatch) {}

    /** The number of a key's entries, and the sequence number of its next one. */
    private record KeyState(long entryCount, long nextSequence) {}

    private static final Serde<KeyState> KEY_STATES = Serdes.serdeFrom(
            (topic, state) -> ByteBuffer.allocate(2 * Long.BYTES)
                    .putLong(state.entryCount())
                    .putLong(state.nextSequence())
                    .array(),
            (topic, bytes) -> {
                ByteBuffer input = ByteBuffer.wrap(bytes);
                return new KeyState(input.getLong(), input.getLong());
            });

    /** Bounds the writes of one timer's call. */
    private static final int MAX_CLOSED_ENTRIES = 256;

    private final long delayMs;
    private final KeyValueSpec<TimedKey<K>, Entry<V>> entrySpec;
    private final KeyValueSpec<K, KeyState> keySpec;
    private final TimerSpec<K> timerSpec;

    /** A record matches those up to {@code afterMs} later, and its window closes {@code graceMs} after that. */
    JoinSide(
            Graph graph,
            String label,
            String name,
            Serde<K> keySerde,
            Serde<V> valueSerde,
            List<Topic<?, ?>> origins,
            long afterMs,
            long graceMs) {
        delayMs = afterMs + graceMs + 1;
        entrySpec = graph.addStore(
                label, () -> KeyValueSpec.of(name, TimedKey.createSerde(keySerde), createEntrySerde(valueSerde)));
        graph.describeStore(new StoreDescription(
                entrySpec.name(),
                "join",
                keySerde,
                valueSerde,
                "records that match for " + afterMs + " ms with a grace period of " + graceMs + " ms",
                null,
                origins,
                true));
        keySpec = graph.addStore(label, () -> KeyValueSpec.of(name + "-keys", keySerde, KEY_STATES));
        timerSpec = graph.addStore(label, () -> TimerSpec.of(name + "-timers-" + delayMs, keySerde));
    }

    private static <V> Serde<Entry<V>> createEntrySerde(Serde<V> valueSerde) {
        var serializer = valueSerde.serializer();
        var deserializer = valueSerde.deserializer();
        return Serdes.serdeFrom(
                (topic, entry) -> {
                    byte[] value = Objects.requireNonNull(
                            serializer.serialize(topic, entry.value()), "a serialized value is null");
                    byte[] bytes = Arrays.copyOf(value, value.length + 1);
                    bytes[value.length] = (byte) (entry.awaitsMatch() ? 1 : 0);
                    return bytes;
                },
                (topic, bytes) -> new Entry<>(
                        deserializer.deserialize(topic, Arrays.copyOf(bytes, bytes.length - 1)),
                        bytes[bytes.length - 1] == 1));
    }

    long getDelayMs() {
        return delayMs;
    }

    TimerSpec<K> getTimerSpec() {
        return timerSpec;
    }

    Resource[] listStores() {
        return new Resource[] {entrySpec, keySpec, timerSpec};
    }

    Buffer openBuffer(TaskContext task) {
        return new Buffer(task);
    }

    /** One task's share of the stores. */
    final class Buffer {
        private final KeyValueStore<TimedKey<K>, Entry<V>> entries;
        private final KeyValueStore<K, KeyState> keys;
        private final Timers<K> timers;

        private Buffer(TaskContext task) {
            entries = task.getKeyValueStore(entrySpec);
            keys = task.getKeyValueStore(keySpec);
            timers = task.getTimers(timerSpec);
        }

        void addEntry(K key, long timestampMs, Entry<V> entry) {
            KeyState state = Objects.requireNonNullElse(keys.get(key), new KeyState(0, 0));
            keys.put(key, new KeyState(state.entryCount() + 1, state.nextSequence() + 1));
            entries.put(new TimedKey<>(key, timestampMs, state.nextSequence()), entry);
            timers.schedule(key, Math.addExact(timestampMs, delayMs));
        }

        /** Returns the entries of {@code key} from {@code firstMs} to {@code lastMs}, and notes that they have a match. */
        List<Map.Entry<TimedKey<K>, Entry<V>>> matchEntries(K key, long firstMs, long lastMs) {
            // A lookup of an absent key costs far less than an empty scan.
            if (keys.get(key) == null) {
                return List.of();
            }
            List<Map.Entry<TimedKey<K>, Entry<V>>> matches = entries.scan(
                            TimedKey.createBound(key, firstMs), TimedKey.createBound(key, lastMs + 1))
                    .toList();
            for (Map.Entry<TimedKey<K>, Entry<V>> match : matches) {
                if (match.getValue().awaitsMatch()) {
                    entries.put(
                            match.getKey().withKey(key),
                            new Entry<>(match.getValue().value(), false));
                }
            }
            return matches;
        }

        /** Removes and returns entries of {@code key} whose timer is at {@code timeMs}. The timer fires again for any others. */
        List<Entry<V>> closeEntries(K key, long timeMs) {
            List<Map.Entry<TimedKey<K>, Entry<V>>> closed = entries.scan(
                            TimedKey.createBound(key, timeMs - delayMs),
                            TimedKey.createBound(key, timeMs - delayMs + 1))
                    .limit(MAX_CLOSED_ENTRIES)
                    .toList();
            if (closed.isEmpty()) {
                return List.of();
            }
            if (closed.size() == MAX_CLOSED_ENTRIES) {
                timers.schedule(key, timeMs);
            }
            closed.forEach(entry -> entries.delete(entry.getKey().withKey(key)));
            KeyState state = Objects.requireNonNull(keys.get(key), "a key with entries has no count");
            long entryCount = state.entryCount() - closed.size();
            keys.put(key, entryCount == 0 ? null : new KeyState(entryCount, state.nextSequence()));
            return closed.stream().map(Map.Entry::getValue).toList();
        }
    }
}
