package dev.attest.harness.check;

import dev.attest.check.PartitioningModel;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.FailoverSettings;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/**
 * Follows the input and output topics from their start and checks that every committed input has exactly one result, in
 * order, equal to the model's. Needs about 25 bytes of heap per accepted payment.
 */
public final class Checker implements AutoCloseable {
    private static final int MAX_PENDING_RECORDS = 500_000;
    private static final int SAMPLE_INTERVAL_MS = 100;
    private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();

    private final CheckSettings settings;
    private final Admin admin;
    private final SortedMap<Integer, TaskChecker> tasks = new TreeMap<>();

    /** The input partitions of the {@link #tasks} that are being read. */
    private final Set<Integer> inputPartitions = new ConcurrentSkipListSet<>();

    private final List<TopicReader> readers = new CopyOnWriteArrayList<>();
    private final ScheduledExecutorService partitionWatch = Executors.newSingleThreadScheduledExecutor();

    private int taskCount;
    private volatile int inputPartitionCount;

    private Checker(CheckSettings settings) {
        this.settings = settings;
        admin = Admin.create(FailoverSettings.addDefaults(settings.clientProperties));
    }

    /** Starts reading in the background. The output must have one partition for each task, apart from empty ones. */
    public static Checker start(CheckSettings settings) {
        Checker checker = new Checker(settings);
        try {
            checker.createTaskCheckers();
            checker.readAddedPartitions();
            checker.startOutputReaders();
            var unused = checker.partitionWatch.scheduleWithFixedDelay(
                    checker::findAwaitedPartitions, 0, SAMPLE_INTERVAL_MS, TimeUnit.MILLISECONDS);
            return checker;
        } catch (RuntimeException e) {
            checker.close();
            throw e;
        }
    }

    /** Runs {@link #checkAllInputs} once. */
    public static CheckReport check(CheckSettings settings, Duration idleTimeout) {
        try (Checker checker = start(settings)) {
            return checker.checkAllInputs(idleTimeout);
        }
    }

    /**
     * Waits for the result of every input that is in the log now. Results still absent after {@code idleTimeout} without
     * progress are violations. May be called repeatedly, also while load is running.
     */
    public CheckReport checkAllInputs(Duration idleTimeout) {
        readAddedPartitions();
        Map<Integer, Long> ends = listInputEnds();
        IntPredicate isMatched = index -> getTask(index).hasMatchedInputs(index, getOffset(ends, index));
        for (int index : waitForPartitions(ends.keySet(), isMatched, ends, idleTimeout)) {
            getTask(index).reportMissingResults(index, getOffset(ends, index));
            if (!getTask(index).hasReadInputs(index, getOffset(ends, index))) {
                getTask(index).reportIncompleteRead(index);
            }
        }
        return checkVisibleResults(idleTimeout);
    }

    /** Checks the results that are committed now, which must be those of a prefix of each input partition. */
    public CheckReport checkVisibleResults(Duration idleTimeout) {
        Map<Integer, Long> ends =
                listOffsets(settings.outputTopic, tasks.keySet(), OffsetSpec.latest(), IsolationLevel.READ_COMMITTED);
        readAddedPartitions();
        IntPredicate isMatched = index -> getTask(index).hasMatchedResults(getOffset(ends, index));
        waitForPartitions(tasks.keySet(), isMatched, listInputEnds(), idleTimeout)
                .forEach(index -> getTask(index).reportIncompleteRead(index));
        return getReport();
    }

    /** Returns the findings so far, without waiting. */
    public CheckReport getReport() {
        readers.forEach(TopicReader::requireHealthy);
        return tasks.values().stream().map(TaskChecker::getReport).reduce(CheckReport.EMPTY, CheckReport::merge);
    }

    /** Returns the offsets from which a later check continues through {@link CheckSettings#setFirstOffsets}. */
    public Map<Integer, Long> getCheckedOffsets() {
        Map<Integer, Long> offsets = new TreeMap<>();
        inputPartitions.forEach(index -> offsets.put(index, getTask(index).getCheckedOffset(index)));
        return offsets;
    }

    /**
     * Like {@link #checkAllInputs}, before {@link #startRecordingWaits}. Inputs that arrive meanwhile can be read much later,
     * behind the history or the limit on pending records, so this notes when the input's end offsets pass them.
     */
    public CheckReport checkHistory(Duration idleTimeout) {
        ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor();
        try {
            var unused =
                    sampler.scheduleWithFixedDelay(this::sampleInputEnds, 0, SAMPLE_INTERVAL_MS, TimeUnit.MILLISECONDS);
            return checkAllInputs(idleTimeout);
        } finally {
            sampler.shutdownNow();
        }
    }

    private void sampleInputEnds() {
        Map<TopicPartition, OffsetSpec> request =
                createOffsetRequest(settings.inputTopic, inputPartitions, OffsetSpec.latest());
        var ends = admin.listOffsets(
                request, new ListOffsetsOptions(IsolationLevel.READ_COMMITTED).timeoutMs(10 * SAMPLE_INTERVAL_MS));
        // A partition without a leader must not delay the samples of the others.
        request.keySet().forEach(partition -> {
            var unused = ends.partitionResult(partition)
                    .toCompletionStage()
                    .thenAccept(end -> getTask(partition.partition())
                            .addVisibleEnd(partition.partition(), end.offset(), System.currentTimeMillis()));
        });
    }

    /** Records the wait of every result compared from now on. Call {@link #checkHistory} first. */
    public WaitRecorder startRecordingWaits(WaitRecorder.Origin origin) {
        WaitRecorder recorder = new WaitRecorder(origin);
        tasks.values().forEach(partition -> partition.setWaitRecorder(recorder));
        return recorder;
    }

    @Override
    public void close() {
        partitionWatch.shutdownNow();
        readers.forEach(TopicReader::close);
        admin.close(Duration.ZERO);
    }

    /** Returns the partitions for which {@code isDone} never held. */
    private Set<Integer> waitForPartitions(
            Set<Integer> partitions, IntPredicate isDone, Map<Integer, Long> inputEnds, Duration idleTimeout) {
        Set<Integer> remaining = new TreeSet<>(partitions);
        long lastProgress = Long.MIN_VALUE;
        long deadlineNanos = 0;
        while (true) {
            readers.forEach(TopicReader::requireHealthy);
            remaining.removeIf(isDone::test);
            Set<Integer> remainingTasks =
                    remaining.stream().map(index -> index % taskCount).collect(Collectors.toSet());
            long progress = inputEnds.entrySet().stream()
                    .filter(end -> remainingTasks.contains(end.getKey() % taskCount))
                    .mapToLong(end -> getTask(end.getKey()).getProgress(end.getKey(), end.getValue()))
                    .sum();
            if (progress != lastProgress) {
                lastProgress = progress;
                deadlineNanos = System.nanoTime() + idleTimeout.toNanos();
            }
            if (remaining.isEmpty() || System.nanoTime() > deadlineNanos) {
                return remaining;
            }
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        }
    }

    private void createTaskCheckers() {
        int inputCount = ClusterAdmin.getPartitionCount(admin, settings.inputTopic);
        int outputCount = ClusterAdmin.getPartitionCount(admin, settings.outputTopic);
        boolean hasGrown = settings.taskCount > 0
                && inputCount % settings.taskCount == 0
                && hasOnePartitionPerTask(settings.taskCount, outputCount);
        taskCount = hasGrown ? settings.taskCount : inputCount;
        if (!hasGrown && !hasOnePartitionPerTask(inputCount, outputCount)) {
            throw new IllegalArgumentException("the check needs equal partition counts, but " + settings.inputTopic
                    + " has " + inputCount + " and " + settings.outputTopic + " has " + outputCount);
        }
        var merchants = new AcceptedMerchants(settings.partitioner, taskCount);
        IntStream.range(0, taskCount).filter(settings.partitionFilter).forEach(index -> {
            PaymentModel model = new PaymentModel(
                            settings.window,
                            new PartitioningModel(settings.partitioner, index, taskCount),
                            settings.isPreloaded,
                            settings.openingTotals)
                    .setFormatStartTimes(settings.formatStartTimes)
                    .setGenerations(settings.generations);
            tasks.put(index, new TaskChecker(index, taskCount, model, merchants, settings.firstOffsets));
        });
        if (tasks.isEmpty()) {
            throw new IllegalArgumentException("none of the " + taskCount + " partitions is selected");
        }
    }

    /** Partitions that were added to the output stay empty. */
    private boolean hasOnePartitionPerTask(int count, int outputCount) {
        return outputCount >= count && !hasResultsIn(count, outputCount);
    }

    private boolean hasResultsIn(int fromPartition, int toPartition) {
        Map<TopicPartition, OffsetSpec> request = new HashMap<>();
        IntStream.range(fromPartition, toPartition)
                .forEach(index -> request.put(new TopicPartition(settings.outputTopic, index), OffsetSpec.latest()));
        return ClusterAdmin.getResult(admin.listOffsets(request).all()).values().stream()
                .anyMatch(end -> end.offset() > 0);
    }

    /** Asks for the partition count only when a result names a further partition. */
    private void findAwaitedPartitions() {
        if (tasks.values().stream().anyMatch(task -> task.getAwaitedPartition() >= inputPartitionCount)) {
            try {
                readAddedPartitions();
            } catch (RuntimeException e) {
                // The next check of all inputs repeats the call, and reports its failure.
            }
        }
    }

    /** Starts to read the input partitions that no reader has yet. */
    private synchronized void readAddedPartitions() {
        int count = ClusterAdmin.getPartitionCount(admin, settings.inputTopic);
        List<Integer> added = IntStream.range(inputPartitionCount, count)
                .filter(index -> tasks.containsKey(index % taskCount))
                .boxed()
                .toList();
        Map<Integer, Long> starts =
                listOffsets(settings.inputTopic, added, OffsetSpec.earliest(), IsolationLevel.READ_UNCOMMITTED);
        if (starts.values().stream().anyMatch(offset -> offset > 0)) {
            throw new IllegalArgumentException(
                    "the model needs all input, but the start of topic " + settings.inputTopic + " was deleted");
        }
        inputPartitions.addAll(added);
        inputPartitionCount = Math.max(inputPartitionCount, count);
        int maxPendingCount = MAX_PENDING_RECORDS / inputPartitions.size();
        startReaders(
                settings.inputTopic,
                starts,
                index -> getTask(index).isInputFull(index, maxPendingCount),
                (index, records, end, nowMs) -> getTask(index).addInputs(index, records, end, nowMs));
    }

    private void startOutputReaders() {
        int maxPendingCount = MAX_PENDING_RECORDS / tasks.size();
        startReaders(
                settings.outputTopic,
                listOffsets(
                        settings.outputTopic, tasks.keySet(), OffsetSpec.earliest(), IsolationLevel.READ_UNCOMMITTED),
                index -> getTask(index).isOutputFull(maxPendingCount),
                (index, records, end, nowMs) -> getTask(index).addResults(records, end, nowMs));
    }

    private void startReaders(
            String topic, Map<Integer, Long> startOffsets, IntPredicate isFull, TopicReader.Sink sink) {
        List<Integer> indexes = List.copyOf(new TreeSet<>(startOffsets.keySet()));
        for (int reader = 0; reader < Math.min(settings.readerCount, indexes.size()); reader++) {
            Map<TopicPartition, Long> share = new HashMap<>();
            for (int position = reader; position < indexes.size(); position += settings.readerCount) {
                share.put(
                        new TopicPartition(topic, indexes.get(position)),
                        getOffset(startOffsets, indexes.get(position)));
            }
            readers.add(new TopicReader(settings.clientProperties, share, isFull, sink).start());
        }
    }

    private Map<Integer, Long> listInputEnds() {
        return listOffsets(settings.inputTopic, inputPartitions, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
    }

    private static Map<TopicPartition, OffsetSpec> createOffsetRequest(
            String topic, Collection<Integer> partitions, OffsetSpec offset) {
        Map<TopicPartition, OffsetSpec> request = new HashMap<>();
        partitions.forEach(index -> request.put(new TopicPartition(topic, index), offset));
        return request;
    }

    private Map<Integer, Long> listOffsets(
            String topic, Collection<Integer> partitions, OffsetSpec offset, IsolationLevel isolation) {
        Map<TopicPartition, OffsetSpec> request = createOffsetRequest(topic, partitions, offset);
        Map<Integer, Long> offsets = new HashMap<>();
        ClusterAdmin.getResult(admin.listOffsets(request, new ListOffsetsOptions(isolation))
                        .all())
                .forEach((partition, info) -> offsets.put(partition.partition(), info.offset()));
        return offsets;
    }

    private TaskChecker getTask(int partition) {
        return Objects.requireNonNull(tasks.get(partition % taskCount));
    }

    private static long getOffset(Map<Integer, Long> offsets, int index) {
        return Objects.requireNonNull(offsets.get(index));
    }
}
