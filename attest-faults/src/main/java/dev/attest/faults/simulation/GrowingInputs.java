package dev.attest.faults.simulation;

import dev.attest.api.Partitioner;
import dev.attest.faults.simulation.history.Event;
import dev.attest.log.ProducerRecords;
import dev.attest.testkit.simulation.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Adds partitions to the inputs at random times. Each record then uses any count that its topic has had, as producers with stale metadata do. */
final class GrowingInputs {
    /** Exceeds the event time by which a task can lead a partition that it does not know yet. */
    private static final long EVENT_TIME_GAP_MS = 20_000;

    private static final int MAX_GROWTH_COUNT = 3;

    private final Environment environment;
    private final Scheduler scheduler;
    private final Fleet fleet;
    private final InputProducer producer;
    private final Partitioner partitioner;
    private final Map<String, List<Integer>> countsByTopic = new TreeMap<>();
    private boolean hasGrown;

    GrowingInputs(Environment environment, Fleet fleet, InputProducer producer) {
        this.environment = environment;
        this.fleet = fleet;
        this.producer = producer;
        scheduler = environment.scheduler();
        partitioner = environment.workload().usePartitioner();
        environment
                .listExternalInputs()
                .forEach(topic -> countsByTopic.put(
                        topic, new ArrayList<>(List.of(environment.scenario().taskCount()))));
        producer.setRouter(this::routeRecord);
    }

    /** With {@code keepsTimestampOrder}, event time jumps at each growth, so that the tasks must process all records in timestamp order. */
    void scheduleGrowth(long periodMs, boolean keepsTimestampOrder) {
        for (int count = 1 + scheduler.getRandom().nextInt(MAX_GROWTH_COUNT); count > 0; count--) {
            scheduler.schedule(scheduler.getRandom().nextLong(periodMs), () -> {
                if (scheduler.drawChance(0.25)) {
                    environment.recorder().note("input grown without a worker", "");
                    fleet.crashAll(scheduler.drawChance(0.5));
                }
                growInput(scheduler.drawElement(List.copyOf(countsByTopic.keySet())));
                producer.skipEventTime(keepsTimestampOrder ? EVENT_TIME_GAP_MS : 0);
            });
        }
    }

    /** Grows the first input once, at the first commit with results. */
    void growAfterFirstResults(Event event) {
        if (!hasGrown
                && event instanceof Event.Committed committed
                && !committed.outputs().isEmpty()) {
            hasGrown = true;
            growInput(environment.listExternalInputs().get(0));
        }
    }

    private void growInput(String topic) {
        List<Integer> counts = Objects.requireNonNull(countsByTopic.get(topic));
        int count = counts.get(counts.size() - 1);
        int addedCount =
                environment.scenario().taskCount() * scheduler.getRandom().nextInt(1, 3);
        for (int index = 0; index < addedCount; index++) {
            environment.cluster().addPartition(topic);
        }
        counts.add(count + addedCount);
        environment.recorder().note("input grown", topic + " to " + (count + addedCount));
    }

    private ProducerRecord<byte[], byte[]> routeRecord(ProducerRecord<byte[], byte[]> record) {
        int count = scheduler.drawElement(Objects.requireNonNull(countsByTopic.get(record.topic())));
        int partition = partitioner.selectPartition(record.key(), count);
        if (partition != record.partition()) {
            environment.recorder().note("record in an added partition", "");
        }
        return ProducerRecords.createRecord(
                record.topic(),
                partition,
                record.timestamp(),
                record.key(),
                record.value(),
                List.of(record.headers().toArray()));
    }
}
