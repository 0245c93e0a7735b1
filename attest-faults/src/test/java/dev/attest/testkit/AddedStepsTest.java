package dev.attest.testkit;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import dev.attest.dsl.KStream;
import dev.attest.dsl.StreamsBuilder;
import dev.attest.dsl.TimeWindows;
import dev.attest.faults.KnownBug;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new version adds steps beside a backlog, or is rolled back. */
class AddedStepsTest {
    private static final Topic<String, String> INPUT = SimulatedJob.createTopic("input");
    private static final Topic<String, String> OTHER = SimulatedJob.createTopic("other");
    private static final Topic<String, String> ROWS = SimulatedJob.createTopic("rows");
    private static final Topic<String, String> OUTPUT = SimulatedJob.createTopic("output");
    private static final Topic<String, Long> MIDDLE = Topic.of("middle", Serdes.String(), Serdes.Long());
    private static final Topic<String, String> SUMS = SimulatedJob.createTopic("sums");
    private static final long START_MS = 1_200_000_000_000L;

    private static Application defineRollUp(boolean hasRollUp) {
        StreamsBuilder job = new StreamsBuilder();
        job.stream(OTHER).to(OUTPUT);
        if (hasRollUp) {
            job.stream(INPUT, record -> Long.parseLong(record.requireValue()))
                    .windowedBy(TimeWindows.ofSizeAndGrace(ofMinutes(1), ofSeconds(10)))
                    .count("minutes")
                    .toStream()
                    .to(MIDDLE);
            job.stream(MIDDLE)
                    .windowedBy(TimeWindows.ofSizeAndGrace(ofMinutes(1), ZERO))
                    .reduce("sums", Long::sum)
                    .toStream()
                    .filter((key, sum) -> key.equals("key"))
                    .mapValues(sum -> sum.toString())
                    .to(SUMS);
        }
        return job.build();
    }

    private static long sumHistory(boolean isAddedLater) {
        SimulatedJob job = new SimulatedJob(defineRollUp(true), 1);
        long liveMs = job.scheduler.getEpochMs();
        job.sendRecord(OTHER, 0, "key", "", liveMs);
        for (int minute : new int[] {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 100, 120}) {
            long timeMs = liveMs + ofMinutes(minute - 180L).toMillis();
            job.sendRecord(INPUT, 0, minute < 100 ? "key" : "end", Long.toString(timeMs), liveMs);
        }
        if (isAddedLater) {
            job.deployVersion(defineRollUp(false));
        }
        job.deployVersion(defineRollUp(true));
        return job.readValues(SUMS).stream().mapToLong(Long::parseLong).sum();
    }

    @Test
    void rollUpOfTheFirstVersionCountsItsHistory() {
        assertThat(sumHistory(/* isAddedLater= */ false)).isEqualTo(10);
    }

    @Test
    void addedRollUpCountsAHistoryBehindTheTaskTime() {
        assertThat(sumHistory(/* isAddedLater= */ true))
                .as("the sum of the added windows")
                .isEqualTo(10);
    }

    private static ApplicationBuilder defineDelayedRollUp(Duration grace) {
        StreamsBuilder job = new StreamsBuilder();
        job.stream(OTHER).to(OUTPUT);
        job.stream(INPUT, record -> Long.parseLong(record.requireValue()))
                .windowedBy(TimeWindows.ofSizeAndGrace(ofMinutes(1), grace))
                .count("minutes")
                .toStream()
                .to(MIDDLE);
        job.stream(MIDDLE)
                .windowedBy(TimeWindows.ofSizeAndGrace(ofMinutes(1), ZERO))
                .reduce("sums", Long::sum)
                .toStream()
                .filter((key, sum) -> key.equals("key"))
                .mapValues(sum -> sum.toString())
                .to(SUMS);
        return job.toApplicationBuilder();
    }

    /** One task cannot run, so the other does not end its switch to the added delay. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void rollUpLosesNothingIfAVersionEndsBeforeItsSwitchOfDelays(int blockedTask) {
        assertRollUpAfterBlockedVersion(List.of(blockedTask));
    }

    @Test
    void rollUpLosesNothingAfterAVersionThatNoTaskHasRun() {
        assertRollUpAfterBlockedVersion(List.of(0, 1));
    }

    private static void assertRollUpAfterBlockedVersion(List<Integer> blockedTasks) {
        SimulatedJob job = new SimulatedJob(defineRollUp(false), 2);
        job.sendRecord(OTHER, 0, "key", "", START_MS + ofMinutes(30).toMillis());
        job.restartWorker();
        job.stopWorker();
        var changelogs = blockedTasks.stream()
                .map(task ->
                        job.cluster.getPartition(new TopicPartition(TestDriver.APPLICATION_ID + "-changelog", task)))
                .toList();
        changelogs.forEach(changelog -> changelog.beginOutage());
        job.deployVersion(defineDelayedRollUp(ofHours(1)).build());
        job.settle();
        job.stopWorker();
        changelogs.forEach(changelog -> changelog.endOutage());
        for (int minute = 0; minute < 10; minute++) {
            job.sendRecord(INPUT, 0, "key", Long.toString(START_MS + 60_000L * minute), START_MS);
        }
        job.sendRecord(INPUT, 0, "end", Long.toString(START_MS + ofHours(2).toMillis()), START_MS);

        job.deployVersion(defineDelayedRollUp(ZERO)
                .migrateWindows(
                        WindowSpec.tumbling("minutes", Serdes.String(), Serdes.Long(), ofMinutes(1), ofHours(1)),
                        WindowSpec.tumbling("minutes", Serdes.String(), Serdes.Long(), ofMinutes(1), ZERO))
                .build());

        assertThat(job.readValues(SUMS)).hasSize(10).containsOnly("1");
    }

    @Test
    @KnownBug("the copies after 2 s")
    void copiedStreamDoesNotWaitForTheGlobalTableOfAnother() {
        StreamsBuilder builder = new StreamsBuilder();
        builder.stream(INPUT)
                .leftJoin("rate", builder.globalTable(ROWS), (key, value) -> key, (value, row) -> value)
                .to(SUMS);
        builder.stream(OTHER).to(OUTPUT);
        SimulatedJob job = new SimulatedJob(builder.build(), 1);
        job.restartWorker();

        job.sendRecord(INPUT, 0, "key", "joined", job.scheduler.getEpochMs());
        job.scheduler.runFor(300);
        job.sendRecord(OTHER, 0, "key", "copied", job.scheduler.getEpochMs());
        job.scheduler.runFor(2_000);
        List<String> earlyValues = job.listValues(OUTPUT);

        assertThat(job.readValues(OUTPUT)).containsExactly("copied");
        assertThat(earlyValues).as("the copies after 2 s").containsExactly("copied");
    }

    private static Application defineJoin(boolean hasGlobalTable) {
        StreamsBuilder job = new StreamsBuilder();
        KStream<String, String> joined = job.stream(INPUT).leftJoin("row", job.table(ROWS), (value, row) -> row);
        if (hasGlobalTable) {
            joined = joined.leftJoin("rate", job.globalTable(OTHER), (key, value) -> key, (value, row) -> value);
        }
        joined.to(OUTPUT);
        return job.build();
    }

    @Test
    void backlogJoinsTheRowOfItsTimeAfterTheRollbackOfAGlobalTable() {
        SimulatedJob job = new SimulatedJob(defineJoin(false), 1);
        job.sendRecord(ROWS, 0, "key", "old", START_MS);
        job.restartWorker();
        job.deployVersion(defineJoin(true));
        job.stopWorker();
        job.sendRecord(INPUT, 0, "key", "", START_MS + 1_000);
        job.sendRecord(ROWS, 0, "key", "new", START_MS + ofHours(2).toMillis());
        rollBackDuringBacklog(job, defineJoin(false));

        assertThat(job.readValues(OUTPUT))
                .singleElement()
                .as("the row after the rollback")
                .isEqualTo("old");
    }

    private static Application defineCounts(Topic<String, String> joinedTopic, boolean hasGlobalTable) {
        StreamsBuilder job = new StreamsBuilder();
        for (Topic<String, String> topic : List.of(INPUT, OTHER)) {
            KStream<String, String> stream = job.stream(topic);
            if (hasGlobalTable && topic.equals(joinedTopic)) {
                stream = stream.leftJoin("rate", job.globalTable(ROWS), (key, value) -> key, (value, row) -> value);
            }
            stream.windowedBy(TimeWindows.ofSizeAndGrace(ofMinutes(1), ZERO))
                    .count(topic.name() + "-counts")
                    .toStream((key, window, count) -> key + "=" + count)
                    .to(OUTPUT);
        }
        return job.build();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backlogIsNotLateAfterTheRollbackOfAGlobalTable(boolean isBacklogJoined) {
        Topic<String, String> joinedTopic = isBacklogJoined ? INPUT : OTHER;
        SimulatedJob job = new SimulatedJob(defineCounts(joinedTopic, false), 1);
        job.restartWorker();
        job.deployVersion(defineCounts(joinedTopic, true));
        job.stopWorker();
        job.sendRecord(INPUT, 0, "backlog", "", START_MS);
        job.sendRecord(OTHER, 0, "ahead", "", START_MS + ofHours(2).toMillis());
        rollBackDuringBacklog(job, defineCounts(joinedTopic, false));

        assertThat(job.readValues(OUTPUT)).containsExactly("backlog=1");
    }

    /** The current version runs while {@link #INPUT} is unavailable. */
    private static void rollBackDuringBacklog(SimulatedJob job, Application former) {
        var backlog = job.cluster.getPartition(new TopicPartition(INPUT.name(), 0));
        backlog.beginOutage();
        job.startWorker();
        job.scheduler.runFor(30_000);
        job.stopWorker();
        backlog.endOutage();

        job.deployVersion(former);
        job.scheduler.runFor(120_000);
    }

    private static Application defineSharedLookup(boolean hasGlobalTable) {
        StreamsBuilder job = new StreamsBuilder();
        KStream<String, String> current = job.stream(OTHER);
        KStream<String, String> lagging = job.stream(INPUT, record -> Long.parseLong(record.requireValue()))
                .repartition("stage");
        if (hasGlobalTable) {
            var rows = job.globalTable(ROWS);
            for (KStream<String, String> stream : List.of(current, lagging)) {
                stream.leftJoin(
                                stream.equals(current) ? "current" : "lagging",
                                rows,
                                (key, value) -> key,
                                (value, row) -> value)
                        .foreach((key, value) -> {});
            }
        }
        current.foreach((key, value) -> {});
        lagging.windowedBy(TimeWindows.ofSizeAndGrace(ofMinutes(1), ZERO))
                .count("counts")
                .toStream((key, window, count) -> key + "=" + count)
                .to(OUTPUT);
        return job.build();
    }

    @Test
    void globalTableThatJoinsTwoOperatorsMakesNoBacklogLate() {
        SimulatedJob job = new SimulatedJob(defineSharedLookup(true), 1);
        job.sendRecord(ROWS, 0, "key", "row", START_MS - 1);
        job.sendRecord(OTHER, 0, "key", "", START_MS + ofHours(1).toMillis());
        job.sendRecord(INPUT, 0, "key", Long.toString(START_MS), START_MS);
        var backlog = job.cluster.getPartition(new TopicPartition(INPUT.name(), 0));
        backlog.beginOutage();
        job.deployVersion(defineSharedLookup(false));
        job.stopWorker();
        backlog.endOutage();

        job.deployVersion(defineSharedLookup(true));

        assertThat(job.readValues(OUTPUT)).containsExactly("key=1");
    }

    /** The table waits for the copied stream, and its reader feeds the stage that shares a store with the third stream. */
    @Test
    void backlogsDoNotAdvanceByOneCallForEachWatermark() {
        StreamsBuilder builder = new StreamsBuilder();
        Topic<String, String> copied = SimulatedJob.createTopic("copied");
        var counts = builder.stream(INPUT, record -> record.getTimestampMs())
                .repartition("timed")
                .leftJoin("row", builder.table(ROWS), (value, row) -> value)
                .withValueSerde(Serdes.String())
                .keyBy("by-value", value -> value, Serdes.String())
                .count("counts");
        builder.stream(OTHER)
                .leftJoin("lookup", counts, (value, count) -> value)
                .to(OUTPUT);
        builder.stream(copied).to(SUMS);
        SimulatedJob job = new SimulatedJob(builder.build(), 1);
        for (int index = 0; index < 3_000; index++) {
            for (Topic<String, String> topic : List.of(ROWS, INPUT, OTHER, copied)) {
                job.sendRecord(topic, 0, "key", "key", START_MS + index);
            }
        }

        job.restartWorker();

        assertThat(job.listValues(OUTPUT).size()).isEqualTo(3_000);
    }

    private static Application defineLookup(boolean hasLookup) {
        StreamsBuilder job = new StreamsBuilder();
        job.stream(OTHER)
                .repartition("stage")
                .deduplicate("seen", value -> value, Serdes.String(), ofHours(1))
                .to(SUMS);
        if (hasLookup) {
            job.stream(INPUT)
                    .leftJoin("row", job.table(ROWS), (value, row) -> "row " + row)
                    .to(OUTPUT);
        }
        return job.build();
    }

    /** The added stream runs at the time of the other one, which the table must reach although it is ahead of the backlog. */
    @Test
    void addedStreamWithABacklogJoinsAnAddedTable() {
        SimulatedJob job = new SimulatedJob(defineLookup(true), 1);
        job.sendRecord(OTHER, 0, "key", "", START_MS + 3_000);
        job.sendRecord(ROWS, 0, "key", "old", START_MS);
        job.sendRecord(INPUT, 0, "key", "", START_MS + 1_000);
        job.sendRecord(ROWS, 0, "key", "new", START_MS + 2_000);
        job.deployVersion(defineLookup(false));

        job.deployVersion(defineLookup(true));

        assertThat(job.readValues(OUTPUT)).containsExactly("row old");
    }
}
