package dev.attest.control;

import dev.attest.log.Topics;
import dev.attest.program.Program;
import dev.attest.program.Retirements;
import dev.attest.program.Semantics;
import dev.attest.program.StagedStore;
import dev.attest.store.StoreDefinition;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Refuses a worker that moves a store across a stage, if that would give the store's keys to other tasks. */
final class KeyMoveCheck implements AutoCloseable {
    private final Topics topics;
    private final SortedMap<String, String> storesByTopic;

    /** Like {@link #storesByTopic}, for the stores that may cross a stage, because a version does not declare who uses them. */
    private final SortedMap<String, String> undeclaredStoresByTopic;

    private @Nullable InputSearch search;

    KeyMoveCheck(
            Program program,
            Agreement agreement,
            Definition own,
            int taskCount,
            IntFunction<InputSearch> hashSearches) {
        Definition agreed = agreement.getDefinition();
        topics = program.getTopics();
        storesByTopic = agreed.semantics() == null
                ? findStoresBehindAddedStages(agreed, own, program.listStagedStores())
                : SemanticsCheck.findMovedStores(agreed, own);
        // The changes since an earlier definition have passed this check, so their reversal moves no key.
        undeclaredStoresByTopic = agreement.listDistinctDefinitions().stream().anyMatch(own::hasSameParts)
                ? new TreeMap<>()
                : findUndeclaredStores(agreed, own, program.hasUndeclaredUses());
        search = storesByTopic.isEmpty() && undeclaredStoresByTopic.isEmpty() ? null : hashSearches.apply(taskCount);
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

    private static SortedMap<String, String> findUndeclaredStores(
            Definition agreed, Definition own, boolean hasUndeclaredUses) {
        SortedMap<String, String> storesByTopic = new TreeMap<>();
        boolean addsStage = !StageRemovalCheck.listRemovedStages(own, agreed).isEmpty();
        boolean removesStage = !StageRemovalCheck.listRemovedStages(agreed, own).isEmpty();
        List<String> sources = agreed.topics().keySet().stream()
                .filter(topic -> agreed.isOnlyInput(topic) && own.isOnlyInput(topic))
                .toList();
        for (StoreDefinition store : agreed.stores().values()) {
            Semantics.Store previous = SemanticsCheck.findStore(agreed, store);
            Semantics.Store next = SemanticsCheck.findStore(own, store);
            String name = Retirements.getBaseName(store.name());
            if (next == null
                    || Objects.requireNonNull(own.semantics()).tables().stream()
                            .anyMatch(table -> table.store().equals(name))) {
                continue;
            }
            boolean isNextUnknown = hasUndeclaredUses && !next.hasDeclaredUser();
            // Without a record, only the worker's own declarations are a way on.
            boolean isPreviousUnknown = previous == null ? isNextUnknown : !previous.hasDeclaredUser();
            if (!isPreviousUnknown && !isNextUnknown) {
                continue;
            }
            if (addsStage && (isNextUnknown || next.isBehindStage())) {
                (previous == null || isPreviousUnknown ? sources : previous.sources())
                        .forEach(topic -> storesByTopic.put(topic, name));
            }
            if (removesStage && (previous == null || isPreviousUnknown || previous.isBehindStage())) {
                (isNextUnknown ? sources : next.sources()).forEach(topic -> storesByTopic.put(topic, name));
            }
        }
        return storesByTopic;
    }

    /** Returns whether the check has passed. Throws {@link dev.attest.config.ConfigurationException} if it fails. */
    boolean poll() {
        Set<String> found = search == null
                ? Set.of()
                : search.poll(inputs -> !Collections.disjoint(inputs, storesByTopic.keySet())
                        || !Collections.disjoint(inputs, undeclaredStoresByTopic.keySet()));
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
        undeclaredStoresByTopic.forEach((topic, store) -> {
            if (found.contains(topic)) {
                throw IdentityRegistration.createRefusal(
                        topics,
                        ("this worker adds or removes a stage, which can be before store '%s'. A stage places keys by murmur2, and"
                                        + " the producers of topic %s do not, so keys could lose their state. Name each input's stores"
                                        + " in uses(), first in a version without this change of the stages, and then in this one")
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
