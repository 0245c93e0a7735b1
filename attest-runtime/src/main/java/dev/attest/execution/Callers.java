package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.program.EventTimeState;
import dev.attest.program.ExecutionContext;
import dev.attest.program.OrderKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The callers and stores of one task with ordered stages, which are the nodes of its {@link OperatorGraph}. */
final class Callers {
    final List<Caller> all = new ArrayList<>();
    final List<SourceCaller> sources = new ArrayList<>();
    final List<StageCaller> stages = new ArrayList<>();
    final List<String> storeNodes;

    /** By the node of its store, the {@code materialize} sources of each table. */
    final Map<String, List<SourceCaller>> tables = new LinkedHashMap<>();

    private final Map<String, NodeClock> clocks = new HashMap<>();
    private final EventTimeState committed;

    Callers(
            Application application,
            List<InputRunner<?, ?>> inputs,
            Scheduler scheduler,
            EventTimeState committed,
            ExecutionContext context) {
        this.committed = committed;
        storeNodes = StoreLayout.listNames(application).stream()
                .map(EventTimeState::nameStore)
                .toList();
        List<InputRunner<?, ?>> sortedInputs = sortInputs(inputs);
        for (int index = 0; index < sortedInputs.size(); index++) {
            InputRunner<?, ?> input = sortedInputs.get(index);
            NodeClock clock = getClock(EventTimeState.nameTopic(input.getTopic()));
            if (input.getChecks().isRepartitionStage()) {
                stages.add(new StageCaller(
                        new StageInput(input, application, committed, context),
                        input.getQueue(),
                        isTableStage(input, application) ? index - sortedInputs.size() : index,
                        inputs,
                        clock,
                        application
                                .eventTime()
                                .feedbackDelays()
                                .get(input.getBinding().topic()),
                        committed.stages().get(input.getTopic())));
            } else {
                sources.add(new SourceCaller(input, index, inputs, clock, committed.sources()));
            }
        }
        stages.forEach(stage -> stage.restorePassedTime(committed.sources().get(stage.getTopic())));
        all.addAll(sources);
        all.addAll(stages);
        List<Scheduler.Schedule> schedules = scheduler.listHandlers();
        for (int index = 0; index < schedules.size(); index++) {
            all.add(new HandlerCaller(
                    schedules.get(index), index, getClock(schedules.get(index).getNode())));
        }
        sources.forEach(source -> findMaterializedNode(source)
                .ifPresent(store -> tables.computeIfAbsent(store, absent -> new ArrayList<>())
                        .add(source)));
        stages.forEach(stage -> findMaterializedNode(stage).ifPresent(tables::remove));
    }

    /** Sorts the first runner of each input by {@link OrderKey#callerIndex}. The merged sources come first, so that other calls see the rows of their own time. */
    static List<InputRunner<?, ?>> sortInputs(List<InputRunner<?, ?>> inputs) {
        return inputs.stream()
                .filter(input -> !input.isAdded())
                .sorted(Comparator.comparing(input ->
                        input.getMode() != InputMode.MERGED || input.getChecks().isRepartitionStage()))
                .toList();
    }

    /** Such a stage gets a negative index: its rows precede all records of their time, and no other input's stored index changes. */
    private static boolean isTableStage(InputRunner<?, ?> stage, Application application) {
        return stage.getBinding().findMaterializedStore() != null
                && !application
                        .eventTime()
                        .feedbackDelays()
                        .containsKey(stage.getBinding().topic());
    }

    private static Optional<String> findMaterializedNode(InputCaller caller) {
        return Optional.ofNullable(caller.getRunner().getBinding().findMaterializedStore())
                .map(store -> EventTimeState.nameStore(store.name()));
    }

    NodeClock getClock(String node) {
        return clocks.computeIfAbsent(
                node, absent -> new NodeClock(committed.lastKeys().getOrDefault(node, OrderKey.MIN)));
    }

    Caller getCaller(String node) {
        return all.stream()
                .filter(caller -> caller.getNode().equals(node))
                .findFirst()
                .orElseThrow();
    }

    boolean isTable(Caller caller) {
        return tables.values().stream().anyMatch(inputs -> inputs.contains(caller));
    }

    /**
     * Makes the clock of each node follow its operator. A caller that this version has added starts at that operator's time. If it joins
     * several former operators, that is the lowest of theirs, because its first call would otherwise make the backlog of one late.
     */
    void bindClocks(OperatorGraph graph) {
        for (Operator operator : graph.listOperators()) {
            OrderKey lastKey = operator.callers.stream()
                    .filter(caller -> committed.lastKeys().containsKey(caller.getNode()))
                    .map(caller -> caller.getClock().getKey())
                    .reduce(OrderKey::min)
                    .orElse(OrderKey.MIN);
            for (Caller caller : operator.callers) {
                caller.getClock().followOperator(operator::getLastKey);
                if (!committed.lastKeys().containsKey(caller.getNode())) {
                    caller.getClock().raiseKey(lastKey);
                }
            }
            for (String store : storeNodes) {
                if (operator.uses.contains(store) && (!tables.containsKey(store) || isTable(operator.callers.get(0)))) {
                    getClock(store).followOperator(operator::getLastKey);
                }
            }
        }
    }

    Map<String, OrderKey> getLastKeys() {
        Map<String, OrderKey> lastKeys = new HashMap<>();
        clocks.forEach((node, clock) -> lastKeys.put(node, clock.getKey()));
        return lastKeys;
    }
}
