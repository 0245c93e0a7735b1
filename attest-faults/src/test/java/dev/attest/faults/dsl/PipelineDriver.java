package dev.attest.faults.dsl;

import dev.attest.testkit.TestDriver;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;

/** Runs a {@link Pipeline} in the test driver. */
final class PipelineDriver {
    private PipelineDriver() {}

    /** Sends all input with a few crashes in between, and returns the outputs' descriptions. */
    static List<String> runPipeline(Pipeline pipeline, long seed) {
        TestDriver driver = new TestDriver(
                PipelineApplication.buildApplication(pipeline), pipeline.taskCount(), pipeline.inputCounts());
        // The partitions then wait for each other.
        driver.setWallClock(Instant.ofEpochMilli(pipeline.inputs().get(0).timestampMs() - 1));
        SplittableRandom random = new SplittableRandom(seed);
        for (Event input : pipeline.inputs()) {
            var record = PipelineApplication.createRecord(pipeline, input);
            driver.send(
                    PipelineApplication.createTopic(input.topic()),
                    record.key(),
                    record.value(),
                    record.timestamp(),
                    record.headers().toArray());
            switch (random.nextInt(100)) {
                case 0 -> driver.crashAndRecover();
                case 1 -> driver.crashAndRebuild();
                case 2, 3 -> driver.processInput();
                default -> {}
            }
        }
        driver.setWallClock(Instant.ofEpochMilli(pipeline.getLastTimestampMs() + 1));
        return pipeline.describeOutputs(pipeline.listOutputs().stream()
                .flatMap(topic -> driver.readOutput(PipelineApplication.createTopic(topic)).stream())
                .map(record ->
                        new Event(record.getTopic(), record.getKey(), record.getValue(), record.getTimestampMs(), 0)));
    }
}
