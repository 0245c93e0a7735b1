package dev.attest.execution;

import dev.attest.api.InputMode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Groups the callers that share a store into operators, and finds the stages that each can write to. */
final class OperatorGraph {
    private final List<Operator> operators = new ArrayList<>();
    private final Callers callers;
    private final List<StageCaller> stages;
    private final Set<StageCaller> fedStages = new HashSet<>();

    /** {@code uses} gives the nodes that a caller is known to use. */
    OperatorGraph(Callers callers, Function<Caller, Set<String>> uses) {
        this.callers = callers;
        stages = callers.stages;
        for (Caller caller : callers.all) {
            Operator operator = new Operator();
            operator.callers.add(caller);
            operator.uses.addAll(uses.apply(caller));
            operators.add(operator);
        }
        for (String store : callers.storeNodes) {
            List<SourceCaller> tableInputs = callers.tables.get(store);
            mergeOperators(operator -> tableInputs == null
                    ? operator.uses.contains(store)
                    : !Collections.disjoint(operator.callers, tableInputs));
        }
        Predicate<Operator> isMerged = operator -> !hasStage(operator) && hasMergedSource(operator);
        mergeOperators(isMerged);
        operators.stream().filter(isMerged).forEach(this::holdTablesBehind);
        for (Operator operator : operators) {
            callers.tables.forEach((store, inputs) -> {
                if (operator.uses.contains(store) && Collections.disjoint(operator.callers, inputs)) {
                    operator.tableInputs.addAll(inputs);
                }
            });
            operator.usesTable = !operator.tableInputs.isEmpty()
                    || operator.listCallers(InputCaller.class).stream()
                            .anyMatch(caller -> caller.getRunner().getBinding().findMaterializedStore() != null);
            if (operator.listCallers(InputCaller.class).isEmpty()) {
                operator.possibleSchedulers.addAll(callers.sources);
                operator.possibleSchedulers.addAll(stages);
            }
            stages.stream()
                    .filter(stage -> operator.uses.contains(stage.getNode()))
                    .forEach(stage -> operator.outputs.add(new SendWindow(stage)));
        }
    }

    private static boolean hasStage(Operator operator) {
        return !operator.listCallers(StageCaller.class).isEmpty();
    }

    private boolean hasMergedSource(Operator operator) {
        return operator.listCallers(SourceCaller.class).stream()
                .anyMatch(source -> source.getRunner().getMode() == InputMode.MERGED
                        && !callers.isTable(source)
                        // An added table would start at their time, which its readers need not have reached.
                        && !source.getRunner().getBinding().isForwardedTable());
    }

    private void mergeOperators(Predicate<Operator> filter) {
        List<Operator> merged = operators.stream().filter(filter).toList();
        for (int index = 1; index < merged.size(); index++) {
            merged.get(0).callers.addAll(merged.get(index).callers);
            merged.get(0).uses.addAll(merged.get(index).uses);
            operators.remove(merged.get(index));
        }
    }

    /** Ranks the stages in the order of their addition, except that each follows its declared writers. */
    private Map<StageCaller, Integer> rankStages() {
        List<Operator> sorted = new ArrayList<>();
        stages.forEach(stage -> sortAfterWriters(getOperator(stage), sorted));
        return stages.stream().collect(Collectors.toMap(stage -> stage, stage -> sorted.indexOf(getOperator(stage))));
    }

    private void sortAfterWriters(Operator operator, List<Operator> sorted) {
        if (sorted.contains(operator)) {
            return;
        }
        for (StageCaller stage : operator.listCallers(StageCaller.class)) {
            operators.stream()
                    .filter(writer -> !stage.isFeedback() && writer.writesTo(stage))
                    .forEach(writer -> sortAfterWriters(writer, sorted));
        }
        sorted.add(operator);
    }

    private static boolean precedesStage(Operator operator, StageCaller stage, Map<StageCaller, Integer> ranks) {
        return operator.listCallers(StageCaller.class).stream()
                .allMatch(own -> ranks.getOrDefault(own, 0) < ranks.getOrDefault(stage, 0));
    }

    /** An assumed edge only delays its stage, and lets a caller that fails {@code isComplete} look the stage up in any call. */
    void assumeWriters(Predicate<Caller> isComplete) {
        Map<StageCaller, Integer> ranks = rankStages();
        for (Operator operator : operators) {
            for (StageCaller stage : stages) {
                if (precedesStage(operator, stage, ranks)
                        && !operator.writesTo(stage)
                        && !operator.callers.stream().allMatch(isComplete)) {
                    operator.uses.add(stage.getNode());
                    operator.outputs.add(new SendWindow(stage));
                }
            }
        }
        callers.sources.stream()
                .map(this::getOperator)
                .flatMap(operator -> Stream.concat(
                        Stream.of(operator), findDescendants(operator, /* followsFeedback= */ true).stream()))
                .forEach(operator -> operator.outputs.forEach(output -> fedStages.add(output.getStage())));
    }

    /** Keeps the tables behind the backlogs of the merged sources, which a version without stages needs. It also saves versions. */
    private void holdTablesBehind(Operator mergedSources) {
        listTableOperators().forEach(table -> table.mergedSources.add(mergedSources));
    }

    private List<Operator> listTableOperators() {
        return callers.tables.values().stream()
                .map(inputs -> getOperator(inputs.get(0)))
                .distinct()
                .toList();
    }

    /**
     * Extends {@link #holdTablesBehind} to the merged sources that share a store with a stage, and keeps all merged sources behind each
     * other's backlogs. An operator on which their watermarks depend stays free, because it would advance by one call for each watermark.
     */
    void holdBehindSourcesWithStages() {
        // A pending handover holds the watermarks back, and can need any further record.
        if (callers.sources.stream().anyMatch(SourceCaller::isHandoverPending)) {
            return;
        }
        List<Operator> merged = operators.stream().filter(this::hasMergedSource).toList();
        List<Operator> staged = merged.stream().filter(OperatorGraph::hasStage).toList();
        List<Operator> tables = listTableOperators();
        for (Operator operator : operators) {
            if ((merged.contains(operator) || tables.contains(operator)) && !canDelay(operator, staged)) {
                merged.stream()
                        .filter(other -> !other.equals(operator) && !operator.mergedSources.contains(other))
                        .forEach(operator.mergedSources::add);
            }
        }
    }

    /** Returns whether {@code origin}, or an operator that waits for it, can cause a stage record of one of {@code receivers}. */
    private boolean canDelay(Operator origin, List<Operator> receivers) {
        // Every table waits for the merged sources without a stage, and each of its readers for the table.
        boolean holdsTables = !hasStage(origin) && hasMergedSource(origin);
        return operators.stream()
                .filter(operator -> operator.equals(origin)
                        || !operator.possibleSchedulers.isEmpty()
                        || (holdsTables && !operator.tableInputs.isEmpty())
                        || !Collections.disjoint(operator.tableInputs, origin.callers))
                .anyMatch(operator ->
                        !Collections.disjoint(findDescendants(operator, /* followsFeedback= */ true), receivers));
    }

    List<Operator> listOperators() {
        return operators;
    }

    Operator getOperator(Caller caller) {
        return operators.stream()
                .filter(operator -> operator.callers.contains(caller))
                .findFirst()
                .orElseThrow();
    }

    /** Returns whether {@code source} is untimed, and no other caller can observe the order of its calls. */
    boolean isTimedByEmission(SourceCaller source) {
        Operator operator = getOperator(source);
        return source.getRunner().getMode() == InputMode.UNTIMED
                && source.getRunner().getBinding().findMaterializedStore() == null
                && operator.callers.size() == 1
                && operator.tableInputs.isEmpty();
    }

    /** Returns whether a source can cause a record of {@code stage}. */
    boolean isFedBySource(StageCaller stage) {
        return fedStages.contains(stage);
    }

    /** Returns the operators on the cycles through {@code stage}. */
    List<Operator> findCycle(StageCaller stage, boolean followsFeedback) {
        Operator receiver = getOperator(stage);
        List<Operator> cycle = findDescendants(receiver, followsFeedback).stream()
                .filter(operator -> findDescendants(operator, followsFeedback).contains(receiver))
                .toList();
        return cycle.stream().anyMatch(operator -> operator.writesTo(stage)) ? cycle : List.of();
    }

    /** Describes a cycle without a feedback stage, whose watermark would never advance. Returns null if there is none. */
    @Nullable
    String describeForbiddenCycle() {
        for (StageCaller stage : stages) {
            List<Operator> cycle = stage.isFeedback() ? List.of() : findCycle(stage, /* followsFeedback= */ false);
            if (!cycle.isEmpty()) {
                String members = cycle.stream()
                        .map(operator -> operator.callers.stream()
                                .map(Caller::getNode)
                                .toList()
                                .toString())
                        .collect(Collectors.joining(", "));
                return "stage " + stage.getTopic()
                        + " is in a cycle. Add one of its stages with addFeedback(), or share no"
                        + " store between a stage and a caller that writes to it. The cycle's operators are " + members;
            }
        }
        return null;
    }

    private Set<Operator> findDescendants(Operator origin, boolean followsFeedback) {
        Set<Operator> descendants = new LinkedHashSet<>();
        Deque<Operator> pending = new ArrayDeque<>(List.of(origin));
        while (!pending.isEmpty()) {
            for (SendWindow output : pending.removeFirst().outputs) {
                Operator receiver = getOperator(output.getStage());
                if ((followsFeedback || !output.getStage().isFeedback()) && descendants.add(receiver)) {
                    pending.add(receiver);
                }
            }
        }
        return descendants;
    }
}
