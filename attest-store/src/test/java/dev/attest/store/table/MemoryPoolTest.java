package dev.attest.store.table;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MemoryPoolTest {
    @Test
    void borrowedMemoryIsDueBackWhenTheLenderNeedsIt() {
        MemoryPool indexes = new MemoryPool(800);
        MemoryPool caches = new MemoryPool(100, indexes);
        MemoryAccount large = caches.openAccount();
        MemoryAccount small = caches.openAccount();
        large.reserve(660);
        small.reserve(40);
        assertThat(large.getExcessBytes()).isZero();
        try (MemoryAccount filters = indexes.openAccount()) {
            filters.reserve(800);
            assertThat(large.getExcessBytes()).isEqualTo(600);
            assertThat(small.getExcessBytes()).isZero();
        }
        assertThat(large.getExcessBytes()).isZero();
    }
}
