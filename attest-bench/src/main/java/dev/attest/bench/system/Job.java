package dev.attest.bench.system;

import java.time.Duration;

/** The Kafka names of one system's run of the payments job on one input topic. */
public record Job(String bootstrapServers, String applicationId, String inputTopic, int partitionCount) {
    public static final Duration WINDOW = Duration.ofDays(7);

    public Job withBootstrapServers(String value) {
        return new Job(value, applicationId, inputTopic, partitionCount);
    }

    public String getOutputTopic() {
        return applicationId + "-results";
    }
}
