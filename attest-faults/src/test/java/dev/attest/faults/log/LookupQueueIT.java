package dev.attest.faults.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.config.AttestConfig;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.log.Log;
import dev.attest.log.kafka.KafkaLog;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An acquisition needs about twelve kinds of lookup, so on a slow broker their round trips should overlap. */
class LookupQueueIT {
    /** Below {@code request.timeout.ms}, at which the client would open another connection. */
    private static final long RESPONSE_DELAY_MS = 1_000;

    @Test
    void lookupDoesNotWaitForTheResponseToAnother(@TempDir Path directory) {
        try (LocalCluster real = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
                VirtualCluster cluster =
                        new VirtualCluster(real.getNodes().get(0).port());
                KafkaFixture fixture = KafkaFixture.createWithTopics(real)) {
            TopicPartition input = fixture.getInput(0);
            fixture.settings.put(AttestConfig.BOOTSTRAP_SERVERS, "127.0.0.1:" + cluster.bootstrapPort);
            fixture.settings.put("request.timeout.ms", 30_000);
            try (Log log = KafkaLog.connect(AttestConfig.of(fixture.settings), fixture.topics.applicationId())) {
                fixture.waitFor(log.listProducerIds(input));
                CompletableFuture<Boolean> firstArrival = new CompletableFuture<>();
                CompletableFuture<Boolean> hasOverlap = new CompletableFuture<>();
                cluster.treatments = api -> {
                    if (api == ApiKeys.LIST_OFFSETS && firstArrival.complete(true)) {
                        hasOverlap
                                .completeOnTimeout(false, RESPONSE_DELAY_MS, TimeUnit.MILLISECONDS)
                                .join();
                    } else if (api == ApiKeys.DESCRIBE_PRODUCERS) {
                        hasOverlap.complete(true);
                    }
                    return VirtualCluster.Treatment.NONE;
                };

                var offsets = log.getReportedOffsets(input);
                fixture.waitFor(firstArrival);
                fixture.waitFor(log.listProducerIds(input));
                fixture.waitFor(offsets);

                assertThat(hasOverlap.join())
                        .as("the second lookup was sent before the first one's response")
                        .isTrue();
            }
        }
    }
}
