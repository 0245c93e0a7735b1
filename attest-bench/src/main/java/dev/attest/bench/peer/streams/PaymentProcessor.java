package dev.attest.bench.peer.streams;

import dev.attest.bench.peer.PaymentRules;
import dev.attest.check.PartitioningModel;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;

/** Runs {@link PaymentRules} on the stores of one task. */
final class PaymentProcessor extends ContextualProcessor<byte[], byte[], byte[], byte[]> {
    private final long windowSeconds;
    private final String partitioner;
    private final int partitionCount;

    @SuppressWarnings("NullAway.Init") // Kafka Streams calls init() before process().
    private PaymentRules rules;

    PaymentProcessor(long windowSeconds, String partitioner, int partitionCount) {
        this.partitioner = partitioner;
        this.partitionCount = partitionCount;
        this.windowSeconds = windowSeconds;
    }

    @Override
    public void init(ProcessorContext<byte[], byte[]> context) {
        super.init(context);
        StreamsState state = new StreamsState(
                context.getStateStore(StreamsState.TOTALS_STORE),
                context.getStateStore(StreamsState.SEEN_STORE),
                windowSeconds);
        int partition = context.taskId().partition();
        rules = new PaymentRules(
                state, partition, windowSeconds, new PartitioningModel(partitioner, partition, partitionCount));
    }

    @Override
    public void process(Record<byte[], byte[]> record) {
        // The built-in stream time has no limit on future timestamps, so the rules keep their own.
        rules.advanceStreamTime(record.timestamp(), context().currentSystemTimeMs());
        long offset = context().recordMetadata().orElseThrow().offset();
        context().forward(record.withValue(rules.applyRecord(record.key(), record.value(), offset)));
    }
}
