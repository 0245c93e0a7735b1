package dev.attest.faults.simulation.history;

import dev.attest.control.WorkerId;
import dev.attest.faults.simulation.workload.Result;
import dev.attest.faults.simulation.workload.TaskModel;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.log.OffsetRange;
import dev.attest.store.CommitHash;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.StateReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Every committed input record and every commit, kept outside the log, which truncates and can be damaged. */
public final class History {
    private static final class TaskSteps {
        final Map<CommitHash, Step> byHash = new LinkedHashMap<>();

        @Nullable
        Step first;

        @Nullable
        Step last;

        /** The commits that no damage can have lost or forked: those since the last repair, until the next damage. */
        final Set<CommitHash> intactHashes = new HashSet<>();

        boolean isDamaged;

        /** The state after {@link #last}. */
        TaskModel model;

        TaskSteps(TaskModel model) {
            this.model = model;
        }
    }

    private record CommitOffset(int partition, CommitHash hash, long offset) {}

    /** One of the two highest bits marks a position of a former topic, whose successor is read from its start. */
    private static final long MIN_FORMER_OFFSET = 1L << 61;

    private final Workload workload;
    private final List<String> inputTopics;
    private final Map<TopicPartition, NavigableMap<Long, ConsumerRecord<byte[], byte[]>>> inputs = new HashMap<>();
    /** By task, its input partitions beyond the one with its own number, once they have a record. */
    private final Map<Integer, Set<TopicPartition>> addedPartitions = new HashMap<>();

    private final List<TaskSteps> tasks = new ArrayList<>();
    private final Set<CommitOffset> commitOffsets = new HashSet<>();
    private final Map<UUID, WorkerId> workersBySession = new LinkedHashMap<>();
    private final Map<WorkerId, FetchedRecords> fetchedRecords = new HashMap<>();

    /** By task, what the author of its torn commit had fetched by then. */
    private final Map<Integer, FetchedRecords> tornFetches = new HashMap<>();

    private final Map<UUID, Long> operatorClaimOffsets = new HashMap<>();
    private long unprocessedCount;
    private boolean isLogDamaged;

    public History(Workload workload, int taskCount) {
        this.workload = workload;
        inputTopics = workload.getProgram().getTopics().inputs();
        for (int partition = 0; partition < taskCount; partition++) {
            tasks.add(new TaskSteps(workload.createModel(partition)));
        }
    }

    /**
     * From now on a commit can have any earlier one as its parent and can replay input without output, and it covers the
     * records that its worker has fetched.
     */
    public void markLogDamaged(List<Integer> partitions) {
        for (int partition : partitions) {
            tasks.get(partition).isDamaged = true;
            tasks.get(partition).intactHashes.clear();
        }
        isLogDamaged = true;
        workload.markLogDamaged();
    }

    /** Requires that no earlier session can commit any more. */
    public void markLogRepaired() {
        tasks.forEach(task -> task.isDamaged = false);
    }

    /** Returns whether no damage can have lost or forked {@code commit}, which is null before the first one. */
    public boolean isIntact(int partition, @Nullable CommitPoint commit) {
        return !isLogDamaged
                || (commit != null
                        && tasks.get(partition)
                                .intactHashes
                                .contains(commit.header().hash()));
    }

    public boolean isLogDamaged() {
        return isLogDamaged;
    }

    /** Returns the number of committed input records that no commit covers yet, or that are only buffered. Requires an intact log. */
    public long getUnprocessedCount() {
        return unprocessedCount + getBufferedCount();
    }

    public long getBufferedCount() {
        return tasks.stream().mapToLong(task -> task.model.getBufferedCount()).sum();
    }

    /** Returns whether the task has a committed input record that no commit covers yet. Requires an intact log. */
    public boolean hasUnprocessedInput(int partition) {
        return listInputPartitions(partition).stream()
                .anyMatch(input -> getInputs(input.topic(), input.partition())
                                .ceilingKey(getFirstUnprocessed(input.topic(), input.partition()))
                        != null);
    }

    /** Returns the task's own partition of each input, and then the added ones that have had a record. */
    public List<TopicPartition> listInputPartitions(int task) {
        return Stream.concat(
                        inputTopics.stream().map(topic -> new TopicPartition(topic, task)),
                        addedPartitions.getOrDefault(task, Set.of()).stream())
                .toList();
    }

    /** Returns the key of a partition's position in a commit, as {@code attest-runtime/design/formats.md} defines it. */
    public String formatName(String topic, int partition) {
        return partition < tasks.size() ? topic : topic + "@" + partition;
    }

    public long getFirstUnprocessed(String topic, int partition) {
        return getPosition(getLastCommit(partition % tasks.size()), formatName(topic, partition));
    }

    public @Nullable CommitPoint getLastCommit(int partition) {
        return getCommit(tasks.get(partition).last);
    }

    /** Returns the commit with the given ordinal in {@link #listLineage}, from 1 on, or null. */
    public @Nullable CommitPoint getCommit(int partition, long ordinal) {
        List<Step> lineage = listLineage(partition);
        return ordinal < 1 || ordinal > lineage.size() ? null : lineage.get((int) ordinal - 1).commit;
    }

    /** Returns the latest commit that followed {@code commit}, or the first one if that is null. */
    public @Nullable CommitPoint getNextCommit(int partition, @Nullable CommitPoint commit) {
        TaskSteps task = tasks.get(partition);
        Step step = commit == null ? null : task.byHash.get(commit.header().hash());
        return getCommit(step == null ? task.first : step.lastChild);
    }

    /** Returns the steps that make up the state of the task's last commit, oldest first. */
    public List<Step> listLineage(int partition) {
        return Step.listLineage(tasks.get(partition).last);
    }

    public Step getLastStep(int partition) {
        return Objects.requireNonNull(tasks.get(partition).last);
    }

    /** Returns whether {@code commit} was committed, at its offset. */
    public boolean isCommitted(int partition, CommitPoint commit) {
        return commitOffsets.contains(
                new CommitOffset(partition, commit.header().hash(), commit.offset()));
    }

    /** Returns the input records that the task's last commit added. */
    public List<ConsumerRecord<byte[], byte[]>> listLastInputs(int partition) {
        return getLastStep(partition).listInputs();
    }

    /** Adds a committed input record. Throws {@link AssertionError} if its task has already passed it on an intact log. */
    public void addInput(ConsumerRecord<byte[], byte[]> record) {
        if (!isLogDamaged && record.offset() < getFirstUnprocessed(record.topic(), record.partition())) {
            throw new AssertionError("offset " + record.offset() + " of " + record.topic() + "-" + record.partition()
                    + " is committed after its task has passed it");
        }
        if (record.partition() >= tasks.size()) {
            addedPartitions
                    .computeIfAbsent(record.partition() % tasks.size(), task -> new LinkedHashSet<>())
                    .add(new TopicPartition(record.topic(), record.partition()));
        }
        getInputs(record.topic(), record.partition()).put(record.offset(), record);
        unprocessedCount++;
        workload.observeInput(record);
    }

    /** Adds a worker's commit. Throws {@link AssertionError} if its outputs differ from the model's. */
    public void addCommit(Event.Committed event) {
        int partition = event.partition();
        Step parent = findParent(partition, event.commit());
        SortedMap<String, List<ConsumerRecord<byte[], byte[]>>> covered = new TreeMap<>();
        for (TopicPartition input : listInputPartitions(partition)) {
            String topic = input.topic();
            String name = formatName(topic, input.partition());
            long from =
                    hasSameTopicId(getCommit(parent), event.commit(), topic) ? getPosition(getCommit(parent), name) : 0;
            long to = getPosition(event.commit(), name);
            if (to < from) {
                throw new AssertionError("the position in " + input + " goes back from " + from + " to " + to);
            }
            InputPosition position =
                    event.commit().header().progress().positions().get(name);
            List<ConsumerRecord<byte[], byte[]>> records = isLogDamaged
                    ? Objects.requireNonNull(tornFetches.getOrDefault(
                                    partition, fetchedRecords.get(workersBySession.get(event.sessionId()))))
                            .listRecords(
                                    input,
                                    event.commit()
                                            .header()
                                            .progress()
                                            .topicIds()
                                            .get(topic),
                                    new OffsetRange(from, to),
                                    position == null ? -1 : position.leaderEpoch())
                    : List.copyOf(
                            getInputs(topic, input.partition()).subMap(from, to).values());
            covered.put(name, records);
            unprocessedCount -= records.size();
        }
        addStep(partition, new Step(event.commit(), parent, covered, event.outputs()));
    }

    /** Returns false unless a repair has written an earlier {@code commit} again, after damage had aborted or lost it. */
    public boolean addRepeatedCommit(int partition, CommitPoint commit) {
        TaskSteps task = tasks.get(partition);
        Step step = task.byHash.get(commit.header().hash());
        if (step == null || !isLogDamaged) {
            return false;
        }
        commitOffsets.add(new CommitOffset(partition, commit.header().hash(), commit.offset()));
        task.model = getModel(partition, step);
        task.last = step;
        return true;
    }

    /** Adds the commits of an operator's transaction. They must keep the state, or, if {@code isReset}, restore an earlier one. */
    public void addOperatorCommits(int partition, List<CommitPoint> commits, boolean isReset) {
        Step parent = isReset
                ? findSource(partition, commits.get(commits.size() - 1).header())
                : findParent(partition, commits.get(0));
        commits.forEach(commit -> addStep(partition, new Step(commit, parent, new TreeMap<>(), List.of())));
    }

    /** Adds a commit without input that another client has appended. It counts only once a task continues it. */
    public void addForkCommit(int partition, CommitPoint commit) {
        commitOffsets.add(new CommitOffset(partition, commit.header().hash(), commit.offset()));
        tasks.get(partition)
                .byHash
                .put(
                        commit.header().hash(),
                        new Step(commit, findParent(partition, commit), new TreeMap<>(), List.of()));
    }

    /** Returns the latest step with the state of {@code header}, and with as many of its offsets and attributes as possible. */
    private @Nullable Step findSource(int partition, CommitHeader header) {
        // The first record of an export can have the digest of the empty state.
        if (header.progress().equals(InputProgress.INITIAL)) {
            return null;
        }
        Comparator<Step> bySimilarity = Comparator.<Step>comparingLong(step -> inputTopics.stream()
                        .filter(topic ->
                                getUnmarkedOffset(step.commit.header(), topic) == getUnmarkedOffset(header, topic))
                        .count())
                .thenComparingLong(step -> step.commit.header().progress().attributes().entrySet().stream()
                        .filter(header.progress().attributes().entrySet()::contains)
                        .count());
        return tasks.get(partition).byHash.values().stream()
                .filter(step -> step.commit.header().getStateDigest() == header.getStateDigest()
                        && step.commit.header().progress().streamTimeMs()
                                == header.progress().streamTimeMs())
                .reduce((earlier, later) -> bySimilarity.compare(earlier, later) > 0 ? earlier : later)
                .orElse(null);
    }

    /** Throws {@link AssertionError} unless {@code state} equals the model at {@code commit}. */
    public void checkState(int partition, StateReader state, @Nullable CommitPoint commit) {
        if (commit != null && !isCommitted(partition, commit)) {
            throw new AssertionError("the store names " + commit + ", which was not committed");
        }
        Step step = commit == null
                ? null
                : tasks.get(partition).byHash.get(commit.header().hash());
        getModel(partition, step).checkState(workload.getProgram().openCommittedState(state, commit));
    }

    public void addWorker(WorkerId worker, FetchedRecords records) {
        fetchedRecords.put(worker, records);
    }

    /** Follows each transaction of {@code task} but a repair. If its commit record is aborted, no later fetch is the input of that commit. */
    public void markTransaction(int task, UUID sessionId, boolean isCommitRecordAborted) {
        FetchedRecords records = fetchedRecords.get(workersBySession.get(sessionId));
        if (records != null && isCommitRecordAborted) {
            tornFetches.put(task, records.createCopy());
        } else {
            tornFetches.remove(task);
        }
    }

    public void addSession(UUID sessionId, WorkerId worker) {
        workersBySession.put(sessionId, worker);
    }

    /** Returns every session that a claim has named. */
    public List<UUID> listSessions() {
        return List.copyOf(workersBySession.keySet());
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

    private @Nullable Step findParent(int partition, CommitPoint commit) {
        CommitHash hash = commit.header().parentHash();
        Step parent = tasks.get(partition).byHash.get(hash);
        if (parent == null && !hash.equals(CommitHash.NONE)) {
            throw new AssertionError("the parent " + hash + " was not committed");
        }
        return parent;
    }

    private void addStep(int partition, Step step) {
        TaskSteps task = tasks.get(partition);
        commitOffsets.add(new CommitOffset(partition, step.commit.header().hash(), step.commit.offset()));
        task.byHash.put(step.commit.header().hash(), step);
        if (!task.isDamaged) {
            task.intactHashes.add(step.commit.header().hash());
        }
        task.model = getModel(partition, step.parent);
        task.last = step;
        if (step.parent == null) {
            task.first = step;
        } else {
            step.parent.lastChild = step;
        }
        step.processedInputs = workload.selectProcessedInputs(
                step.inputs.values().stream().flatMap(List::stream).toList(), step.outputs);
        step.results = applyStep(step, task.model).stream()
                .map(result -> result.withDefaultCauses(step.processedInputs))
                .toList();
    }

    private TaskModel getModel(int partition, @Nullable Step step) {
        if (Objects.equals(step, tasks.get(partition).last)) {
            return tasks.get(partition).model;
        }
        TaskModel model = workload.createModel(partition);
        Step.listLineage(step).forEach(earlier -> applyStep(earlier, model));
        return model;
    }

    private List<Result> applyStep(Step step, TaskModel model) {
        if (step.inputs.isEmpty()) {
            return List.of();
        }
        model.prepareCommit(step.commit.header().progress());
        List<Result> results = model.computeResults(step.inputs, step.outputs);
        if (!isLogDamaged) {
            TaskModel.checkEqual(results.size(), step.outputs.size(), () -> "the result count");
        }
        return results;
    }

    private NavigableMap<Long, ConsumerRecord<byte[], byte[]>> getInputs(String topic, int partition) {
        return inputs.computeIfAbsent(new TopicPartition(topic, partition), key -> new TreeMap<>());
    }

    private static @Nullable CommitPoint getCommit(@Nullable Step step) {
        return step == null ? null : step.commit;
    }

    private static boolean hasSameTopicId(@Nullable CommitPoint parent, CommitPoint commit, String topic) {
        UUID parentId =
                parent == null ? null : parent.header().progress().topicIds().get(topic);
        return parentId == null
                || parentId.equals(commit.header().progress().topicIds().get(topic));
    }

    private static long getUnmarkedOffset(CommitHeader header, String topic) {
        InputPosition position = header.progress().positions().get(topic);
        return position == null ? 0 : position.offset() % MIN_FORMER_OFFSET;
    }

    private static long getPosition(@Nullable CommitPoint commit, String topic) {
        InputPosition position =
                commit == null ? null : commit.header().progress().positions().get(topic);
        return position == null || position.offset() >= MIN_FORMER_OFFSET ? 0 : position.offset();
    }
}
