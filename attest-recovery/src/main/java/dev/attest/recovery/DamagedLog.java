package dev.attest.recovery;

import dev.attest.audit.EvidenceReader;
import dev.attest.audit.HangingTransaction;
import dev.attest.audit.LostResults;
import dev.attest.audit.OutputAudit;
import dev.attest.audit.OutputTopics;
import dev.attest.audit.TaskHistory;
import dev.attest.audit.Tear;
import dev.attest.audit.TearCheck;
import dev.attest.config.ConfigurationException;
import dev.attest.control.Agreement;
import dev.attest.control.ControlReader;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlRecord.Identity;
import dev.attest.control.ControlView;
import dev.attest.control.ControlWriter;
import dev.attest.control.HaltCause;
import dev.attest.control.HaltNote;
import dev.attest.control.Identities;
import dev.attest.control.RecoveryState;
import dev.attest.execution.OutputPartitionCounts;
import dev.attest.log.BatchHeader;
import dev.attest.log.BatchPage;
import dev.attest.log.InputNames;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.Topics;
import dev.attest.plan.Loss;
import dev.attest.plan.Plan;
import dev.attest.plan.RefusalException;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.Scheduling;
import dev.attest.store.CommitHash;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommittedRecord;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.StateDirectory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** An application's log as the recovery actions observe it. They only read, and add each change to a plan. */
public final class DamagedLog implements AutoCloseable {
    private final RecoveryEnvironment environment;

    private final BlockingScheduling scheduling;
    private final ChangelogSource source;
    private final ControlReader control;
    private final Topics topics;
    private final LogDescription description;
    private @Nullable Log writingLog;
    private @Nullable OutputTopics outputTopics;
    private final Map<String, UUID> topicIds = new HashMap<>();
    private @Nullable Map<TopicPartition, Long> publishedOffsets;
    private final Map<String, Boolean> deletedTopics = new HashMap<>();
    private final Map<Path, StateDirectory> lockedDirectories = new HashMap<>();
    private final Set<String> printedLines = new HashSet<>();
    private final SortedMap<Integer, OperatorSession.Repair> unfencedTasks = new TreeMap<>();
    private final Set<CommitHash> verifiedCommits;
    private final List<InputProgress> diskProgress;
    private final Set<Integer> untornTasks = new HashSet<>();
    private final Set<UUID> unfencedSessionIds = new LinkedHashSet<>();
    private final Set<UUID> fencedSessionIds = new HashSet<>();
    private Plan.Builder plan = new Plan.Builder();
    private final List<Loss> coveringLosses = new ArrayList<>();
    private boolean isNamedAction;
    private boolean isRestore;
    private final List<Consumer<DamagedLog>> nextActions = new ArrayList<>();
    private final Map<Integer, List<LostResults>> lostResultsByTask = new HashMap<>();

    /**
     * @param diskProgress that of the commits on a disk
     * @param verifiedCommits shared by the plans of one command; see {@link ChangelogSource#canRebuild}
     */
    DamagedLog(RecoveryEnvironment environment, List<InputProgress> diskProgress, Set<CommitHash> verifiedCommits) {
        this.diskProgress = diskProgress;
        this.verifiedCommits = verifiedCommits;
        this.environment = environment;
        scheduling = environment.getScheduling();

        source = environment.openChangelog();
        Topics internal = Topics.createInternal(environment.getApplicationId());
        if (describeTopics(internal.listAll()).topics().size()
                < internal.listAll().size()) {
            throw new ConfigurationException(
                    "one of " + internal.listAll() + " does not exist. Start a worker, which creates it and halts");
        }
        control = new ControlReader(source.getLog(), internal.getControl(), scheduling);
        waitUntil("the end of the control topic", control::isCaughtUp);
        // The identity does not tell inputs from outputs, and a fence must cover every topic that a session wrote.
        List<String> others = control.getIdentities().stream()
                .flatMap(identity -> identity.topics().keySet().stream())
                .filter(name -> !internal.listAll().contains(name))
                .distinct()
                .toList();
        topics = new Topics(environment.getApplicationId(), List.of(), others, List.of());
        Set<String> names = new LinkedHashSet<>(topics.listAll());
        // After the loss of the control topic, only commits name the topics until a worker starts.
        if (others.isEmpty()) {
            streamLastProgress().forEach(progress -> names.addAll(listTopics(progress)));
        }
        description = describeTopics(List.copyOf(names));
    }

    /** Returns the progress of each task's last commit on the command's disk and in the changelog. */
    Stream<InputProgress> streamLastProgress() {
        return Stream.concat(
                diskProgress.stream(),
                IntStream.range(0, source.getPartitionCount())
                        .mapToObj(this::findLastCommit)
                        .filter(Objects::nonNull)
                        .map(CommitHeader::progress));
    }

    /** Returns the inputs and outputs that {@code progress} names. */
    static Set<String> listTopics(InputProgress progress) {
        Set<String> names = new TreeSet<>();
        progress.positions().keySet().forEach(name -> names.add(InputNames.getTopic(name)));
        names.addAll(listOutputs(progress));
        return names;
    }

    static Set<String> listOutputs(InputProgress progress) {
        return OutputPartitionCounts.parseCounts(progress).keySet();
    }

    RecoveryEnvironment getEnvironment() {
        return environment;
    }

    private LogDescription describeTopics(List<String> names) {
        return waitForResult("a description of " + names, source.getLog().describeTopics(names));
    }

    /** Returns 0 if {@code topic}, which no identity record needs to name, does not exist. */
    int getPartitionCount(String topic) {
        var found = (description.topics().containsKey(topic) ? description : describeTopics(List.of(topic)))
                .topics()
                .get(topic);
        return found == null ? 0 : found.leaders().size();
    }

    int getTask(TopicPartition input) {
        return input.partition() % source.getPartitionCount();
    }

    /** Returns the {@linkplain InputNames name} of {@code input} in the commits of its task. */
    String getName(TopicPartition input) {
        return InputNames.formatName(input, getTask(input));
    }

    /** Returns the partitions of the input {@code topic} that {@code task} reads, or will read once it runs. */
    List<TopicPartition> listPartitions(String topic, int task) {
        return InputNames.listPartitions(topic, task, source.getPartitionCount(), getPartitionCount(topic));
    }

    /** Returns the current ID of {@code topic}, which no identity record needs to name. It can be an {@linkplain InputNames input name}. */
    UUID getTopicId(String topic) {
        return topicIds.computeIfAbsent(
                InputNames.getTopic(topic),
                name -> Optional.ofNullable(
                                describeTopics(List.of(name)).topics().get(name))
                        .orElseThrow(() -> new RefusalException("create topic " + name + " first"))
                        .id());
    }

    /** Returns whether a rollback has removed {@code topic}. Its position is kept, but no task reads it. */
    boolean isRemoved(String topic) {
        Agreement agreement = control.getAgreement();
        return agreement != null && agreement.hasRemovedTopic(InputNames.getTopic(topic));
    }

    /** Returns whether {@code topic} was deleted after a rollback had removed it. */
    boolean isDeleted(String topic) {
        return isRemoved(topic)
                && deletedTopics.computeIfAbsent(
                        InputNames.getTopic(topic),
                        name -> describeTopics(List.of(name)).topics().isEmpty());
    }

    /** Returns the inputs for which the task once committed a position after that of {@code progress}, as far as the consumer group knows. */
    SortedMap<String, Long> findLaterPublishedOffsets(int partition, InputProgress progress) {
        if (publishedOffsets == null) {
            publishedOffsets = environment.readPublishedOffsets();
        }
        SortedMap<String, Long> later = new TreeMap<>();
        publishedOffsets.forEach((input, offset) -> {
            InputPosition position = progress.positions().get(getName(input));
            boolean isLater = position == null
                    ? offset > 0 && topics.listAll().contains(input.topic())
                    : offset > FormerPositions.getOriginalOffset(position);
            if (getTask(input) == partition && isLater) {
                later.put(getName(input), offset);
            }
        });
        return later;
    }

    /** Returns the consumer group's offset in {@code input} if Kafka has deleted records before it, or else null. */
    @Nullable
    Long findPublishedOffsetAfterDeletion(TopicPartition input) {
        Long offset =
                findLaterPublishedOffsets(getTask(input), InputProgress.INITIAL).get(getName(input));
        return offset != null && InputProbe.getOffsets(this, input).start() > 0 ? offset : null;
    }

    public Topics getTopics() {
        return topics;
    }

    LogDescription getDescription() {
        return description;
    }

    ChangelogSource getSource() {
        return source;
    }

    ControlView getControl() {
        return control;
    }

    Scheduling getScheduling() {
        return scheduling;
    }

    /** Returns the identity of the topics as they are now, without stores. */
    Identity getActualIdentity() {
        return Identities.createLogIdentity(topics, description, control);
    }

    /** Returns a log that can fence and commit. */
    Log getWritingLog() {
        if (writingLog == null) {
            writingLog = environment.connectForWriting(topics);
        }
        return writingLog;
    }

    ControlWriter getControlWriter() {
        return new ControlWriter(getWritingLog(), topics.getControl());
    }

    /** Follows the control topic until {@code condition} holds. */
    void waitUntil(String description, BooleanSupplier condition) {
        scheduling.waitUntil(description, () -> {
            control.poll(partition -> {});
            return condition.getAsBoolean();
        });
    }

    <T> T waitForResult(String description, CompletableFuture<T> future) {
        return scheduling.waitForResult(description, future);
    }

    /** Waits for an append to the control topic, and reads the topic up to it. */
    void readBack(CompletableFuture<Long> append) {
        long offset = waitForResult("an append to the control topic", append);
        waitUntil("offset " + offset + " of the control topic", () -> control.getPosition() > offset);
    }

    /** Returns null unless the task is halted. */
    @Nullable
    HaltCause findCause(int partition) {
        var halt = control.getTask(partition).halt();
        return halt == null ? null : halt.cause();
    }

    RecoveryState getRecovery(int partition) {
        var halt = control.getTask(partition).halt();
        return halt == null ? RecoveryState.EMPTY : halt.recovery();
    }

    /** See {@link ControlRecord.Halt#followsLostControlTopic}. */
    boolean followsLostControlTopic(int partition) {
        var halt = control.getTask(partition).halt();
        return halt != null && halt.followsLostControlTopic();
    }

    boolean hasNote(int partition, HaltNote note) {
        var halt = control.getTask(partition).halt();
        return halt != null && halt.hasNote(note);
    }

    /** Returns whether {@code last} has the move of {@link HaltNote#MOVED}. The note precedes that commit, which an interruption can have prevented. */
    boolean hasCommittedMove(int partition, CommitHeader last) {
        return hasNote(partition, HaltNote.MOVED)
                && !getRecovery(partition)
                        .moveParent()
                        .equals(Optional.of(last.hash().toString()));
    }

    RecoveryState.@Nullable StateSource findStateSource(int partition) {
        return getRecovery(partition).stateSource().orElse(null);
    }

    /** Does nothing unless the task is halted. Call it within {@link #addStep}. */
    void updateRecovery(int partition, UnaryOperator<RecoveryState> update) {
        var halt = control.getTask(partition).halt();
        RecoveryState next = update.apply(getRecovery(partition));
        if (halt != null && !next.equals(halt.recovery())) {
            readBack(getControlWriter().append(halt.withRecovery(next)));
        }
    }

    void updateNotes(int partition, Set<HaltNote> added, Set<HaltNote> removed) {
        updateRecovery(partition, state -> state.withNotes(added, removed));
    }

    void setStateSource(int partition, RecoveryState.StateSource source) {
        updateRecovery(partition, state -> state.withStateSource(source));
    }

    /** Returns {@code requested}, which must all be halted, or every halted task if it is empty. */
    public List<Integer> selectHalted(List<Integer> requested) {
        List<Integer> halted = IntStream.range(0, source.getPartitionCount())
                .filter(partition -> control.getTask(partition).halt() != null)
                .boxed()
                .toList();
        requested.stream()
                .filter(partition -> !halted.contains(partition))
                .findFirst()
                .ifPresent(partition -> {
                    throw new IllegalArgumentException("task " + partition
                            + " has no published halt. For a failed record, use retry, skip or dead-letter");
                });
        return requested.isEmpty() ? halted : requested;
    }

    /** Returns the last readable commit of a task, or null. */
    @Nullable
    CommitHeader findLastCommit(int partition) {
        return findLastCommit(partition, 0);
    }

    /** As {@link #findLastCommit}, for a commit on which the plan depends. If the task has a claim, a fence and a new plan follow. */
    @Nullable
    CommitHeader findFinalCommit(int partition) {
        return findFinalCommit(partition, OperatorSession.Repair.EXACT);
    }

    @Nullable
    CommitHeader findFinalCommit(int partition, OperatorSession.Repair repair) {
        requireReadable(new TopicPartition(topics.getChangelog(), partition));
        boolean isFenced = isFenced(partition);
        if (isFenced && findCause(partition) != null) {
            requireFencedWriter(new TopicPartition(topics.getChangelog(), partition));
        }
        if (findCause(partition) != null
                && (!isFenced || (repair != OperatorSession.Repair.NONE && hasRepairableTear(partition)))) {
            unfencedTasks.put(partition, repair);
        }
        CommitHeader last = findLastCommit(
                partition, isFenced ? source.getOffsets(partition).end() : 0);
        // The hash of a commit covers its timeline.
        addObservation("last commit of task " + partition, last == null ? CommitHash.NONE : last.hash());
        return last;
    }

    /** Ends the plan if a session whose claim the control topic has lost blocks the readers of {@code changelog}. A fence and a new plan follow. */
    private void requireFencedWriter(TopicPartition changelog) {
        findFirstOpenSession(changelog)
                .filter(id -> !fencedSessionIds.contains(id))
                .ifPresent(id -> {
                    requireFencedSession(id);
                    throw new RefusalException(changelog + " has an open transaction of session " + id
                            + ", which the command first fences");
                });
    }

    private Optional<UUID> findFirstOpenSession(TopicPartition partition) {
        return waitForResult("the first open transaction of " + partition, findFirstOpenProducer(partition))
                .flatMap(id -> waitForResult(
                        "the transaction coordinators", source.getLog().findSessionId(id)));
    }

    /** A fenced task gets no new tear, so one check without a finding suffices. */
    private boolean hasRepairableTear(int partition) {
        Tear tear = untornTasks.contains(partition)
                ? null
                : findTear(partition, source.getOffsets(partition).end());
        if (tear == null) {
            untornTasks.add(partition);
        }
        return tear != null && tear.losses().isEmpty();
    }

    <T> T runAudit(Function<EvidenceReader, CompletableFuture<T>> audit) {
        return EvidenceReader.runCheck(source.getLog(), scheduling, audit);
    }

    /** Runs {@code audit} on the changelog of a task below {@code endOffset}. */
    <T> T auditHistory(int partition, long endOffset, Function<TaskHistory, CompletableFuture<T>> audit) {
        return runAudit(reader -> audit.apply(new TaskHistory(
                reader,
                new TopicPartition(topics.getChangelog(), partition),
                source.getIdentity(partition).changelogTopicId(),
                endOffset)));
    }

    long fetchStableOffset(TopicPartition partition) {
        return waitForResult(
                "the last stable offset of " + partition, source.getLog().getStableOffset(partition));
    }

    /** Returns the findings of one audit for each plan. */
    List<LostResults> findLostResults(int partition) {
        return lostResultsByTask.computeIfAbsent(partition, task -> auditResults(task, /* restoresMarkers= */ false));
    }

    List<LostResults> auditResults(int partition, boolean restoresMarkers) {
        long endOffset = fetchStableOffset(new TopicPartition(topics.getChangelog(), partition));
        return auditHistory(
                partition,
                endOffset,
                history -> OutputAudit.findLosses(
                        source.getLog(), history, description, getOutputTopics(), restoresMarkers));
    }

    OutputTopics getOutputTopics() {
        if (outputTopics == null) {
            outputTopics = LostCommits.classifyOutputs(this);
        }
        return outputTopics;
    }

    @Nullable
    Tear findTear(int partition, long endOffset) {
        CommitPoint last = source.findLastCommitPoint(partition, endOffset);
        OutputTopics outputs = getOutputTopics();
        return auditHistory(
                        partition,
                        endOffset,
                        history -> TearCheck.findTear(history, last == null ? 0 : last.offset(), outputs))
                .orElse(null);
    }

    /** Returns the transaction of a session that holds the last stable offset of {@code partition}, if no coordinator will end it. */
    Optional<HangingTransaction> findHangingTransaction(TopicPartition partition, List<Long> producerIds) {
        return runAudit(reader -> HangingTransaction.findAtStableOffset(
                reader, partition, partition.topic().equals(topics.getChangelog()), producerIds));
    }

    /** Like {@link #findHangingTransaction}, for any producer that Kafka has forgotten. Nothing shows whose it is. */
    Optional<HangingTransaction> findForgottenTransaction(TopicPartition partition) {
        return waitForResult("the first open transaction of " + partition, findFirstOpenProducer(partition))
                .filter(id -> waitForResult(
                        "the transaction coordinators", source.getLog().isForgottenProducer(id)))
                .flatMap(id -> findHangingTransaction(partition, List.of(id)));
    }

    /** Gives the producer ID of the transaction that holds the last stable offset. */
    CompletableFuture<Optional<Long>> findFirstOpenProducer(TopicPartition partition) {
        return source.getLog()
                .findOldestOpenProducer(partition)
                .thenApply(open -> open.map(found -> found.id().producerId()));
    }

    /** Reads the batches from {@code startOffset} up to the present end, one page at a time. */
    Stream<BatchHeader> streamBatches(TopicPartition partition, long startOffset) {
        long endOffset = InputProbe.getOffsets(this, partition).end();
        LongFunction<BatchPage> readPage = offset -> waitForResult(
                "offset " + offset + " of " + partition, source.getLog().readBatches(partition, offset));
        return Stream.<@Nullable BatchPage>iterate(
                        readPage.apply(startOffset),
                        Objects::nonNull,
                        page -> Objects.requireNonNull(page).nextOffset() < Math.min(endOffset, page.highWatermark())
                                ? readPage.apply(page.nextOffset())
                                : null)
                .flatMap(page -> Objects.requireNonNull(page).batches().stream());
    }

    List<Long> listProducerIds(int task) {
        return control.getProducerIds(task, source.getIdentity(task).changelogTopicId());
    }

    /** No {@code read_committed} reader passes a hanging transaction. */
    void requireReadable(TopicPartition partition) {
        findHangingTransaction(partition, listProducerIds(partition.partition()))
                .or(() -> findForgottenTransaction(partition))
                .ifPresent(hanging -> {
                    throw new RefusalException(
                            partition + " has lost the marker of the transaction at offset " + hanging.startOffset()
                                    + ". Run 'attest recover apply' or 'attest recover complete-transaction', which ends it");
                });
    }

    boolean canRebuild(int partition) {
        return source.canRebuild(partition, verifiedCommits);
    }

    boolean isFenced(int partition) {
        return control.getTask(partition).claims().isEmpty();
    }

    /** Reads at least up to {@code minimumEnd}. */
    @Nullable
    CommitHeader findLastCommit(int partition, long minimumEnd) {
        CommittedRecord last = source.findLastCommit(partition, minimumEnd, ChangelogSource.UnreadableRecords.SKIP);
        return last == null ? null : last.record().getHeader();
    }

    /** Returns the cause and the remedy if the task's last commit lacks its schema, or null. Call {@link #findFinalCommit} first. */
    @Nullable
    String describeMissingSchema(int partition) {
        long offset = source.findUndecodedLastCommit(partition);
        return offset < 0
                ? null
                : "the changelog has lost the schema of its last commit, at offset " + offset
                        + ". Reseed from the newest disk, which has that schema. If no disk has it,"
                        + " 'reseed --repeat-results' discards the commit, and its input gets results again";
    }

    /** A new commit would hide an undecoded last commit from later actions, which would then accept an older state. */
    void requireSchema(int partition) {
        String missingSchema = describeMissingSchema(partition);
        if (missingSchema != null) {
            throw new RefusalException("cannot continue task " + partition + ", because " + missingSchema);
        }
    }

    /** {@code isNamed} states that the operator has selected {@code action}, which accepts its {@linkplain #addImpliedLoss implied losses}. */
    Plan createPlan(Consumer<DamagedLog> action, boolean isNamed) {
        plan = new Plan.Builder();
        isNamedAction = isNamed;
        nextActions.clear();
        coveringLosses.clear();
        lostResultsByTask.clear();
        outputTopics = null;
        publishedOffsets = null;
        unfencedTasks.clear();
        description.topics().forEach((name, topic) -> addObservation("ID of " + name, topic.id()));
        try {
            action.accept(this);
        } catch (RefusalException e) {
            plan = new Plan.Builder();
            coveringLosses.clear();
            plan.addRefusal(String.valueOf(e.getMessage()));
        }
        return plan.build();
    }

    /** Fences the claims on the tasks of the last plan, and returns whether there was one. */
    boolean fenceTasks() {
        unfencedTasks.forEach((partition, repair) -> new OperatorSession(this, partition, repair).close());
        List<CompletableFuture<Void>> fences = unfencedSessionIds.stream()
                .filter(fencedSessionIds::add)
                .map(id -> getWritingLog().fence(id))
                .toList();
        fences.forEach(fence -> waitForResult("the fence of a session", fence));
        return !unfencedTasks.isEmpty() || !fences.isEmpty();
    }

    /** Like the fence of {@link #findFinalCommit}, but without the barrier, which a hanging transaction would block. */
    void requireFencedSessions(int partition) {
        control.getTask(partition)
                .claims()
                .forEach(claim -> requireFencedSession(claim.value().sessionId()));
    }

    void requireFencedSession(UUID sessionId) {
        unfencedSessionIds.add(sessionId);
    }

    void setRestore(boolean value) {
        isRestore = value;
    }

    /** Returns whether the command is {@code attest restore}, which has tried the snapshots and has no option but {@code --accept}. */
    boolean isRestore() {
        return isRestore;
    }

    boolean isNamedAction() {
        return isNamedAction;
    }

    void addObservation(String name, Object value) {
        plan.addObservation(name, value);
    }

    /** {@code description} is an imperative phrase. */
    void addStep(String description, Runnable change) {
        plan.addStep(description, change);
    }

    /** Adds a step that appends {@code record} to the control topic. */
    void addAppend(String description, ControlRecord record) {
        addStep(description, () -> readBack(getControlWriter().append(record)));
    }

    /** Adds a step that halts a task. One that is already halted keeps its reason, and gets only the notes of {@code halt}. */
    void addHalt(ControlRecord.Halt halt) {
        int task = halt.partition();
        Supplier<ControlRecord.Halt> merge =
                () -> Objects.requireNonNullElse(control.getTask(task).halt(), halt)
                        .withNotes(halt.recovery().notes());
        if (!merge.get().equals(control.getTask(task).halt())) {
            addStep(
                    "halt task " + task + ": " + halt.reason(),
                    () -> readBack(getControlWriter().append(merge.get())));
        }
    }

    void addLoss(Loss loss, boolean isAccepted) {
        plan.addLoss(loss, isAccepted);
        coveringLosses.add(loss);
    }

    /** Returns those losses of the present plan that can account for an offset in the {@link FinalCheck}. */
    List<Loss> listCoveringLosses() {
        return coveringLosses;
    }

    /** Adds a loss that no evidence bounds. */
    void addLoss(Loss.Kind kind, int partition, boolean isAccepted, String description) {
        addLoss(new Loss(kind, partition, List.of(), description), isAccepted);
    }

    /** Adds a loss that is the documented purpose of an action, so that naming that action accepts it. */
    void addImpliedLoss(Loss loss) {
        plan.addLoss(loss, isNamedAction);
        // Without a range, such a loss concerns only what its text names, such as the unread records of a former topic.
        if (!loss.inputs().isEmpty() || loss.kind() == Loss.Kind.UNVERIFIED_RESULTS) {
            coveringLosses.add(loss);
        }
    }

    /** Makes the command fail after the steps of the plan. */
    void addRefusal(String reason) {
        plan.addRefusal(reason);
    }

    /** Continues with {@code action} after the steps of this plan, and after the actions that were added earlier. */
    void addNextAction(Consumer<DamagedLog> action) {
        nextActions.add(action);
    }

    List<Consumer<DamagedLog>> listNextActions() {
        return List.copyOf(nextActions);
    }

    /** Holds the lock until {@link #close}, so that no worker changes the copies between a plan and its steps. */
    StateDirectory lockDirectory(Path path) {
        return lockedDirectories.computeIfAbsent(path, environment::lockDirectory);
    }

    /** Prints {@code line} once, even if the plan is created again. */
    void printLine(String line) {
        if (printedLines.add(line)) {
            environment.printLine(line);
        }
    }

    static String formatPositions(InputProgress progress) {
        return progress.positions().entrySet().stream()
                .map(entry -> entry.getKey() + " at " + FormerPositions.formatOffset(entry.getValue()))
                .collect(Collectors.joining(", ", "[", "]"));
    }

    @Override
    public void close() {
        lockedDirectories.values().forEach(StateDirectory::close);
        control.close();
        source.close();
        if (writingLog != null) {
            writingLog.close();
        }
    }
}
