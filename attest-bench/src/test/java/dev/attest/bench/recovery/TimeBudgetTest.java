package dev.attest.bench.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class TimeBudgetTest {
    private long nowSeconds;

    @Test
    void dividesTheRemainingTimeAmongTheRemainingSeries() {
        TimeBudget budget = new TimeBudget(() -> Instant.ofEpochSecond(nowSeconds), Duration.ofSeconds(90), 3);
        assertThat(budget.startSeries().getEpochSecond()).isEqualTo(30);
        nowSeconds = 10;
        assertThat(budget.startSeries().getEpochSecond()).isEqualTo(50);
        nowSeconds = 70;
        assertThat(budget.startSeries().getEpochSecond()).isEqualTo(90);
        assertThat(budget.isExhausted()).isFalse();
        nowSeconds = 90;
        assertThat(budget.isExhausted()).isTrue();
    }
}
