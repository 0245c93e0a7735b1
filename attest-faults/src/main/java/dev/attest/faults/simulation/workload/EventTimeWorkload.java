package dev.attest.faults.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.api.CommittedState;
import dev.attest.api.Partitioner;
import dev.attest.execution.ApplicationProgram;
import dev.attest.testkit.simulation.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Generates records whose timestamps increase in the order of their writes, across all topics and partitions. No record is
 * late then, so the committed input alone determines every result of {@link EventTimeApplication}.
 */
public final class EventTimeWorkload implements Workload {
    /** How the events reach their processor. */
    public enum Topology {
        /** Directly, merged with the table. */
        MERGED_INPUTS,
        /** Through a stage that is merged with the table. */
        UNTIMED_SOURCE,
        /** Through a stage whose source advances stream time. The table runs ahead with that source. */
        TIMED_SOURCE,
        /** Through a stage, whose windows feed further windows through a second stage. */
        TWO_STAGES
    }

    private static final int KEYS_PER_TASK = 4;

    private final Scheduler scheduler;
    private final Topology topology;
    private final int taskCount;
    private final Duration period;
    private final List<String> taskKeys;
    private final ApplicationProgram program;
    private final SortedMap<Long, ConsumerRecord<byte[], byte[]>> inputsByTime = new TreeMap<>();
    private final Map<String, List<String>> actualResults = new TreeMap<>();
    private long lastTimestampMs;
    private boolean areKeysHashed;

    public EventTimeWorkload(Scheduler scheduler, Topology topology, int taskCount) {
        this.scheduler = scheduler;
        this.topology = topology;
        this.taskCount = taskCount;
        period = Duration.ofSeconds(1 + scheduler.drawLogUniform(60));
        taskKeys = IntStream.range(0, taskCount)
                .mapToObj(partition -> findKey(partition, 0))
                .toList();
        program = new ApplicationProgram(new EventTimeApplication(topology, period, taskKeys).build(), APPLICATION_ID);
    }

    @Override
    public ApplicationProgram getProgram() {
        return program;
    }

    @Override
    public ProducerRecord<byte[], byte[]> createInput(int partition, long eventTimeMs) {
        lastTimestampMs = Math.max(lastTimestampMs + 1, eventTimeMs);
        boolean isRow = topology != Topology.TWO_STAGES && scheduler.drawChance(0.3);
        int target = isRow || areKeysHashed || topology == Topology.MERGED_INPUTS
                ? partition
                : scheduler.getRandom().nextInt(taskCount);
        return new ProducerRecord<>(
                (isRow ? EventTimeApplication.ROWS : EventTimeApplication.EVENTS).name(),
                partition,
                lastTimestampMs,
                findKey(target, scheduler.getRandom().nextInt(KEYS_PER_TASK)).getBytes(UTF_8),
                isRow && scheduler.drawChance(0.3)
                        ? null
                        : (partition + "," + scheduler.drawLogUniform(100)).getBytes(UTF_8));
    }

    @Override
    public Partitioner usePartitioner() {
        areKeysHashed = true;
        return Partitioner.MURMUR2;
    }

    private String findKey(int partition, int index) {
        return Stream.iterate(0, number -> number + 1)
                .map(number -> "key-" + number)
                .filter(key -> selectPartition(key) == partition)
                .skip(index)
                .findFirst()
                .orElseThrow();
    }

    private int selectPartition(String key) {
        return Partitioner.MURMUR2.selectPartition(key.getBytes(UTF_8), taskCount);
    }

    @Override
    public int getSourcePartition(ConsumerRecord<byte[], byte[]> output) {
        return output.topic().equals(EventTimeApplication.RESULTS.name()) ? output.partition() : parseField(output, 0);
    }

    private static int parseField(ConsumerRecord<byte[], byte[]> record, int index) {
        return Integer.parseInt(new String(record.value(), UTF_8).split(",", -1)[index]);
    }

    @Override
    public void observeInput(ConsumerRecord<byte[], byte[]> record) {
        if (!program.getTopics().managed().contains(record.topic())) {
            inputsByTime.put(record.timestamp(), record);
        }
    }

    /** The first model of a task collects its results for {@link #checkResults}; later ones replay a prefix of them. */
    @Override
    public TaskModel createModel(int partition) {
        boolean isFirst =
                actualResults.putIfAbsent(formatName(partition, EventTimeApplication.INNER_KEY), new ArrayList<>())
                        == null;
        return new TaskModel() {
            private long resultTimeMs;

            @Override
            public void applyCommit(
                    SortedMap<String, List<ConsumerRecord<byte[], byte[]>>> inputs,
                    List<ConsumerRecord<byte[], byte[]>> outputs) {
                for (ConsumerRecord<byte[], byte[]> output : outputs) {
                    if (output.topic().equals(EventTimeApplication.RESULTS.name())) {
                        String result = new String(output.value(), UTF_8);
                        resultTimeMs = Math.max(resultTimeMs, Long.parseLong(result.substring(0, result.indexOf(' '))));
                        if (isFirst) {
                            actualResults
                                    .computeIfAbsent(
                                            formatName(partition, new String(output.key(), UTF_8)),
                                            name -> new ArrayList<>())
                                    .add(result);
                        }
                    }
                }
            }

            @Override
            public void checkState(CommittedState state) {
                TaskModel.checkEqual(
                        true,
                        state.getStreamTimeMs() >= resultTimeMs,
                        () -> "whether stream time has reached " + resultTimeMs);
            }
        };
    }

    @Override
    public boolean checkResults() {
        Map<String, List<String>> expectedResults = computeResults();
        actualResults.forEach((name, actual) -> {
            List<String> expected = expectedResults.getOrDefault(name, List.of());
            IntStream.range(0, actual.size())
                    .forEach(index -> TaskModel.checkEqual(
                            index < expected.size() ? expected.get(index) : null,
                            actual.get(index),
                            () -> "result " + index + " of " + name));
        });
        return expectedResults.equals(actualResults);
    }

    private Map<String, List<String>> computeResults() {
        SortedMap<Long, Long> outerSums = new TreeMap<>();
        List<EventTimeModel> models = Stream.generate(() -> new EventTimeModel(period.toMillis(), outerSums))
                .limit(taskCount)
                .toList();
        inputsByTime.values().forEach(record -> applyInput(record, models));
        if (topology != Topology.MERGED_INPUTS && !inputsByTime.isEmpty()) {
            models.forEach(model -> model.advanceTime(inputsByTime.lastKey()));
        }
        Map<String, List<String>> results = new TreeMap<>();
        for (int partition = 0; partition < taskCount; partition++) {
            results.put(
                    formatName(partition, EventTimeApplication.INNER_KEY),
                    models.get(partition).getResults());
        }
        outerSums.forEach((closeTimeMs, sum) -> {
            if (topology == Topology.TWO_STAGES && closeTimeMs <= inputsByTime.lastKey()) {
                results.computeIfAbsent(formatName(0, EventTimeApplication.OUTER_KEY), name -> new ArrayList<>())
                        .add(closeTimeMs + " " + List.of(sum));
            }
        });
        return results;
    }

    private void applyInput(ConsumerRecord<byte[], byte[]> record, List<EventTimeModel> models) {
        String key = new String(record.key(), UTF_8);
        if (record.topic().equals(EventTimeApplication.ROWS.name())) {
            String value = record.value() == null ? null : new String(record.value(), UTF_8);
            models.get(record.partition() % taskCount).applyRow(key, value, record.timestamp());
            return;
        }

        for (String target : topology == Topology.TWO_STAGES ? taskKeys : List.of(key)) {
            models.get(selectPartition(target)).applyEvent(target, parseField(record, 1), record.timestamp());
        }
    }

    private static String formatName(int partition, String key) {
        return "task " + partition + " with key " + key;
    }
}
