package dev.attest.bench.peer.flink;

import dev.attest.bench.peer.PaymentRules;
import dev.attest.check.PartitioningModel;
import java.util.HashMap;
import java.util.Map;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichMapFunction;

/** Runs {@link PaymentRules} on a stream that is keyed by input partition. */
final class PaymentFunction extends RichMapFunction<Envelope, Envelope> {
    private final long windowSeconds;
    private final String partitioner;
    private final int partitionCount;
    private final Map<Integer, PaymentRules> rulesByPartition = new HashMap<>();

    @SuppressWarnings("NullAway.Init") // Flink calls open() before map().
    private transient FlinkState state;

    PaymentFunction(long windowSeconds, String partitioner, int partitionCount) {
        this.partitioner = partitioner;
        this.partitionCount = partitionCount;
        this.windowSeconds = windowSeconds;
    }

    @Override
    public void open(OpenContext context) {
        state = new FlinkState(getRuntimeContext());
    }

    @Override
    public Envelope map(Envelope envelope) {
        PaymentRules rules = rulesByPartition.computeIfAbsent(
                envelope.partition,
                partition -> new PaymentRules(
                        state,
                        partition,
                        windowSeconds,
                        new PartitioningModel(partitioner, partition, partitionCount)));
        rules.advanceStreamTime(envelope.timestampMs, System.currentTimeMillis());
        envelope.value = rules.applyRecord(envelope.key, envelope.value, envelope.offset);
        return envelope;
    }
}
