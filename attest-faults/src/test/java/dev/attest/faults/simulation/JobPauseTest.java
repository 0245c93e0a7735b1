package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.log.Cursor;
import dev.attest.runtime.Clock;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The task thread shares one core with the flushes and merges, which run only outside the pauses that it requests. */
class JobPauseTest extends LoadedFleetTestBase {
    private static final long RECORD_CPU_MICROS = 1_000;

    /** The end of each requested pause by its start. A request replaces the previous one. */
    private final NavigableMap<Long, Long> pauseEndsMs = new TreeMap<>();

    private WorkerProcess process;

    @Override
    void addObservers() {
        fleet.machines().get(0).setOnNextStart(started -> {
            process = started;
            started.getClock().removeSkew();
            started.getHardware().setRecordCost(RECORD_CPU_MICROS, 0);
            // Within a step, this clock includes the time of the records processed so far.
            Clock clock = started.getHardware().addWorkTime(scheduler);
            started.getObserver().setJobPauseListener(durationMs -> {
                long nowMs = clock.getMonotonicMs();
                pauseEndsMs.put(nowMs, nowMs + durationMs);
            });
        });
    }

    @Test
    void jobsPauseForABurstButNotForAnIdleThread() {
        startIdleWorker();
        assertThat(measurePausedFraction(3_000, /* recordsPerMs= */ 0)).isLessThan(0.05);

        appendRecords(5_000);
        runFor(1_000);
        assertThat(measurePausedFraction(3_000, /* recordsPerMs= */ 0)).isGreaterThan(0.8);

        runFor(5_000);
        assertThat(measurePausedFraction(3_000, /* recordsPerMs= */ 0)).isLessThan(0.05);
    }

    /** Input arrives as fast as it is processed. The credit for pauses lasts 15 s. */
    @Test
    void flushesAndMergesFinishUnderAThreadWithoutIdleTime() {
        startIdleWorker();
        appendRecords(2_000);
        measurePausedFraction(18_000, /* recordsPerMs= */ 1);
        long durableSequence = getDurableSequence();
        List<Path> runFiles = listRunFiles();

        assertThat(measurePausedFraction(5_000, /* recordsPerMs= */ 1)).isBetween(0.55, 0.72);

        assertThat(getDurableSequence()).as("last flushed commit").isGreaterThan(durableSequence);
        assertThat(runFiles).as("a merge has replaced a run").anyMatch(Predicate.not(listRunFiles()::contains));
    }

    @Test
    void backlogPausesNoJobs() {
        startIdleWorker();
        appendRecords(Cursor.MIN_BACKLOG_OFFSETS + 5_000);
        runFor(1_000);
        long durableSequence = getDurableSequence();

        assertThat(measurePausedFraction(3_000, /* recordsPerMs= */ 0)).isLessThan(0.2);

        assertThat(getDurableSequence()).as("last flushed commit").isGreaterThan(durableSequence);
    }

    private void appendRecords(long recordCount) {
        LongStream.range(0, recordCount).forEach(index -> producer.appendTo(0));
    }

    private long getDurableSequence() {
        return process.getObserver().getCopy(0).disk().durableSequences().getOrDefault(0, -1L);
    }

    private List<Path> listRunFiles() {
        return process.getFileSystem().listOpenFiles().stream()
                .filter(file -> file.toString().endsWith(".run"))
                .toList();
    }

    private void startIdleWorker() {
        startWorkers(1, 0, 1, 0);
        producer.stop();
        runFor(10_000);
    }

    /** Appends {@code recordsPerMs} records in each millisecond, and returns the fraction with paused jobs. */
    private double measurePausedFraction(long durationMs, int recordsPerMs) {
        long pausedMs = 0;
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            appendRecords(recordsPerMs);
            long nowMs = scheduler.getMonotonicMs();
            boolean isPaused = pauseEndsMs.floorEntry(nowMs).getValue() > nowMs;
            if (isPaused && !process.getJobThread().isPaused()) {
                process.getJobThread().pause();
            } else if (!isPaused && process.getJobThread().isPaused()) {
                process.getJobThread().resume();
            }
            pausedMs += isPaused ? 1 : 0;
            runFor(1);
        }
        if (process.getJobThread().isPaused()) {
            process.getJobThread().resume();
        }
        return (double) pausedMs / durationMs;
    }
}
