package dev.attest.store.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.StoreOptions;
import dev.attest.store.engine.JobQueue.Priority;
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
    private JobQueue queue = createQueue(1);

    @Test
    void limitsConcurrencyAndSkipsCancelledJobs() {
        submitMerges(4).get(2).cancel();
        assertThat(started).hasSize(2);
        runStartedJobs();
        assertThat(finished).containsExactly(0, 1, 3);
    }

    @Test
    void largeJobDelaysTheNextByItsCost() {
        queue.advanceTime(0);
        submitJob(0, Priority.MERGE, 5000);
        submitJob(1, Priority.MERGE, 1);
        queue.advanceTime(4900);
        runStartedJobs();
        assertThat(finished).containsExactly(0);
        queue.advanceTime(5000);
        runStartedJobs();
        assertThat(finished).containsExactly(0, 1);
    }

    @Test
    void startsNoJobDuringTheStartDelay() {
        queue = createQueue(18_000);
        queue.advanceTime(50_000);
        submitJob(0, Priority.MERGE, 1);
        queue.advanceTime(52_900);
        assertThat(started).isEmpty();
        queue.advanceTime(53_000);
        assertThat(started).hasSize(1);
    }

    @Test
    void awaitedVerificationOvertakesQueuedMerges() {
        List<BackgroundJob> jobs = submitMerges(5);
        queue.changePriority(jobs.get(4), Priority.MERGE, Priority.VERIFICATION);
        queue.changePriority(jobs.get(0), Priority.MERGE, Priority.VERIFICATION);
        assertThat(started).hasSize(3);
        runStartedJobs();
        assertThat(finished).containsExactly(0, 1, 4, 2, 3);
    }

    @Test
    void loadsOfOwnersDelayAllButCheckpoints() {
        submitJob(0, Priority.OWNER_LOAD, 0);
        submitJob(5, Priority.SCRUB, 0);
        submitJob(4, Priority.MERGE, 0);
        submitJob(3, Priority.STANDBY_LOAD, 0);
        submitJob(2, Priority.DEFERRED_LOAD, 0);
        submitJob(1, Priority.CHECKPOINT, 0);
        assertThat(started).hasSize(2);
        runStartedJobs();
        assertThat(finished).containsExactly(0, 1, 2, 3, 4, 5);
    }

    @Test
    void coveredFiltersLoadOnlyAfterTheRecovery() {
        queue.setRecovering(true);
        submitJob(1, Priority.DEFERRED_LOAD, 0);
        submitJob(0, Priority.OWNER_LOAD, 0);
        runStartedJobs();
        assertThat(finished).containsExactly(0);
        queue.setRecovering(false);
        runStartedJobs();
        assertThat(finished).containsExactly(0, 1);
    }

    @Test
    void deferrableJobsLeaveAThreadForCheckpoints() {
        submitMerges(2);
        submitJob(2, Priority.STANDBY_LOAD, 0);
        submitJob(4, Priority.SCRUB, 0);
        submitJob(3, Priority.CHECKPOINT, 0);
        assertThat(started).hasSize(4);
        runStartedJobs();
        assertThat(finished).containsExactly(0, 1, 2, 3, 4);
    }

    @Test
    void urgentJobsLeaveAThreadForCheckpoints() {
        submitMerges(2);
        submitJob(2, Priority.STANDBY_LOAD, 0);
        submitJob(3, Priority.VERIFICATION, 0);
        submitJob(4, Priority.TRANSFER, 0);
        IntStream.range(5, 9).forEach(index -> submitJob(index, Priority.OWNER_LOAD, 0));
        assertThat(started).as("jobs in an executor of 7 threads").hasSize(6);
        submitJob(9, Priority.CHECKPOINT, 0);
        assertThat(started).hasSize(7);

        runStartedJobs();
        assertThat(finished).hasSize(10);
    }

    private JobQueue createQueue(long checkpointIntervalMs) {
        return new JobQueue(started::add, new StoreOptions(1, 1, checkpointIntervalMs, 1000, 2, 1000, 2, 1));
    }

    private List<BackgroundJob> submitMerges(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> submitJob(index, Priority.MERGE, 0))
                .toList();
    }

    private BackgroundJob submitJob(int index, Priority priority, long costBytes) {
        BackgroundJob job = new BackgroundJob(
                new TaskDirectory(new LocalFileSystem(), Path.of("unused"), 0), 0, context -> finished.add(index));
        queue.submitJob(job, priority, costBytes);
        return job;
    }

    private void runStartedJobs() {
        while (!started.isEmpty()) {
            started.remove().run();
        }
    }
}
