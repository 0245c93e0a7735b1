package dev.attest.faults.simulation;

import dev.attest.faults.simulation.Damage.Operation;
import dev.attest.faults.simulation.Damage.Target;
import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.oracle.ResultOracle;
import dev.attest.log.BatchHeader;
import dev.attest.log.LogDescription;
import dev.attest.log.OffsetRange;
import dev.attest.log.ProducerRecords;
import dev.attest.log.Topics;
import dev.attest.store.CommitChain;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecord;
import dev.attest.store.InputProgress;
import dev.attest.store.commit.MetadataCommits;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.SimulatedTransaction;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Applies {@link Damage} to random partitions at random offsets, and records which tasks each change entitles to halt. */
final class DamageGenerator {
    static final String FOREIGN_TEXT = "text from another producer";

    private static final long MAX_TOPIC_ABSENCE_MS = 3_000;

    private final Environment environment;
    private final Scheduler scheduler;
    private final SimulatedCluster cluster;
    private final Topics topics;
    private final Fleet fleet;
    private final History history;
    private final ResultOracle oracle;
    private final EndOffsetSamples samples;
    private final Map<Machine, List<StateDisk>> earlierDisks = new HashMap<>();
    private final Map<String, Runnable> pendingCreations = new LinkedHashMap<>();
    private boolean hasSwitchedToMirror;

    private double commonStartProbability;

    DamageGenerator(Environment environment, Fleet fleet, History history, ResultOracle oracle) {
        this.environment = environment;
        this.fleet = fleet;
        this.history = history;
        this.oracle = oracle;
        scheduler = environment.scheduler();
        cluster = environment.cluster();
        topics = environment.getTopics();
        samples = new EndOffsetSamples(scheduler, cluster);
    }

    /** Records the states to which {@link Operation#TRUNCATE} returns disks. */
    void copyDisks() {
        fleet.machines().forEach(machine -> {
            StateDisk copy = machine.getDisk().copy(environment.drawSeed());
            copy.device().losePower();
            earlierDisks.computeIfAbsent(machine, key -> new ArrayList<>()).add(copy);
        });
    }

    /** Applies {@code incident} at one instant. Most truncations lose what was written since {@code lossStartMs}. */
    void applyIncident(List<Damage> incident, long lossStartMs) {
        createMissingTopics();
        int task = Math.min(environment.drawPartition(), environment.drawPartition());
        double otherProbability = scheduler.drawElement(List.of(0.0, 0.0, 0.3, 1.0));
        commonStartProbability = scheduler.drawElement(List.of(0.3, 1.0));
        for (Damage damage : incident) {
            environment.recorder().note("damage: " + damage, "");
            switch (damage.target()) {
                case TRANSACTION_STATE -> damageTransactionLog(damage, drawLossStartMs(lossStartMs));
                case CONSUMER_OFFSETS -> damageOffsetLog(damage, drawLossStartMs(lossStartMs));
                case DISK -> damageDisks(damage);
                default -> {
                    for (String topic : drawTopics(damage)) {
                        if (!pendingCreations.containsKey(topic)) {
                            damageTopic(damage, topic, drawPartitions(topic, task, otherProbability), lossStartMs);
                        }
                    }
                }
            }
        }
        environment.recorder().record(new Event.IncidentEnded());
    }

    /** Returns whether the application has moved to a mirror since the last call. */
    boolean takeMirrorSwitch() {
        boolean result = hasSwitchedToMirror;
        hasSwitchedToMirror = false;
        return result;
    }

    /** Does what starting workers and the owners of the other topics do. */
    void createMissingTopics() {
        List.copyOf(pendingCreations.keySet()).forEach(this::createMissingTopic);
    }

    private void createMissingTopic(String topic) {
        Runnable creation = pendingCreations.remove(topic);
        if (creation != null) {
            creation.run();
        }
    }

    private List<String> drawTopics(Damage damage) {
        List<String> candidates = switch (damage.target()) {
            case OUTPUT ->
                topics.outputs().stream()
                        .filter(topic -> !topics.managed().contains(topic))
                        .toList();
            case INPUT -> environment.listExternalInputs();
            case MANAGED -> topics.managed();
            case CHANGELOG -> List.of(topics.getChangelog());
            case CONTROL -> List.of(topics.getControl().topic());
            default -> List.of(topics.getHeartbeat().topic());
        };
        return damage.operation() == Operation.MIRROR || scheduler.drawChance(0.3)
                ? candidates
                : List.of(scheduler.drawElement(candidates));
    }

    private List<SimulatedPartition> drawPartitions(String topic, int task, double otherProbability) {
        List<SimulatedPartition> partitions = listPartitions(topic);
        return partitions.stream()
                .filter(partition -> partition.getName().partition() == task % partitions.size()
                        || scheduler.drawChance(otherProbability))
                .toList();
    }

    private List<SimulatedPartition> listPartitions(String topic) {
        return cluster.listPartitions().stream()
                .filter(partition -> partition.getName().topic().equals(topic))
                .toList();
    }

    private long drawLossStartMs(long commonStartMs) {
        return scheduler.drawChance(commonStartProbability) ? commonStartMs : samples.drawTimeMs();
    }

    private void damageTopic(Damage damage, String topic, List<SimulatedPartition> partitions, long lossStartMs) {
        switch (damage.operation()) {
            case TRUNCATE -> partitions.forEach(partition -> truncatePartition(damage, partition, lossStartMs));
            case TRIM -> partitions.forEach(partition -> trimPartition(damage, partition));
            case ELECT -> partitions.forEach(SimulatedPartition::electLeader);
            case APPEND -> partitions.forEach(partition -> appendForeignRecords(damage, partition));
            case DELETE -> deleteTopic(damage, topic);
            case ADD_PARTITION -> {
                // Every count is a multiple of a single task, and so is no damage.
                if (environment.scenario().taskCount() > 1) {
                    recordDamage(damage, topic, listTasks());
                    cluster.addPartition(topic);
                }
            }
            case MIRROR -> mirrorTopic(damage, topic);
        }
    }

    private void truncatePartition(Damage damage, SimulatedPartition partition, long lossStartMs) {
        OffsetRange range = partition.getOffsets();
        long offset = Math.max(
                partition.getMinEndOffset(),
                scheduler.drawChance(1 - commonStartProbability)
                        ? range.end() - 1 - scheduler.drawLogUniform(range.end() - range.start())
                        : samples.findEndOffset(partition, drawLossStartMs(lossStartMs)));
        if (offset < range.end()) {
            String boundary = describeBoundary(partition.listBatchHeaders(offset));
            environment.recorder().note("tail lost " + boundary, "");
            recordDamage(
                    damage,
                    partition.getName() + " from offset " + offset + " to " + range.end() + " " + boundary,
                    listTasks(damage, partition));
        }
        partition.truncateTo(offset);
        // The owner of an input ends its hanging transactions. An operator can end those of the application.
        if (damage.target() == Target.INPUT || (damage.target() == Target.OUTPUT && scheduler.drawChance(0.15))) {
            scheduler.schedule(
                    scheduler.drawLogUniform(2_000),
                    () -> cluster.findHangingTransactions(partition).forEach(open -> {
                        environment.recorder().note("hanging transaction aborted", open + " in " + partition.getName());
                        partition.abortOpenTransaction(open.producerId());
                    }));
        }
    }

    private static String describeBoundary(List<BatchHeader> lostBatches) {
        if (!lostBatches.isEmpty() && lostBatches.get(0).isMarker()) {
            return "at a marker";
        }
        return !lostBatches.isEmpty() && lostBatches.get(0).baseSequence() > 0
                ? "inside a transaction"
                : "between transactions";
    }

    /** A worker has no cause to halt for deleted records that its last commit does not need. */
    private void trimPartition(Damage damage, SimulatedPartition partition) {
        OffsetRange range = partition.getOffsets();
        int task = partition.getName().partition();
        long offset =
                range.end() - (scheduler.drawChance(0.4) ? 0 : scheduler.drawLogUniform(range.end() - range.start()));
        long firstNeededOffset = damage.target() == Target.INPUT
                ? history.getFirstUnprocessed(partition.getName().topic(), task)
                : range.start();
        if (offset > range.start()) {
            recordDamage(
                    damage,
                    partition.getName() + " up to offset " + offset,
                    offset > firstNeededOffset ? listTasks(damage, partition) : List.of());
        }
        partition.deleteBefore(offset);
    }

    private void deleteTopic(Damage damage, String topic) {
        recordDamage(damage, topic, listTasks());
        LogDescription.Topic description = Objects.requireNonNull(
                cluster.describeTopics(List.of(topic)).topics().get(topic));
        List<SimulatedPartition> deleted = listPartitions(topic);
        cluster.deleteTopic(topic);
        pendingCreations.put(topic, () -> {
            cluster.createTopic(topic, deleted.size(), description.maxRecordBytes());
            if (damage.target() == Target.INPUT && scheduler.drawChance(0.5)) {
                refillTopic(deleted);
            }
        });
        // The input's producer creates its topic at once.
        if (damage.target() == Target.INPUT || scheduler.drawChance(0.5)) {
            createMissingTopic(topic);
        } else {
            scheduler.schedule(scheduler.drawLogUniform(MAX_TOPIC_ABSENCE_MS), () -> createMissingTopic(topic));
        }
    }

    /** Appends aborted records, so that the old positions are in range and only the topic ID differs. */
    private void refillTopic(List<SimulatedPartition> deleted) {
        SimulatedTransaction transaction = cluster.beginTransaction();
        for (SimulatedPartition partition : deleted) {
            for (long offset = 0; offset < partition.getOffsets().end(); offset++) {
                transaction.append(new ProducerRecord<>(
                        partition.getName().topic(), partition.getName().partition(), null, null));
            }
        }
        transaction.abort();
    }

    /** The sibling is another child of the last commit's parent, as an owner that had not seen that commit would write. */
    private void appendForeignRecords(Damage damage, SimulatedPartition changelog) {
        int task = changelog.getName().partition();
        CommitPoint last = Objects.requireNonNull(history.getLastCommit(task));
        CommitPoint parent = history.getCommit(task, last.header().sequence() - 1);
        boolean isSibling = scheduler.drawChance(0.6);
        CommitRecord sibling = MetadataCommits.createProgressCommit(
                new CommitChain(parent == null ? null : parent.header(), last.offset(), new UUID(1, 1), 0),
                parent == null ? InputProgress.INITIAL : parent.header().progress());
        List<byte[]> values = isSibling
                ? sibling.encodeParts(environment.scenario().maxRecordBytes())
                : List.of(FOREIGN_TEXT.getBytes(StandardCharsets.UTF_8));
        if (isSibling) {
            history.addForkCommit(
                    task,
                    new CommitPoint(sibling.getHeader(), changelog.getOffsets().end()));
        }
        environment.recorder().note(isSibling ? "changelog forked" : "foreign text appended", "");
        recordDamage(damage, changelog.getName().toString(), listTasks(damage, changelog));
        values.forEach(value -> cluster.append(new ProducerRecord<>(topics.getChangelog(), task, null, value)));
    }

    /** Requires that no request to the former cluster is in flight. */
    private void mirrorTopic(Damage damage, String topic) {
        recordDamage(damage, topic, listTasks());
        createMissingTopics();
        hasSwitchedToMirror = true;
        cluster.setClusterId("mirror-" + scheduler.getMonotonicMs());
        cluster.createTopic(
                topics.getChangelog(),
                environment.scenario().taskCount(),
                environment.scenario().maxRecordBytes());
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        List<SimulatedPartition> partitions = listPartitions(topic);
        partitions.forEach(partition -> records.addAll(partition.readCommitted(0)));
        cluster.createTopic(topic, partitions.size(), 1 << 20);
        for (ConsumerRecord<byte[], byte[]> record : records) {
            long offset = cluster.append(ProducerRecords.createRecord(
                    topic,
                    record.partition(),
                    record.timestamp(),
                    record.key(),
                    record.value(),
                    List.of(record.headers().toArray())));
            oracle.addCopy(
                    environment
                            .getPartition(topic, record.partition())
                            .readCommitted(offset)
                            .get(0),
                    record);
        }
    }

    private void damageTransactionLog(Damage damage, long lossStartMs) {
        switch (damage.operation()) {
            case TRUNCATE -> {
                long offset = samples.findTransactionLogOffset(lossStartMs);
                long salt = environment.drawSeed();
                double share = scheduler.drawElement(List.of(0.3, 1.0));
                recordDamage(
                        damage,
                        "since " + lossStartMs + " ms",
                        offset < cluster.getTransactionLog().getEndOffset() ? listTasks() : List.of());
                cluster.getTransactionLog()
                        .truncateTo(offset, id -> new SplittableRandom(salt + id.hashCode()).nextDouble() < share);
            }
            case DELETE -> cluster.expireTransactionalIds();
            default -> cluster.getTransactionLog().moveCoordinator();
        }
    }

    private void damageOffsetLog(Damage damage, long lossStartMs) {
        if (damage.operation() == Operation.TRUNCATE) {
            cluster.getOffsetLog().truncateTo(samples.findOffsetLogOffset(lossStartMs));
        } else {
            cluster.getOffsetLog().expireOffsets();
        }
    }

    private void damageDisks(Damage damage) {
        double probability = scheduler.drawElement(List.of(0.5, 1.0));
        for (Machine machine : fleet.machines()) {
            if (scheduler.drawChance(probability)) {
                List<StateDisk> disks = Objects.requireNonNull(earlierDisks.get(machine));
                StateDisk replaced = machine.getDisk();
                machine.replaceDisk(
                        damage.operation() == Operation.TRUNCATE
                                ? disks.remove(scheduler.getRandom().nextInt(disks.size()))
                                : StateDisk.createEmpty(environment.drawSeed()));
                // It can return in a later incident, with commits that the log has lost in this one.
                disks.add(replaced);
            }
        }
    }

    private void recordDamage(Damage damage, String detail, List<Integer> tasks) {
        environment.recorder().record(new Event.LogDamaged(damage.toString(), detail, tasks));
    }

    /** A repartition stage passes one task's damage on to the others. */
    private List<Integer> listTasks(Damage damage, SimulatedPartition partition) {
        boolean hasStage = topics.outputs().stream().anyMatch(topics.inputs()::contains);
        return damage.target() == Target.HEARTBEAT
                ? List.of()
                : hasStage
                                || damage.target() == Target.CONTROL
                                || listPartitions(partition.getName().topic()).size()
                                        != environment.scenario().taskCount()
                        ? listTasks()
                        : List.of(partition.getName().partition());
    }

    private List<Integer> listTasks() {
        return IntStream.range(0, environment.scenario().taskCount()).boxed().toList();
    }
}
