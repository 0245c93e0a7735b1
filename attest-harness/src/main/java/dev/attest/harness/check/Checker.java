package dev.attest.harness.check;

import dev.attest.check.PartitioningModel;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.FailoverSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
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
    private final SortedMap<Integer, PartitionChecker> partitions = new TreeMap<>();
    private final List<TopicReader> readers = new ArrayList<>();

    private Checker(CheckSettings settings) {
        this.settings = settings;
        admin = Admin.create(FailoverSettings.addDefaults(settings.clientProperties));
    }

    /** Starts reading in the background. Both topics must have equal partition counts, apart from empty output partitions. */
    public static Checker start(CheckSettings settings) {
        Checker checker = new Checker(settings);
        try {
            checker.createPartitionCheckers();
            checker.startReaders();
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
        Map<Integer, Long> ends =
                listOffsets(settings.inputTopic, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
        IntPredicate isMatched = index -> getPartition(index).hasMatchedInputs(getOffset(ends, index));
        for (int index : waitForPartitions(isMatched, ends, idleTimeout)) {
            getPartition(index).reportMissingResults(getOffset(ends, index));
            if (!getPartition(index).hasReadInputs(getOffset(ends, index))) {
                getPartition(index).reportIncompleteRead();
            }
        }
        return checkVisibleResults(idleTimeout);
    }

    /** Checks the results that are committed now, which must be those of a prefix of each input partition. */
    public CheckReport checkVisibleResults(Duration idleTimeout) {
        Map<Integer, Long> ends = listOffsets(settings.outputTopic, OffsetSpec.latest(), IsolationLevel.READ_COMMITTED);
        Map<Integer, Long> inputEnds =
                listOffsets(settings.inputTopic, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
        IntPredicate isMatched = index -> getPartition(index).hasMatchedResults(getOffset(ends, index));
        waitForPartitions(isMatched, inputEnds, idleTimeout)
                .forEach(index -> getPartition(index).reportIncompleteRead());
        return getReport();
    }

    /** Returns the findings so far, without waiting. */
    public CheckReport getReport() {
        readers.forEach(TopicReader::requireHealthy);
        return partitions.values().stream()
                .map(PartitionChecker::getReport)
                .reduce(CheckReport.EMPTY, CheckReport::merge);
    }

    /** Returns the offsets from which a later check continues through {@link CheckSettings#setFirstOffsets}. */
    public Map<Integer, Long> getCheckedOffsets() {
        Map<Integer, Long> offsets = new TreeMap<>();
        partitions.forEach((index, partition) -> offsets.put(index, partition.getCheckedOffset()));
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
        Map<TopicPartition, OffsetSpec> request = createOffsetRequest(settings.inputTopic, OffsetSpec.latest());
        var ends = admin.listOffsets(
                request, new ListOffsetsOptions(IsolationLevel.READ_COMMITTED).timeoutMs(10 * SAMPLE_INTERVAL_MS));
        // A partition without a leader must not delay the samples of the others.
        request.keySet().forEach(partition -> {
            var unused = ends.partitionResult(partition)
                    .toCompletionStage()
                    .thenAccept(end -> getPartition(partition.partition())
                            .addVisibleEnd(end.offset(), System.currentTimeMillis()));
        });
    }

    /** Records the wait of every result compared from now on. Call {@link #checkHistory} first. */
    public WaitRecorder startRecordingWaits(WaitRecorder.Origin origin) {
        WaitRecorder recorder = new WaitRecorder(origin);
        partitions.values().forEach(partition -> partition.setWaitRecorder(recorder));
        return recorder;
    }

    @Override
    public void close() {
        readers.forEach(TopicReader::close);
        admin.close(Duration.ZERO);
    }

    /** Returns the partitions for which {@code isDone} never held. */
    private Set<Integer> waitForPartitions(IntPredicate isDone, Map<Integer, Long> inputEnds, Duration idleTimeout) {
        Set<Integer> remaining = new TreeSet<>(partitions.keySet());
        long lastProgress = Long.MIN_VALUE;
        long deadlineNanos = 0;
        while (true) {
            readers.forEach(TopicReader::requireHealthy);
            remaining.removeIf(isDone::test);
            long progress = remaining.stream()
                    .mapToLong(index -> getPartition(index).getProgress(getOffset(inputEnds, index)))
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

    private void createPartitionCheckers() {
        int inputCount = ClusterAdmin.getPartitionCount(admin, settings.inputTopic);
        int outputCount = ClusterAdmin.getPartitionCount(admin, settings.outputTopic);
        if (outputCount < inputCount || hasResultsIn(inputCount, outputCount)) {
            throw new IllegalArgumentException("the check needs equal partition counts, but " + settings.inputTopic
                    + " has " + inputCount + " and " + settings.outputTopic + " has " + outputCount);
        }
        var merchants = new AcceptedMerchants(settings.partitioner, inputCount);
        IntStream.range(0, inputCount).filter(settings.partitionFilter).forEach(index -> {
            PaymentModel model = new PaymentModel(
                    settings.window,
                    new PartitioningModel(settings.partitioner, index, inputCount),
                    settings.isPreloaded,
                    settings.openingTotals);
            partitions.put(
                    index,
                    new PartitionChecker(index, model, merchants, settings.firstOffsets.getOrDefault(index, 0L)));
        });
        if (partitions.isEmpty()) {
            throw new IllegalArgumentException("none of the " + inputCount + " partitions is selected");
        }
    }

    /** Partitions that were added to the output stay empty. */
    private boolean hasResultsIn(int fromPartition, int toPartition) {
        Map<TopicPartition, OffsetSpec> request = new HashMap<>();
        IntStream.range(fromPartition, toPartition)
                .forEach(index -> request.put(new TopicPartition(settings.outputTopic, index), OffsetSpec.latest()));
        return ClusterAdmin.getResult(admin.listOffsets(request).all()).values().stream()
                .anyMatch(end -> end.offset() > 0);
    }

    private void startReaders() {
        Map<Integer, Long> inputStarts =
                listOffsets(settings.inputTopic, OffsetSpec.earliest(), IsolationLevel.READ_UNCOMMITTED);
        if (inputStarts.values().stream().anyMatch(offset -> offset > 0)) {
            throw new IllegalArgumentException(
                    "the model needs all input, but the start of topic " + settings.inputTopic + " was deleted");
        }
        Map<Integer, Long> outputStarts =
                listOffsets(settings.outputTopic, OffsetSpec.earliest(), IsolationLevel.READ_UNCOMMITTED);
        int maxPendingCount = MAX_PENDING_RECORDS / partitions.size();
        List<Integer> indexes = List.copyOf(partitions.keySet());
        for (int reader = 0; reader < Math.min(settings.readerCount, indexes.size()); reader++) {
            Map<TopicPartition, Long> inputs = new HashMap<>();
            Map<TopicPartition, Long> outputs = new HashMap<>();
            for (int position = reader; position < indexes.size(); position += settings.readerCount) {
                int index = indexes.get(position);
                inputs.put(new TopicPartition(settings.inputTopic, index), 0L);
                outputs.put(new TopicPartition(settings.outputTopic, index), getOffset(outputStarts, index));
            }
            readers.add(new TopicReader(
                            settings.clientProperties,
                            inputs,
                            index -> getPartition(index).isInputFull(maxPendingCount),
                            (index, records, end, nowMs) -> getPartition(index).addInputs(records, end, nowMs))
                    .start());
            readers.add(new TopicReader(
                            settings.clientProperties,
                            outputs,
                            index -> getPartition(index).isOutputFull(maxPendingCount),
                            (index, records, end, nowMs) -> getPartition(index).addResults(records, end, nowMs))
                    .start());
        }
    }

    private Map<TopicPartition, OffsetSpec> createOffsetRequest(String topic, OffsetSpec offset) {
        Map<TopicPartition, OffsetSpec> request = new HashMap<>();
        partitions.keySet().forEach(index -> request.put(new TopicPartition(topic, index), offset));
        return request;
    }

    private Map<Integer, Long> listOffsets(String topic, OffsetSpec offset, IsolationLevel isolation) {
        Map<TopicPartition, OffsetSpec> request = createOffsetRequest(topic, offset);
        Map<Integer, Long> offsets = new HashMap<>();
        ClusterAdmin.getResult(admin.listOffsets(request, new ListOffsetsOptions(isolation))
                        .all())
                .forEach((partition, info) -> offsets.put(partition.partition(), info.offset()));
        return offsets;
    }

    private PartitionChecker getPartition(int index) {
        return Objects.requireNonNull(partitions.get(index));
    }

    private static long getOffset(Map<Integer, Long> offsets, int index) {
        return Objects.requireNonNull(offsets.get(index));
    }
}
