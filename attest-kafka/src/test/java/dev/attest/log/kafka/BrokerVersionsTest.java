package dev.attest.log.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;

class BrokerVersionsTest {
    private static final int SILENT_ID = 65;

    private final List<Integer> askedIds = new ArrayList<>();
    private final BrokerVersions versions = new BrokerVersions(broker -> {
        askedIds.add(broker.id());
        return CompletableFuture.completedFuture(
                broker.id() == SILENT_ID ? Optional.empty() : Optional.of(createCurrentVersions()));
    });

    private static ApiVersionsResponseData createCurrentVersions() {
        ApiVersionsResponseData data = new ApiVersionsResponseData();
        data.supportedFeatures()
                .add(new ApiVersionsResponseData.SupportedFeatureKey()
                        .setName("metadata.version")
                        .setMaxVersion((short) ClusterState.METADATA_VERSION_OF_KAFKA_4_2));
        data.apiKeys()
                .add(new ApiVersionsResponseData.ApiVersion()
                        .setApiKey(ApiKeys.WRITE_TXN_MARKERS.id)
                        .setMaxVersion(ApiKeys.WRITE_TXN_MARKERS.latestVersion()));
        return data;
    }

    private int fetchVersionCount(int brokerCount) {
        return versions.fetchVersions(IntStream.range(0, brokerCount)
                        .mapToObj(id -> new Node(id, "host", 1))
                        .toList())
                .join()
                .size();
    }

    @Test
    void laterChecksAskAFewBrokersInTurn() {
        assertThat(fetchVersionCount(64)).isEqualTo(64);
        askedIds.clear();

        for (int check = 0; check < 64 / BrokerVersions.MAX_REPEAT_COUNT; check++) {
            assertThat(fetchVersionCount(64)).isEqualTo(64);
        }

        assertThat(askedIds).hasSize(64).doesNotHaveDuplicates();
    }

    @Test
    void newAndSilentBrokersAreAskedAtOnce() {
        fetchVersionCount(64);
        askedIds.clear();
        assertThat(fetchVersionCount(66)).isEqualTo(65);
        assertThat(askedIds).contains(64, SILENT_ID);

        askedIds.clear();
        fetchVersionCount(66);
        assertThat(askedIds).contains(SILENT_ID).doesNotContain(64);
    }
}
