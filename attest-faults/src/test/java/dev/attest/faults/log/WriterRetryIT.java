package dev.attest.faults.log;

import static dev.attest.faults.log.LogFixture.PARTITION_COUNT;
import static dev.attest.faults.log.LogFixture.createRecord;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.log.Log;
import dev.attest.log.TransactionWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One session commits while brokers pause for longer than its request timeout, and while one is killed. A paused broker
 * handles a request after the writer has sent it again, so replies are lost and requests arrive twice.
 */
class WriterRetryIT {
    private static final int REQUEST_TIMEOUT_MS = 200;
    private static final int RECORDS_PER_PARTITION = 20;

    @Test
    void everyRecordIsCommittedOnceAndInOrder(@TempDir Path directory) {
        try (LocalCluster cluster = LocalCluster.start(directory, 3, BrokerOptions.createForTests());
                KafkaFixture fixture = KafkaFixture.createWithTopics(cluster)) {
            Log checker = fixture.openLog();
            fixture.settings.putAll(
                    Map.of("producer.request.timeout.ms", REQUEST_TIMEOUT_MS, "producer.batch.size", 256));
            TransactionWriter writer = fixture.waitFor(fixture.openLog().openWriter(UUID.randomUUID()));
            CompletableFuture<Void> faults =
                    CompletableFuture.runAsync(() -> injectFaults(cluster), task -> new Thread(task).start());
            List<String> expected = new ArrayList<>();
            long lastOffset = -1;
            while (!faults.isDone()) {
                List<String> values = IntStream.range(0, RECORDS_PER_PARTITION)
                        .mapToObj(i -> "value-" + (expected.size() + i))
                        .toList();
                long[] offsets = fixture.waitFor(writer.commit(
                        IntStream.range(0, PARTITION_COUNT)
                                .boxed()
                                .flatMap(partition ->
                                        values.stream().map(value -> createRecord(fixture.getOutput(partition), value)))
                                .toList(),
                        values.stream()
                                .map(value -> createRecord(fixture.getChangelog(0), value))
                                .toList()));
                assertThat(offsets[0]).isGreaterThan(lastOffset);
                assertThat(offsets).isSorted().doesNotHaveDuplicates();
                lastOffset = offsets[offsets.length - 1];
                expected.addAll(values);
            }
            faults.join();
            assertThat(expected).hasSizeGreaterThan(RECORDS_PER_PARTITION);
            assertThat(fixture.readThroughBarrier(checker, fixture.getChangelog(0)))
                    .isEqualTo(expected);
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                assertThat(fixture.readThroughBarrier(checker, fixture.getOutput(partition)))
                        .isEqualTo(expected);
            }
        }
    }

    private static void injectFaults(LocalCluster cluster) {
        for (int round = 0; round < 15; round++) {
            ChildProcess broker = cluster.getBrokers().get(round % 3);
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(300));
            broker.pause();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2 * REQUEST_TIMEOUT_MS));
            broker.resume();
        }
        cluster.getBrokers().get(0).restart();
        cluster.waitForBrokers();
    }
}
