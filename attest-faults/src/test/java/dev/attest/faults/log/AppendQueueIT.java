package dev.attest.faults.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.config.AttestConfig;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.log.Log;
import dev.attest.log.kafka.KafkaLog;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The claims or tombstones of one failover can miss each other's request, and should not wait for its replication. */
class AppendQueueIT {
    private static final byte[] KEY = "key".getBytes(UTF_8);

    private CompletableFuture<?> release = CompletableFuture.completedFuture(null);

    @Test
    void unorderedTombstoneOvertakesOnlyUnorderedAppends(@TempDir Path directory) {
        try (LocalCluster real = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
                VirtualCluster cluster =
                        new VirtualCluster(real.getNodes().get(0).port());
                KafkaFixture fixture = KafkaFixture.createWithTopics(real)) {
            TopicPartition partition = fixture.getInput(0);
            fixture.settings.put(AttestConfig.BOOTSTRAP_SERVERS, "127.0.0.1:" + cluster.bootstrapPort);
            fixture.settings.put("request.timeout.ms", 30_000);
            try (Log log = KafkaLog.connect(AttestConfig.of(fixture.settings), fixture.topics.applicationId())) {
                fixture.waitFor(log.append(partition, KEY, KEY));

                var heldTombstone = holdAppend(cluster, fixture, () -> log.appendUnordered(partition, KEY, null));
                long tombstoneOffset = fixture.waitFor(log.appendUnordered(partition, KEY, null));
                release.complete(null);
                assertThat(fixture.waitFor(heldTombstone)).isGreaterThan(tombstoneOffset);

                var heldRecord = holdAppend(cluster, fixture, () -> log.append(partition, KEY, KEY));
                var tombstone = log.appendUnordered(partition, KEY, null);
                long claimOffset = fixture.waitFor(log.appendUnordered(partition, KEY, KEY));
                release.complete(null);
                assertThat(fixture.waitFor(heldRecord)).isStrictlyBetween(claimOffset, fixture.waitFor(tombstone));
            }
        }
    }

    /** Returns once the request of {@code append} waits for {@link #release}. */
    private CompletableFuture<Long> holdAppend(
            VirtualCluster cluster, KafkaFixture fixture, Supplier<CompletableFuture<Long>> append) {
        CompletableFuture<Boolean> arrival = new CompletableFuture<>();
        CompletableFuture<?> end = new CompletableFuture<>();
        release = end;
        cluster.treatments = api -> {
            if (api == ApiKeys.PRODUCE && arrival.complete(true)) {
                end.join();
            }
            return VirtualCluster.Treatment.NONE;
        };
        CompletableFuture<Long> offset = append.get();
        fixture.waitFor(arrival);
        return offset;
    }
}
