package dev.attest.execution;

import dev.attest.program.OrderKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Callers that share state. Their calls run in the order of their keys. */
final class Operator {
    final List<Caller> callers = new ArrayList<>();

    /** The nodes of the stores and topics that the callers use. */
    final Set<String> uses = new HashSet<>();

    /** The sources of the tables that the callers read. */
    final List<Caller> tableInputs = new ArrayList<>();

    /** For handlers that no input schedules, all inputs. */
    final List<Caller> possibleSchedulers = new ArrayList<>();

    /** The stages that the callers write to, or are assumed to. */
    final List<SendWindow> outputs = new ArrayList<>();

    /** Other operators with merged sources, whose backlog this one does not overtake. */
    final List<Operator> mergedSources = new ArrayList<>();

    /** Whether a caller reads or writes the store of a {@code materialize} source or stage. */
    boolean usesTable;

    private OrderKey lastKey = OrderKey.MIN;
    private @Nullable Caller blocker;

    OrderKey getLastKey() {
        return lastKey;
    }

    void recordCall(OrderKey key) {
        // A store of a reference costs a memory fence in G1, and most calls have the key of their predecessor.
        if (lastKey.isBefore(key)) {
            lastKey = key;
        }
    }

    /** Returns the available caller with the lowest head, or null. It may run unless there is a {@link #getBlocker}. */
    @Nullable
    Caller selectCaller() {
        Caller first = findFirstReady();
        blocker = first == null ? null : findBlocker(first);
        return first;
    }

    @Nullable
    Caller findFirstReady() {
        Caller first = null;
        for (int index = 0; index < callers.size(); index++) {
            Caller caller = callers.get(index);
            if (caller.isReady() && (first == null || precedes(caller, first))) {
                first = caller;
            }
        }
        return first;
    }

    /** After a loss of input or a change of the graph, a source can have a lower head than an overdue handler. */
    private static boolean precedes(Caller caller, Caller other) {
        return caller.isOverdue() == other.isOverdue()
                ? caller.getHead().isBefore(other.getHead())
                : caller.isOverdue();
    }

    /** Returns a caller that can still supply a key below that of the latest {@link #selectCaller}, or null. */
    @Nullable
    Caller getBlocker() {
        return blocker;
    }

    private @Nullable Caller findBlocker(Caller first) {
        Caller found = findLowerHead(callers, first.getHead());
        if (first.isOverdue() && found != null && !found.isOverdue()) {
            found = null;
        }
        if (found == null && !tableInputs.isEmpty()) {
            found = findLowerHead(tableInputs, first.getCallKey());
        }
        if (found == null && !possibleSchedulers.isEmpty()) {
            // A tie does not count, because the handler can hold the watermark of such an input at its own time.
            found = findLowerHead(
                    possibleSchedulers, new OrderKey(first.getHead().time(), Integer.MIN_VALUE));
        }
        for (int index = 0; found == null && index < mergedSources.size(); index++) {
            found = mergedSources.get(index).findEarlierBacklog(first.getHead());
        }
        return found;
    }

    /** Returns a source for which a call with {@code key} should wait. That changes the time of no call. */
    private @Nullable Caller findEarlierBacklog(OrderKey key) {
        for (Caller caller : callers) {
            // An added source runs above its head, and a table that it reads must reach that key.
            if (caller.hasBacklog()
                    && caller.getCallKey().isBefore(key)
                    && !caller.isAwaitingHandover()
                    && !isThrottled()) {
                return caller;
            }
        }
        return null;
    }

    private @Nullable Caller findLowerHead(List<Caller> candidates, OrderKey key) {
        for (int index = 0; index < candidates.size(); index++) {
            Caller candidate = candidates.get(index);
            // The record of another source can be the one that advances the handover.
            if (candidate.getHead().isBefore(key) && !(candidate.isAwaitingHandover() && hasSourceRecord())) {
                return candidate;
            }
        }
        return null;
    }

    private boolean hasSourceRecord() {
        return callers.stream().anyMatch(caller -> caller instanceof SourceCaller && caller.isReady());
    }

    /** Returns the lowest key of a further call. */
    OrderKey computeLowerBound() {
        OrderKey bound = OrderKey.MAX;
        for (Caller caller : callers) {
            bound = OrderKey.min(bound, caller.getCallKey());
        }
        return bound;
    }

    boolean isThrottled() {
        for (int index = 0; index < outputs.size(); index++) {
            if (outputs.get(index)
                    .isFullFor(callers.get(0) instanceof SourceCaller source ? source.findSendTime() : null)) {
                return true;
            }
        }
        return false;
    }

    @Nullable
    SendWindow findOutput(String stageTopic) {
        for (int index = 0; index < outputs.size(); index++) {
            if (outputs.get(index).getStage().getTopic().equals(stageTopic)) {
                return outputs.get(index);
            }
        }
        return null;
    }

    boolean writesTo(StageCaller stage) {
        return findOutput(stage.getTopic()) != null;
    }

    <T extends Caller> List<T> listCallers(Class<T> type) {
        return callers.stream().filter(type::isInstance).map(type::cast).toList();
    }
}
