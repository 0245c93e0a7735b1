package dev.attest.faults.eventtime;

import dev.attest.api.Topic;
import dev.attest.testkit.TestDriver;
import dev.attest.testkit.simulation.Scheduler;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;

/** Runs a {@link RandomJob} that starts at {@link Scheduler#START_EPOCH_MS} in a {@link TestDriver}, with random crashes. */
public final class DriverRun {
    /** Beyond the last timer of every job. */
    private static final long END_TIME_MS = 3_000_000;

    private final RandomJob job;
    private final SplittableRandom random;
    private final TestDriver driver;
    private final JobOracle oracle;
    private final List<StateOracle> states;
    private long clockMs;

    public DriverRun(RandomJob job, long seed) {
        this.job = job;
        random = new SplittableRandom(seed);
        driver = new TestDriver(
                JobApplication.buildApplication(job), job.getSettings().taskCount());
        oracle = new JobOracle(job, () -> clockMs);
        states = Stream.generate(() -> new StateOracle(job))
                .limit(job.getSettings().taskCount())
                .toList();
    }

    /** Throws {@link AssertionError} unless the results are the expected ones. Delayed input is one backlog here. */
    public void run() {
        boolean isOnTime = job.getSettings().arrival() == RandomJob.Arrival.ON_TIME;
        oracle.applyFloors(Map.of());
        int batch = 0;
        for (JobInput input : job.getInputs()) {
            setClock(input.arrivalMs());
            if (input.batch() > batch
                    || (isOnTime
                            && input.arrivalMs() > 0
                            && random.nextInt(job.getInputs().size()) < 3)) {
                processInput();
            }
            batch = input.batch();
            oracle.recordAppend(input);
            if (!input.isAborted()) {
                ProducerRecord<byte[], byte[]> record = JobApplication.createRecord(job, input);
                Topic<byte[], byte[]> topic = Topic.of(input.source(), Serdes.ByteArray(), Serdes.ByteArray());
                driver.sendToPartition(topic, input.partition(), record.key(), record.value(), input.timestampMs());
            }
        }
        setClock(END_TIME_MS);
        processInput();
        oracle.checkResults().ifPresent(missing -> {
            throw new AssertionError("the driver's results lack " + missing);
        });
    }

    private void setClock(long elapsedMs) {
        clockMs = Scheduler.START_EPOCH_MS + elapsedMs;
        driver.setWallClock(Instant.ofEpochMilli(clockMs));
    }

    private void processInput() {
        switch (random.nextInt(8)) {
            case 0 -> driver.crashAndRecover();
            case 1 -> driver.crashAndRebuild();
            default -> {}
        }
        driver.readOutput(JobApplication.RESULTS).forEach(record -> {
            oracle.addResult(record.getPartition(), record.requireValue());
            states.get(record.getPartition()).addResult(record.requireValue());
        });
        int task = random.nextInt(states.size());
        driver.readCommitted(task, state -> {
            states.get(task).checkState(state);
            return true;
        });
    }
}
