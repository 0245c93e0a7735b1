package dev.attest.faults.simulation.history;

import dev.attest.faults.simulation.workload.TaskModel;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.log.OffsetRange;
import dev.attest.store.CommitHash;
import dev.attest.store.CommitPoint;
import dev.attest.store.InputPosition;
import dev.attest.store.StateReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Every committed input record and every commit, kept outside the log, which truncates and can be damaged. */
public final class History {
    /** A commit with the inputs that it covers. */
    private record Step(
            CommitPoint commit,
            SortedMap<String, List<ConsumerRecord<byte[], byte[]>>> inputs,
            List<ConsumerRecord<byte[], byte[]>> outputs) {
        void applyTo(TaskModel model) {

            model.applyCommit(inputs, outputs);
        }
    }

    private record CommitOffset(int partition, CommitHash hash, long offset) {}

    private final Workload workload;
    private final List<String> inputTopics;
    private final Map<TopicPartition, NavigableMap<Long, ConsumerRecord<byte[], byte[]>>> inputs = new HashMap<>();
    private final List<List<Step>> steps = new ArrayList<>();
    private final List<TaskModel> models = new ArrayList<>();
    private final List<Map<CommitHash, Integer>> ordinals = new ArrayList<>();
    private final Set<CommitOffset> commitOffsets = new HashSet<>();
    private final Set<UUID> sessions = new LinkedHashSet<>();
    private final Map<UUID, Long> operatorClaimOffsets = new HashMap<>();

    /** The committed position of each input when retention passed it. */
    private final Map<TopicPartition, Long> deletedPositions = new HashMap<>();

    /** The offset from which each input is unprocessed. Damage moves it; an operator's commit does not. */
    private final Map<TopicPartition, Long> positions = new HashMap<>();

    private long unprocessedCount;
    private boolean hasLostResults;

    public History(Workload workload, int taskCount) {
        this.workload = workload;
        inputTopics = workload.getProgram().getTopics().inputs();
        for (int partition = 0; partition < taskCount; partition++) {
            steps.add(new ArrayList<>());
            ordinals.add(new HashMap<>());
            models.add(workload.createModel(partition));
        }
    }

    /** Returns the number of committed input records that no commit covers yet, or that are only buffered. */
    public long getUnprocessedCount() {
        return unprocessedCount
                + models.stream().mapToLong(TaskModel::getBufferedCount).sum();
    }

    /** Returns whether the task has a committed input record that no commit covers yet. */
    public boolean hasUnprocessedInput(int partition) {
        return inputTopics.stream()
                .anyMatch(topic ->
                        getInputs(topic, partition).ceilingKey(getPosition(getLastCommit(partition), topic)) != null);
    }

    public @Nullable CommitPoint getLastCommit(int partition) {
        return getCommit(partition, steps.get(partition).size());
    }

    /** Returns the commit with the given ordinal, or null. It is the sequence number until an operator has committed. */
    public @Nullable CommitPoint getCommit(int partition, long ordinal) {
        List<Step> chain = steps.get(partition);
        return ordinal < 1 || ordinal > chain.size()
                ? null
                : chain.get((int) ordinal - 1).commit();
    }

    /** Returns the commit that followed {@code commit}, or the first one if that is null. */
    public @Nullable CommitPoint getNextCommit(int partition, @Nullable CommitPoint commit) {
        return getCommit(partition, getOrdinal(partition, commit) + 1L);
    }

    private int getOrdinal(int partition, @Nullable CommitPoint commit) {
        return commit == null
                ? 0
                : ordinals.get(partition).getOrDefault(commit.header().hash(), 0);
    }

    /** Returns whether {@code commit} was committed, at its offset. */
    public boolean isCommitted(int partition, CommitPoint commit) {
        return commitOffsets.contains(
                new CommitOffset(partition, commit.header().hash(), commit.offset()));
    }

    /** Returns the input records that the task's last commit added. */
    public List<ConsumerRecord<byte[], byte[]>> listLastInputs(int partition) {
        List<Step> chain = steps.get(partition);
        return chain.get(chain.size() - 1).inputs().values().stream()
                .flatMap(List::stream)
                .toList();
    }

    /** Adds a committed input record. Throws {@link AssertionError} if its task has already passed it. */
    public void addInput(ConsumerRecord<byte[], byte[]> record) {
        if (record.offset() < getFirstUnprocessed(record.topic(), record.partition())) {
            throw new AssertionError("offset " + record.offset() + " of " + record.topic() + "-" + record.partition()
                    + " is committed after its task has passed it");
        }
        getInputs(record.topic(), record.partition()).put(record.offset(), record);
        unprocessedCount++;
        workload.observeInput(record);
    }

    /** Adds the child of the task's last commit. Throws {@link AssertionError} if its outputs differ from the model's. */
    public void addCommit(Event.Committed event) {
        SortedMap<String, List<ConsumerRecord<byte[], byte[]>>> covered = new TreeMap<>();
        for (String topic : inputTopics) {
            long from = getFirstUnprocessed(topic, event.partition());
            long to = getPosition(event.commit(), topic);
            // Retention has deleted the input at the position, which this commit leaves unchanged.
            if (to < from
                    && to == getPosition(getLastCommit(event.partition()), topic)
                    && Long.valueOf(to).equals(deletedPositions.get(new TopicPartition(topic, event.partition())))) {
                covered.put(topic, List.of());
                continue;
            }
            if (to < from) {
                throw new AssertionError("the position in " + topic + " goes back from " + from + " to " + to);
            }
            List<ConsumerRecord<byte[], byte[]>> records = List.copyOf(
                    getInputs(topic, event.partition()).subMap(from, to).values());
            covered.put(topic, records);
            positions.put(new TopicPartition(topic, event.partition()), to);
            unprocessedCount -= records.size();
        }
        Step step = new Step(event.commit(), covered, event.outputs());
        addStep(event.partition(), step);
        step.applyTo(models.get(event.partition()));
    }

    /** Throws {@link AssertionError} unless {@code state} equals the model at {@code commit}. */
    public void checkState(int partition, StateReader state, @Nullable CommitPoint commit) {
        if (commit != null && (!isCommitted(partition, commit) || getOrdinal(partition, commit) == 0)) {
            throw new AssertionError(
                    "the store names " + commit + ", which was not committed, or was lost with its results");
        }
        int ordinal = getOrdinal(partition, commit);
        TaskModel model =
                ordinal < steps.get(partition).size() ? replaySteps(partition, ordinal) : models.get(partition);
        model.checkState(workload.getProgram().openCommittedState(state, commit));
    }

    public void addSession(UUID sessionId) {
        sessions.add(sessionId);
    }

    /** Returns every session that a claim has named. */
    public List<UUID> listSessions() {
        return List.copyOf(sessions);
    }

    public void addOperatorSession(UUID sessionId, long claimOffset) {
        operatorClaimOffsets.putIfAbsent(sessionId, claimOffset);
    }

    /** Returns the offset of the claim under which {@code commit} was written. An operator's header names an earlier one. */
    public long getClaimOffset(CommitPoint commit) {
        return operatorClaimOffsets.getOrDefault(
                commit.header().sessionId(), commit.header().claimOffset());
    }

    public boolean isOperatorSession(UUID sessionId) {
        return operatorClaimOffsets.containsKey(sessionId);
    }

    /** Adds an operator's commit, which must leave the state as it is and continue at the first unprocessed input. */
    public void addOperatorCommit(int partition, CommitPoint commit) {
        addStep(partition, new Step(commit, new TreeMap<>(), List.of()));
    }

    /** Forgets every commit after the first {@code keptCount}, with its results. Their input must be processed again. */
    public void loseCommits(int partition, int keptCount) {
        List<Step> lost =
                steps.get(partition).subList(keptCount, steps.get(partition).size());
        lost.forEach(step -> step.inputs().values().forEach(records -> unprocessedCount += records.size()));
        lost.clear();
        hasLostResults = true;
        ordinals.get(partition).values().removeIf(ordinal -> ordinal > keptCount);
        models.set(partition, replaySteps(partition, keptCount));
        inputTopics.forEach(topic ->
                positions.put(new TopicPartition(topic, partition), getPosition(getLastCommit(partition), topic)));
    }

    public boolean hasLostResults() {
        return hasLostResults;
    }

    /** Forgets the input outside {@code retained}. Every later record must get one result, whichever offset it has. */
    public void retainInput(String topic, int partition, OffsetRange retained) {
        var records = getInputs(topic, partition);
        long position = getFirstUnprocessed(topic, partition);
        unprocessedCount -= records.tailMap(position).size();
        records.keySet().removeIf(offset -> offset < retained.start() || offset >= retained.end());
        if (position < retained.start()) {
            deletedPositions.put(new TopicPartition(topic, partition), position);
        }
        position = Math.max(retained.start(), Math.min(retained.end(), position));
        unprocessedCount += records.tailMap(position).size();
        positions.put(new TopicPartition(topic, partition), position);
    }

    /** Notes that the input before {@code offset} is a copy of processed records. */
    public void markProcessed(String topic, int partition, long offset) {
        unprocessedCount -= getInputs(topic, partition)
                .subMap(getFirstUnprocessed(topic, partition), offset)
                .size();
        positions.put(new TopicPartition(topic, partition), offset);
    }

    public long getFirstUnprocessed(String topic, int partition) {
        return positions.getOrDefault(new TopicPartition(topic, partition), 0L);
    }

    private void addStep(int partition, Step step) {
        steps.get(partition).add(step);
        ordinals.get(partition)
                .put(step.commit().header().hash(), steps.get(partition).size());
        commitOffsets.add(new CommitOffset(
                partition, step.commit().header().hash(), step.commit().offset()));
    }

    private TaskModel replaySteps(int partition, int stepCount) {
        TaskModel model = workload.createModel(partition);
        steps.get(partition).subList(0, stepCount).stream()
                .filter(step -> !step.inputs().isEmpty())
                .forEach(step -> step.applyTo(model));
        return model;
    }

    private NavigableMap<Long, ConsumerRecord<byte[], byte[]>> getInputs(String topic, int partition) {
        return inputs.computeIfAbsent(new TopicPartition(topic, partition), key -> new TreeMap<>());
    }

    private static long getPosition(@Nullable CommitPoint commit, String topic) {
        InputPosition position =
                commit == null ? null : commit.header().progress().positions().get(topic);
        return position == null ? 0 : position.offset();
    }
}
