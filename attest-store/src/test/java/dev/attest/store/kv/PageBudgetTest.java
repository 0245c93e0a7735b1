package dev.attest.store.kv;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.table.MemoryAccount;
import dev.attest.store.table.MemoryPool;
import org.junit.jupiter.api.Test;

class PageBudgetTest {
    private final MemoryPool pool = new MemoryPool(1024);
    private final MemoryAccount account = pool.openAccount();

    @Test
    void smallStoreKeepsAllPagesBesideFiltersThatDoNotFit() {
        account.setPriority(MemoryAccount.Priority.ACTIVE);
        account.addElasticDemand(10_000);

        assertThat(createBudget(100).getLimitBytes()).isEqualTo(100);
    }

    @Test
    void largeStoresOfOneTaskStayWithinThePool() {
        account.setPriority(MemoryAccount.Priority.ACTIVE);
        PageBudget first = createBudget(1280);
        PageBudget second = createBudget(1024);

        assertThat(first.getLimitBytes() + second.getLimitBytes()).isEqualTo(1024);
        assertThat(first.isShort()).isTrue();
    }

    @Test
    void onlyARunningTaskReservesMemory() {
        PageBudget budget = createBudget(100);
        assertThat(pool.getUsedBytes()).isZero();
        account.setPriority(MemoryAccount.Priority.ACTIVE);
        budget.updateDemand(0);
        assertThat(pool.getUsedBytes()).isEqualTo(100);
        account.setPriority(MemoryAccount.Priority.STANDBY);
        budget.updateDemand(0);
        assertThat(pool.getUsedBytes()).isZero();
    }

    private PageBudget createBudget(long pageBytes) {
        PageBudget budget = new PageBudget(account);
        budget.updateDemand(pageBytes);
        return budget;
    }
}
