package dev.attest.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HeartbeatGapsTest {
    @Test
    void extendsTheTimeoutOnlyForRepeatedGaps() {
        assertThat(computeTimeoutMs(60_000, 60_200, 60_400, 60_600)).isEqualTo(1_200);
        assertThat(computeTimeoutMs(60_000, 60_200, 70_000, 70_200)).isEqualTo(1_200);
        assertThat(computeTimeoutMs(0, 3_000, 3_010, 7_000)).isEqualTo(9_000);
        assertThat(computeTimeoutMs(0, 60_000, 120_000)).isEqualTo(20_000);
    }

    private static long computeTimeoutMs(long... uptimesMs) {
        HeartbeatGaps gaps = new HeartbeatGaps();
        LongStream.of(uptimesMs).forEach(gaps::addHeartbeat);
        return gaps.getTimeoutMs();
    }
}
