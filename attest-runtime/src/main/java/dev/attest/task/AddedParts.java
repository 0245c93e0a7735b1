package dev.attest.task;

import dev.attest.control.Agreement;
import dev.attest.control.Definition;
import dev.attest.log.InputNames;
import dev.attest.program.EventTimeState;
import dev.attest.program.Program;
import dev.attest.program.Retirements;
import dev.attest.program.Semantics;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The inputs and stores that were agreed after a task's {@code last} commit. */
record AddedParts(CommitHeader last, Program program, Agreement agreement) {
    /** Returns the progress of {@code last}, in which each table with an empty store is unread, and no added part has a time. */
    InputProgress adaptProgress() {
        List<String> inputs = program.getTopics().inputs();
        List<String> tables = inputs.stream().filter(this::isEmptyTable).toList();
        SortedMap<String, InputPosition> positions =
                new TreeMap<>(last.progress().positions());
        positions.keySet().removeIf(name -> tables.contains(InputNames.getTopic(name)));
        SortedMap<String, String> attributes = new TreeMap<>(last.progress().attributes());
        if (!attributes.containsKey(EventTimeState.ATTRIBUTE_NAME) && program.hasOrderedStages()) {
            String nodes = Stream.concat(
                            inputs.stream()
                                    .filter(topic -> agreement.isInputAddedAfter(topic, last))
                                    .map(EventTimeState::nameTopic),
                            streamStoreNames(agreement.getDefinition())
                                    .filter(this::isStoreAdded)
                                    .map(EventTimeState::nameStore))
                    .collect(Collectors.joining(","));
            if (!nodes.isEmpty()) {
                attributes.put(EventTimeState.ADDED_NODES_ATTRIBUTE, nodes);
            }
        }
        EventTimeState state = tables.isEmpty() ? null : EventTimeState.findInProgress(last.progress());
        if (state != null) {
            for (String topic : tables) {
                state = state.removeSource(topic);
            }
            state.saveAttribute(attributes);
        }
        return last.progress().withPositions(positions).withAttributes(attributes);
    }

    /** The position of such a table is from before a rollback, or is that of its former store. */
    private boolean isEmptyTable(String topic) {
        if (agreement.isInputAddedAfter(topic, last)) {
            return program.listTableStores(topic).stream().anyMatch(store -> agreement.isStoreAddedAfter(store, last));
        }
        Semantics semantics = agreement.getDefinition().semantics();
        return semantics != null
                && semantics.tables().stream()
                        .anyMatch(table -> table.topic().equals(topic) && isStoreAdded(table.store()));
    }

    /** A migration keeps the name that the application gives a store. */
    private boolean isStoreAdded(String name) {
        return agreement
                .streamReplacedDefinitions(last)
                .anyMatch(earlier -> streamStoreNames(earlier).noneMatch(name::equals));
    }

    private static Stream<String> streamStoreNames(Definition definition) {
        return definition.stores().keySet().stream()
                .map(Retirements::getBaseName)
                .distinct();
    }
}
