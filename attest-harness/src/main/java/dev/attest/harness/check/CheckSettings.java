package dev.attest.harness.check;

import dev.attest.check.PartitioningModel;
import dev.attest.harness.load.OpeningTotal;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** What a {@link Checker} reads. By default: all partitions from offset 0, with a window of 7 days. */
public final class CheckSettings {
    final Map<String, Object> clientProperties = new HashMap<>();
    final String inputTopic;
    final String outputTopic;
    Duration window = Duration.ofDays(7);
    IntPredicate partitionFilter = partition -> true;
    BiPredicate<String, String> isPreloaded = (merchantId, paymentId) -> false;
    Function<String, @Nullable OpeningTotal> openingTotals = merchantId -> null;
    Map<Integer, Long> firstOffsets = Map.of();
    Map<String, Instant> formatStartTimes = Map.of();
    TotalGenerations generations = TotalGenerations.NONE;
    int readerCount = 1;
    int taskCount;
    String partitioner = PartitioningModel.LEARNED;

    public CheckSettings(String bootstrapServers, String inputTopic, String outputTopic) {
        clientProperties.put("bootstrap.servers", bootstrapServers);
        this.inputTopic = inputTopic;
        this.outputTopic = outputTopic;
    }

    public CheckSettings setWindow(Duration window) {
        this.window = window;
        return this;
    }

    /** Sets the workers' {@code --partitioner}. */
    public CheckSettings setPartitioner(String partitioner) {
        this.partitioner = partitioner;
        return this;
    }

    /**
     * Sets the application's task count, if the input can have a multiple of it as its partition count. It is ignored unless that
     * is so, and the output has no results in further partitions.
     */
    public CheckSettings setTaskCount(int taskCount) {
        this.taskCount = taskCount;
        return this;
    }

    /** Sets the workers' {@code --input-format}: by name, the stream time from which a format is accepted. */
    public CheckSettings setFormatStartTimes(Map<String, Instant> formatStartTimes) {
        this.formatStartTimes = formatStartTimes;
        return this;
    }

    public CheckSettings setGenerations(TotalGenerations generations) {
        this.generations = generations;
        return this;
    }

    /** Selects tasks by their numbers. */
    public CheckSettings setPartitionFilter(IntPredicate partitionFilter) {
        this.partitionFilter = partitionFilter;
        return this;
    }

    /** Names the (merchant ID, payment ID) pairs that were imported without totals and stay inside the window. */
    public CheckSettings setPreloadedIds(BiPredicate<String, String> isPreloaded) {
        this.isPreloaded = isPreloaded;
        return this;
    }

    /** {@code openingTotals} returns the imported total of a merchant ID, or null. */
    public CheckSettings setOpeningTotals(Function<String, @Nullable OpeningTotal> openingTotals) {
        this.openingTotals = openingTotals;
        return this;
    }

    /** By partition, the input offset below which records only feed the model; their results may have been deleted. */
    public CheckSettings setFirstOffsets(Map<Integer, Long> firstOffsets) {
        this.firstOffsets = firstOffsets;
        return this;
    }

    /** Spreads the partitions over {@code readerCount} pairs of threads: one reads inputs, the other results. */
    public CheckSettings setReaderCount(int readerCount) {
        if (readerCount < 1) {
            throw new IllegalArgumentException("readers must be at least 1, not " + readerCount);
        }
        this.readerCount = readerCount;
        return this;
    }

    public CheckSettings addClientProperties(Map<String, ?> properties) {
        clientProperties.putAll(properties);
        return this;
    }
}
