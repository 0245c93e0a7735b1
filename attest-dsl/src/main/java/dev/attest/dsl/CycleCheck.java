package dev.attest.dsl;

import dev.attest.api.Resource;
import dev.attest.api.StoreSpec;
import dev.attest.api.Topic;
import dev.attest.dsl.Graph.Caller;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Refuses, when a graph is built, the cycles at which its tasks would halt. Callers that share a store count as one. */
final class CycleCheck {
    private final List<Caller> callers;

    /** The readers of a table's store do not wait for each other. */
    private final Set<Resource> tableStores = new HashSet<>();

    CycleCheck(List<Caller> callers) {
        this.callers = callers;
        for (Caller caller : callers) {
            if (caller.kind() == Graph.CallerKind.TABLE
                    && caller.step().listSuccessors().isEmpty()
                    && callers.stream().noneMatch(writer -> writesTo(writer, caller))) {
                tableStores.addAll(caller.step().getResources());
            }
        }
    }

    void refuseCycles() {
        for (Caller reader : callers) {
            Set<Caller> visited = new HashSet<>(Set.of(reader));
            Deque<Caller> pending = new ArrayDeque<>(visited);
            while (!pending.isEmpty()) {
                Caller caller = pending.removeFirst();
                if (writesTo(caller, reader)) {
                    throw Graph.createError(
                            reader.step().getLabel(),
                            "is in a cycle: it feeds or shares a store with "
                                    + caller.step().getLabel()
                                    + ", which writes to it. If both reach one stateful step, repartition() that step's other"
                                    + " input too. If the stage follows a merge, repartition() the merged source before the merge");
                }
                callers.stream()
                        .filter(next -> writesTo(caller, next) || sharesStore(caller, next))
                        .filter(visited::add)
                        .forEach(pending::addLast);
            }
        }
    }

    private static boolean writesTo(Caller writer, Caller reader) {
        Topic<?, ?> input = reader.input();
        return input != null
                && writer.listResources().stream()
                        .anyMatch(resource -> resource instanceof Topic<?, ?> output
                                && Graph.identifyTopic(output).equals(Graph.identifyTopic(input)));
    }

    private boolean sharesStore(Caller first, Caller second) {
        return first.listResources().stream()
                .filter(resource -> resource instanceof StoreSpec && !tableStores.contains(resource))
                .anyMatch(second.listResources()::contains);
    }
}
