package dev.attest.dsl;

import dev.attest.api.Resource;
import dev.attest.api.TaskContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.header.Headers;
import org.jspecify.annotations.Nullable;

/**
 * A node of the graph, and the stream that it passes on within a call. A source, a stage and a handler each begin a call. A step
 * with several inputs is a successor of each.
 */
final class Step<K, V> {
    private record Successor<K, V>(Step<?, ?> step, Function<TaskContext, Sink<K, V>> factory) {}

    private final String label;
    private final List<Resource> resources = new ArrayList<>();
    private final List<Successor<K, V>> successors = new ArrayList<>();
    private final List<Step<?, ?>> branches = new ArrayList<>();
    private boolean needsSuccessor = true;

    private BooleanSupplier isOmitted = () -> false;

    Step(String label) {
        this.label = label;
    }

    String getLabel() {
        return label;
    }

    /** Declares the stores and topics that the step uses. */
    Step<K, V> addResources(Resource... used) {
        resources.addAll(List.of(used));
        return this;
    }

    List<Resource> getResources() {
        return resources;
    }

    /** Declares that the step has an effect even if nothing consumes its stream. */
    Step<K, V> markTerminal() {
        needsSuccessor = false;
        return this;
    }

    /** Leaves the step out of the graph if {@code condition} holds when that is built. */
    void omitIf(BooleanSupplier condition) {
        isOmitted = condition;
    }

    boolean isOmitted() {
        return isOmitted.getAsBoolean();
    }

    /** Declares that the step passes its records to the successors of {@code result}, which other steps share. */
    Step<K, V> addBranch(Step<?, ?> result) {
        branches.add(result);
        return this;
    }

    void addSuccessor(Step<?, ?> step, Function<TaskContext, Sink<K, V>> factory) {
        successors.add(new Successor<>(step, factory));
    }

    List<Step<?, ?>> listSuccessors() {
        return Stream.concat(branches.stream(), successors.stream().<Step<?, ?>>map(Successor::step))
                .filter(step -> !step.isOmitted())
                .toList();
    }

    boolean isDeadEnd() {
        return needsSuccessor && listSuccessors().isEmpty();
    }

    /** Returns the sink that passes each record to all successors, in the order of their addition. */
    Sink<K, V> openSuccessors(TaskContext task) {
        Sink<K, V> all = null;
        for (Successor<K, V> successor : successors) {
            if (!successor.step().isOmitted()) {
                all = chainSinks(all, successor.factory().apply(task));
            }
        }
        return all == null ? Step::discardRecord : all;
    }

    private static <K, V> Sink<K, V> chainSinks(@Nullable Sink<K, V> first, Sink<K, V> second) {
        return first == null
                ? second
                : (key, value, timestampMs, headers) -> {
                    first.accept(key, value, timestampMs, headers);
                    second.accept(key, value, timestampMs, headers);
                };
    }

    private static void discardRecord(Object key, Object value, long timestampMs, Headers headers) {}
}
