package dev.attest.recovery;

import dev.attest.config.ConfigurationException;
import dev.attest.control.Agreement;
import dev.attest.control.ControlReader;
import dev.attest.control.ControlRecord.Identity;
import dev.attest.control.ControlView;
import dev.attest.control.ControlWriter;
import dev.attest.control.HaltCause;
import dev.attest.control.HaltNote;
import dev.attest.control.Identities;
import dev.attest.control.RecoveryState;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.Topics;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.Scheduling;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommittedRecord;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** An application's log as the recovery actions see it. Every change goes through {@link #applyChange}. */
public final class DamagedLog implements AutoCloseable {
    private final RecoveryEnvironment environment;
    private final boolean isDryRun;
    private final BlockingScheduling scheduling;
    private final ChangelogSource source;
    private final ControlReader control;
    private final Topics topics;
    private final LogDescription description;
    private @Nullable Log writingLog;
    private final Map<String, UUID> topicIds = new HashMap<>();
    private @Nullable Map<TopicPartition, Long> publishedOffsets;
    private final Map<String, Boolean> deletedTopics = new HashMap<>();
    private int changeCount;

    public DamagedLog(RecoveryEnvironment environment, boolean isDryRun) {
        this.environment = environment;
        scheduling = environment.getScheduling();
        this.isDryRun = isDryRun;
        source = new ChangelogSource(environment.connect(), environment.getApplicationId(), environment::getScheduling);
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
        description = describeTopics(topics.listAll());
    }

    RecoveryEnvironment getEnvironment() {
        return environment;
    }

    private LogDescription describeTopics(List<String> names) {
        return waitForResult("a description of " + names, source.getLog().describeTopics(names));
    }

    /** Returns 0 if {@code topic}, which no identity record needs to name, does not exist. */
    int getPartitionCount(String topic) {
        var found = (topics.listAll().contains(topic) ? description : describeTopics(List.of(topic)))
                .topics()
                .get(topic);
        return found == null ? 0 : found.leaders().size();
    }

    /** Returns the current ID of {@code topic}, which no identity record needs to name. */
    UUID getTopicId(String topic) {
        return topicIds.computeIfAbsent(
                topic,
                name -> Optional.ofNullable(
                                describeTopics(List.of(name)).topics().get(name))
                        .orElseThrow(() -> new IllegalStateException("create topic " + name + " first"))
                        .id());
    }

    /** Returns whether a rollback has removed {@code topic}. Its position is kept, but no task reads it. */
    boolean isRemoved(String topic) {
        Agreement agreement = control.getAgreement();
        return agreement != null && agreement.hasRemovedTopic(topic);
    }

    /** Returns whether {@code topic} was deleted after a rollback had removed it. */
    boolean isDeleted(String topic) {
        return isRemoved(topic)
                && deletedTopics.computeIfAbsent(
                        topic, name -> describeTopics(List.of(name)).topics().isEmpty());
    }

    /** Returns the inputs for which the task once committed a position after that of {@code progress}, as far as the consumer group knows. */
    SortedMap<String, Long> findLaterPublishedOffsets(int partition, InputProgress progress) {
        if (publishedOffsets == null) {
            publishedOffsets = environment.readPublishedOffsets();
        }
        SortedMap<String, Long> later = new TreeMap<>();
        publishedOffsets.forEach((input, offset) -> {
            InputPosition position = progress.positions().get(input.topic());
            boolean isLater = position == null
                    ? offset > 0 && topics.listAll().contains(input.topic())
                    : offset > FormerPositions.getOriginalOffset(position);
            if (input.partition() == partition && isLater) {
                later.put(input.topic(), offset);
            }
        });
        return later;
    }

    /** Returns the consumer group's offset in {@code input} if Kafka has deleted records before it, or else null. */
    @Nullable
    Long findPublishedOffsetAfterDeletion(TopicPartition input) {
        Long offset = findLaterPublishedOffsets(input.partition(), InputProgress.INITIAL)
                .get(input.topic());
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

    boolean hasNote(int partition, HaltNote note) {
        var halt = control.getTask(partition).halt();
        return halt != null && halt.hasNote(note);
    }

    RecoveryState.@Nullable StateSource findStateSource(int partition) {
        return getRecovery(partition).stateSource().orElse(null);
    }

    /** Does nothing unless the task is halted. Call it within {@link #applyChange}. */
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

    /** As {@link #findLastCommit}, after every transaction of a halted task is decided, an interrupted command's included. */
    @Nullable
    CommitHeader findFinalCommit(int partition) {
        if (control.getTask(partition).claims().isEmpty()) {
            return findLastCommit(partition, source.getOffsets(partition).end());
        }
        if (isDryRun) {
            return findLastCommit(partition);
        }
        try (OperatorSession session = new OperatorSession(this, partition)) {
            return session.getLastCommit();
        }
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
            throw new IllegalStateException("cannot continue task " + partition + ", because " + missingSchema);
        }
    }

    /** Prints {@code description}, an imperative phrase, and runs {@code change} unless this is a dry run. */
    void applyChange(String description, Runnable change) {
        changeCount++;
        if (!isDryRun) {
            change.run();
        }
        printLine((isDryRun ? "Would " : "Done: ") + description);
    }

    void printLine(String line) {
        environment.printLine(line);
    }

    public void printSummary() {
        printLine(
                changeCount == 0
                        ? "Nothing to do."
                        : changeCount + (isDryRun ? " change(s) planned; none made." : " change(s) made."));
    }

    static String formatPositions(InputProgress progress) {
        return progress.positions().entrySet().stream()
                .map(entry -> entry.getKey() + " at " + FormerPositions.formatOffset(entry.getValue()))
                .collect(Collectors.joining(", ", "[", "]"));
    }

    @Override
    public void close() {
        control.close();
        source.close();
        if (writingLog != null) {
            writingLog.close();
        }
    }
}
