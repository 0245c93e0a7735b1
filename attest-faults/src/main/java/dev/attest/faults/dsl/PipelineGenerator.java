package dev.attest.faults.dsl;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.api.Partitioner;
import dev.attest.faults.dsl.Operation.Category;
import dev.attest.faults.dsl.Operation.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Draws pipelines whose results depend on the input alone. */
public final class PipelineGenerator {
    private static final List<Kind> KINDS = List.of(Kind.values());
    private static final int INPUT_COUNT = 150;
    private static final int KEY_COUNT = 5;

    /** In units. It exceeds the delays of all windows of a pipeline. */
    private static final long END_LEAD = 1_000;

    private static final long MAX_TIMELY_DISORDER = 6;

    private final SplittableRandom random;
    private final long startMs;

    /** Every time and duration is a multiple of it. With 1 ms, many records lie on the edge of a window. */
    private final long unitMs;

    private final boolean hasLateRecords;
    private final List<Operation> operations = new ArrayList<>();
    private final Map<String, Integer> inputCounts = new TreeMap<>();

    /** The timestamps begin at {@code startMs}. */
    public PipelineGenerator(long seed, long startMs, boolean hasLateRecords) {
        random = new SplittableRandom(seed);
        this.startMs = startMs;
        this.hasLateRecords = hasLateRecords;
        unitMs = random.nextInt(3) == 0 ? 100 : 1;
    }

    /** Returns a pipeline of one task that has only an operation of {@code kind}. */
    public Pipeline drawSingleOperation(Kind kind) {
        operations.add(drawOperation(kind));
        return finishPipeline(1, false, false);
    }

    public Pipeline drawPipeline() {
        boolean extractsTimestamps = random.nextInt(4) == 0;
        int stageCount = 0;
        if (random.nextInt(4) == 0) {
            inputCounts.put(Pipeline.LEFT, random.nextInt(1, 7));
        }
        boolean isPartitioned = !extractsTimestamps && inputCounts.isEmpty();
        boolean isSequence = true;
        for (int count = random.nextInt(1, 6); operations.size() < count; ) {
            Kind kind = KINDS.get(random.nextInt(KINDS.size()));
            boolean isStateful = kind.category != Category.STATELESS && kind.category != Category.REKEYING;
            boolean isUntimed = extractsTimestamps && stageCount == 0;
            boolean addsStage = kind == Kind.KEY_BY || (kind.isGlobalJoin() ? isUntimed : isStateful && !isPartitioned);
            // A second stage orders records of equal time by their sending task, which the model does not know.
            boolean keepsSequence = isSequence && (!addsStage || stageCount == 0);
            boolean needsSequence =
                    kind.category == Category.SEQUENTIAL || (hasLateRecords && kind.canHaveLateRecords());
            // Only the emitted timestamps of an extractor count, and only at a stage.
            boolean hidesTime = isUntimed && !addsStage && kind != Kind.MAP;
            if ((needsSequence && !keepsSequence) || hidesTime || readsUsedTopic(kind)) {
                continue;
            }
            operations.add(drawOperation(kind));
            if (kind.readsRows() && random.nextBoolean()) {
                inputCounts.put(Pipeline.ROWS, random.nextInt(1, 7));
            }
            stageCount += addsStage ? 1 : 0;
            isPartitioned = addsStage || (isPartitioned && kind.category != Category.REKEYING);
            isSequence = keepsSequence && !kind.canHaveLateRecords() && kind != Kind.PROCESS;
        }
        return finishPipeline(random.nextInt(1, 5), extractsTimestamps, !hasLateRecords && drawRightStage());
    }

    /** After a merge, a stage on one side would be one more than the generator has counted. */
    private boolean drawRightStage() {
        return operations.stream().anyMatch(operation -> operation.kind().category == Category.STREAM_JOIN)
                && random.nextBoolean();
    }

    private boolean readsUsedTopic(Kind kind) {
        return operations.stream()
                .anyMatch(operation -> (kind.readsRight() && operation.kind().readsRight())
                        || (kind.readsRows() && operation.kind().readsRows()));
    }

    private Operation drawOperation(Kind kind) {
        long first = random.nextLong(kind.category == Category.STREAM_JOIN || kind == Kind.SLIDING ? 0 : 1, 30);
        long second = kind == Kind.HOPPING ? random.nextLong(1 + first / 4, first + 1) : random.nextLong(30);
        long grace = random.nextLong(3) + (hasLateRecords ? 0 : MAX_TIMELY_DISORDER);
        return kind == Kind.DEDUPLICATE
                ? new Operation(kind, 1_000 * random.nextLong(1, 4), 0, 0)
                : new Operation(kind, first * unitMs, second * unitMs, grace * unitMs);
    }

    private Pipeline finishPipeline(int taskCount, boolean extractsTimestamps, boolean isRightRepartitioned) {
        List<String> topics = new ArrayList<>(List.of(Pipeline.LEFT));
        if (operations.stream().anyMatch(operation -> operation.kind().readsRight())) {
            topics.add(Pipeline.RIGHT);
        }
        if (operations.stream().anyMatch(operation -> operation.kind().readsRows())) {
            topics.add(Pipeline.ROWS);
        }

        List<Event> inputs = drawInputs(topics, taskCount);
        long endTimeMs = inputs.get(inputs.size() - 1).callTimeMs() + END_LEAD * unitMs;
        for (String topic : topics) {
            int partitionCount = inputCounts.getOrDefault(topic, taskCount);
            for (int partition = 0; partition < partitionCount; partition++) {
                // The windows of these records begin after endTimeMs, and 1 passes every filter.
                long timeMs = endTimeMs + END_LEAD * unitMs;
                inputs.add(new Event(topic, findEndKey(partition, partitionCount), 1L, timeMs, timeMs));
            }
        }
        return new Pipeline(
                taskCount,
                inputCounts,
                extractsTimestamps,
                isRightRepartitioned,
                List.copyOf(operations),
                inputs,
                endTimeMs);
    }

    /** Each time belongs to one partition, which can have further records with that or an earlier timestamp. */
    private List<Event> drawInputs(List<String> topics, int taskCount) {
        List<Event> inputs = new ArrayList<>();
        for (long time = 0; inputs.size() < INPUT_COUNT; time += random.nextInt(20) == 0 ? 40 : random.nextLong(1, 5)) {
            String topic = topics.get(random.nextInt(topics.size()));
            int partitionCount = inputCounts.getOrDefault(topic, taskCount);
            int partition = selectPartition(Functions.selectKey(random.nextInt(KEY_COUNT)), partitionCount);
            List<String> keys = LongStream.range(0, KEY_COUNT)
                    .mapToObj(Functions::selectKey)
                    .filter(key -> selectPartition(key, partitionCount) == partition)
                    .toList();
            for (long lag = 0; ; lag = random.nextLong(1 + (hasLateRecords ? 60 : MAX_TIMELY_DISORDER))) {
                Long value = topic.equals(Pipeline.ROWS) && random.nextInt(5) == 0 ? null : random.nextLong(1_000);
                inputs.add(new Event(
                        topic,
                        keys.get(random.nextInt(keys.size())),
                        value,
                        startMs + Math.max(0, time - lag) * unitMs,
                        startMs + time * unitMs));
                if (random.nextInt(3) > 0) {
                    break;
                }
            }
        }
        return inputs;
    }

    private static String findEndKey(int partition, int taskCount) {
        return Stream.iterate(0, number -> number + 1)
                .map(number -> "end-" + number)
                .filter(key -> selectPartition(key, taskCount) == partition)
                .findFirst()
                .orElseThrow();
    }

    static int selectPartition(String key, int taskCount) {
        return Partitioner.MURMUR2.selectPartition(key.getBytes(UTF_8), taskCount);
    }
}
