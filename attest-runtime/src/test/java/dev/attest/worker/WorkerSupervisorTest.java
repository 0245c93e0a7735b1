package dev.attest.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.runtime.Clock;
import dev.attest.runtime.Loop;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class WorkerSupervisorTest {
    @Test
    void endsWhileClosingTheStoresHangs() {
        Loop loop = new Loop(Clock.SYSTEM) {
            @Override
            protected void runStep() {}
        };
        CompletableFuture<Void> diskResponse = new CompletableFuture<>();
        CompletableFuture<Throwable> reported = new CompletableFuture<>();
        var supervisor = new WorkerSupervisor(new Loop[] {loop}, () -> null, diskResponse::join, reported::complete);
        supervisor.startThread();

        loop.getTermination().complete(null);
        supervisor.recordExit();

        try {
            assertThat(reported).succeedsWithin(Duration.ofSeconds(40)).isNull();
        } finally {
            diskResponse.complete(null);
        }
    }

    @Test
    void reportsTheFailureOfAThreadThatNeverExitsOnceHeapIsAvailable() {
        Loop loop = new Loop(Clock.SYSTEM) {
            @Override
            protected void runStep() {}
        };
        CompletableFuture<Throwable> reported = new CompletableFuture<>();
        AtomicInteger attemptCount = new AtomicInteger();
        new WorkerSupervisor(new Loop[] {loop}, () -> null, () -> {}, failure -> {
                    if (attemptCount.incrementAndGet() < 3) {
                        throw new OutOfMemoryError("injected");
                    }
                    reported.complete(failure);
                })
                .startThread();
        IOException expected = new IOException("injected");
        loop.recordFailure(expected);
        assertThat(reported).succeedsWithin(Duration.ofMinutes(1)).isSameAs(expected);
    }
}
