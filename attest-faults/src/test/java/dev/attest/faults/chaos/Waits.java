package dev.attest.faults.chaos;

import static org.awaitility.Awaitility.await;

import java.time.Duration;
import org.awaitility.core.ThrowingRunnable;

final class Waits {
    private Waits() {}

    /** Repeats {@code assertion}, which may run a command, until it holds. */
    static void waitUntil(ThrowingRunnable assertion) {
        await().atMost(Duration.ofSeconds(90))
                .pollInterval(Duration.ofMillis(250))
                .untilAsserted(assertion);
    }
}
