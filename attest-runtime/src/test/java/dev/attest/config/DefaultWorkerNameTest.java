package dev.attest.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DefaultWorkerNameTest {
    @Test
    void containersWithProcessIdOneGetDifferentNames() {
        Path directory = Path.of("/var/lib/attest");

        assertThat(DefaultWorkerName.createName(1, directory)).isNotEqualTo(DefaultWorkerName.createName(1, directory));
    }

    @Test
    void defaultNameHasTheProcessTheHostAndTheDirectory() {
        AttestConfig config = AttestConfig.of(Map.of("bootstrap.servers", "localhost:1", "application.id", "test"));

        assertThat(config.getWorkerSettings().workerName())
                .matches(ProcessHandle.current().pid() + "@.+/attest-state.*");
    }
}
