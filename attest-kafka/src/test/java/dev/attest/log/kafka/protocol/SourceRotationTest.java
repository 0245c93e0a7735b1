package dev.attest.log.kafka.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SourceRotationTest {
    @Test
    void clientThatKeepsDemandingMetadataAsksEveryBroker() {
        assertThat(collectSources(7, /* isDemanded= */ true, 100, 15_000)).hasSize(7);
    }

    @Test
    void longOutageCostsFewConnections() {
        assertThat(collectSources(66, /* isDemanded= */ true, 100, 600_000)).hasSizeLessThan(20);
    }

    @Test
    void healthyClientKeepsItsSources() {
        assertThat(collectSources(66, /* isDemanded= */ false, 2_000, 600_000)).hasSize(3);
        assertThat(collectSources(66, /* isDemanded= */ true, 5_000, 600_000)).hasSize(3);
    }

    private static Set<Integer> collectSources(int brokerCount, boolean isDemanded, long intervalMs, long durationMs) {
        SourceRotation rotation = new SourceRotation();
        List<Integer> brokers =
                new ArrayList<>(IntStream.range(0, brokerCount).boxed().toList());
        Set<Integer> sources = new HashSet<>();
        for (long nowMs = 0; nowMs < durationMs; nowMs += intervalMs) {
            sources.add(brokers.get(0));
            rotation.endTurn(brokers, brokers.get(0), isDemanded, nowMs);
        }
        return sources;
    }
}
