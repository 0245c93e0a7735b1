package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The consumer group of a stopped application has the positions of its last commits. */
class FinalOffsetsTest extends LoadedFleetTestBase {
    /** The delays cover one interval of the periodic publication. */
    @ParameterizedTest
    @ValueSource(longs = {0, 350, 700})
    void lastWorkerPublishesItsLastCommits(long inputDelayMs) {
        startWorkers(1, 0, 1, 10_000);
        producer.stop();
        runFor(5_000 + inputDelayMs);
        var input = environment.getPartition("payments", 0);
        var output = environment.getPartition("totals", 0);
        long outputEnd = output.getOffsets().end();
        producer.appendToAll();
        assertThat(scheduler.runUntil(() -> !output.readCommitted(outputEnd).isEmpty(), 5_000))
                .isTrue();

        fleet.machines().get(0).setEnabled(false);
        fleet.machines().get(0).getProcess().requestStop();
        assertThat(scheduler.runUntil(() -> fleet.listProcesses().isEmpty(), 90_000))
                .isTrue();

        assertThat(environment.cluster().getOffsetLog().getOffsets())
                .extractingByKey(new TopicPartition("payments", 0))
                .satisfies(published -> assertThat(published.offset())
                        .isEqualTo(input.getOffsets().end()));
    }
}
