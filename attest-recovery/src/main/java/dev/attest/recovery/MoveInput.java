package dev.attest.recovery;

import dev.attest.control.Agreement;
import dev.attest.control.HaltCause;
import dev.attest.execution.AddedPartitions;
import dev.attest.execution.TableFreshness;
import dev.attest.log.InputGaps;
import dev.attest.log.InputNames;
import dev.attest.plan.Loss;
import dev.attest.program.RecordFingerprints;
import dev.attest.program.StageOffsets;
import dev.attest.store.CommitHeader;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.commit.MetadataCommits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Commits other input positions, as far as a {@link PositionPlan} permits them. */
public final class MoveInput {
    private MoveInput() {}

    /**
     * Moves each input to its offset in {@code requested}, or else to the first retained record that its task has not read.
     *
     * @param keepsOffsets whether the operator states that a topic of another or an unknown ID has the same offsets
     * @throws IllegalStateException if a task's last commit lacks its schema, or, after the other moves, if that record
     *     is unknown for an input
     */
    public static void movePositions(
            DamagedLog log,
            List<Integer> partitions,
            Map<String, Long> requested,
            boolean keepsOffsets,
            ResultPolicy policy) {
        Repin.requirePinned(log);
        List<String> unknown = new ArrayList<>();
        for (int partition : partitions) {
            CommitHeader last = log.findFinalCommit(partition);
            log.requireSchema(partition);
            if (!(last == null ? InputProgress.INITIAL : last.progress())
                    .positions()
                    .keySet()
                    .containsAll(requested.keySet())) {
                throw new IllegalArgumentException(
                        "task " + partition + " has no position in topic " + String.join(", ", requested.keySet()));
            }
            if (last == null) {
                continue;
            }
            // The reseed decides which state the position belongs to.
            Repin.requireOwnOffsets(log, partition);
            PositionPlan plan = new PositionPlan(log, partition, last, policy);
            plan.getProgress().positions().forEach((topic, position) -> {
                if (log.isRemoved(topic) && !FormerPositions.isFormer(position)) {
                    return;
                }
                TopicPartition input = InputNames.parseName(topic, partition);
                InputPosition target = findTarget(log, input, position, requested.get(topic), keepsOffsets);
                if (target != null) {
                    plan.moveInput(topic, target, keepsOffsets && FormerPositions.isUndecided(position));
                } else if (!log.isNamedAction()) {
                    // The resume handles an undecided position.
                    if (!FormerPositions.isFormer(position)) {
                        log.addLoss(
                                Loss.Kind.REPEATED_RESULTS,
                                partition,
                                policy.mayRepeat(),
                                "Kafka cannot tell which records of " + input
                                        + " were processed, so the task reads them all. 'move-input --partition --topic --offset' gives the first unprocessed one instead");
                        plan.moveInput(topic, InputProbe.getStart(log, input), /* keepsOffsets= */ false);
                    }
                } else if (requested.isEmpty()) {
                    unknown.add(input + " (last at " + FormerPositions.formatOffset(position) + ")");
                }
            });
            if (log.findCause(partition) instanceof HaltCause.InputGap gap) {
                // The halt names only the topic.
                InputNames.listPartitions(gap.topic(), partition, plan.getProgress()).stream()
                        .filter(input -> plan.getProgress().positions().containsKey(log.getName(input)))
                        .forEach(input -> acceptGaps(log, input, gap.kind(), plan, policy));
            }
            if (plan.isMoved()) {
                FinalCheck.checkMove(log, partition, last, plan, policy);
            }
            plan.commitPlan();
        }
        if (!unknown.isEmpty()) {
            log.addRefusal("Kafka cannot tell which records of " + String.join(", ", unknown)
                    + " were processed. Give the first unprocessed offset with --partition, --topic and --offset");
        }
    }

    /** Moves the positions that an input no longer has. The resume moves those of a recreated input. */
    static void moveLostPositions(DamagedLog log, List<Integer> partitions, ResultPolicy policy) {
        movePositions(
                log,
                partitions.stream()
                        .filter(partition -> hasLostPosition(log, partition))
                        .toList(),
                Map.of(),
                /* keepsOffsets= */ false,
                policy);
    }

    private static boolean hasLostPosition(DamagedLog log, int partition) {
        CommitHeader last = log.findFinalCommit(partition);
        LostImports imports = LostImports.forTask(log, partition);
        return last != null
                && (log.findCause(partition) instanceof HaltCause.InputGap
                        || addUnreadPartitions(log, partition, FormerPositions.getProgress(log, partition, last))
                                .positions()
                                .entrySet()
                                .stream()
                                .anyMatch(entry -> {
                                    TopicPartition input = InputNames.parseName(entry.getKey(), partition);
                                    InputPosition position = entry.getValue();
                                    if (FormerPositions.isFormer(position)
                                            || position.offset() < 0
                                            || log.isRemoved(input.topic())) {
                                        return false;
                                    }
                                    InputPosition unread = InputProbe.findFirstUnread(log, input, position);
                                    // The resume keeps the imports that only the state has.
                                    boolean isLostImport = imports != null
                                            && imports.partition().equals(input)
                                            && unread != null
                                            && unread.offset() < position.offset();
                                    return !position.equals(unread) && !isLostImport;
                                }));
    }

    /**
     * Returns {@code progress} with offset 0 for each added partition that has lost records before {@code task} had a position in it.
     * Its owner starts there, and halts.
     */
    static InputProgress addUnreadPartitions(DamagedLog log, int task, InputProgress progress) {
        SortedMap<String, InputPosition> positions = new TreeMap<>(progress.positions());
        listUnreadPartitions(log.getControl().getAgreement(), progress, topic -> log.listPartitions(topic, task), task)
                .stream()
                .filter(input -> InputProbe.getOffsets(log, input).start() > 0)
                .forEach(input -> positions.put(log.getName(input), new InputPosition(0, -1)));
        return progress.withPositions(positions);
    }

    /** Returns the added partitions in which {@code task} has no position, and that its owner reads from offset 0. */
    static List<TopicPartition> listUnreadPartitions(
            @Nullable Agreement agreement,
            InputProgress progress,
            Function<String, List<TopicPartition>> listPartitions,
            int task) {
        return progress.positions().entrySet().stream()
                .filter(entry -> agreement != null
                        && agreement.getDefinition().isOnlyInput(entry.getKey())
                        && !FormerPositions.isFormer(entry.getValue()))
                .flatMap(entry -> listPartitions.apply(entry.getKey()).stream())
                .filter(input -> AddedPartitions.startsAtZero(progress, InputNames.formatName(input, task)))
                .toList();
    }

    /** Compaction has removed versions of the rows of {@code table} that another input's unprocessed records can need. */
    private static void checkNoBacklog(
            DamagedLog log, InputProgress progress, TopicPartition table, ResultPolicy policy) {
        var definition = Objects.requireNonNull(log.getControl().getAgreement(), "the control topic has no definition")
                .getDefinition();
        definition.topics().keySet().stream()
                .filter(definition::isInput)
                .flatMap(topic -> log.listPartitions(topic, log.getTask(table)).stream())
                .forEach(input -> {
                    String topic = log.getName(input);
                    long offset = Math.max(0, StageOffsets.getProcessedOffset(progress, topic));
                    // A table's processor seldom reads rows. If it can, the task halts before a call that is due too
                    // early.
                    boolean isTable = input.equals(table)
                            || progress.attributes().containsKey(TableFreshness.ATTRIBUTE_PREFIX + topic);
                    if (!isTable && InputProbe.getOffsets(log, input).end() > offset) {
                        log.addLoss(
                                Loss.Kind.INCOMPLETE_STATE,
                                log.getTask(table),
                                policy.maySkip(),
                                "the unprocessed records of " + input + " can need rows of " + table
                                        + " that compaction has removed. Pass --skip-results to process them without those rows");
                    }
                });
    }

    /** A reload cannot tell another processor's entry from a row whose tombstone the task has missed. */
    private static void checkNoOtherWriter(
            DamagedLog log, InputProgress progress, TopicPartition table, ResultPolicy policy) {
        String store = progress.attributes().get(TableFreshness.WRITER_ATTRIBUTE_PREFIX + log.getName(table));
        if (store != null) {
            log.addLoss(
                    Loss.Kind.INCOMPLETE_STATE,
                    log.getTask(table),
                    policy.maySkip(),
                    "another processor has written to store '" + store
                            + "', and the reload deletes each entry whose key " + table
                            + " lacks. Pass --skip-results to continue without those entries");
        }
    }

    /** Permits the gaps up to the end of {@code input}, so that the records between them get results. */
    private static void acceptGaps(
            DamagedLog log,
            TopicPartition input,
            HaltCause.InputGap.Kind kind,
            PositionPlan plan,
            ResultPolicy policy) {
        int task = log.getTask(input);
        switch (kind) {
            case CUSTOM_TABLE ->
                log.addLoss(
                        Loss.Kind.INCOMPLETE_STATE,
                        task,
                        policy.maySkip(),
                        "the table of " + input + " can have deleted rows. " + InputGaps.CUSTOM_TABLE_ADVICE);
            case INCOMPLETE_TABLE ->
                log.addLoss(
                        Loss.Kind.INCOMPLETE_STATE,
                        task,
                        policy.maySkip(),
                        Objects.requireNonNull(log.getControl().getTask(task).halt())
                                .reason());
            case MATERIALIZED_TABLE -> {
                checkNoBacklog(log, plan.getProgress(), input, policy);
                checkNoOtherWriter(log, plan.getProgress(), input, policy);
            }
            case STREAM ->
                log.addImpliedLoss(new Loss(
                        Loss.Kind.MISSING_RESULTS,
                        task,
                        List.of(),
                        "compaction has removed unread records of " + input + " from offset "
                                + FormerPositions.getOffset(plan.getProgress(), log.getName(input)) + " on"));
        }
        if (kind == HaltCause.InputGap.Kind.MATERIALIZED_TABLE || kind == HaltCause.InputGap.Kind.INCOMPLETE_TABLE) {
            plan.setIncompleteTableAccepted(log.getName(input), policy.maySkip());
        }
        plan.acceptGaps(log.getName(input), InputProbe.getOffsets(log, input).end());
    }

    private static @Nullable InputPosition findTarget(
            DamagedLog log,
            TopicPartition input,
            InputPosition position,
            @Nullable Long requestedOffset,
            boolean keepsOffsets) {
        if (requestedOffset != null) {
            return InputProbe.getPosition(log, input, requestedOffset);
        }
        if (FormerPositions.isUndecided(position)) {
            return keepsOffsets
                    ? InputProbe.getPosition(log, input, FormerPositions.getOriginalOffset(position))
                    : null;
        }
        return FormerPositions.isFormer(position)
                ? InputProbe.getStart(log, input)
                : InputProbe.findFirstUnread(log, input, position);
    }

    /** A decision without a fingerprint, such as one of 0.2.0, would apply to any record that gets its offset. */
    private static void removeUnboundDecision(DamagedLog log, int partition, InputProgress from, InputProgress to) {
        var decision = log.getControl().getTask(partition).decision();
        if (decision == null || decision.value().fingerprint() != RecordFingerprints.UNKNOWN) {
            return;
        }
        String topic = decision.value().record().source();
        if (!Objects.equals(from.positions().get(topic), to.positions().get(topic))) {
            log.readBack(log.getControlWriter().appendTombstone(decision.value()));
        }
    }

    static boolean differsFromCommit(InputProgress progress, CommitHeader last) {
        return !progress.attributes().equals(last.progress().attributes())
                || !progress.positions().equals(last.progress().positions())
                // The start of a recreated input can equal the position in the former one.
                || last.progress().topicIds().entrySet().stream()
                        .anyMatch(id ->
                                !id.getValue().equals(progress.topicIds().getOrDefault(id.getKey(), id.getValue())));
    }

    /** Commits {@code progress} as the child of {@code last}, unless their positions and attributes are equal. {@code preparation} precedes the commit. */
    static void commitProgress(
            DamagedLog log, int partition, CommitHeader last, InputProgress progress, Runnable preparation) {
        if (!differsFromCommit(progress, last)) {
            return;
        }
        log.requireSchema(partition);
        boolean acceptsGaps = progress.positions().keySet().stream()
                .anyMatch(topic -> InputGaps.getFirstRequiredOffset(progress, topic)
                        > InputGaps.getFirstRequiredOffset(last.progress(), topic));
        String replays = progress.positions().keySet().stream()
                .filter(topic -> InputMoves.getHandover(progress, topic).endOffset()
                        > FormerPositions.getOffset(progress, topic))
                .map(topic -> ", and replay " + topic + " without results up to offset "
                        + InputMoves.getHandover(progress, topic).endOffset())
                .collect(Collectors.joining());
        String source = DamagedLog.formatPositions(last.progress());
        String target = DamagedLog.formatPositions(progress);
        log.addStep(
                (source.equals(target)
                                ? "keep the input of task " + partition + " at "
                                : "move the input of task " + partition + " from " + source + " to ")
                        + target
                        + replays
                        + (acceptsGaps ? ", and skip the records that compaction has removed" : ""),
                () -> {
                    preparation.run();
                    removeUnboundDecision(log, partition, last.progress(), progress);
                    try (OperatorSession session = new OperatorSession(log, partition)) {
                        session.requireLastCommit(last);
                        // Without checkpoints, an audit starts at the last commit.
                        if (!log.getControl().getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_4)) {
                            ResultRewrite.preserveFindings(log, partition);
                        }
                        session.commit(List.of(MetadataCommits.createProgressCommit(
                                session.createChain(last), session.addTimeline(progress, last))));
                    }
                });
    }
}
