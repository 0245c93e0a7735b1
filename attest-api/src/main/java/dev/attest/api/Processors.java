package dev.attest.api;

import java.util.function.Function;

/** Factories of common processors. */
public final class Processors {
    private Processors() {}

    /**
     * Passes a record to {@code downstream} unless an earlier one with the same key and ID is still in {@code seenIds}.
     * A null key is a bad record. The IDs of a {@linkplain StartPosition#withLookback lookback} count too.
     */
    public static <K, V, M> Function<TaskContext, Processor<K, V>> deduplicate(
            WindowedSetSpec<K, M> seenIds,
            Function<InputRecord<K, V>, M> idExtractor,
            Function<TaskContext, Processor<K, V>> downstream) {
        return task -> {
            WindowedSet<K, M> seen = task.getWindowedSet(seenIds);
            Processor<K, V> next = downstream.apply(task);
            return new Processor<>() {
                @Override
                public void prefetch(InputRecord<K, V> record) {
                    seen.prefetch(record.requireKey(), idExtractor.apply(record));
                    next.prefetch(record);
                }

                @Override
                public boolean reject(InputRecord<byte[], byte[]> record, String reason) throws Exception {
                    return next.reject(record, reason);
                }

                @Override
                public void processLookback(InputRecord<K, V> record) throws Exception {
                    if (seen.add(record.requireKey(), idExtractor.apply(record))) {
                        next.processLookback(record);
                    }
                }

                @Override
                public void processLookbackExtension(InputRecord<K, V> record) throws Exception {
                    if (seen.add(record.requireKey(), idExtractor.apply(record))) {
                        next.processLookbackExtension(record);
                    }
                }

                @Override
                public void process(InputRecord<K, V> record) throws Exception {
                    if (seen.add(record.requireKey(), idExtractor.apply(record))) {
                        next.process(record);
                    }
                }
            };
        };
    }

    /**
     * Keeps the latest value of each key in {@code table}; a null value deletes the key. A processor of another merged
     * input that reads the table is a stream-table join. The input is {@linkplain #declareTable a table}.
     */
    public static <K, V> Function<TaskContext, Processor<K, V>> materialize(KeyValueSpec<K, V> table) {
        return new MaterializingFactory<>(table);
    }

    /**
     * Declares that the processors of {@code factory} need only each key's latest record. Their input may then be
     * compacted, and is read from its start if a rollback removes it and a later deployment adds it again.
     */
    public static <K, V> Function<TaskContext, Processor<K, V>> declareTable(
            Function<TaskContext, Processor<K, V>> factory) {
        return (TableFactory<K, V>) factory::apply;
    }

    /**
     * Writes each record of a {@linkplain #declareTable table} unchanged to {@code stage}, which can {@link #materialize} it in other
     * tasks. Those cannot tell which rows compaction has removed unread, so any such gap after the first load halts this task.
     */
    public static <K, V> Function<TaskContext, Processor<K, V>> forwardTable(Topic<K, V> stage) {
        return new ForwardingFactory<>(stage);
    }

    interface TableFactory<K, V> extends Function<TaskContext, Processor<K, V>> {}

    record ForwardingFactory<K, V>(Topic<K, V> stage) implements TableFactory<K, V> {
        @Override
        public Processor<K, V> apply(TaskContext task) {
            Output<K, V> output = task.getOutput(stage);
            return record -> output.emit(record.requireKey(), record.getValue());
        }
    }

    record MaterializingFactory<K, V>(KeyValueSpec<K, V> table) implements TableFactory<K, V> {
        @Override
        public Processor<K, V> apply(TaskContext task) {
            KeyValueStore<K, V> store = task.getKeyValueStore(table);
            return record -> store.put(record.requireKey(), record.getValue());
        }
    }

    /** Writes each record unchanged to {@code topic}. */
    public static <K, V> Function<TaskContext, Processor<K, V>> forward(Topic<K, V> topic) {
        return task -> {
            Output<K, V> output = task.getOutput(topic);
            return record -> output.emit(record.getKey(), record.getValue());
        };
    }
}
