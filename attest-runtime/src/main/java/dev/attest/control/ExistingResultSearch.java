package dev.attest.control;

import dev.attest.control.ControlRecord.Identity;
import dev.attest.log.BatchHeader;
import dev.attest.log.BatchPage;
import dev.attest.log.Log;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a committed result of this application, unless it was reset. Any result counts, because it names neither its
 * application nor its input topic, and its input record can be gone. One whose record an input still has is reported first.
 * Without a {@link ResultFormat}, any record of a committed transaction can be a result. The search samples each
 * output partition at exponentially growing distances from its end, so its cost is logarithmic in the partition's size.
 */
final class ExistingResultSearch {
    private static final int MAX_CONCURRENT_PARTITION_COUNT = 16;
    private static final int DISTANCE_FACTOR = 32;
    private static final int SAMPLES_PER_PAGE = 4;
    private static final int MAX_PAGE_BYTES = 64 << 10;
    private static final CompletableFuture<Optional<String>> NOT_FOUND =
            CompletableFuture.completedFuture(Optional.empty());

    private record Sample(ConsumerRecord<byte[], byte[]> record, boolean isTransactional) {}

    private final Log log;
    private final List<String> inputs;
    private final Identity actual;
    private final @Nullable ResultFormat format;
    private final ToLongFunction<TopicPartition> startOffsets;
    private final boolean hasHeldInput;
    private final Scheduling scheduling;
    private final Request<Iterator<TopicPartition>> remainingPartitions;
    private final List<Request<Optional<String>>> searches = new ArrayList<>();
    private @Nullable String finding;

    ExistingResultSearch(
            Log log,
            List<String> inputs,
            List<String> outputs,
            Identity actual,
            @Nullable ResultFormat format,
            boolean hasHeldInput,
            ToLongFunction<TopicPartition> startOffsets,
            Scheduling scheduling) {
        this.hasHeldInput = hasHeldInput;
        this.startOffsets = startOffsets;
        this.log = log;
        this.inputs = inputs;
        this.actual = actual;
        this.format = format;
        this.scheduling = scheduling;
        remainingPartitions = new Request<>(
                "read the state flag",
                scheduling,
                () -> log.isStateFlagCleared()
                        .thenApply(wasReset ->
                                streamPartitions(wasReset ? List.of() : outputs).iterator()));
    }

    private Stream<TopicPartition> streamPartitions(List<String> topics) {
        return topics.stream()
                .flatMap(topic -> IntStream.range(0, getPartitionCount(topic))
                        .mapToObj(index -> new TopicPartition(topic, index)));
    }

    /** Returns whether the search has ended. */
    boolean poll() {
        if (!remainingPartitions.poll()) {
            return false;
        }
        for (var search : List.copyOf(searches)) {
            if (search.poll()) {
                searches.remove(search);
                finding = search.getResult().orElse(finding);
            }
        }
        if (finding != null) {
            return true;
        }
        Iterator<TopicPartition> partitions = remainingPartitions.getResult();
        while (searches.size() < MAX_CONCURRENT_PARTITION_COUNT && partitions.hasNext()) {
            TopicPartition output = partitions.next();
            searches.add(new Request<>(
                    "search " + output + " for existing results",
                    scheduling,
                    () -> log.getOffsets(output)
                            .thenCompose(range -> range.start() == range.end()
                                    ? describeEmptyPartition(output, range.end())
                                    : searchRange(output, range.start(), range.end(), DISTANCE_FACTOR))));
        }
        return searches.isEmpty();
    }

    /** Describes a result that was found, or returns null. */
    @Nullable
    String getFinding() {
        return finding;
    }

    /** The group's offsets and the state flag of a stopped application expire at about the same time as its results. */
    private CompletableFuture<Optional<String>> describeEmptyPartition(TopicPartition output, long endOffset) {
        return endOffset == 0 || hasHeldInput
                ? NOT_FOUND
                : CompletableFuture.completedFuture(Optional.of("offset " + (endOffset - 1) + " of " + output
                        + " has expired, and can have been a result of " + inputs));
    }

    private CompletableFuture<Optional<String>> searchRange(
            TopicPartition output, long start, long end, long distance) {
        long offset = Math.max(start, end - distance);
        return continueUnlessFound(
                readCommittedResults(output, offset, end, new HashMap<>())
                        .thenCompose(samples ->
                                // Markers and aborted records can follow the expired ones.
                                samples.isEmpty() && offset == start
                                        ? describeEmptyPartition(output, start)
                                        : compareSamples(samples)),
                () -> offset == start ? NOT_FOUND : searchRange(output, start, end, distance * DISTANCE_FACTOR));
    }

    /** Reads from {@code offset} until a page has decided results. {@code undecided} has one batch for each producer ID. */
    private CompletableFuture<List<Sample>> readCommittedResults(
            TopicPartition output, long offset, long end, Map<Long, List<ConsumerRecord<byte[], byte[]>>> undecided) {
        return readPage(output, offset).thenCompose(page -> {
            List<Sample> results = new ArrayList<>();
            for (BatchHeader batch : page.batches()) {
                if (batch.kind() == BatchHeader.Kind.PLAIN) {
                    page.decodeRecords(batch).forEach(record -> results.add(new Sample(record, false)));
                } else if (batch.kind() == BatchHeader.Kind.TRANSACTIONAL) {
                    undecided.computeIfAbsent(batch.producerId(), producerId -> page.decodeRecords(batch));
                } else {
                    var decided = undecided.remove(batch.producerId());
                    if (decided != null && batch.kind() == BatchHeader.Kind.COMMIT) {
                        decided.forEach(record -> results.add(new Sample(record, true)));
                    }
                }
            }
            return results.isEmpty() && page.nextOffset() < Math.min(end, page.highWatermark())
                    ? readCommittedResults(output, page.nextOffset(), end, undecided)
                    : CompletableFuture.completedFuture(results);
        });
    }

    private CompletableFuture<Optional<String>> compareSamples(List<Sample> samples) {
        if (format == null) {
            return CompletableFuture.completedFuture(samples.stream()
                    .filter(Sample::isTransactional)
                    .findFirst()
                    .map(sample ->
                            describePosition(sample.record()) + " is committed, and can be a result of " + inputs));
        }
        List<Sample> results = samples.stream()
                .filter(sample -> format.findOrigin(sample.record(), sample.isTransactional()) != null)
                .toList();
        CompletableFuture<Optional<String>> search = NOT_FOUND;
        for (int index = results.size() - 1; index >= 0; index -= 1 + results.size() / SAMPLES_PER_PAGE) {
            Sample result = results.get(index);
            for (String input : inputs) {
                search = continueUnlessFound(search, () -> compareWithInput(format, result, input));
            }
        }
        Optional<String> unmatchedResult = results.stream()
                .map(Sample::record)
                .findFirst()
                .map(result -> describePosition(result) + " can be the result of an earlier record of " + inputs);
        return search.thenApply(found -> found.or(() -> unmatchedResult));
    }

    private static String describePosition(ConsumerRecord<byte[], byte[]> record) {
        return "offset " + record.offset() + " of " + record.topic() + "-" + record.partition();
    }

    private CompletableFuture<Optional<String>> compareWithInput(ResultFormat format, Sample sample, String topic) {
        ConsumerRecord<byte[], byte[]> result = sample.record();
        ResultFormat.Origin origin = format.findOrigin(result, sample.isTransactional());
        if (origin == null
                || origin.offset() < startOffsets.applyAsLong(new TopicPartition(topic, origin.partition()))) {
            return NOT_FOUND;
        }
        // The identity has an input's task count, which the partition count can exceed.
        return origin.partition() < getPartitionCount(topic)
                ? compareWithRecord(format, result, topic, origin)
                : log.hasMorePartitions(topic, origin.partition())
                        .thenCompose(exists -> exists ? compareWithRecord(format, result, topic, origin) : NOT_FOUND);
    }

    private CompletableFuture<Optional<String>> compareWithRecord(
            ResultFormat format, ConsumerRecord<byte[], byte[]> result, String topic, ResultFormat.Origin origin) {
        TopicPartition input = new TopicPartition(topic, origin.partition());
        return readPage(input, origin.offset())
                .thenApply(page -> page.batches().stream()
                        .filter(batch -> !batch.isMarker() && batch.baseOffset() <= origin.offset())
                        .flatMap(batch -> page.decodeRecords(batch).stream())
                        .filter(record -> record.offset() == origin.offset() && format.isResultOf(result, record))
                        .findFirst()
                        .map(record ->
                                describePosition(result) + " is already the result of " + describePosition(record)));
    }

    /** Other partitions can fill a response, so an empty page below the high watermark is read again. */
    private CompletableFuture<BatchPage> readPage(TopicPartition partition, long offset) {
        return log.readBatches(partition, offset, MAX_PAGE_BYTES)
                .thenCompose(page -> page.nextOffset() <= offset && offset < page.highWatermark()
                        ? readPage(partition, offset)
                        : CompletableFuture.completedFuture(page));
    }

    private static CompletableFuture<Optional<String>> continueUnlessFound(
            CompletableFuture<Optional<String>> search, Supplier<CompletableFuture<Optional<String>>> next) {
        return search.thenCompose(found -> found.isPresent() ? search : next.get());
    }

    private int getPartitionCount(String topic) {
        return Objects.requireNonNull(actual.topics().get(topic)).partitionCount();
    }
}
