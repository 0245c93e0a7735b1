package dev.attest.dsl;

import dev.attest.api.KeyValueSpec;
import dev.attest.api.KeyValueStore;
import dev.attest.api.Resource;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Timers;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;

/** The stores in which a {@link StreamJoin} keeps the records of one of its inputs. Only an unmatched record of an outer side needs a timer. */
final class JoinSide<K, V> {
    /** {@code awaitsMatch} says that the record gives a result of its own if its window closes now. */
    record Entry<V>(V value, boolean awaitsMatch) {}

    /** Bounds the writes of one timer's call. */
    private static final int MAX_CLOSED_ENTRIES = 256;

    private final long delayMs;
    private final KeyValueSpec<TimedKey<K>, Entry<V>> entrySpec;

    /** The sequence number of each key's next entry. It expires with the last entry. */
    private final KeyValueSpec<K, Long> keySpec;

    private final TimerSpec<K> timerSpec;

    /** A record's window closes {@code delayMs} after its timestamp. */
    JoinSide(Graph graph, String label, String name, Serde<K> keySerde, Serde<V> valueSerde, long delayMs) {
        this.delayMs = delayMs;
        // It counts from the write, which is at most 1 ms before a valid timestamp.
        Duration timeToLive = Duration.ofMillis(delayMs + 1);
        entrySpec = graph.addStore(
                label,
                () -> new KeyValueSpec<>(
                        name, TimedKey.createSerde(keySerde), createEntrySerde(valueSerde), timeToLive));
        keySpec = graph.addStore(label, () -> new KeyValueSpec<>(name + "-keys", keySerde, Serdes.Long(), timeToLive));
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
        private final TaskContext task;
        private final KeyValueStore<TimedKey<K>, Entry<V>> entries;
        private final KeyValueStore<K, Long> keys;
        private final Timers<K> timers;

        private Buffer(TaskContext task) {
            this.task = task;
            entries = task.getKeyValueStore(entrySpec);
            keys = task.getKeyValueStore(keySpec);
            timers = task.getTimers(timerSpec);
        }

        void addEntry(K key, long timestampMs, Entry<V> entry) {
            long sequence = Objects.requireNonNullElse(keys.get(key), 0L);
            keys.put(key, sequence + 1);
            entries.put(new TimedKey<>(key, timestampMs, sequence), entry);
            if (entry.awaitsMatch()) {
                timers.schedule(key, Math.addExact(timestampMs, delayMs));
            }
        }

        /** Returns the open entries of {@code key} from {@code firstMs} to {@code lastMs}, and notes that they have a match. */
        List<Map.Entry<TimedKey<K>, Entry<V>>> matchEntries(K key, long firstMs, long lastMs) {
            // A lookup of an absent key costs far less than an empty scan.
            if (keys.get(key) == null) {
                return List.of();
            }
            List<Map.Entry<TimedKey<K>, Entry<V>>> matches = entries.scan(
                            TimedKey.createBound(key, Math.max(firstMs, task.getStreamTimeMs() - delayMs + 1)),
                            TimedKey.createBound(key, lastMs + 1))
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
            if (closed.size() == MAX_CLOSED_ENTRIES) {
                timers.schedule(key, timeMs);
            }
            closed.forEach(entry -> entries.delete(entry.getKey().withKey(key)));
            return closed.stream().map(Map.Entry::getValue).toList();
        }
    }
}
