package dev.attest.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.junit.jupiter.api.Test;

class PackedRecordsTest {
    @Test
    void returnsExactlyTheMarkedRecordsInOrder() {
        for (int seed = 0; seed < 20; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            PackedRecords packed = new PackedRecords();
            List<String> expected = new ArrayList<>();
            for (int call = 0; call < 100; call++) {
                List<String> added = IntStream.range(0, random.nextInt(4))
                        .mapToObj(index -> addRandomRecord(packed, random))
                        .toList();
                assertThat(packed.hasUnmarkedRecords()).isEqualTo(!added.isEmpty());
                if (random.nextInt(3) == 0) {
                    packed.discardUnmarked();
                } else {
                    packed.markRecords();
                    expected.addAll(added);
                }
            }
            assertThat(packed.size()).isEqualTo(expected.size());
            assertThat(packed.stream().map(PackedRecordsTest::describeRecord)).containsExactlyElementsOf(expected);
        }
    }

    @Test
    void keepsPartitionsApartAfterDiscardingAChunk() {
        PackedRecords packed = new PackedRecords();
        packed.addRecord("topic", 0, 0, null, null, new Header[0]);
        packed.markRecords();
        packed.addRecord("topic", 0, 0, null, new byte[1_000], new Header[0]);
        packed.addRecord("topic", 1, 0, null, null, new Header[0]);
        packed.discardUnmarked();

        packed.addRecord("topic", 1, 0, null, null, new Header[0]);

        assertThat(packed.stream().map(ProducerRecord::partition)).containsExactly(0, 1);
    }

    @Test
    void groupsConcatenatedRecordsByPartitionInOrder() {
        PackedRecords first = new PackedRecords();
        PackedRecords second = new PackedRecords();
        SplittableRandom random = new SplittableRandom(1);
        Map<TopicPartition, List<Long>> expected = new HashMap<>();
        List<ProducerRecord<byte[], byte[]>> unpacked = new ArrayList<>();
        for (long timestampMs = 0; timestampMs < 3_000; timestampMs++) {
            TopicPartition partition =
                    new TopicPartition("topic-" + (timestampMs / 1_000 + random.nextInt(2)) % 3, random.nextInt(2));
            expected.computeIfAbsent(partition, absent -> new ArrayList<>()).add(timestampMs);
            if (timestampMs / 1_000 == 1) {
                unpacked.add(new ProducerRecord<>(
                        partition.topic(), partition.partition(), timestampMs, null, createBytes(random)));
            } else {
                (timestampMs < 1_000 ? first : second)
                        .addRecord(
                                partition.topic(),
                                partition.partition(),
                                timestampMs,
                                null,
                                createBytes(random),
                                new Header[0]);
            }
        }
        PackedRecords all = PackedRecords.concatenate(List.of(first, unpacked, second));
        Map<TopicPartition, List<Long>> actual = new HashMap<>();
        all.groupByPartition().forEach((partition, spans) -> {
            List<Long> timestamps = new ArrayList<>();
            spans.forEach(
                    span -> span.visitRecords((timestampMs, array, start, length) -> timestamps.add(timestampMs)));
            actual.put(partition, timestamps);
        });
        assertThat(all.size()).isEqualTo(3_000);
        assertThat(actual).isEqualTo(expected);
    }

    private static String addRandomRecord(PackedRecords packed, SplittableRandom random) {
        String topic = "topic-" + random.nextInt(3);
        int partition = random.nextInt(2048);
        long timestampMs = random.nextInt(-1, 3);
        byte[] key = createBytes(random);
        byte[] value = createBytes(random);
        Header[] headers =
                random.nextBoolean() ? new Header[0] : new Header[] {new RecordHeader("é", createBytes(random))};
        packed.addRecord(topic, partition, timestampMs, key, value, headers);
        return describeRecord(
                ProducerRecords.createRecord(topic, partition, timestampMs, key, value, List.of(headers)));
    }

    private static byte[] createBytes(SplittableRandom random) {
        if (random.nextInt(5) == 0) {
            return null;
        }
        byte[] bytes = new byte[random.nextInt(100) == 0 ? 70_000 : random.nextInt(200)];
        random.nextBytes(bytes);
        return bytes;
    }

    private static String describeRecord(ProducerRecord<byte[], byte[]> record) {
        return String.join(
                " ",
                record.topic(),
                String.valueOf(record.partition()),
                String.valueOf(record.timestamp()),
                Arrays.toString(record.key()),
                Arrays.toString(record.value()),
                Arrays.toString(record.headers().toArray()));
    }
}
