package dev.attest.store.table;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MemoryAccountTest {
    @Test
    void reservationsComeFirstThenActiveDemandsThenStandbyDemands() {
        MemoryPool pool = new MemoryPool(1000);
        MemoryAccount active = pool.openAccount();
        MemoryAccount standby = pool.openAccount();
        active.addElasticDemand(800);
        standby.addElasticDemand(800);
        assertThat(active.getElasticShare()).isEqualTo(0.625);

        active.setPriority(MemoryAccount.Priority.ACTIVE);
        assertThat(active.getElasticShare()).isEqualTo(1.25);
        assertThat(standby.getElasticShare()).isEqualTo(0.25);

        active.reserve(600);
        assertThat(active.getElasticShare()).isEqualTo(0.5);
        assertThat(standby.getElasticShare()).isZero();

        active.close();
        assertThat(standby.getElasticShare()).isEqualTo(1.25);
    }
}
