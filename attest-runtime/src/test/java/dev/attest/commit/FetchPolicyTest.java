package dev.attest.commit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FetchPolicyTest {
    @Test
    void periodicFetchesSlowDownWhileACommitIsPending() {
        assertThat(FetchPolicy.computeFetchIntervalMs(0)).isZero();
        assertThat(FetchPolicy.computeFetchIntervalMs(200)).isEqualTo(50);
        assertThat(FetchPolicy.computeFetchIntervalMs(8_000)).isEqualTo(100);
    }
}
