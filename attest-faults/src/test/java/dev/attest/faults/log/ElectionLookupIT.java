package dev.attest.faults.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.config.AttestConfig;
import dev.attest.faults.KnownBug;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.log.Log;
import dev.attest.log.kafka.KafkaLog;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every worker's audit counts the coordinator elections in each round. */
class ElectionLookupIT {
    private static final int LOOKUP_COUNT = 5;

    /** Each broker has a part of the transaction log, and each part has one replica. */
    @Test
    @KnownBug("metadata requests of one election count")
    void electionCountDoesNotAskEveryBroker(@TempDir Path directory) {
        try (LocalCluster real = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
                VirtualCluster cluster =
                        new VirtualCluster(real.getNodes().get(0).port());
                KafkaFixture fixture = KafkaFixture.createWithTopics(real)) {
            AtomicInteger requestCount = new AtomicInteger();
            cluster.hasSingleReplicas = true;
            cluster.treatments = api -> {
                requestCount.addAndGet(api == ApiKeys.METADATA ? 1 : 0);
                return VirtualCluster.Treatment.NONE;
            };
            fixture.settings.put(AttestConfig.BOOTSTRAP_SERVERS, "127.0.0.1:" + cluster.bootstrapPort);
            fixture.settings.put("request.timeout.ms", 30_000);
            try (Log log = KafkaLog.connect(AttestConfig.of(fixture.settings), fixture.topics.applicationId())) {
                // The minimum excludes the client's periodic requests.
                AtomicInteger minRequestCount = new AtomicInteger(Integer.MAX_VALUE);
                AtomicInteger successCount = new AtomicInteger();
                // A lookup fails if a broker needs more than a second.
                fixture.waitUntil(() -> {
                    requestCount.set(0);
                    if (log.countCoordinatorElections()
                            .handle((count, failure) -> failure == null)
                            .join()) {
                        minRequestCount.accumulateAndGet(requestCount.get(), Math::min);
                        successCount.incrementAndGet();
                    }
                    return successCount.get() == LOOKUP_COUNT;
                });

                assertThat(minRequestCount.get())
                        .as("metadata requests of one election count")
                        .isLessThan(VirtualCluster.BROKER_COUNT);
            }
        }
    }
}
