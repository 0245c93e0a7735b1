package dev.attest.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.Processor;
import dev.attest.api.Topic;
import dev.attest.faults.KnownBug;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A series of bad records is dead-lettered quickly, and a short outage dead-letters nothing. */
class RepeatedFailureTest {
    private static final Topic<String, String> INPUT = SimulatedJob.createTopic("input");
    private static final Topic<String, String> DEAD_LETTERS = SimulatedJob.createTopic("dead-letters");

    @Test
    @KnownBug("dead letters")
    void outageWithTheCallStackOfARecentBadRecordIsRetried() {
        AtomicBoolean isDown = new AtomicBoolean();
        SimulatedJob job = startJob(record -> {
            if (isDown.get() || record.requireValue().equals("bad")) {
                throw new IllegalStateException("the lookup failed");
            }
        });
        job.sendRecord(INPUT, 0, "key", "bad", 1);
        job.settle();

        isDown.set(true);
        job.sendRecord(INPUT, 0, "key", "valid", 2);
        job.scheduler.runFor(1_000);
        isDown.set(false);

        assertThat(job.readValues(DEAD_LETTERS)).as("dead letters").containsExactly("bad");
    }

    @Test
    @KnownBug("dead letters")
    void failuresWithoutAStackTraceDoNotBlockTheirTask() {
        NullPointerException failure = new NullPointerException();
        failure.setStackTrace(new StackTraceElement[0]);
        SimulatedJob job = startJob(record -> {
            throw failure;
        });

        IntStream.range(0, 20).forEach(index -> job.sendRecord(INPUT, 0, "key", "bad", index));

        assertThat(job.readValues(DEAD_LETTERS)).as("dead letters").hasSize(20);
    }

    private static SimulatedJob startJob(Processor<String, String> processor) {
        SimulatedJob job = new SimulatedJob(
                Application.builder()
                        .addInput(INPUT, task -> processor)
                        .setDeadLetterTopic(DEAD_LETTERS.name())
                        .build(),
                1);
        job.restartWorker();
        return job;
    }
}
