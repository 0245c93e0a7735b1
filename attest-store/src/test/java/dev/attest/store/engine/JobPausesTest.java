package dev.attest.store.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class JobPausesTest {
    private static final long DAY_MS = 86_400_000;
    private static final int CHECK_COUNT = 100_000;

    @Test
    void jobWaitsWhileEveryCoreIsRequestedButNotForEver() throws Exception {
        JobPauses pauses = createPauses(/* coreCount= */ 2, DAY_MS, DAY_MS);
        long startNanos = System.nanoTime();

        CompletableFuture.runAsync(pauses::waitForCore).get(1, TimeUnit.MINUTES);

        assertThat(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos))
                .isGreaterThanOrEqualTo(50);
    }

    @Test
    void jobRunsOnACoreWhoseRequestHasEnded() {
        JobPauses pauses = createPauses(/* coreCount= */ 2, DAY_MS, 0);

        assertThat(CompletableFuture.runAsync(() -> checkRepeatedly(pauses))).succeedsWithin(1, TimeUnit.MINUTES);
    }

    @Test
    void jobOnTheRequestingThreadDoesNotWait() {
        assertThat(CompletableFuture.runAsync(() -> checkRepeatedly(createPauses(/* coreCount= */ 1, DAY_MS))))
                .succeedsWithin(1, TimeUnit.MINUTES);
    }

    private static void checkRepeatedly(JobPauses pauses) {
        for (int index = 0; index < CHECK_COUNT; index++) {
            pauses.waitForCore();
        }
    }

    private static JobPauses createPauses(int coreCount, long... durationsMs) {
        JobPauses pauses = new JobPauses(coreCount);
        for (long durationMs : durationsMs) {
            pauses.createPause().pauseJobs(durationMs);
        }
        return pauses;
    }
}
