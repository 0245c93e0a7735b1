package dev.attest.faults.simulation.invariant;

import dev.attest.faults.simulation.history.Event;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** A task's outputs stand in each output partition in the order of its commits, which is the order of its input. After damage, the oracle checks this. */
public final class OutputsAreOrdered implements Invariant {
    private record Route(int sourcePartition, String topic, int partition) {}

    private final Map<Route, Long> lastOffsets = new HashMap<>();

    private boolean isLogDamaged;

    @Override
    public void check(Event event) {
        isLogDamaged |= event instanceof Event.LogDamaged;
        if (event instanceof Event.Committed committed && !isLogDamaged) {
            for (ConsumerRecord<byte[], byte[]> output : committed.outputs()) {
                Route route = new Route(committed.partition(), output.topic(), output.partition());
                Long previous = lastOffsets.put(route, output.offset());
                Invariant.require(
                        previous == null || previous < output.offset(),
                        () -> "offset " + output.offset() + " is committed after offset " + previous + " on " + route);
            }
        }
    }
}
