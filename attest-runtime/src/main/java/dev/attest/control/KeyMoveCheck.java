package dev.attest.control;

import dev.attest.log.Topics;
import dev.attest.program.Program;
import dev.attest.program.Retirements;
import dev.attest.program.StagedStore;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Refuses a worker that moves a store across a stage, if that would give the store's keys to other tasks. */
final class KeyMoveCheck implements AutoCloseable {
    /** The keys of any task show a producer's hash. */
    private static final int MAX_SEARCHED_TASK_COUNT = 16;

    private final Topics topics;
    private final SortedMap<String, String> storesByTopic;
    private @Nullable InputSearch search;

    KeyMoveCheck(
            Program program, Definition agreed, Definition own, int taskCount, IntFunction<InputSearch> hashSearches) {
        topics = program.getTopics();
        storesByTopic = agreed.semantics() == null
                ? findStoresBehindAddedStages(agreed, own, program.listStagedStores())
                : SemanticsCheck.findMovedStores(agreed, own);
        search = storesByTopic.isEmpty() ? null : hashSearches.apply(Math.min(taskCount, MAX_SEARCHED_TASK_COUNT));
    }

    /**
     * Like {@link SemanticsCheck#findMovedStores}, for an agreement that has not recorded which inputs use a store. The DSL can give an
     * unchanged job of an earlier release a further stage, so the check cannot wait for that record.
     */
    private static SortedMap<String, String> findStoresBehindAddedStages(
            Definition agreed, Definition own, List<StagedStore> stagedStores) {
        SortedMap<String, String> storesByTopic = new TreeMap<>();
        // An added stage can replace a removed one.
        if (agreed.topics().keySet().stream().anyMatch(topic -> agreed.isInput(topic) && !own.isInput(topic))) {
            return storesByTopic;
        }
        Set<String> candidates = new HashSet<>(agreed.stores().keySet());
        stagedStores.stream()
                .filter(staged -> agreed.isInput(staged.stage()))
                .forEach(staged -> candidates.remove(staged.store()));
        stagedStores.stream()
                .filter(staged -> candidates.contains(staged.store()))
                .forEach(staged -> staged.sources()
                        .forEach(topic -> storesByTopic.put(topic, Retirements.getBaseName(staged.store()))));
        return storesByTopic;
    }

    /** Returns whether the check has passed. Throws {@link dev.attest.config.ConfigurationException} if it fails. */
    boolean poll() {
        Set<String> found = search == null
                ? Set.of()
                : search.poll(inputs -> !Collections.disjoint(inputs, storesByTopic.keySet()));
        if (found == null) {
            return false;
        }
        storesByTopic.forEach((topic, store) -> {
            if (found.contains(topic)) {
                throw IdentityRegistration.createRefusal(
                        topics,
                        ("this worker adds or removes a stage before store '%s'. A stage places keys by murmur2, and the producers"
                                        + " of topic %s do not, so keys would lose their state. Give the step or the store another"
                                        + " name, and declare dropStore(\"%1$s\")")
                                .formatted(store, topic));
            }
        });
        close();
        return true;
    }

    @Override
    public void close() {
        if (search != null) {
            search.close();
            search = null;
        }
    }
}
