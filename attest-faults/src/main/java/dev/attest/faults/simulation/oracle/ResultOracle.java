package dev.attest.faults.simulation.oracle;

import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.Step;
import dev.attest.faults.simulation.workload.Result;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.log.Topics;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Compares what {@link Readers} get with the steps behind each task's last commit. The results are exact if those steps
 * cover each readable input once, and each output partition has exactly their results, in order. Only an accepted {@link
 * Deviation} excuses a difference, and a repeat must be accepted before it is written.
 *
 * <p>Records are compared by identity, since a damaged log uses an offset several times.
 */
public final class ResultOracle implements SimulatedCluster.Listener {
    /** {@code isFinal} is true for a wrong result that no later halt or plan can excuse. */
    public record Difference(int task, boolean isFinal, String description) {}

    private record Route(int task, TopicPartition output) {}

    /** Equal results share one instance. */
    private static final class Content {
        final Route route;
        final String text;

        /** The inputs of all steps with this result, also of those that no task has continued. */
        final List<ConsumerRecord<byte[], byte[]>> causes = new ArrayList<>(1);

        final List<Step> writingSteps = new ArrayList<>(1);

        Content(Route route, String text) {
            this.route = route;
            this.text = text;
        }
    }

    private final Scheduler scheduler;
    private final SimulatedCluster cluster;
    private final Workload workload;
    private final Topics topics;
    private final History history;
    private final int taskCount;
    private final Readers readers;
    private Acceptances acceptances = new Acceptances();

    /** Those of all steps, also of the ones that no task has continued. */
    private final Set<ConsumerRecord<byte[], byte[]>> processedInputs = new HashSet<>();

    private final Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> committedInputs = new HashMap<>();
    private final Map<ConsumerRecord<byte[], byte[]>, ConsumerRecord<byte[], byte[]>> originals = new HashMap<>();

    /** Their copies stand for them, so that a mirror can lose its tail like any input. */
    private final Set<ConsumerRecord<byte[], byte[]>> copiedInputs = new HashSet<>();

    private final Map<ConsumerRecord<byte[], byte[]>, Long> writeTimesMs = new HashMap<>();
    private final Map<ConsumerRecord<byte[], byte[]>, Content> contents = new HashMap<>();
    private final Map<ConsumerRecord<byte[], byte[]>, Step> writingSteps = new HashMap<>();

    /** Those without a writing step are of a torn transaction whose commit record has never committed. */
    private final Set<ConsumerRecord<byte[], byte[]>> sessionResults = new HashSet<>();

    private final Map<Step, Long> commitTimesMs = new HashMap<>();

    /** The imports that each record of the control topic confirms. They count while Kafka keeps that record. */
    private final Map<ConsumerRecord<byte[], byte[]>, List<ConsumerRecord<byte[], byte[]>>> confirmedImports =
            new LinkedHashMap<>();

    private final Map<Route, Map<String, Content>> contentsByText = new HashMap<>();
    private final Map<Step, List<Content>> stepContents = new HashMap<>();

    private boolean isRetainedInputExcused = true;

    public ResultOracle(
            Scheduler scheduler, SimulatedCluster cluster, Workload workload, History history, int taskCount) {
        this.scheduler = scheduler;
        this.cluster = cluster;
        this.workload = workload;
        this.history = history;
        this.taskCount = taskCount;
        topics = workload.getProgram().getTopics();
        readers = new Readers(cluster);
    }

    /** Must see each event after the {@link History} has. */
    public void observeEvent(Event event) {
        if (event instanceof Event.IncidentEnded) {
            confirmedImports
                    .keySet()
                    .retainAll(cluster.listPartitions().stream()
                            .filter(partition -> partition.getName().equals(topics.getControl()))
                            .flatMap(partition -> partition.readCommitted(0).stream())
                            .collect(Collectors.toSet()));
        } else if (event instanceof Event.Committed committed) {
            Step step = history.getLastStep(committed.partition());

            committed.outputs().forEach(output -> {
                writingSteps.put(output, step);
                getContent(output).writingSteps.add(step);
            });
            commitTimesMs.putIfAbsent(step, scheduler.getMonotonicMs());
            step.listInputs().forEach(input -> processedInputs.add(getOriginal(input)));
            step.getResults()
                    .forEach(result -> getContent(committed.partition(), result)
                            .causes
                            .addAll(result.causes().stream()
                                    .map(this::getOriginal)
                                    .toList()));
        }
    }

    @Override
    public void onCommit(@Nullable UUID sessionId, List<ConsumerRecord<byte[], byte[]>> records) {
        for (ConsumerRecord<byte[], byte[]> record : records) {
            if (topics.outputs().contains(record.topic())) {
                writeTimesMs.put(record, scheduler.getMonotonicMs());
                if (sessionId != null) {
                    sessionResults.add(record);
                    attributeRepair(record);
                }
            }
            if (getPartition(record).equals(topics.getControl())
                    && record.value() != null
                    && ControlCodec.decodeValue(record.value()) instanceof ControlRecord.ConfirmedPosition confirmed) {
                confirmedImports.put(
                        record,
                        history.listLineage(confirmed.partition()).stream()
                                .flatMap(step -> step.listInputs().stream())
                                .filter(input -> input.topic().equals(confirmed.topic())
                                        && input.offset() < confirmed.position().offset())
                                .toList());
            }
            if (topics.inputs().contains(record.topic())) {
                committedInputs
                        .computeIfAbsent(getPartition(record), name -> new ArrayList<>())
                        .add(record);
            }
        }
    }

    /** The repair of a tear writes results of the task's last commit, whose event has named only the aborted copies. */
    private void attributeRepair(ConsumerRecord<byte[], byte[]> record) {
        Content content = getContent(record);
        if (!content.writingSteps.isEmpty()) {
            Step last = history.getLastStep(content.route.task());
            if (content.writingSteps.contains(last)) {
                writingSteps.putIfAbsent(record, last);
            }
        }
    }

    @Override
    public void beforeDeletion(SimulatedPartition partition, long endOffset) {
        String topic = partition.getName().topic();
        if (topics.inputs().contains(topic) || topics.outputs().contains(topic)) {
            readers.readBeforeDeletion(partition, endOffset);
        }
    }

    /** Makes a mirror's {@code copy} count as the same input as {@code original}. */
    public void addCopy(ConsumerRecord<byte[], byte[]> copy, ConsumerRecord<byte[], byte[]> original) {
        originals.put(copy, getOriginal(original));
        copiedInputs.add(original);
    }

    /** Lets acceptances excuse only the input that Kafka no longer has. */
    public void requireExactRetainedInput() {
        isRetainedInputExcused = false;
    }

    /** Applies to every record that has had an offset in the range so far. */
    public void acceptDeviation(Deviation deviation) {
        boolean needsProcessing = deviation.isUnverified() && deviation.kind() != Deviation.Kind.REPEATED_RESULTS;
        Set<ConsumerRecord<byte[], byte[]>> excluded = cluster.getPartition(deviation.input()).readCommitted(0).stream()
                .map(this::getOriginal)
                .filter(input -> !isRetainedInputExcused || (needsProcessing && !processedInputs.contains(input)))
                .collect(Collectors.toSet());
        acceptances.addAcceptance(
                deviation,
                deviation.input().partition() % taskCount,
                committedInputs.getOrDefault(deviation.input(), List.of()).stream()
                        .filter(input ->
                                input.offset() >= deviation.startOffset() && input.offset() < deviation.endOffset())
                        .map(this::getOriginal)
                        .filter(input -> !excluded.contains(input))
                        .toList(),
                scheduler.getMonotonicMs());
    }

    /** Ends a recovery: a printed loss without a range excuses no difference that appears later. */
    public void removeUnusedAcceptances() {
        var unused = listDifferences();
        acceptances.removeUnused();
    }

    /** Returns the tasks that have a difference if no acceptance counts. */
    public Set<Integer> findInexactTasks() {
        Acceptances accepted = acceptances;
        acceptances = new Acceptances();
        try {
            return listDifferences().stream().map(Difference::task).collect(Collectors.toSet());
        } finally {
            acceptances = accepted;
        }
    }

    /** Returns the offset after the last record of {@code input} that is in its task's state, or else its start. */
    public long findProcessedEnd(TopicPartition input) {
        Set<ConsumerRecord<byte[], byte[]>> processed = history.listLineage(input.partition() % taskCount).stream()
                .flatMap(step -> step.listInputs().stream())
                .map(this::getOriginal)
                .collect(Collectors.toSet());
        return cluster.getPartition(input).readCommitted(0).stream()
                .filter(record -> processed.contains(getOriginal(record)))
                .mapToLong(record -> record.offset() + 1)
                .max()
                .orElse(cluster.getPartition(input).getOffsets().start());
    }

    /** Requires that all topics exist. */
    public List<Difference> listDifferences() {
        Comparison comparison = new Comparison();
        for (int task = 0; task < taskCount; task++) {
            comparison.compareInputs(task);
        }
        comparison.compareResults();
        return comparison.differences;
    }

    private final class Comparison {
        final List<Difference> differences = new ArrayList<>();
        final Map<Route, List<Content>> expectedResults = new LinkedHashMap<>();

        final Map<TopicPartition, Set<Content>> storedContents = new HashMap<>();

        final Set<Step> lineageSteps = new HashSet<>();
        final Map<Step, Boolean> lostInputsByStep = new HashMap<>();
        final Map<Step, Boolean> acceptedGapsByWriter = new HashMap<>();

        /** The step that has put each input into the state. */
        final Map<ConsumerRecord<byte[], byte[]>, Step> steps = new HashMap<>();

        void compareInputs(int task) {
            for (Step step : history.listLineage(task)) {
                lineageSteps.add(step);
                for (ConsumerRecord<byte[], byte[]> input : step.listInputs()) {
                    if (steps.put(getOriginal(input), step) != null
                            && !isRepeatAccepted(task, List.of(getOriginal(input)), getCommitTimeMs(step))) {
                        differences.add(
                                new Difference(task, true, "the state has " + describeRecord(input) + " twice"));
                    }
                }
                stepContents
                        .computeIfAbsent(
                                step,
                                key -> step.getResults().stream()
                                        .map(result -> getContent(task, result))
                                        .toList())
                        .forEach(content -> expectedResults
                                .computeIfAbsent(content.route, route -> new ArrayList<>())
                                .add(content));
            }
            Stream.concat(
                            history.listInputPartitions(task).stream()
                                    .flatMap(input -> readers.readRecords(input).stream())
                                    .filter(input -> !copiedInputs.contains(input)),
                            confirmedImports.values().stream()
                                    .flatMap(List::stream)
                                    .filter(input -> input.partition() == task))
                    .filter(input -> !steps.containsKey(getOriginal(input))
                            && !isAccepted(Deviation.Kind.LOST_INPUT, task, List.of(getOriginal(input))))
                    .forEach(input ->
                            differences.add(new Difference(task, false, "the state lacks " + describeRecord(input))));
        }

        void compareResults() {
            Map<Route, List<ConsumerRecord<byte[], byte[]>>> actualResults = new LinkedHashMap<>();
            expectedResults.keySet().forEach(route -> actualResults.put(route, new ArrayList<>()));
            cluster.listPartitions().stream()
                    .filter(partition ->
                            topics.outputs().contains(partition.getName().topic()))
                    .flatMap(partition -> readers.readRecords(partition.getName()).stream())
                    .forEach(record -> actualResults
                            .computeIfAbsent(getContent(record).route, route -> new ArrayList<>())
                            .add(record));
            Set<Content> unstable = readers.getUnstableRecords().stream()
                    .filter(record -> topics.outputs().contains(record.topic()))
                    .map(ResultOracle.this::getContent)
                    .collect(Collectors.toSet());
            actualResults.forEach((route, actual) -> {
                List<Content> expected = expectedResults.getOrDefault(route, List.of());
                compareCounts(expected, actual, unstable);
                compareOrder(expected, actual);
            });
        }

        private void compareCounts(
                List<Content> expected, List<ConsumerRecord<byte[], byte[]>> actual, Set<Content> unstable) {
            Map<Content, Integer> missingCounts = countContents(expected);
            for (ConsumerRecord<byte[], byte[]> record : actual) {
                Content content = getContent(record);
                if (!missingCounts.containsKey(content)) {
                    checkOrphan(record, content, content.causes);
                } else if (isResultOfLostInput(record)
                        || (missingCounts.get(content) <= 0 && followsPresentState(record, content))) {
                    checkOrphan(
                            record,
                            content,
                            Objects.requireNonNull(writingSteps.get(record)).listInputs().stream()
                                    .map(ResultOracle.this::getOriginal)
                                    .toList());
                } else if (missingCounts.merge(content, -1, Integer::sum) < 0
                        && !isRepeatAccepted(
                                content.route.task(), listRepeatedInputs(content), findRepeatTimeMs(record, content))) {
                    differences.add(new Difference(
                            content.route.task(),
                            true,
                            "a result is repeated: " + describeRecord(record) + ", " + describeContent(content)));
                }
            }
            missingCounts.forEach((content, count) -> {
                if (count > 0
                        && !unstable.contains(content)
                        && !isAccepted(Deviation.Kind.LOST_RESULTS, content.route.task(), content.causes)
                        && !isAccepted(Deviation.Kind.LOST_INPUT, content.route.task(), content.causes)) {
                    differences.add(new Difference(
                            content.route.task(),
                            false,
                            "a result is " + (isStored(content) ? "aborted or unstable" : "missing") + " in "
                                    + content.route.output() + ": " + describeContent(content)));
                }
            });
        }

        /** A window that an abandoned state has closed without any input closes again at a later one, which no plan could name. */
        private List<ConsumerRecord<byte[], byte[]>> listRepeatedInputs(Content content) {
            return content.writingSteps.stream()
                            .anyMatch(step -> !lineageSteps.contains(step)
                                    && step.listInputs().isEmpty())
                    ? List.of()
                    : content.causes;
        }

        /** One state can imply a result twice, so those of an abandoned state repeat only once the present one writes its own. */
        private long findRepeatTimeMs(ConsumerRecord<byte[], byte[]> record, Content content) {
            Step step = writingSteps.get(record);
            long ownTimeMs = writeTimesMs.getOrDefault(record, 0L);
            return step == null || lineageSteps.contains(step)
                    ? ownTimeMs
                    : content.writingSteps.stream()
                            .filter(lineageSteps::contains)
                            .mapToLong(ResultOracle.this::getCommitTimeMs)
                            .reduce(ownTimeMs, Math::max);
        }

        /** Different inputs can have equal results, such as those of a timer that each of them has set. */
        private boolean isResultOfLostInput(ConsumerRecord<byte[], byte[]> record) {
            Step step = writingSteps.get(record);
            return step != null && lostInputsByStep.computeIfAbsent(step, this::hasOnlyLostInput);
        }

        private boolean hasOnlyLostInput(Step step) {
            List<ConsumerRecord<byte[], byte[]>> inputs = step.listInputs();
            return !inputs.isEmpty()
                    && inputs.stream().map(ResultOracle.this::getOriginal).noneMatch(steps::containsKey);
        }

        /** Returns whether an abandoned state has written {@code record} after every equal result of the present one. A result whose inputs are all in the present state is a repeat instead. */
        private boolean followsPresentState(ConsumerRecord<byte[], byte[]> record, Content content) {
            Step step = writingSteps.get(record);
            return step != null
                    && !lineageSteps.contains(step)
                    && (step.listInputs().isEmpty() || !content.causes.stream().allMatch(steps::containsKey))
                    && content.writingSteps.stream()
                            .filter(lineageSteps::contains)
                            .allMatch(present -> getCommitTimeMs(present) <= getCommitTimeMs(step));
        }

        private boolean isStored(Content content) {
            return storedContents
                    .computeIfAbsent(
                            content.route.output(),
                            output -> cluster.getPartition(output).readUncommitted(0).stream()
                                    .map(ResultOracle.this::getContent)
                                    .collect(Collectors.toSet()))
                    .contains(content);
        }

        /** Checks a readable result that the state does not imply. */
        private void checkOrphan(
                ConsumerRecord<byte[], byte[]> record, Content content, List<ConsumerRecord<byte[], byte[]>> inputs) {
            int task = content.route.task();

            long repeatTimeMs = inputs.stream()
                    .filter(steps::containsKey)
                    .map(steps::get)
                    .filter(step -> step.getResults().stream().anyMatch(Result::isWritten))
                    .mapToLong(step -> Math.max(getCommitTimeMs(step), writeTimesMs.getOrDefault(record, 0L)))
                    .min()
                    .orElse(Acceptances.NEVER);
            boolean isRepeated = repeatTimeMs != Acceptances.NEVER;
            if (!isRepeatAccepted(task, inputs, isRepeated ? repeatTimeMs : scheduler.getMonotonicMs())
                    && !isAccepted(Deviation.Kind.LOST_INPUT, task, inputs)
                    && (isRepeated || !isReplayedWithoutAcceptedInput(task, record, inputs))) {
                differences.add(new Difference(
                        task,
                        isRepeated,
                        (isRepeated ? "an input has two different results: " : "the state does not imply a result: ")
                                + describeRecord(record) + ", " + describeContent(content)));
            }
        }

        /**
         * Returns whether the state has replayed the {@code inputs} of {@code record}, and lacks earlier input of its writer, all
         * of which was accepted as lost. Its values then differ from the written ones by that input.
         */
        private boolean isReplayedWithoutAcceptedInput(
                int task, ConsumerRecord<byte[], byte[]> record, List<ConsumerRecord<byte[], byte[]>> inputs) {
            Step writer = writingSteps.get(record);
            return writer != null
                    && !inputs.isEmpty()
                    && steps.keySet().containsAll(inputs)
                    && acceptedGapsByWriter.computeIfAbsent(writer, key -> lacksOnlyAcceptedInput(task, writer));
        }

        private boolean lacksOnlyAcceptedInput(int task, Step writer) {
            List<ConsumerRecord<byte[], byte[]>> missing = Stream.iterate(
                            writer, step -> step != null && !lineageSteps.contains(step), Step::getParent)
                    .flatMap(step -> step.listInputs().stream())
                    .map(ResultOracle.this::getOriginal)
                    .filter(input -> !steps.containsKey(input))
                    .toList();
            return !missing.isEmpty()
                    && missing.stream().allMatch(input -> isAccepted(Deviation.Kind.LOST_INPUT, task, List.of(input)));
        }

        /** The last copies of the results must be in order, so that readers end with the current totals, unless they are of a state whose loss was accepted. */
        private void compareOrder(List<Content> expected, List<ConsumerRecord<byte[], byte[]>> actual) {
            Map<Content, Integer> counts = countContents(expected);
            Set<Content> seen = new HashSet<>();
            int expectedEnd = expected.size();
            for (int index = actual.size() - 1; index >= 0; index--) {
                Content content = getContent(actual.get(index));
                Step step = writingSteps.get(actual.get(index));
                boolean isAbandoned =
                        (step == null ? sessionResults.contains(actual.get(index)) : !lineageSteps.contains(step))
                                && isAccepted(Deviation.Kind.LOST_INPUT, content.route.task(), List.of());
                if (counts.getOrDefault(content, 0) == 1 && !isAbandoned && seen.add(content)) {
                    expectedEnd = expected.subList(0, expectedEnd).lastIndexOf(content);
                    if (expectedEnd < 0) {
                        differences.add(new Difference(
                                content.route.task(),
                                false,
                                "an earlier result follows " + describeRecord(actual.get(index)) + ", "
                                        + describeContent(content)));
                        return;
                    }
                }
            }
        }
    }

    private static Map<Content, Integer> countContents(List<Content> contents) {
        Map<Content, Integer> counts = new LinkedHashMap<>();
        contents.forEach(content -> counts.merge(content, 1, Integer::sum));
        return counts;
    }

    private boolean isAccepted(Deviation.Kind kind, int task, List<ConsumerRecord<byte[], byte[]>> inputs) {
        return acceptances.findTimeMs(kind, task, inputs) != Acceptances.NEVER;
    }

    private boolean isRepeatAccepted(int task, List<ConsumerRecord<byte[], byte[]>> inputs, long repeatTimeMs) {
        return acceptances.findTimeMs(Deviation.Kind.REPEATED_RESULTS, task, inputs) <= repeatTimeMs;
    }

    private long getCommitTimeMs(Step step) {
        return commitTimesMs.getOrDefault(step, 0L);
    }

    private ConsumerRecord<byte[], byte[]> getOriginal(ConsumerRecord<byte[], byte[]> input) {
        return originals.getOrDefault(input, input);
    }

    private Content getContent(ConsumerRecord<byte[], byte[]> output) {
        return contents.computeIfAbsent(
                output,
                record -> internContent(
                        new Route(workload.getSourcePartition(record), getPartition(record)),
                        workload.describeResult(record)));
    }

    private Content getContent(int task, Result result) {
        return internContent(new Route(task, result.partition()), result.content());
    }

    private Content internContent(Route route, String text) {
        return contentsByText
                .computeIfAbsent(route, key -> new HashMap<>())
                .computeIfAbsent(text, key -> new Content(route, text));
    }

    private String describeContent(Content content) {
        return "of "
                + content.causes.stream()
                        .limit(3)
                        .map(ResultOracle::describeRecord)
                        .toList() + ": " + content.text;
    }

    private static TopicPartition getPartition(ConsumerRecord<byte[], byte[]> record) {
        return new TopicPartition(record.topic(), record.partition());
    }

    private static String describeRecord(ConsumerRecord<byte[], byte[]> record) {
        return "offset " + record.offset() + " of " + getPartition(record);
    }
}
