package dev.attest.execution;

import dev.attest.api.EventTimeSpec;
import dev.attest.api.InputMode;
import dev.attest.api.Resource;
import dev.attest.api.StoreSpec;
import dev.attest.api.Topic;
import dev.attest.api.TransientException;
import dev.attest.program.EventTimeState;
import dev.attest.program.ProcessingException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Builds the {@link OperatorGraph} from the lookups of the factories and from {@code uses()}, before the first call. A call that
 * uses anything else fails, so the graph holds for every call that has an effect ({@code journal/declared-uses.md}).
 */
final class DeclaredUses implements AccessScope.UseListener {
    private final Callers callers;
    private final TaskParts parts;
    private final RecordTransaction transaction;

    /** By the node of a caller, the nodes of its stores and stages. */
    private final Map<String, Set<String>> uses = new HashMap<>();

    /** The callers that are not assumed to write to any further stage. */
    private final Set<String> completeNodes = new HashSet<>();

    /** The callers that have {@code uses()}. */
    private final Set<String> explicitNodes = new HashSet<>();

    /** The stores and stages. No order depends on another output. */
    private final Set<String> orderedNodes = new HashSet<>();

    private final boolean hasTimedSource;
    private @Nullable OperatorGraph graph;
    private @Nullable Caller currentCaller;
    private Operator currentOperator = new Operator();

    DeclaredUses(TaskParts parts, String applicationId, Callers callers) {
        this.parts = parts;
        this.callers = callers;
        transaction = parts.scope().getTransaction();
        hasTimedSource =
                callers.sources.stream().anyMatch(source -> source.getRunner().getMode() != InputMode.UNTIMED);
        orderedNodes.addAll(callers.storeNodes);
        callers.stages.forEach(stage -> orderedNodes.add(stage.getNode()));
        EventTimeSpec spec = parts.application().eventTime();
        Map<String, List<Resource>> explicitUses = new HashMap<>();
        spec.inputUses().forEach((topic, used) -> explicitUses.put(nameNode(topic, applicationId), used));
        spec.handlerUses().forEach((store, used) -> explicitUses.put(EventTimeState.nameStore(store), used));
        explicitNodes.addAll(explicitUses.keySet());
        boolean isStrict = spec.requiresDeterminism() || !spec.feedbackDelays().isEmpty();
        for (Caller caller : callers.all) {
            String node = caller.getNode();
            Set<String> usedNodes = new HashSet<>(caller instanceof HandlerCaller ? Set.of(node) : Set.of());
            explicitUses.getOrDefault(node, List.of()).forEach(used -> usedNodes.add(nameNode(used, applicationId)));
            uses.put(node, usedNodes);
            if (isStrict || explicitNodes.contains(node) || callers.isTable(caller)) {
                completeNodes.add(node);
            }
        }
    }

    private static String nameNode(Resource resource, String applicationId) {
        return resource instanceof StoreSpec store
                ? EventTimeState.nameStore(store.name())
                : EventTimeState.nameTopic(((Topic<?, ?>) resource).resolveName(applicationId));
    }

    /**
     * Returns the graph. The first call runs every factory.
     *
     * @throws ProcessingException if a factory fails, or if the graph has a cycle without a feedback stage
     */
    OperatorGraph requireGraph() {
        if (graph == null) {
            graph = buildGraph();
        }
        return graph;
    }

    /** Returns null until {@link #requireGraph} has succeeded. */
    @Nullable
    OperatorGraph findGraph() {
        return graph;
    }

    private OperatorGraph buildGraph() {
        parts.inputs().forEach(InputRunner::probeFactory);
        parts.scheduler().createHandlers();
        OperatorGraph declared = new OperatorGraph(callers, caller -> getUses(caller.getNode()));
        String cycle = declared.describeForbiddenCycle();
        if (cycle != null) {
            throw ProcessingException.createRefusal(cycle);
        }
        declared.assumeWriters(caller -> completeNodes.contains(caller.getNode()));
        declared.holdBehindSourcesWithStages();
        callers.sources.forEach(source -> source.setTimedByEmission(declared.isTimedByEmission(source)));
        callers.bindClocks(declared);
        return declared;
    }

    private Set<String> getUses(String callerNode) {
        return Objects.requireNonNull(uses.get(callerNode));
    }

    void beginCall(Caller caller, Operator operator) {
        currentCaller = caller;
        currentOperator = operator;
    }

    void endCall() {
        currentCaller = null;
    }

    @Override
    public void onUse(@Nullable String factoryNode, String usedNode) {
        if (factoryNode == null) {
            if (currentCaller != null) {
                checkUse(currentCaller, currentOperator, usedNode);
                if (isTrial() && orderedNodes.contains(usedNode)) {
                    throw discardTrial();
                }
            }
        } else if (graph == null) {
            getUses(factoryNode).add(usedNode);
        } else {
            Caller caller = callers.getCaller(factoryNode);
            checkUse(caller, graph.getOperator(caller), usedNode);
        }
    }

    private void checkUse(Caller caller, Operator operator, String usedNode) {
        if (!operator.uses.contains(usedNode) && orderedNodes.contains(usedNode)) {
            throw failCall(
                    caller, "has not declared " + usedNode + ". Look that up in its factory, or name it in uses()");
        }
    }

    @Override
    public void onContextUse() {
        if (isTrial()) {
            throw discardTrial();
        }
    }

    /** A prefetch does not count, because it can belong to a later record. */
    private boolean isTrial() {
        return currentCaller instanceof SourceCaller source && source.isTrial() && transaction.isOpen();
    }

    private RuntimeException discardTrial() {
        ((SourceCaller) Objects.requireNonNull(currentCaller)).failTrial();
        return transaction.interruptCall(PendingAnswerException.REPETITION);
    }

    /** Such a source can expect the time of another input, and would silently act on its own, which starts at 0. */
    @Override
    public void onStreamTimeRead() {
        onContextUse();
        if (hasTimedSource
                && currentCaller instanceof SourceCaller source
                && source.isTimedByEmission()
                && !explicitNodes.contains(source.getNode())) {
            throw failCall(
                    source,
                    "reads stream time, which no other input advances for an UNTIMED source that shares no store and reads"
                            + " no table. Name its stores and stages in uses(), or change its mode");
        }
    }

    /** The record is not at fault, so the failure must not dead-letter it. */
    private RuntimeException failCall(Caller caller, String reason) {
        return transaction.interruptCall(new TransientException(
                "in a job with ordered stages, the " + (caller instanceof HandlerCaller ? "handler" : "processor")
                        + " of " + caller.getNode() + " " + reason));
    }
}
