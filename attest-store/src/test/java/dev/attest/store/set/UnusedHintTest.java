package dev.attest.store.set;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class UnusedHintTest {
    @Test
    void groupsWithoutLookupsReuseTheirMemory() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        SetFixture fixture = new SetFixture(60);
        byte[] key = new byte[20];
        byte[] member = new byte[100];
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        for (int group = 0; group < 100; group++) {
            for (int index = 0; index < 512; index++) {
                fixture.getBuffer().prefetch(key, member);
            }
            assertThat(fixture.table.startLookups()).isNull();
        }

        // The hints have 6 MB.
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(6 << 20);
    }
}
