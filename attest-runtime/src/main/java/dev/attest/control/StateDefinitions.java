package dev.attest.control;

import dev.attest.log.InputNames;
import dev.attest.log.Topics;
import dev.attest.store.CommitHeader;
import dev.attest.store.StoreDefinition;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What one task's state shows of the definitions under which it was computed.
 *
 * @param stores those that the application has defined, under their stored names
 */
public record StateDefinitions(CommitHeader commit, List<StoreDefinition> stores) {
    /** Returns null if the application had never changed, or if an older release has written {@code commit}. */
    public static @Nullable DefinitionHistory parseHistory(CommitHeader commit) {
        List<Definition> definitions = ControlAttributes.parseDefinitions(commit);
        return definitions.isEmpty() ? null : new DefinitionHistory(definitions, List.of());
    }

    public Set<String> listInputs() {
        return new TreeSet<>(commit.progress().positions().keySet().stream()
                .map(InputNames::getTopic)
                .toList());
    }

    /** Returns whether {@code definition} has the state's stores and inputs. */
    public boolean isCoveredBy(Definition definition) {
        return listInputs().stream().allMatch(definition::isInput)
                && stores.stream().allMatch(definition::hasStore);
    }

    /**
     * The commits of an application that has never changed do not repeat its definition. Returns {@code workers} if that covers
     * the state, and otherwise a definition with the state's stores and inputs.
     *
     * @param usedOutputs the topics that the task has written
     */
    public DefinitionHistory inferHistory(Definition workers, Set<String> usedOutputs) {
        if (isCoveredBy(workers)) {
            return new DefinitionHistory(List.of(workers), List.of());
        }
        Set<String> inputs = listInputs();
        Set<String> outputs = new TreeSet<>(usedOutputs);
        outputs.retainAll(inputs);
        workers.topics().keySet().stream().filter(workers::isOnlyOutput).forEach(outputs::add);
        Topics topics = new Topics("", List.copyOf(inputs), List.copyOf(outputs), List.of());
        return new DefinitionHistory(
                List.of(Definition.create(topics, stores)
                        .withPartitioner(workers.partitioner())
                        .withSettings(workers.settings())),
                List.of());
    }
}
