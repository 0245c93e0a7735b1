package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static dev.attest.testkit.Fixtures.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.Partitioning;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class SourceReadAheadTest {
    private static final int RECORD_COUNT = 4_000;

    /** Each watermark needs a commit of the task that waits for it, so their number bounds the rate of a backlog. */
    @Test
    void backlogThatWaitsForAStageNeedsFewCommits() {
        Topic<String, String> stage = Fixtures.createTopic("stage");
        Deployment deployment = new Deployment(1, "input", "rows", "stage", "output");
        IntStream.range(0, RECORD_COUNT).forEach(index -> deployment.sendToAll("input", "x".repeat(500), index));

        deployment.deploy(
                Application.builder()
                        .addStore(TABLE)
                        .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                        .addInput(Fixtures.createTopic("rows"), Processors.forwardTable(stage))
                        .addRepartition(stage, Processors.materialize(TABLE))
                        .addInput(INPUT, Processors.forward(OUTPUT))
                        .uses(TABLE)
                        .build(),
                0);

        assertThat(deployment.readValues("output", 0)).hasSize(RECORD_COUNT);
        assertThat(deployment
                        .cluster
                        .getPartition(new TopicPartition(Deployment.INTERNAL_TOPICS.getChangelog(), 0))
                        .getOffsets()
                        .end())
                .isLessThan(40);
    }
}
