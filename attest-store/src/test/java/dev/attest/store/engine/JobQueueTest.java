package dev.attest.store.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.io.LocalFileSystem;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JobQueueTest {
    private final ArrayDeque<Runnable> started = new ArrayDeque<>();
    private final List<Integer> finished = new ArrayList<>();
    private JobQueue queue = new JobQueue(started::add, 2, 1000, 0);

    @Test
    void limitsConcurrencyAndSkipsCancelledJobs() {
        List<BackgroundJob> jobs =
                IntStream.range(0, 4).mapToObj(index -> submitJob(index, 0)).toList();
        jobs.get(2).cancel();
        assertThat(started).hasSize(2);
        runStartedJobs();
        assertThat(finished).containsExactly(0, 1, 3);
    }

    @Test
    void largeJobDelaysTheNextByItsCost() {
        queue.advanceTime(0);
        submitJob(0, 5000);
        submitJob(1, 1);
        queue.advanceTime(4900);
        runStartedJobs();
        assertThat(finished).containsExactly(0);
        queue.advanceTime(5000);
        runStartedJobs();
        assertThat(finished).containsExactly(0, 1);
    }

    @Test
    void startsNoJobDuringTheStartDelay() {
        queue = new JobQueue(started::add, 2, 1000, 3000);
        queue.advanceTime(50_000);
        submitJob(0, 1);
        queue.advanceTime(52_900);
        assertThat(started).isEmpty();
        queue.advanceTime(53_000);
        assertThat(started).hasSize(1);
    }

    @Test
    void promotedJobStartsNextWithinTheConcurrencyLimit() {
        List<BackgroundJob> jobs =
                IntStream.range(0, 5).mapToObj(index -> submitJob(index, 0)).toList();
        queue.promoteJob(jobs.get(4));
        queue.promoteJob(jobs.get(0));
        assertThat(started).hasSize(2);
        runStartedJobs();
        assertThat(finished).containsExactly(0, 1, 4, 2, 3);
    }

    private BackgroundJob submitJob(int index, long costBytes) {
        BackgroundJob job = new BackgroundJob(
                new TaskDirectory(new LocalFileSystem(), Path.of("unused"), 0), 0, context -> finished.add(index));
        queue.submitJob(job, costBytes);
        return job;
    }

    private void runStartedJobs() {
        while (!started.isEmpty()) {
            started.remove().run();
        }
    }
}
