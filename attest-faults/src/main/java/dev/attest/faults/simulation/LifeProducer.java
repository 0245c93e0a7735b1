package dev.attest.faults.simulation;

import dev.attest.faults.simulation.life.LifeModel;
import dev.attest.faults.simulation.life.SentRecord;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedTransaction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Sends the input of a {@link LifeSimulation}: new payments and retries of few keys, some late, and tells the model of each. */
final class LifeProducer {
    static final long MAX_LATENESS_MS = 3_000;

    final List<String> keys = new ArrayList<>();

    /** Whether some records are in transactions, which leave gaps in the offsets. */
    private final boolean usesTransactions;

    private final Scheduler scheduler;
    private final LifeModel model;
    private final List<List<String>> knownIds = new ArrayList<>();
    private final Set<Long> timestampsMs = new HashSet<>();
    private long eventTimeMs = Workload.START_TIME_MS;

    LifeProducer(Scheduler scheduler, LifeModel model, int taskCount) {
        this.scheduler = scheduler;
        this.model = model;
        usesTransactions = scheduler.drawChance(0.5);
        for (int task : IntStream.range(0, taskCount).toArray()) {
            IntStream.iterate(0, index -> index + 1)
                    .mapToObj(index -> "merchant-" + index)
                    .filter(key -> model.getTask(key) == task)
                    .limit(4)
                    .forEach(keys::add);
        }
    }

    String getKey(int task) {
        return scheduler.drawElement(
                keys.stream().filter(key -> model.getTask(key) == task).toList());
    }

    long getEventTimeMs() {
        return eventTimeMs;
    }

    /** Lets later records of {@code key} retry {@code id}. */
    void addId(String key, String id) {
        knownIds.add(List.of(key, id));
    }

    /** Gives all further records a later timestamp than all so far. */
    void excludeLateRecords() {
        eventTimeMs += 2 * MAX_LATENESS_MS;
    }

    /** Sends a new payment or a retry, unless its key is one of {@code excludedKeys}. */
    void sendRandomRecord(SimulatedCluster cluster, String topic, Set<String> excludedKeys) {
        List<String> original = knownIds.isEmpty() || scheduler.drawChance(0.6)
                ? null
                : knownIds.get(knownIds.size() - 1 - (int) scheduler.drawLogUniform(knownIds.size() - 1));
        String key = original == null ? scheduler.drawElement(keys) : original.get(0);
        if (!excludedKeys.contains(key)) {
            sendRecord(cluster, topic, key, original == null ? createId(key) : original.get(1));
        }
    }

    /** Sends records that precede a start position. None is the second retry of an ID. */
    void sendHistory(SimulatedCluster cluster, String topic) {
        List<List<String>> unrepeatedIds = new ArrayList<>();
        for (long count = 10 + scheduler.drawLogUniform(150); count > 0; count--) {
            if (unrepeatedIds.isEmpty() || scheduler.drawChance(0.7)) {
                sendNewRecord(cluster, topic, scheduler.drawElement(keys));
                unrepeatedIds.add(knownIds.get(knownIds.size() - 1));
            } else {
                List<String> original =
                        unrepeatedIds.remove(scheduler.getRandom().nextInt(unrepeatedIds.size()));
                sendRecord(cluster, topic, original.get(0), original.get(1));
            }
        }
    }

    void sendNewRecord(SimulatedCluster cluster, String topic, String key) {
        sendRecord(cluster, topic, key, createId(key));
    }

    private String createId(String key) {
        String id = "p" + model.getRecords().size();
        addId(key, id);
        return id;
    }

    private void sendRecord(SimulatedCluster cluster, String topic, String key, String id) {
        eventTimeMs += 1 + scheduler.getRandom().nextLong(2_000);
        boolean isLate = scheduler.drawChance(0.3);
        long timestampMs = eventTimeMs - (isLate ? scheduler.getRandom().nextLong(MAX_LATENESS_MS) : 0);
        while (!timestampsMs.add(timestampMs)) {
            timestampMs--;
        }
        SentRecord record =
                model.addRecord(topic, key, id, scheduler.getRandom().nextLong(-100, 10_000), timestampMs);
        if (!usesTransactions || scheduler.drawChance(0.7)) {
            cluster.append(record.toProducerRecord());
            return;
        }
        if (scheduler.drawChance(0.3)) {
            SimulatedTransaction aborted = cluster.beginTransaction();
            aborted.append(new SentRecord(-1, topic, key, id, 1, timestampMs, 0).toProducerRecord());
            aborted.abort();
        }
        SimulatedTransaction transaction = cluster.beginTransaction();
        transaction.append(record.toProducerRecord());
        transaction.commit();
    }
}
