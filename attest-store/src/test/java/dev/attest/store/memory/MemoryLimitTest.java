package dev.attest.store.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryLimitTest {
    private static final long GIB = 1 << 30;

    @Test
    void aContainerLeavesRoomForTheJvmAndThePageCache() {
        assertThat(MemoryLimit.computeLimitBytes(4 * GIB, GIB, 0, describeMachine(64, 60)))
                .isEqualTo(2624L << 20);
    }

    @Test
    void workersOfOneMachineStopGrowingBeforeItIsFull() {
        assertThat(MemoryLimit.computeLimitBytes(16 * GIB, GIB, 3 * GIB, describeMachine(16, 3)))
                .isEqualTo(4 * GIB);
        assertThat(MemoryLimit.computeLimitBytes(16 * GIB, GIB, 3 * GIB, describeMachine(16, 1)))
                .isEqualTo(3 * GIB);
    }

    @Test
    void aMachineWithUnknownUseGivesAQuarter() {
        assertThat(MemoryLimit.computeLimitBytes(16 * GIB, GIB, 0, List.of())).isEqualTo(4 * GIB);
    }

    private static List<String> describeMachine(long totalGib, long availableGib) {
        return List.of("MemTotal:   " + (totalGib << 20) + " kB", "MemAvailable:  " + (availableGib << 20) + " kB");
    }
}
