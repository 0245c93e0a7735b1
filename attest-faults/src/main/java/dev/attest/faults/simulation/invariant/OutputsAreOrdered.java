package dev.attest.faults.simulation.invariant;

import dev.attest.faults.simulation.history.Event;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * A task's outputs stand in each output partition in the order of its commits, which is the order of its input. A later leader
 * epoch can reuse offsets.
 */
public final class OutputsAreOrdered implements Invariant {
    private static final Comparator<ConsumerRecord<byte[], byte[]>> LOG_ORDER =
            Comparator.<ConsumerRecord<byte[], byte[]>>comparingInt(
                            record -> record.leaderEpoch().orElse(0))
                    .thenComparingLong(ConsumerRecord::offset);

    private record Route(int sourcePartition, String topic, int partition) {}

    private final Map<Route, ConsumerRecord<byte[], byte[]>> lastOutputs = new HashMap<>();

    /** The tasks whose next commit can have outputs in a deleted topic. */
    private final Set<Integer> uncheckedPartitions = new HashSet<>();

    @Override
    public void check(Event event) {
        if (event instanceof Event.LogDamaged damaged && damaged.kind().matches("DELETE_(OUTPUT|MANAGED)")) {
            lastOutputs.clear();
            uncheckedPartitions.addAll(damaged.partitions());
        } else if (event instanceof Event.Committed committed && !uncheckedPartitions.remove(committed.partition())) {
            for (ConsumerRecord<byte[], byte[]> output : committed.outputs()) {
                Route route = new Route(committed.partition(), output.topic(), output.partition());
                ConsumerRecord<byte[], byte[]> previous = lastOutputs.put(route, output);
                if (previous != null) {
                    Invariant.require(
                            LOG_ORDER.compare(previous, output) < 0,
                            () -> "offset " + output.offset() + " is committed after offset " + previous.offset()
                                    + " on " + route);
                }
            }
        }
    }
}
