package dev.attest.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.log.Cursor;
import dev.attest.store.InputPosition;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

class ControlStateTest {
    private static final WorkerId WORKER = new WorkerId(new UUID(1, 2), new UUID(3, 4));
    private static final int PARTITION_COUNT = 3;

    @Test
    void compactionDoesNotChangeTheState() {
        for (long seed = 0; seed < 200; seed++) {
            List<ConsumerRecord<byte[], byte[]>> log = generateLog(new SplittableRandom(seed));
            Map<ByteBuffer, ConsumerRecord<byte[], byte[]>> latestByKey = new HashMap<>();
            log.forEach(record -> latestByKey.put(ByteBuffer.wrap(record.key()), record));
            ControlState expected = readLog(log);
            ControlState actual = readLog(log.stream()
                    .filter(record -> record.value() != null && latestByKey.containsValue(record))
                    .toList());
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                assertThat(actual.getTask(partition)).as("seed %d", seed).isEqualTo(expected.getTask(partition));
            }
        }
    }

    @Test
    void unreadableRecordIsAFaultUntilItsTombstone() {
        byte[] key = {'k'};
        ControlState state = readLog(List.of(new ConsumerRecord<>("control", 0, 4, key, new byte[] {1, 99})));
        assertThat(state.getReadError()).contains("offset 4 of control");
        state.apply(
                new Cursor.Batch(List.of(new ConsumerRecord<>("control", 0, 5, key, null)), new InputPosition(6, -1)),
                partition -> {});
        assertThat(state.getReadError()).isNull();
    }

    @Test
    void skipsARecordOfAnotherProducer() {
        for (String value : List.of("{\"payment_id\":\"x\"}", "", "\0avro", "\bprotobuf")) {
            assertThat(readRecord("merchant", value).getReadError()).isNull();
        }
    }

    @Test
    void refusesAnOverwrittenClaimAndANewerFormatVersion() {
        assertThat(readRecord("claim/0/1", "text").getReadError()).contains("key 'claim/0/1'");
        assertThat(readRecord("new-type", "\3fields").getReadError()).contains("format version 3");
    }

    private static ControlState readRecord(String key, String value) {
        return readLog(List.of(new ConsumerRecord<>(
                "control", 0, 0, key.getBytes(StandardCharsets.UTF_8), value.getBytes(StandardCharsets.UTF_8))));
    }

    private static List<ConsumerRecord<byte[], byte[]>> generateLog(SplittableRandom random) {
        List<ControlRecord> written = new ArrayList<>();
        List<ConsumerRecord<byte[], byte[]>> log = new ArrayList<>();
        for (int offset = 0; offset < 40; offset++) {
            int partition = random.nextInt(PARTITION_COUNT);
            boolean isTombstone = !written.isEmpty() && random.nextInt(3) == 0;
            ControlRecord record = isTombstone
                    ? written.get(random.nextInt(written.size()))
                    : switch (random.nextInt(4)) {
                        case 0 -> new ControlRecord.Placement(partition, WORKER, List.of(), List.of((long) offset));
                        case 1 -> new ControlRecord.Halt(partition, "reason " + offset);
                        default ->
                            new ControlRecord.Claim(partition, new UUID(0, offset), new UUID(1, offset), WORKER, 0);
                    };
            written.add(record);
            log.add(new ConsumerRecord<>(
                    "control",
                    0,
                    offset,
                    ControlCodec.encodeKey(record),
                    isTombstone ? null : ControlCodec.encodeValue(record)));
        }
        return log;
    }

    private static ControlState readLog(List<ConsumerRecord<byte[], byte[]>> records) {
        ControlState state = new ControlState();
        state.apply(new Cursor.Batch(records, new InputPosition(records.size(), -1)), partition -> {});
        return state;
    }
}
