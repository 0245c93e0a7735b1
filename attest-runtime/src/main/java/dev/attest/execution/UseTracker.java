package dev.attest.execution;

import dev.attest.api.EventTimeSpec;
import dev.attest.api.Resource;
import dev.attest.api.StoreSpec;
import dev.attest.api.Topic;
import dev.attest.program.EventTimeState;
import dev.attest.program.OrderKey;
import dev.attest.program.ProcessingException;
import dev.attest.program.RecordId;
import dev.attest.runtime.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Builds the {@link OperatorGraph} from the lookups of the factories and the declared uses, and checks every later use against
 * it. A call with an undeclared use is discarded. It is repeated in a graph with that edge, unless its order is already lost.
 */
final class UseTracker implements AccessScope.UseListener {
    private final Callers callers;
    private final RecordTransaction transaction;
    private final Clock clock;
    private final TaskParts parts;
    private final Map<String, Set<String>> declaredUses = new HashMap<>();
    private final Map<String, List<String>> learnedUses = new HashMap<>();
    private final Set<String> completeNodes = new HashSet<>();
    private final Set<String> nodesWithFactoryLookup = new HashSet<>();

    /** The stores and stages. No order depends on another output. */
    private final Set<String> orderedNodes = new HashSet<>();

    /** The undeclared uses of the call that was discarded last, by the node of their caller. */
    private final Map<String, Set<String>> newUses = new HashMap<>();

    private @Nullable OperatorGraph graph;
    private @Nullable String currentNode;
    private @Nullable RecordId discardedRecord;
    private Set<String> permittedUses = Set.of();

    UseTracker(TaskParts parts, String applicationId, Callers callers, EventTimeState committed) {
        this.parts = parts;
        this.callers = callers;
        transaction = parts.scope().getTransaction();
        clock = parts.context().clock();
        EventTimeSpec spec = parts.application().eventTime();
        orderedNodes.addAll(callers.storeNodes);
        callers.stages.forEach(stage -> orderedNodes.add(stage.getNode()));
        Map<String, List<Resource>> explicitUses = new HashMap<>();
        spec.inputUses().forEach((topic, uses) -> explicitUses.put(nameNode(topic, applicationId), uses));
        spec.handlerUses().forEach((store, uses) -> explicitUses.put(EventTimeState.nameStore(store), uses));
        // All tasks must find the same cycles.
        boolean isStrict = spec.requiresDeterminism() || !spec.feedbackDelays().isEmpty();
        for (Caller caller : callers.all) {
            String node = caller.getNode();
            Set<String> uses = new HashSet<>(caller instanceof HandlerCaller ? Set.of(node) : Set.of());
            explicitUses.getOrDefault(node, List.of()).forEach(used -> uses.add(nameNode(used, applicationId)));
            declaredUses.put(node, uses);
            if (isStrict || explicitUses.containsKey(node) || callers.isTable(caller)) {
                completeNodes.add(node);
            } else if (committed.learnedUses().containsKey(node)) {
                learnedUses.put(node, new ArrayList<>(committed.learnedUses().get(node)));
            }
        }
    }

    private static String nameNode(Resource resource, String applicationId) {
        return resource instanceof StoreSpec store
                ? EventTimeState.nameStore(store.name())
                : EventTimeState.nameTopic(((Topic<?, ?>) resource).resolveName(applicationId));
    }

    void beginCall(Caller caller, Operator operator) {
        currentNode = caller.getNode();
        permittedUses = operator.uses;
    }

    void endCall() {
        currentNode = null;
    }

    @Override
    public void onUse(@Nullable String factoryNode, String usedNode) {
        if (factoryNode != null) {
            nodesWithFactoryLookup.add(factoryNode);
        }
        boolean isKnown = factoryNode == null && (currentNode == null || permittedUses.contains(usedNode));
        if (isKnown || !orderedNodes.contains(usedNode)) {
            return;
        }
        if (factoryNode == null) {
            discardCall(Objects.requireNonNull(currentNode), usedNode);
        } else if (graph == null) {
            Objects.requireNonNull(declaredUses.get(factoryNode)).add(usedNode);
        } else if (!listUses(factoryNode).contains(usedNode)) {
            discardCall(factoryNode, usedNode);
        }
    }

    private void discardCall(String callerNode, String usedNode) {
        newUses.computeIfAbsent(callerNode, absent -> new TreeSet<>()).add(usedNode);
        discardedRecord = callers.all.stream()
                .filter(InputCaller.class::isInstance)
                .map(caller -> ((InputCaller) caller).getRunner().findCurrentRecord())
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(parts.scheduler().findCurrentEntry());
        // The call runs to its end, which shows its other uses.
        var unused = transaction.interruptCall(PendingAnswerException.REPETITION);
    }

    /**
     * Returns the graph with all uses so far. Every factory has been called.
     *
     * @throws ProcessingException if the application must declare more
     */
    OperatorGraph requireGraph() {
        if (graph != null && newUses.isEmpty()) {
            return graph;
        }
        Map<StageCaller, Integer> ranks = refuseCycles(
                        new OperatorGraph(callers, caller -> declaredUses.getOrDefault(caller.getNode(), Set.of())))
                .rankStages();
        if (graph == null && !buildGraph().agreesWithRanks(ranks)) {
            // The learned edges are those of another version.
            learnedUses.clear();
        }
        OperatorGraph next = refuseCycles(buildGraph());
        next.assumeWriters(ranks, caller -> completeNodes.contains(caller.getNode()));
        Predicate<Caller> looksUpPerCall = caller ->
                !completeNodes.contains(caller.getNode()) && !nodesWithFactoryLookup.contains(caller.getNode());
        next.addWaits(looksUpPerCall, looksUpPerCall.and(caller -> !learnedUses.containsKey(caller.getNode())));
        for (SourceCaller source : callers.sources) {
            source.setTimedByEmission(next.isTimedByEmission(source));
        }
        for (Caller caller : callers.all) {
            if (graph != null && newUses.containsKey(caller.getNode())) {
                caller.refreshHead(clock);
                checkNewUses(caller, graph, next, ranks);
            }
        }
        newUses.forEach((node, uses) ->
                learnedUses.computeIfAbsent(node, absent -> new ArrayList<>()).addAll(uses));
        newUses.clear();
        callers.bindClocks(next);
        graph = next;
        callers.all.forEach(caller -> caller.refreshHead(clock));
        return next;
    }

    /** With the record's ID, the task counts as failed until it has passed that record. */
    private ProcessingException createRefusal(String reason) {
        return discardedRecord == null
                ? ProcessingException.createRefusal(reason)
                : new ProcessingException(discardedRecord, new IllegalStateException(reason));
    }

    private OperatorGraph buildGraph() {
        return new OperatorGraph(callers, caller -> listUses(caller.getNode()));
    }

    private OperatorGraph refuseCycles(OperatorGraph candidate) {
        String cycle = candidate.describeForbiddenCycle();
        if (cycle != null) {
            throw createRefusal(cycle);
        }
        return candidate;
    }

    private Set<String> listUses(String callerNode) {
        Set<String> uses = new HashSet<>(declaredUses.getOrDefault(callerNode, Set.of()));
        uses.addAll(learnedUses.getOrDefault(callerNode, List.of()));
        uses.addAll(newUses.getOrDefault(callerNode, Set.of()));
        return uses;
    }

    private void checkNewUses(
            Caller caller, OperatorGraph previous, OperatorGraph next, Map<StageCaller, Integer> ranks) {
        Set<String> uses = newUses.getOrDefault(caller.getNode(), Set.of());
        OrderKey key = caller.getCallKey();
        boolean hasServedLaterCall = callers.storeNodes.stream()
                .filter(store -> uses.contains(store) && !callers.tables.containsKey(store))
                .filter(store -> previous.listOperators().stream().anyMatch(operator -> operator.uses.contains(store)))
                .anyMatch(store -> key.isBefore(callers.getClock(store).getKey()));
        boolean hasPassedPromise = callers.stages.stream()
                .filter(stage -> next.getOperator(caller).uses.contains(stage.getNode()))
                .filter(stage -> !previous.getOperator(caller).writesTo(stage))
                .anyMatch(stage -> key.time().isBefore(stage.getPromise()));
        if (completeNodes.contains(caller.getNode())
                || hasServedLaterCall
                || hasPassedPromise
                || !next.agreesWithRanks(ranks)) {
            throw createRefusal("the " + (caller instanceof HandlerCaller ? "handler" : "processor")
                    + " of " + caller.getNode() + " has not declared " + String.join(" and ", uses)
                    + ", so its calls cannot be ordered. Look each up in its factory, or name it in uses()");
        }
    }

    /** Returns the result of the latest successful {@link #requireGraph}, or null. */
    @Nullable
    OperatorGraph findGraph() {
        return graph;
    }

    Map<String, List<String>> getLearnedUses() {
        return learnedUses;
    }
}
