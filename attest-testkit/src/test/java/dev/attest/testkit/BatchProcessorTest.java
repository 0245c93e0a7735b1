package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.BatchProcessor;
import dev.attest.api.ByteSlice;
import dev.attest.api.InputBatch;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.KeyValueStore;
import dev.attest.api.Output;
import dev.attest.api.Partitioning;
import dev.attest.api.TaskContext;
import dev.attest.api.Topic;
import dev.attest.api.WindowedSet;
import dev.attest.api.WindowedSetSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchProcessorTest {
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final Topic<ByteSlice, ByteSlice> OUTPUT = Topic.of("output", ByteSlice.SERDE, ByteSlice.SERDE);
    private static final KeyValueSpec<ByteSlice, ByteSlice> PREVIOUS =
            KeyValueSpec.of("previous", ByteSlice.SERDE, ByteSlice.SERDE);
    private static final WindowedSetSpec<ByteSlice, ByteSlice> SEEN =
            WindowedSetSpec.of("seen", ByteSlice.SERDE, ByteSlice.SERDE, Duration.ofSeconds(20));
    private static final long START_MS = 1_700_000_000_000L;
    private static final int RECORD_COUNT = 3_000;

    private int batchedCount;
    private int unbatchedCount;
    private boolean failsToPrepare;

    private final TestDriver driver = new TestDriver(Application.builder()
            .addStore(PREVIOUS)
            .addStore(SEEN)
            .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
            .setDeadLetterTopic("dead-letters")
            .addInput(INPUT, PreviousValueProcessor::new)
            .build());

    /** For each value that is new in the window, emits its key's previous one. A value's first letter selects a fault. */
    private final class PreviousValueProcessor implements BatchProcessor<String, String> {
        private final KeyValueStore<ByteSlice, ByteSlice> previous;
        private final WindowedSet<ByteSlice, ByteSlice> seen;
        private final Output<ByteSlice, ByteSlice> output;

        PreviousValueProcessor(TaskContext task) {
            previous = task.getKeyValueStore(PREVIOUS);
            seen = task.getWindowedSet(SEEN);
            output = task.getOutput(OUTPUT);
        }

        @Override
        public PreparedBatch prepareBatch(InputBatch batch) {
            for (int index = 0; index < batch.getSize(); index++) {
                previous.prefetch(getKey(batch, index));
                seen.prefetch(getKey(batch, index), getValue(batch, index));
            }
            if (failsToPrepare) {
                throw new IllegalStateException("the preparation fails");
            }
            return index -> {
                batchedCount++;
                applyValue(getKey(batch, index), getValue(batch, index).toByteArray());
                return batch.getArray()[batch.getValueStart(index)] != 'd';
            };
        }

        @Override
        public void process(InputRecord<String, String> record) {
            unbatchedCount++;
            applyValue(
                    ByteSlice.wrap(record.requireKey().getBytes(UTF_8)),
                    record.requireValue().getBytes(UTF_8));
        }

        private void applyValue(ByteSlice key, byte[] value) {
            byte fault = value[0];
            if (seen.add(key, ByteSlice.wrap(value))) {
                ByteSlice stored = previous.get(key);
                output.emit(key, stored == null ? new ByteSlice() : stored);
                previous.put(key, ByteSlice.wrap(value));
            }
            if (fault == 'r') {
                assertThat(seen.contains(key, ByteSlice.wrap(value))).isTrue();
                previous.put(key, previous.get(key));
            }
            Arrays.fill(value, (byte) '?');
            if (fault == 'f') {
                throw new IllegalStateException("the record fails");
            }
        }
    }

    private static ByteSlice getKey(InputBatch batch, int index) {
        return new ByteSlice().setRange(batch.getArray(), batch.getKeyStart(index), batch.getKeyLength(index));
    }

    private static ByteSlice getValue(InputBatch batch, int index) {
        return new ByteSlice().setRange(batch.getArray(), batch.getValueStart(index), batch.getValueLength(index));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "ar", "aaaad", "aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaardf"})
    void eachRecordHasItsOwnTimeHeadersAndAtomicity(String faults) {
        checkRecords(faults);

        assertThat(batchedCount).isGreaterThan(RECORD_COUNT / 2);
    }

    @Test
    void mostlyDeclinedBatchesGiveWayToSingleRecords() {
        checkRecords("d");

        assertThat(batchedCount).isBetween(1, RECORD_COUNT / 4);
    }

    @Test
    void recordsOfAFailedPreparationAreProcessedSingly() {
        failsToPrepare = true;

        checkRecords("a");

        assertThat(unbatchedCount).isEqualTo(RECORD_COUNT);
    }

    private void checkRecords(String faults) {
        Random random = new Random(1);
        Map<String, Long> seenSeconds = new HashMap<>();
        Map<String, String> previousValues = new HashMap<>();
        List<String> expected = new ArrayList<>();
        for (int index = 0; index < RECORD_COUNT; index++) {
            String key = "k".repeat(1 + 7 * random.nextInt(8));
            char fault = faults.charAt(random.nextInt(faults.length()));
            String value = fault + "v".repeat(random.nextInt(50) == 0 ? 2_000 : random.nextInt(45));
            long timeMs = START_MS + 100L * index;
            Header[] headers =
                    random.nextInt(10) == 0 ? new Header[] {new RecordHeader("h", new byte[0])} : new Header[0];
            driver.send(INPUT, key, value, timeMs, headers);
            if (fault != 'f' && timeMs / 1000 - seenSeconds.getOrDefault(key + value, 0L) > 20) {
                seenSeconds.put(key + value, timeMs / 1000);
                expected.add(key + " " + previousValues.getOrDefault(key, "") + " " + timeMs + " " + headers.length);
                previousValues.put(key, value);
            }
        }

        assertThat(driver.readOutput(Topic.of(OUTPUT.name(), Serdes.String(), Serdes.String())))
                .map(result -> result.getKey() + " " + result.getValue() + " " + result.getTimestampMs() + " "
                        + result.getHeaders().toArray().length)
                .containsExactlyElementsOf(expected);
    }
}
