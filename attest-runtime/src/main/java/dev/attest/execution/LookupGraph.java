package dev.attest.execution;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stores and outputs that each processor and handler has looked up. A definition does not name them, and they give the
 * depth of a stage or a handler that no record has confirmed yet ({@code journal/depth-from-lookups.md}).
 */
final class LookupGraph {
    static final int UNKNOWN_DEPTH = -1;

    /** The processor of one input, or the handler of one store. */
    static final class Caller {
        private final String name;
        private final boolean isHandler;
        private final Set<String> storeNames = new TreeSet<>();
        private final Set<String> outputTopics = new HashSet<>();

        /** The depth that {@link #raiseSharingStages} has given this stage. */
        private int raisedDepth = UNKNOWN_DEPTH;

        private Caller(String name, boolean isHandler) {
            this.name = name;
            this.isHandler = isHandler;
            if (isHandler) {
                storeNames.add(name);
            }
        }

        Set<String> getStoreNames() {
            return storeNames;
        }
    }

    private final Map<String, Caller> processors = new LinkedHashMap<>();
    private final Map<String, Caller> handlers = new LinkedHashMap<>();
    private final Set<String> versionedStoreNames = new HashSet<>();
    private final Set<String> declaredTableTopics = new HashSet<>();
    private @Nullable Caller currentCaller;
    private Runnable listener = () -> {};

    Caller getProcessor(String topic) {
        return processors.computeIfAbsent(topic, name -> new Caller(name, /* isHandler= */ false));
    }

    Caller getHandler(String storeName) {
        return handlers.computeIfAbsent(storeName, name -> new Caller(name, /* isHandler= */ true));
    }

    /** Attributes the following lookups to {@code caller}, and returns the previous one. */
    @Nullable
    Caller replaceCaller(@Nullable Caller caller) {
        Caller previous = currentCaller;
        currentCaller = caller;
        return previous;
    }

    /** {@code action} follows each caller's first lookup of a store or an output. */
    void setListener(Runnable action) {
        listener = action;
    }

    /** Ignores the lookups of a {@link VersionedTable}, which any depth can read. */
    void excludeStore(String storeName) {
        versionedStoreNames.add(storeName);
    }

    /** Adds an input whose depth is that of {@link TableDepth}. */
    void addDeclaredTable(String topic) {
        declaredTableTopics.add(topic);
    }

    boolean isDeclaredTable(String topic) {
        return declaredTableTopics.contains(topic);
    }

    void recordStore(String storeName) {
        if (currentCaller != null
                && !versionedStoreNames.contains(storeName)
                && currentCaller.storeNames.add(storeName)) {
            listener.run();
        }
    }

    void recordOutput(String topic) {
        if (currentCaller != null && currentCaller.outputTopics.add(topic)) {
            listener.run();
        }
    }

    /** Returns whether {@code caller} has looked up an output, and no stage. */
    boolean hasOnlyFinalOutputs(Caller caller) {
        return !caller.outputTopics.isEmpty() && Collections.disjoint(caller.outputTopics, processors.keySet());
    }

    /**
     * Returns the depth of {@code caller}, or {@link #UNKNOWN_DEPTH}. A stage follows the callers that write to it, and a
     * handler has the depth of those that use its store. Otherwise either has that of the inputs with which it shares a store.
     *
     * @param knownDepths gives the depth of a source or a confirmed stage, and else {@link #UNKNOWN_DEPTH}
     */
    int inferDepth(Caller caller, ToIntFunction<String> knownDepths) {
        return inferDepth(caller, knownDepths, new HashMap<>());
    }

    private int inferDepth(Caller caller, ToIntFunction<String> knownDepths, Map<Caller, Integer> visitedDepths) {
        int depth = caller.isHandler ? UNKNOWN_DEPTH : knownDepths.applyAsInt(caller.name);
        Integer visitedDepth = visitedDepths.putIfAbsent(caller, depth);
        if (visitedDepth != null || depth != UNKNOWN_DEPTH) {
            return visitedDepth == null ? depth : visitedDepth;
        }
        ToIntFunction<List<Caller>> findMaxDepth = callers -> callers.stream()
                .mapToInt(other -> inferDepth(other, knownDepths, visitedDepths))
                .reduce(UNKNOWN_DEPTH, Math::max);
        // A stage in a cycle can have records of any depth.
        if (caller.isHandler || !isReachable(caller, caller, new HashSet<>())) {
            depth = findMaxDepth.applyAsInt(listWriters(caller));
        }
        if (depth == UNKNOWN_DEPTH) {
            depth = findMaxDepth.applyAsInt(
                    listCallers(other -> !Collections.disjoint(other.storeNames, caller.storeNames)));
            depth = depth == 0 && !caller.isHandler ? UNKNOWN_DEPTH : depth;
        } else if (!caller.isHandler) {
            depth++;
        }
        depth = Math.max(depth, caller.raisedDepth);
        visitedDepths.put(caller, depth);
        return depth;
    }

    /**
     * Gives the depth of each stage with writers of different depths to the stages that share a store with it, also through
     * other callers. Raises none of them unless all can have that depth ({@code journal/raised-stage-and-shared-store.md}).
     */
    void raiseSharingStages(ToIntFunction<String> sourceDepths) {
        for (Caller stage : processors.values()) {
            int depth = inferDepth(stage, sourceDepths);
            boolean hasLowerWriter = listWriters(stage).stream()
                    .mapToInt(writer -> inferDepth(writer, sourceDepths))
                    .anyMatch(writerDepth -> writerDepth != UNKNOWN_DEPTH && writerDepth < depth - 1);
            Set<Caller> callers = new HashSet<>();
            collectSharingCallers(stage, callers);
            if (hasLowerWriter && callers.stream().allMatch(caller -> canHaveDepth(caller, depth, sourceDepths))) {
                callers.stream().filter(caller -> !caller.isHandler).forEach(caller -> caller.raisedDepth = depth);
            }
        }
    }

    private void collectSharingCallers(Caller caller, Set<Caller> callers) {
        if (callers.add(caller)) {
            listCallers(other -> !Collections.disjoint(other.storeNames, caller.storeNames))
                    .forEach(other -> collectSharingCallers(other, callers));
        }
    }

    /** A source has a fixed depth, and a raised caller would also raise each stage that it writes to. */
    private boolean canHaveDepth(Caller caller, int depth, ToIntFunction<String> sourceDepths) {
        if (!caller.isHandler
                && (sourceDepths.applyAsInt(caller.name) != UNKNOWN_DEPTH
                        || isReachable(caller, caller, new HashSet<>()))) {
            return false;
        }
        int currentDepth = inferDepth(caller, sourceDepths);
        return currentDepth == depth
                || (currentDepth < depth && Collections.disjoint(caller.outputTopics, processors.keySet()));
    }

    /**
     * Returns the depth at which {@code stage} merges all its records, which is 1 more than that of its deepest known writer.
     * Returns 0 if that would separate it from a processor or handler with which it shares a store.
     */
    int inferMergeDepth(Caller stage, ToIntFunction<String> sourceDepths) {
        if (stage.raisedDepth != UNKNOWN_DEPTH) {
            return stage.raisedDepth;
        }
        int writerDepth = listWriters(stage).stream()
                .mapToInt(writer -> inferDepth(writer, sourceDepths))
                .reduce(UNKNOWN_DEPTH, Math::max);
        if (isReachable(stage, stage, new HashSet<>())) {
            return 0;
        }
        boolean sharesWithLowerDepth =
                listCallers(other -> !Collections.disjoint(other.storeNames, stage.storeNames)).stream()
                        .mapToInt(other -> inferDepth(other, sourceDepths))
                        .anyMatch(depth -> depth > 0 && depth <= writerDepth);
        return sharesWithLowerDepth ? 0 : writerDepth + 1;
    }

    /** Returns whether the processor of {@code topic} shares a store with that of a topic that matches {@code topicFilter}. */
    boolean sharesStore(String topic, Predicate<String> topicFilter) {
        Set<String> storeNames = getProcessor(topic).storeNames;
        return processors.values().stream()
                .anyMatch(other -> topicFilter.test(other.name) && !Collections.disjoint(other.storeNames, storeNames));
    }

    private boolean isReachable(Caller source, Caller target, Set<Caller> visited) {
        return visited.add(target)
                && listWriters(target).stream()
                        .anyMatch(writer -> writer.equals(source) || isReachable(source, writer, visited));
    }

    private List<Caller> listWriters(Caller target) {
        return listCallers(
                caller -> (target.isHandler ? caller.storeNames : caller.outputTopics).contains(target.name));
    }

    private List<Caller> listCallers(Predicate<Caller> filter) {
        return Stream.concat(processors.values().stream(), handlers.values().stream())
                .filter(filter)
                .toList();
    }
}
