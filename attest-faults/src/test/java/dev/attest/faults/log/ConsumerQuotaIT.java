package dev.attest.faults.log;

import static dev.attest.harness.cluster.ClusterAdmin.getResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.harness.cluster.LocalCluster;
import dev.attest.log.Cursor;
import dev.attest.log.Log;
import dev.attest.log.LogReader;
import dev.attest.store.InputPosition;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConsumerQuotaIT {
    /** Every worker would meet the same quota. */
    @Test
    void throttledFetchIsNoReasonToMoveATask(@TempDir Path directory) {
        try (LocalCluster cluster = LocalCluster.start(directory, 1, KafkaFixture.createLatestBrokerOptions());
                KafkaFixture fixture = KafkaFixture.createWithTopics(cluster)) {
            Log log = fixture.openLog();
            SplittableRandom random = new SplittableRandom(1);
            for (int count = 0; count < 10; count++) {
                byte[] value = new byte[500_000];
                random.nextBytes(value);
                fixture.waitFor(log.append(fixture.getOutput(0), null, value));
            }
            var quota = new ClientQuotaAlteration(
                    new ClientQuotaEntity(Collections.singletonMap("user", null)),
                    List.of(new ClientQuotaAlteration.Op("consumer_byte_rate", 10_000.0)));
            getResult(cluster.getAdmin().alterClientQuotas(List.of(quota)).all());
            MetadataBarrier.waitForBrokers(cluster.getAdmin());

            Cursor cursor = log.openReader(LogReader.Purpose.INPUT)
                    .openCursor(fixture.getOutput(0), new InputPosition(0, -1), () -> {});

            await().pollInSameThread().atMost(Duration.ofMinutes(1)).untilAsserted(() -> {
                cursor.poll();
                assertThat(cursor.getStall()).isNotNull().matches(stall -> !Cursor.Stall.mayBeLocal(stall));
            });
        }
    }
}
