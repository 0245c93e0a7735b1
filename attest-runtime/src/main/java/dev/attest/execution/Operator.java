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

    /** For handlers that no input is known to schedule, all inputs. */
    final List<Caller> possibleSchedulers = new ArrayList<>();

    /** The operators of sources that this one does not overtake, unless they wait for a watermark. */
    final List<Operator> peers = new ArrayList<>();

    /** The callers of other operators whose {@link Caller#getProbeTime} this one does not pass. */
    final List<Caller> unprobedCallers = new ArrayList<>();

    /** The stages that the callers write to, or are assumed to. */
    final List<SendWindow> outputs = new ArrayList<>();

    private OrderKey lastKey = OrderKey.MIN;
    private @Nullable Caller blocker;

    OrderKey getLastKey() {
        return lastKey;
    }

    void recordCall(OrderKey key) {
        lastKey = OrderKey.max(lastKey, key);
    }

    /** Returns the available caller with the lowest head, or null. It may run unless there is a {@link #getBlocker}. */
    @Nullable
    Caller selectCaller(boolean waitsForProbes) {
        Caller first = null;
        for (int index = 0; index < callers.size(); index++) {
            Caller caller = callers.get(index);
            if (caller.isReady() && (first == null || caller.getHead().isBefore(first.getHead()))) {
                first = caller;
            }
        }
        blocker = first == null ? null : findBlocker(first, waitsForProbes);
        return first;
    }

    /** Returns a caller that can still supply a key below that of the latest {@link #selectCaller}, or null. */
    @Nullable
    Caller getBlocker() {
        return blocker;
    }

    private @Nullable Caller findBlocker(Caller first, boolean waitsForProbes) {
        Caller found = findLowerHead(callers, first.getHead());
        if (found == null && !tableInputs.isEmpty()) {
            found = findLowerHead(tableInputs, first.getCallKey());
        }
        if (found == null && !possibleSchedulers.isEmpty()) {
            // A tie does not count, because the handler can hold the watermark of such an input at its own time.
            found = findLowerHead(
                    possibleSchedulers, new OrderKey(first.getHead().time(), 0));
        }
        for (int index = 0; found == null && index < peers.size(); index++) {
            found = peers.get(index).findEarlierCaller(first);
        }
        return found == null && waitsForProbes ? findEarlierProbe(first) : found;
    }

    private @Nullable Caller findEarlierProbe(Caller caller) {
        for (int index = 0; index < unprobedCallers.size(); index++) {
            if (unprobedCallers
                    .get(index)
                    .getProbeTime()
                    .isBefore(caller.getHead().time())) {
                return unprobedCallers.get(index);
            }
        }
        return null;
    }

    /** Returns a caller for which {@code other}, of a peer, should wait. That changes the time of no call. */
    private @Nullable Caller findEarlierCaller(Caller other) {
        for (Caller caller : callers) {
            // No caller counts that waits for a watermark, which the other one can hold back.
            if (other.shouldFollow(caller)
                    && !caller.isAwaitingHandover()
                    && !isThrottled()
                    && findEarlierProbe(caller) == null) {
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
            if (outputs.get(index).isFull()) {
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
