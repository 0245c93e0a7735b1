package dev.attest.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.runtime.Speed;
import dev.attest.store.engine.StateDirectories;
import dev.attest.store.error.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SystemSpeedProbeTest {
    @Test
    void timesTheReadAndFindsCpuTimeInAnIdleProcess(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("DIRECTORY_ID"), "id");
        Speed speed = new SystemSpeedProbe(1, () -> {
                    StateDirectories.readUncachedBlock(directory);
                    new CompletableFuture<Boolean>()
                            .completeOnTimeout(true, 20, TimeUnit.MILLISECONDS)
                            .join();
                })
                .measureSpeed()
                .join();

        assertThat(speed.readMicros()).isGreaterThanOrEqualTo(20_000);
        assertThat(speed.cpuPercent()).isBetween(1, 100);
    }

    @Test
    void failedReadGivesNoResult(@TempDir Path directory) {
        assertThat(new SystemSpeedProbe(1, () -> StateDirectories.readUncachedBlock(directory)).measureSpeed())
                .failsWithin(Duration.ofMinutes(1))
                .withThrowableOfType(ExecutionException.class)
                .withCauseInstanceOf(StoreException.class);
    }
}
