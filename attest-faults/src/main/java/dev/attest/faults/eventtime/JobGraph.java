package dev.attest.faults.eventtime;

import dev.attest.api.InputMode;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** The specification's operators. An operator is identified by the lowest index among its callers. */
final class JobGraph {
    private final List<Caller> declaredCallers;
    private final List<Caller> callers;
    private final List<String> names;
    private final int[] operators;

    /** {@code declaredCallers} are the inputs, then the window handlers, and then the timer handlers. */
    JobGraph(List<Caller> declaredCallers) {
        this.declaredCallers = List.copyOf(declaredCallers);
        callers = declaredCallers.stream()
                .sorted(Comparator.comparing(caller -> !(caller.isSource() && caller.mode() == InputMode.MERGED)))
                .toList();
        names = callers.stream().map(Caller::name).toList();
        operators = IntStream.range(0, callers.size()).toArray();
        for (int first = 0; first < callers.size(); first++) {
            for (int second = 0; second < first; second++) {
                if (sharesStore(callers.get(first), callers.get(second))) {
                    mergeOperators(operators[first], operators[second]);
                }
            }
        }
    }

    List<Caller> getDeclaredCallers() {
        return declaredCallers;
    }

    /** Returns the callers in the order that breaks ties, in which {@code MERGED} sources come first. */
    List<Caller> getCallers() {
        return callers;
    }

    Caller getCaller(String name) {
        return callers.get(getIndex(name));
    }

    int getIndex(String callerName) {
        return names.indexOf(callerName);
    }

    int getOperator(String callerName) {
        return operators[getIndex(callerName)];
    }

    /** Returns whether only the timestamps that {@code caller} emits advance the time of its partition. */
    boolean isTimedByEmission(Caller caller) {
        int operator = getOperator(caller.name());
        return caller.isSource()
                && caller.mode() == InputMode.UNTIMED
                && Arrays.stream(operators).filter(other -> other == operator).count() == 1
                && caller.stores().stream().noneMatch(store -> store.kind() == Store.Kind.TABLE);
    }

    /** Returns the stages that the operator of {@code caller} reads. */
    List<Caller> listOwnStages(Caller caller) {
        return callers.stream()
                .filter(stage ->
                        stage.kind() == Caller.Kind.STAGE && getOperator(stage.name()) == getOperator(caller.name()))
                .toList();
    }

    /** Returns whether each operator writes only to operators whose stages were all added after its own. */
    boolean writesOnlyToLaterStages() {
        return callers.stream()
                .allMatch(writer -> writer.stages().stream()
                        .flatMap(stage -> listOwnStages(getCaller(stage)).stream())
                        .allMatch(target -> listOwnStages(writer).stream()
                                .allMatch(own -> getIndex(own.name()) < getIndex(target.name()))));
    }

    /** Returns the stages that are on a cycle without a feedback stage. */
    List<Caller> listCyclicStages() {
        return callers.stream()
                .filter(stage -> stage.kind() == Caller.Kind.STAGE && stage.feedbackDelayMs() == null)
                .filter(stage -> streamWriters(stage)
                        .anyMatch(writer -> findAncestors(writer).contains(getOperator(stage.name()))))
                .toList();
    }

    /** Returns the operators whose records reach {@code operator} without passing a feedback stage. */
    Set<Integer> findAncestors(int operator) {
        Set<Integer> ancestors = new HashSet<>();
        Deque<Integer> pending = new ArrayDeque<>(List.of(operator));
        while (!pending.isEmpty()) {
            int receiver = pending.remove();
            callers.stream()
                    .filter(caller -> getOperator(caller.name()) == receiver && caller.feedbackDelayMs() == null)
                    .flatMapToInt(this::streamWriters)
                    .filter(ancestors::add)
                    .forEach(pending::add);
        }
        return ancestors;
    }

    private IntStream streamWriters(Caller stage) {
        return callers.stream()
                .filter(writer -> writer.stages().contains(stage.name()))
                .mapToInt(writer -> getOperator(writer.name()));
    }

    private static boolean sharesStore(Caller first, Caller second) {
        boolean areTableInputs = first.kind() == Caller.Kind.TABLE && second.kind() == Caller.Kind.TABLE;
        return first.stores().stream()
                .anyMatch(store ->
                        second.stores().contains(store) && (areTableInputs || store.kind() != Store.Kind.TABLE));
    }

    private void mergeOperators(int first, int second) {
        Arrays.setAll(
                operators,
                index -> operators[index] == Math.max(first, second) ? Math.min(first, second) : operators[index]);
    }
}
