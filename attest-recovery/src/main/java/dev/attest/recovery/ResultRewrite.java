package dev.attest.recovery;

import dev.attest.audit.LostResults;
import dev.attest.audit.OutputAudit;
import dev.attest.control.Agreement;
import dev.attest.control.Definition;
import dev.attest.control.HaltCause;
import dev.attest.control.InputRange;
import dev.attest.control.RecoveryState;
import dev.attest.execution.OutputPartitionCounts;
import dev.attest.log.InputNames;
import dev.attest.plan.Loss;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Plans the way on for a task whose outputs have lost committed results, whatever its halt names. */
final class ResultRewrite {
    private final DamagedLog log;
    private final int partition;
    private final InputProgress progress;
    private final boolean isRewound;

    /** The findings of the audit that no rewind has undone. */
    private final List<LostResults> losses;

    ResultRewrite(DamagedLog log, int partition, CommitHeader last, InputProgress progress) {
        this(log, partition, last, progress, log.findLostResults(partition));
    }

    private ResultRewrite(
            DamagedLog log, int partition, CommitHeader last, InputProgress progress, List<LostResults> findings) {
        this.log = log;
        this.partition = partition;
        this.progress = progress;
        var rewind = log.getRecovery(partition)
                .rewind()
                .filter(commit -> commit.start().equals(last.rebuildStart()));
        isRewound = rewind.isPresent();
        long endOffset = rewind.map(RecoveryState.RewindCommit::endOffset).orElse(Long.MAX_VALUE);
        losses = findings.stream()
                .filter(loss -> loss.changelogOffset() < endOffset)
                .toList();
    }

    /**
     * Precedes a deletion of the changelog's records, which are the audit's evidence. Moves its findings to the halt, and
     * appends its checkpoint again.
     */
    static void preserveAudit(DamagedLog log, int partition) {
        preserveFindings(log, partition);
        acceptLosses(log, partition);
    }

    /** Moves the audit's findings to the halt. */
    static void preserveFindings(DamagedLog log, int partition) {
        CommitHeader last = Objects.requireNonNull(log.findLastCommit(partition));
        List<LostResults> findings = log.auditResults(partition, /* restoresMarkers= */ true);
        ResultRewrite rewrite = new ResultRewrite(log, partition, last, last.progress(), findings);
        log.updateRecovery(
                partition,
                state -> state.withLostResults(Stream.concat(state.lostResults().stream(), rewrite.streamFindings())
                        .distinct()
                        .toList()));
    }

    /** Adds a step after which the present losses of the fenced task {@code partition} halt it no more. */
    static void supersedeEvidence(DamagedLog log, int partition) {
        // An owner also doubts the results of deleted commits when no other commit remains.
        if (!log.findLostResults(partition).isEmpty()
                || streamCause(log, partition).anyMatch(cause -> !cause.isProven())) {
            log.addStep("close the audit of the lost results of task " + partition, () -> acceptLosses(log, partition));
        }
    }

    private static void acceptLosses(DamagedLog log, int partition) {
        var unused = log.auditHistory(
                partition,
                log.getSource().getOffsets(partition).end(),
                history -> OutputAudit.acceptLosses(
                        log.getWritingLog(), history, log.getDescription(), log.getOutputTopics()));
    }

    static Stream<HaltCause.LostResults> streamCause(DamagedLog log, int partition) {
        return log.findCause(partition) instanceof HaltCause.LostResults cause ? Stream.of(cause) : Stream.empty();
    }

    private Stream<HaltCause.LostResults> streamFindings() {
        return losses.stream().map(loss -> {
            var cause = (HaltCause.LostResults) loss.createException(partition).getHaltCause();
            return mayHaveMoveBack(loss)
                    ? new HaltCause.LostResults(
                            cause.topic(), cause.partition(), cause.startOffset(), List.of(), cause.isProven())
                    : cause;
        });
    }

    /** Returns whether a position can go back between the commits of {@code loss}, so that its two ends bound no range. */
    private boolean mayHaveMoveBack(LostResults loss) {
        // Deleted commits can have read a lost tail of an input.
        if (loss.start().positions().isEmpty()
                && log.getSource().getOffsets(partition).start() > 0
                && loss.end().positions().keySet().stream()
                        .filter(name -> !log.isDeleted(name))
                        .anyMatch(name -> InputProbe.hasElectionFrom(log, InputNames.parseName(name, partition), 0))) {
            return true;
        }
        AtomicReference<InputProgress> previous = new AtomicReference<>(loss.start());
        AtomicBoolean isFound = new AtomicBoolean();
        long startOffset = Math.max(
                loss.changelogOffset(), log.getSource().getOffsets(partition).start());
        log.getSource().readCommits(partition, startOffset, 0, ChangelogSource.UnreadableRecords.SKIP, commit -> {
            InputProgress before = Objects.requireNonNull(previous.get());
            InputProgress after = commit.record().getHeader().progress();
            if (!before.equals(loss.end())) {
                isFound.compareAndSet(
                        false,
                        before.positions().keySet().stream()
                                .anyMatch(topic -> FormerPositions.getOffset(after, topic)
                                        < FormerPositions.getOffset(before, topic)));
                previous.set(after);
            }
        });
        return isFound.get();
    }

    /**
     * Returns the rewind after which the task writes everything from the first lost result on, so that readers end with its
     * current results, and adds the repeats. Adds the results that no rewind writes again as missing. Can return null.
     */
    @Nullable
    Rewind planRewind(ResultPolicy policy) {
        Rewind rewind = losses.isEmpty() || policy.maySkip() || hasStage()
                ? null
                : Rewind.findCommitBefore(
                        log,
                        partition,
                        losses.stream()
                                .mapToLong(this::findFirstAffectedOffset)
                                .min()
                                .orElseThrow(),
                        progress);
        if (rewind != null) {
            addRepeats(rewind.getProgress(), policy);
        }
        // The evidence of the halt's finding can have been deleted since.
        Stream<HaltCause.LostResults> present = losses.isEmpty() && !isRewound
                ? streamCause(log, partition)
                : rewind == null ? streamFindings() : Stream.empty();
        Stream.concat(log.getRecovery(partition).lostResults().stream(), present)
                .forEach(loss -> addMissingResults(loss, rewind == null ? progress : rewind.getProgress(), policy));
        return rewind;
    }

    /** Readers can have consumed the results in a former topic, which a repin has printed as missing. So no rewind passes their commits. */
    private long findFirstAffectedOffset(LostResults loss) {
        String topic = loss.output().topic();
        AtomicLong firstOffset = new AtomicLong(loss.changelogOffset());
        long startOffset = Math.max(
                loss.changelogOffset(), log.getSource().getOffsets(partition).start());
        log.getSource().readCommits(partition, startOffset, 0, ChangelogSource.UnreadableRecords.SKIP, commit -> {
            if (OutputPartitionCounts.hasUsedFormerTopic(
                    commit.record().getHeader().progress(), topic, log.getTopicId(topic))) {
                firstOffset.set(commit.offset() + 1);
            }
        });
        return firstOffset.get();
    }

    /** Omits the input that a rewound task at {@code next} processes again. */
    private void addMissingResults(HaltCause.LostResults loss, InputProgress next, ResultPolicy policy) {
        List<InputRange> inputs = loss.inputs().stream()
                .map(range -> new InputRange(
                        range.topic(),
                        range.partition(),
                        range.startOffset(),
                        isRewound
                                ? Math.min(
                                        range.endOffset(),
                                        FormerPositions.getOffset(
                                                next,
                                                log.getName(new TopicPartition(range.topic(), range.partition()))))
                                : range.endOffset()))
                .filter(range -> range.startOffset() < range.endOffset())
                .toList();
        if (inputs.isEmpty() && !loss.inputs().isEmpty()) {
            return;
        }
        String obstacle = hasStage()
                ? "writing them again would repeat the records of a repartition stage"
                : progress.positions().keySet().stream().anyMatch(log::isRemoved)
                        ? "computing them needs an input or a stage that the job no longer has, or records that Kafka has deleted"
                        : "Kafka no longer has the state or the input to compute them";
        log.addLoss(
                new Loss(
                        Loss.Kind.MISSING_RESULTS,
                        partition,
                        inputs,
                        loss.topic() + (loss.isProven() ? " has" : " can have") + " lost those results"
                                + (policy.maySkip()
                                        ? ""
                                        : ", and " + obstacle + ". Pass --skip-results to continue without them")),
                policy.maySkip());
        Agreement agreement = log.getControl().getAgreement();
        if (agreement != null && agreement.getDefinition().isInput(loss.topic())) {
            log.addLoss(
                    Loss.Kind.INCOMPLETE_STATE,
                    loss.partition(),
                    policy.maySkip(),
                    "it lacks those records of the stage " + loss.topic() + " that it had not read before their loss");
        }
    }

    private boolean hasStage() {
        Agreement agreement = log.getControl().getAgreement();
        return agreement == null
                ? TaskResults.findFormat(log) == null
                : agreement.getDefinition().topics().containsValue(Definition.TopicRole.INPUT_AND_OUTPUT);
    }

    private void addRepeats(InputProgress target, ResultPolicy policy) {
        // Readers can have read all results of a former topic.
        List<TaskResults> results = losses.stream().allMatch(LostResults::isProven)
                ? TaskResults.listResults(log, partition, progress)
                : List.of();
        boolean isExact =
                !results.isEmpty() && results.stream().noneMatch(task -> task.hasForeignLastResult(log, progress));
        Map<String, Long> endOffsets = new TreeMap<>();
        if (isExact) {
            results.forEach(task -> endOffsets.put(task.getName(), task.getEndOffset()));
        } else {
            progress.positions()
                    .keySet()
                    .forEach(topic -> endOffsets.put(topic, FormerPositions.getOffset(progress, topic)));
        }
        List<InputRange> inputs = endOffsets.entrySet().stream()
                .map(end -> InputRange.fromName(
                        end.getKey(),
                        partition,
                        Math.max(
                                FormerPositions.getOffset(target, end.getKey()),
                                InputMoves.getHandover(target, end.getKey()).endOffset()),
                        end.getValue()))
                .filter(range -> range.startOffset() < range.endOffset())
                .toList();
        if (!inputs.isEmpty() || !isExact) {
            boolean isBounded = isExact || !LostCommits.mayHaveLostCommits(log, partition);
            log.addLoss(
                    new Loss(
                            Loss.Kind.REPEATED_RESULTS,
                            partition,
                            isBounded ? inputs : List.of(),
                            "the task writes every result again from the first one that "
                                    + losses.get(0).output().topic()
                                    + " has lost, including those that its outputs still have. --skip-results leaves the lost ones missing instead"),
                    policy.mayRepeat());
        }
    }
}
