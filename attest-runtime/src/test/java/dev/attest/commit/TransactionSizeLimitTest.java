package dev.attest.commit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionSizeLimitTest {
    private static final long MAX_BYTES = 16 << 20;

    private final TransactionSizeLimit limit = new TransactionSizeLimit(MAX_BYTES);

    @ParameterizedTest
    @ValueSource(longs = {100, 1_000, 10_000})
    void followsAQuotaAndRecoversWhenItIsRemoved(long bytesPerMs) {
        for (int index = 0; index < 100; index++) {
            long throttleMs = limit.getLimitBytes() / bytesPerMs;
            limit.recordTransaction(limit.getLimitBytes(), throttleMs, throttleMs < 60_000);
            assertThat(limit.getLimitBytes() / bytesPerMs).isBetween(200L, 300L);
        }
        for (int index = 0; index < 60; index++) {
            limit.recordTransaction(1, 0, /* isCommitted= */ true);
        }
        assertThat(limit.getLimitBytes()).isEqualTo(MAX_BYTES);
    }

    @Test
    void onlyFailuresOfLargeTransactionsShrinkIt() {
        limit.recordTransaction(1_000, 0, /* isCommitted= */ false);
        assertThat(limit.getLimitBytes()).isEqualTo(MAX_BYTES);
        for (int index = 0; index < 20; index++) {
            limit.recordTransaction(limit.getLimitBytes(), 0, /* isCommitted= */ false);
        }
        assertThat(limit.getLimitBytes()).isEqualTo(TransactionSizeLimit.MIN_BYTES);
    }
}
