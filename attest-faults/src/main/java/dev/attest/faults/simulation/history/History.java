package dev.attest.faults.simulation.history;

import dev.attest.faults.simulation.workload.TaskModel;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.store.CommitPoint;
import dev.attest.store.InputPosition;
import dev.attest.store.StateReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Every committed input record and every commit, kept outside the log, which truncates and can be damaged. */
public final class History {
    /** A commit with the inputs that it covers. */
    private record Step(
            CommitPoint commit,
            SortedMap<String, List<ConsumerRecord<byte[], byte[]>>> inputs,
            List<ConsumerRecord<byte[], byte[]>> outputs) {}

    private final Workload workload;
    private final List<String> inputTopics;
    private final Map<TopicPartition, NavigableMap<Long, ConsumerRecord<byte[], byte[]>>> inputs = new HashMap<>();
    private final List<List<Step>> steps = new ArrayList<>();
    private final List<TaskModel> models = new ArrayList<>();
    private long unprocessedCount;

    public History(Workload workload, int taskCount) {
        this.workload = workload;
        inputTopics = workload.getProgram().getTopics().inputs();
        for (int partition = 0; partition < taskCount; partition++) {
            steps.add(new ArrayList<>());
            models.add(workload.createModel(partition));
        }
    }

    /** Returns the number of committed input records that no commit covers yet. */
    public long getUnprocessedCount() {
        return unprocessedCount;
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

    /** Returns the commit with the given sequence number, or null if there is none. */
    public @Nullable CommitPoint getCommit(int partition, long sequence) {
        List<Step> chain = steps.get(partition);
        return sequence < 1 || sequence > chain.size()
                ? null
                : chain.get((int) sequence - 1).commit();
    }

    /** Returns whether {@code commit} was committed, at its offset. */
    public boolean isCommitted(int partition, CommitPoint commit) {
        CommitPoint actual = getCommit(partition, commit.header().sequence());
        return actual != null
                && actual.offset() == commit.offset()
                && actual.header().hash().equals(commit.header().hash());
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
        if (record.offset() < getPosition(getLastCommit(record.partition()), record.topic())) {
            throw new AssertionError("offset " + record.offset() + " of " + record.topic() + "-" + record.partition()
                    + " is committed after its task has passed it");
        }
        getInputs(record.topic(), record.partition()).put(record.offset(), record);
        unprocessedCount++;
    }

    /** Adds the child of the task's last commit. Throws {@link AssertionError} if its outputs differ from the model's. */
    public void addCommit(Event.Committed event) {
        SortedMap<String, List<ConsumerRecord<byte[], byte[]>>> covered = new TreeMap<>();
        for (String topic : inputTopics) {
            long from = getPosition(getLastCommit(event.partition()), topic);
            long to = getPosition(event.commit(), topic);
            if (to < from) {
                throw new AssertionError("the position in " + topic + " goes back from " + from + " to " + to);
            }
            List<ConsumerRecord<byte[], byte[]>> records = List.copyOf(
                    getInputs(topic, event.partition()).subMap(from, to).values());
            covered.put(topic, records);
            unprocessedCount -= records.size();
        }
        steps.get(event.partition()).add(new Step(event.commit(), covered, event.outputs()));
        models.get(event.partition()).applyCommit(covered, event.outputs());
    }

    /** Throws {@link AssertionError} unless {@code state} equals the model at {@code commit}. */
    public void checkState(int partition, StateReader state, @Nullable CommitPoint commit) {
        if (commit != null && !isCommitted(partition, commit)) {
            throw new AssertionError("the store names " + commit + ", which was not committed");
        }
        List<Step> chain = steps.get(partition);
        int sequence = commit == null ? 0 : (int) commit.header().sequence();
        TaskModel model = models.get(partition);
        if (sequence < chain.size()) {
            model = workload.createModel(partition);
            for (Step step : chain.subList(0, sequence)) {
                model.applyCommit(step.inputs(), step.outputs());
            }
        }
        model.checkState(workload.getProgram().openCommittedState(state, commit));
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
