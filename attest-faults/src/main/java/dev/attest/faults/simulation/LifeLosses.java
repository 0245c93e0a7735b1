package dev.attest.faults.simulation;

import dev.attest.faults.simulation.life.CounterLifeModel;
import dev.attest.faults.simulation.life.LifeJob;
import dev.attest.faults.simulation.life.LifeModel;
import dev.attest.faults.simulation.life.SentRecord;
import dev.attest.plan.Loss;
import dev.attest.plan.Plan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Decides what each printed loss of a {@link LifeSimulation} excuses. One without a reason fails the run. */
record LifeLosses(LifeRegion region, LifeJob job) {
    /** These are possible as far as the command can know. No run has them, so they excuse nothing. */
    private static final List<String> WARNINGS = List.of(
            "can have lost those results, and Kafka no longer has",
            "does not extend the consumer group's",
            "has had an election",
            "lack the timestamps of their input",
            "the input cannot reproduce the last result",
            "has an election or an aborted transaction in place of",
            "has no result. If it was recreated",
            "has results whose input offsets do not ascend",
            "its last result belongs to an earlier history",
            "its state precedes the cut-over",
            "lacks the earliest results that can follow its state",
            "nothing proves that each producer ID",
            "on this cluster are not applied to the snapshot",
            "the store lacks a later snapshot",
            "They lack the imports and erasures of the cluster that has run since",
            "was recreated, so readers cannot get");

    /** These excuse nothing either, but a removed input would be read from its start if it were added again. */
    private static final List<String> REMOVED_INPUT_WARNINGS = List.of(
            "it has input positions of another or an unknown topic ID",
            "if such an input was recreated",
            "was recreated, so any records of the former topic");

    /** After a failover, the import topic has mirrored results, which the command cannot tell from imported rows. */
    private static final List<String> IMPORT_WARNINGS = List.of("only a later snapshot than", "has an unread import");

    private static final Pattern LOST_START =
            Pattern.compile("its snapshot precedes the start position of (input-\\d+)");

    void acceptPlan(Plan plan) {
        for (Loss loss : plan.losses()) {
            region.environment.recorder().note("life: printed loss: " + applyLoss(plan, loss), loss.toString());
        }
    }

    /** Tells the model of {@code loss}, and returns the name under which it is counted. */
    private String applyLoss(Plan plan, Loss loss) {
        LifeModel model = job.getModel();
        Optional<String> phrase = findPhrase(listTaskLosses(plan, loss.task()), loss);
        if (phrase.isPresent()) {
            model.excuseTask(loss.task(), phrase.get());
            return "of a whole task: " + phrase.get();
        }
        Optional<String> warning = findPhrase(WARNINGS, loss)
                .or(() -> findPhrase(REMOVED_INPUT_WARNINGS, loss).filter(unused -> job.forgetRemovedInputs()));
        if (warning.isPresent()) {
            return "without effect: " + warning.get();
        }
        Matcher start = LOST_START.matcher(loss.description());
        if (start.find()) {
            model.cancelStart(start.group(1), loss.task());
            return "a start position";
        }
        IntPredicate isNamed = createFilter(loss);
        if (IntStream.range(0, region.getTaskCount())
                        .filter(task -> loss.task() == Loss.ALL_TASKS || loss.task() == task)
                        .filter(task -> model.acceptLoss(loss.kind(), task, isNamed))
                        .count()
                == 0) {
            return "without effect: "
                    + findPhrase(region.failoverCount > 0 ? IMPORT_WARNINGS : List.of(), loss)
                            .orElseThrow(() -> new AssertionError("needless loss: " + loss));
        }
        return loss.kind().name().toLowerCase(Locale.ROOT);
    }

    /** Returns the losses that name the whole state of {@code task}, as far as the run gives a reason for them. */
    private List<String> listTaskLosses(Plan plan, int task) {
        List<String> phrases = new ArrayList<>();
        if (region.failoverCount > 1) {
            phrases.addAll(List.of("can be another application's", "if some of those results are this application's"));
        }
        if (region.failoverCount > 0 && !job.getModel().getErasedKeys().isEmpty()) {
            phrases.add("have preceded an erasure that the task repeats");
        }
        if (plan.losses().stream()
                .anyMatch(loss ->
                        loss.task() == task && loss.description().contains("nothing proves that each producer ID"))) {
            phrases.add("lack the timestamps of their input");
        }
        if (job.getModel() instanceof CounterLifeModel counter && counter.hasRepeated(task)) {
            phrases.add("does not extend the consumer group's");
        }
        if (region.listPartitions(region.environment.getTopics().managed()).stream()
                .anyMatch(imports -> imports.getName().partition() == task
                        && imports.getOffsets().start() > 0)) {
            phrases.add("Kafka has deleted that input before the task read it");
        }
        if (region.hasLostTopicsUnderWorkers) {
            phrases.add("has lost the schema of its last commit");
        }
        return phrases;
    }

    private static Optional<String> findPhrase(List<String> phrases, Loss loss) {
        return phrases.stream().filter(loss.description()::contains).findFirst();
    }

    /** A loss with input ranges names no other record that the region has. */
    private IntPredicate createFilter(Loss loss) {
        Set<Integer> otherNumbers = new HashSet<>();
        if (!loss.inputs().isEmpty()) {
            for (var partition : region.listPartitions(region.environment.listExternalInputs())) {
                partition.readCommitted(0).stream()
                        .filter(record -> loss.inputs().stream()
                                .noneMatch(range -> range.topic().equals(record.topic())
                                        && range.partition() == record.partition()
                                        && record.offset() >= range.startOffset()
                                        && record.offset() < range.endOffset()))
                        .forEach(record -> otherNumbers.add(SentRecord.readNumber(record)));
            }
        }
        return number -> !otherNumbers.contains(number);
    }
}
