package dev.attest.migration;

import dev.attest.config.ConfigurationException;
import dev.attest.plan.AcceptanceRequiredException;
import dev.attest.plan.Loss;
import dev.attest.plan.Plan;
import dev.attest.plan.PlanExecutor;
import dev.attest.plan.Planner;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Collects the losses of a cut-over's next step, and applies that step as a {@link Plan}. */
final class PlanReview {
    private record ObservedPlan(Plan plan) implements Planner {
        @Override
        public Plan createPlan() {
            return plan;
        }

        /** The cut-over itself observes again after its fences, because the replay runs between its steps. */
        @Override
        public boolean fenceWriters() {
            return false;
        }
    }

    private final CutoverRequest request;
    private final SortedMap<String, String> observations;
    private final String planId;
    private final PrintWriter output;
    private final Map<Loss, Risk> pending = new LinkedHashMap<>();
    private final Set<Loss> accepted = new HashSet<>();

    PlanReview(
            CutoverRequest request,
            TopicView importTopic,
            TopicView input,
            List<SnapshotPosition> positions,
            PrintWriter output) {
        this.request = request;
        this.output = output;
        observations = new TreeMap<>(Map.of(
                "import topic",
                importTopic.id().toString(),
                "input",
                input.id().toString(),
                "start offsets",
                positions.stream().map(SnapshotPosition::nextOffset).toList().toString()));
        planId = new Plan(observations, List.of(), List.of(), List.of(), List.of()).computeHash();
    }

    /** Joins {@code findings} and their {@code remedy} as sentences. Returns nothing without a finding. */
    static Optional<String> joinFindings(Stream<String> findings, String remedy) {
        return Optional.of(findings.collect(Collectors.joining(". ")))
                .filter(text -> !text.isEmpty())
                .map(text -> text + ". " + remedy);
    }

    /** Returns {@code losses}, with their common {@code remedy} after the description of the last one. */
    static List<Loss> appendRemedy(Stream<Loss> losses, String remedy) {
        List<Loss> all = new ArrayList<>(losses.toList());
        if (!all.isEmpty()) {
            Loss last = all.remove(all.size() - 1);
            all.add(new Loss(last.kind(), last.task(), last.inputs(), last.description() + ". " + remedy));
        }
        return all;
    }

    /** Is equal for all runs that start the same application at the same positions. */
    String getPlanId() {
        return planId;
    }

    boolean isWaived(Risk risk) {
        return request.waivedRisks().contains(risk);
    }

    /** Does not call {@code search} for a waived risk, because its evidence can be unreadable. */
    void checkTasks(Risk risk, Supplier<List<Loss>> search) {
        if (!isWaived(risk)) {
            search.get().stream().filter(loss -> !accepted.contains(loss)).forEach(loss -> pending.put(loss, risk));
        }
    }

    /** Like {@link #checkTasks}, for a loss that is not that of one task. */
    void checkRisk(Risk risk, Supplier<Optional<String>> search) {
        checkTasks(
                risk,
                () -> search.get().map(text -> risk.createLoss(Loss.ALL_TASKS, text)).stream()
                        .toList());
    }

    void addLoss(Risk risk, String description) {
        checkRisk(risk, () -> Optional.of(description));
    }

    /** Runs {@code steps} if the losses since the last call are accepted, and otherwise throws a usage error. */
    void requireAcceptance(Plan.Step... steps) {
        executePlan(List.of(steps), ConfigurationException::new);
    }

    /** Like {@link #requireAcceptance}, but reports a failed check. */
    void requireEqualResults() {
        executePlan(List.of(), IllegalStateException::new);
    }

    private void executePlan(List<Plan.Step> steps, BiFunction<String, Throwable, RuntimeException> refusal) {
        List<Loss> losses = List.copyOf(pending.keySet());
        try {
            var unused = new PlanExecutor(request.acceptedHashes(), output::println)
                    .executePlan(new ObservedPlan(new Plan(observations, steps, losses, losses, List.of())));
        } catch (AcceptanceRequiredException e) {
            throw refusal.apply(
                    e.getMessage() + "\nTo omit every check of these kinds instead, add "
                            + pending.values().stream()
                                    .distinct()
                                    .sorted()
                                    .map(Risk::getOption)
                                    .collect(Collectors.joining(" ")),
                    e);
        }
        accepted.addAll(losses);
        pending.clear();
    }
}
