package dev.attest.recovery;

import dev.attest.audit.LostResults;
import dev.attest.audit.OutputAudit;
import dev.attest.control.Agreement;
import dev.attest.control.Definition;
import dev.attest.control.HaltCause;
import dev.attest.control.InputRange;
import dev.attest.plan.Loss;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans the way on for a task whose outputs have lost committed results. */
final class ResultRewrite {
    private final DamagedLog log;
    private final int partition;
    private final HaltCause.LostResults cause;
    private final InputProgress progress;
    private final List<LostResults> losses;

    ResultRewrite(DamagedLog log, int partition, HaltCause.LostResults cause, InputProgress progress) {
        this.log = log;
        this.partition = partition;
        this.cause = cause;
        this.progress = progress;
        losses = log.findLostResults(partition);
    }

    /** Records that the present losses of the fenced task {@code partition} halt it no more. */
    static void acceptLosses(DamagedLog log, int partition) {
        var unused = log.auditHistory(
                partition,
                log.getSource().getOffsets(partition).end(),
                history -> OutputAudit.acceptLosses(log.getWritingLog(), history, log.getDescription()));
    }

    /**
     * Returns the rewind after which the task writes everything from the first lost result on, so that readers end with its
     * current results, and adds the repeats. If there is none, adds the missing results and returns null.
     */
    @Nullable
    Rewind planRewind(ResultPolicy policy) {
        Rewind rewind = losses.isEmpty() || policy.maySkip() || hasStage()
                ? null
                : Rewind.findCommitBefore(
                        log,
                        partition,
                        losses.stream()
                                .mapToLong(LostResults::changelogOffset)
                                .min()
                                .orElseThrow(),
                        progress);
        if (rewind != null) {
            addRepeats(rewind.getProgress(), policy);
            return rewind;
        }
        // A reseed deletes the history in which the audit finds the loss.
        List<InputRange> inputs = Stream.concat(
                        cause.inputs().stream(),
                        losses.stream().flatMap(loss -> loss.listInputRanges(partition).stream()))
                .distinct()
                .toList();
        String obstacle = hasStage()
                ? "writing them again would repeat the records of a repartition stage"
                : "Kafka no longer has the state or the input to compute them";
        log.addLoss(
                new Loss(
                        Loss.Kind.MISSING_RESULTS,
                        partition,
                        inputs,
                        cause.topic() + (cause.isProven() ? " has" : " can have") + " lost those results"
                                + (policy.maySkip()
                                        ? ""
                                        : ", and " + obstacle + ". Pass --skip-results to continue without them")),
                policy.maySkip());
        return null;
    }

    private boolean hasStage() {
        Agreement agreement = log.getControl().getAgreement();
        return agreement == null
                || agreement.getDefinition().topics().containsValue(Definition.TopicRole.INPUT_AND_OUTPUT);
    }

    private void addRepeats(InputProgress target, ResultPolicy policy) {
        TaskResults task = losses.stream().allMatch(LostResults::isProven)
                ? TaskResults.findResults(log, partition, progress)
                : null;
        boolean isExact = task != null && !task.hasForeignLastResult(log, progress);
        Map<String, Long> endOffsets = new TreeMap<>();
        if (task != null && isExact) {
            endOffsets.put(task.input().topic(), task.getEndOffset());
        } else {
            progress.positions()
                    .keySet()
                    .forEach(topic -> endOffsets.put(topic, FormerPositions.getOffset(progress, topic)));
        }
        List<InputRange> inputs = endOffsets.entrySet().stream()
                .map(end -> new InputRange(
                        end.getKey(),
                        partition,
                        Math.max(
                                FormerPositions.getOffset(target, end.getKey()),
                                InputMoves.getHandover(target, end.getKey()).endOffset()),
                        end.getValue()))
                .filter(range -> range.startOffset() < range.endOffset())
                .toList();
        if (!inputs.isEmpty() || !isExact) {
            // Lost commits can have later results.
            boolean isBounded = isExact
                    || (!LostCommits.hasLostReceipt(log, partition)
                            && LostCommits.findEvidence(
                                                    log.getSource(),
                                                    log.getControl(),
                                                    log.getDescription(),
                                                    partition,
                                                    log.isFenced(partition))
                                            .describeLoss()
                                    == null);
            log.addLoss(
                    new Loss(
                            Loss.Kind.REPEATED_RESULTS,
                            partition,
                            isBounded ? inputs : List.of(),
                            "the task writes every result again from the first one that " + cause.topic()
                                    + " has lost, including those that its outputs still have. --skip-results leaves the lost ones missing instead"),
                    policy.mayRepeat());
        }
    }
}
