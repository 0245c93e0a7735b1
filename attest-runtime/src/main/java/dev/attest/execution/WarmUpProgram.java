package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.KeyValueStore;
import dev.attest.api.Output;
import dev.attest.api.Processor;
import dev.attest.api.StoreSpec;
import dev.attest.api.TaskContext;
import dev.attest.api.Topic;
import dev.attest.api.WindowedSet;
import dev.attest.api.WindowedSetSpec;
import dev.attest.log.Topics;
import dev.attest.program.Execution;
import dev.attest.program.ExecutionContext;
import dev.attest.store.StoreDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;

/** Uses an application's stores and outputs as a typical processor would, without any of its code or Serdes. */
final class WarmUpProgram implements Function<ExecutionContext, Execution> {
    private static final int MAX_SAMPLE_COUNT = 128;
    private static final int MAX_SAMPLE_BYTES = 64 << 10;
    private static final Serde<byte[]> BYTES = Serdes.ByteArray();

    /** A store and keys that it holds, whose lookups take the paths to its files. */
    private record Sample(KeyValueStore<byte[], byte[]> store, List<byte[]> keys) {
        byte[] selectKey(InputRecord<byte[], byte[]> record) {
            long index = record.getOffset() / 2;
            return record.getOffset() % 2 == 0 && index < keys.size()
                    ? keys.get((int) index)
                    : Objects.requireNonNull(record.getKey());
        }
    }

    private final Application original;
    private final Topics topics;
    private final List<StoreDefinition> definitions;

    /** Where each store's next sample starts, so that its keys are not cached yet. */
    private final Map<String, byte[]> nextKeys = new HashMap<>();

    WarmUpProgram(Application original, Topics topics, List<StoreDefinition> definitions) {
        this.original = original;
        this.topics = topics;
        this.definitions = definitions;
    }

    @Override
    public Execution apply(ExecutionContext context) {
        var input = new Application.InputBinding<byte[], byte[]>(
                Topic.of(topics.inputs().get(0), BYTES, BYTES), InputMode.MERGED, WarmUpProcessor::new);
        return new TaskExecution(
                new Application(List.of(input), original.outputs(), List.of(), List.of(), List.of(), null),
                topics,
                definitions,
                context);
    }

    private final class WarmUpProcessor implements Processor<byte[], byte[]> {
        private final List<WindowedSet<byte[], byte[]>> sets = new ArrayList<>();
        private final List<Sample> samples = new ArrayList<>();
        private final List<Output<byte[], byte[]>> outputs = new ArrayList<>();

        WarmUpProcessor(TaskContext task) {
            for (StoreSpec store : original.stores()) {
                if (store instanceof WindowedSetSpec<?, ?> set) {
                    sets.add(task.getWindowedSet(WindowedSetSpec.of(set.name(), BYTES, BYTES, set.window())));
                } else if (store instanceof KeyValueSpec<?, ?> spec && spec.timeToLive() == null) {
                    samples.add(
                            readSample(spec.name(), task.getKeyValueStore(KeyValueSpec.of(spec.name(), BYTES, BYTES))));
                }
            }
            for (Application.OutputBinding output : original.outputs()) {
                outputs.add(task.getOutput(Topic.of(output.topic().resolveName(topics.applicationId()), BYTES, BYTES)));
            }
        }

        private Sample readSample(String name, KeyValueStore<byte[], byte[]> store) {
            List<byte[]> keys = new ArrayList<>();
            Iterator<Map.Entry<byte[], byte[]>> entries =
                    store.scan(nextKeys.remove(name), null).iterator();
            for (long byteCount = 0;
                    keys.size() < MAX_SAMPLE_COUNT && byteCount < MAX_SAMPLE_BYTES && entries.hasNext(); ) {
                Map.Entry<byte[], byte[]> entry = entries.next();
                keys.add(entry.getKey());
                byteCount += entry.getKey().length + entry.getValue().length;
                nextKeys.put(name, Scans.getSuccessor(entry.getKey()));
            }
            return new Sample(store, keys);
        }

        @Override
        public void prefetch(InputRecord<byte[], byte[]> record) {
            for (WindowedSet<byte[], byte[]> set : sets) {
                set.prefetch(Objects.requireNonNull(record.getKey()), Objects.requireNonNull(record.getValue()));
            }
            for (Sample sample : samples) {
                sample.store().prefetch(sample.selectKey(record));
            }
        }

        @Override
        public void process(InputRecord<byte[], byte[]> record) {
            byte[] value = Objects.requireNonNull(record.getValue());
            for (WindowedSet<byte[], byte[]> set : sets) {
                set.add(Objects.requireNonNull(record.getKey()), value);
            }
            for (Sample sample : samples) {
                byte[] key = sample.selectKey(record);
                sample.store()
                        .put(key, Objects.requireNonNullElse(sample.store().get(key), value));
            }
            for (Output<byte[], byte[]> output : outputs) {
                output.emit(record.getKey(), value);
            }
        }
    }
}
