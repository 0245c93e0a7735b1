package dev.attest.testkit;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Topic;
import dev.attest.control.ControlRecord;
import dev.attest.dsl.JoinWindows;
import dev.attest.dsl.StreamsBuilder;
import dev.attest.dsl.TimeWindows;
import dev.attest.store.FeatureLevel;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

/** Windows behind an inner join keep their state of level 4, and begin to close later at one time in all tasks. */
class HandlerDelayUpgradeTest {
    private static final Topic<String, String> LEFT = SimulatedJob.createTopic("left");
    private static final Topic<String, String> RIGHT = SimulatedJob.createTopic("right");
    private static final Topic<String, String> OUTPUT = SimulatedJob.createTopic("output");

    private final SimulatedJob job = createJob();

    @Test
    void noWindowIsLostOrRepeatedWhenTheLevelRises() {
        var unusedLevel = job.operator.append(new ControlRecord.Level(FeatureLevel.LEVEL_4));
        var unusedHold = job.operator.append(new ControlRecord.LevelHold());
        job.settle();
        job.restartWorker();
        sendPair(0, 1_000);
        sendPair(0, 1_050);
        sendPair(1, 1_050);
        assertThat(job.readValues(OUTPUT)).as("as version 0.4.0 closes windows").containsExactly("1000=1");

        var unusedRelease = job.operator.appendTombstone(new ControlRecord.LevelHold());
        job.settle();
        sendPair(1, 1_001);
        sendPair(0, 1_300);
        job.settle();
        job.restartWorker();
        sendPair(0, 1_051);
        sendPair(1, 1_200);
        sendPair(1, 9_000);

        assertThat(job.readValues(OUTPUT)).containsExactly("1000=1", "1050=3", "1200=1", "1300=1");
    }

    private void sendPair(int task, long timestampMs) {
        job.sendRecord(LEFT, task, "key-" + timestampMs, "", timestampMs);
        job.sendRecord(RIGHT, task, "key-" + timestampMs, "", timestampMs);
    }

    private static SimulatedJob createJob() {
        StreamsBuilder builder = new StreamsBuilder();
        builder.stream(LEFT)
                .join(
                        "pairs",
                        builder.stream(RIGHT),
                        String::concat,
                        JoinWindows.ofTimeDifferenceAndGrace(ZERO, ofMillis(500)))
                .withValueSerde(Serdes.String())
                .keyBy("all", value -> "all", Serdes.String())
                .windowedBy(TimeWindows.ofSizeAndGrace(ofMillis(10), ZERO))
                .count("counts")
                .toStream((key, window, count) -> window.startMs() + "=" + count)
                .to(OUTPUT);
        return new SimulatedJob(builder.build(), 2);
    }
}
