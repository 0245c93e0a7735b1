package dev.attest.faults.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.log.Cursor;
import dev.attest.log.Log;
import dev.attest.log.LogReader;
import dev.attest.store.InputPosition;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KafkaLogIT extends LogContract {
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = LocalCluster.start(directory, 3, BrokerOptions.createForTests());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void highlyCompressedRecordsAreDecodedInBoundedBatches() {
        int recordCount = 300;
        try (KafkaFixture fixture = KafkaFixture.createWithTopics(cluster)) {
            fixture.settings.put("producer.compression.type", "zstd");
            Log log = fixture.openLog();
            ProducerRecord<byte[], byte[]> record =
                    LogFixture.createRecord(fixture.getChangelog(0), " ".repeat(1_000_000));
            fixture.waitFor(fixture.waitFor(log.openWriter(UUID.randomUUID()))
                    .commit(List.of(), Collections.nCopies(recordCount, record)));
            Cursor cursor = log.openReader(LogReader.Purpose.INPUT)
                    .openCursor(fixture.getChangelog(0), new InputPosition(0, -1), () -> {});
            List<Long> offsets = new ArrayList<>();
            fixture.waitUntil(() -> {
                Cursor.Batch batch = cursor.poll();
                if (batch != null) {
                    assertThat(batch.records().size()).isLessThan(50);
                    batch.records().forEach(read -> offsets.add(read.offset()));
                    assertThat(batch.next().offset())
                            .isBetween(
                                    (long) offsets.size(),
                                    offsets.size() == recordCount ? recordCount + 1L : offsets.size());
                }
                return offsets.size() >= recordCount;
            });
            assertThat(offsets)
                    .isEqualTo(LongStream.range(0, recordCount).boxed().toList());
        }
    }

    @Override
    LogFixture createFixture() {
        return KafkaFixture.createWithTopics(cluster);
    }
}
