package dev.attest.store.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ElasticShareTest {
    @ParameterizedTest
    @CsvSource({
        "2400, 1.2, 1.2",
        "1800, 0.9, 0.9",
        "1500, 0.75, 0.75",
        "1350, 0.9, 0.48",
        "1200, 1.2, 0.2",
        "500, 0.5, 0"
    })
    void prefersActiveAccountsOnlyInSevereShortage(long limitBytes, double activeShare, double standbyShare) {
        MemoryPool pool = new MemoryPool(limitBytes);
        MemoryAccount active = pool.openAccount();
        MemoryAccount standby = pool.openAccount();
        active.setPriority(MemoryAccount.Priority.ACTIVE);
        active.addElasticDemand(1_000);
        standby.addElasticDemand(1_000);

        assertThat(active.getElasticShare()).isCloseTo(activeShare, within(0.01));
        assertThat(standby.getElasticShare()).isCloseTo(standbyShare, within(0.01));
    }
}
