package dev.attest.control;

import dev.attest.api.Partitioner;
import dev.attest.control.ControlRecord.Identity;
import dev.attest.program.Retirements;
import dev.attest.store.CommitHeader;
import dev.attest.store.StoreDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The definition that the workers have agreed on, and what follows from the earlier ones. Immutable.
 *
 * <p>A task runs only under a claim that follows {@link #getOffset}. Claims are ordered, so a task never goes back to an
 * earlier agreement, however late a worker reads the control topic.
 *
 * <p>A store that a rollback removes stays in the state, unchanged. It then misses records, so a later definition that
 * has the same store again gets an empty one, under a stored name with the next generation number. Tasks empty a
 * store that a definition {@linkplain Retirements retires}: they delete its entries, or move them to its successor.
 */
public final class Agreement {
    private final List<Logged<Definition>> epochs;
    private final List<Logged<Definition>> history;
    private final long offset;
    private final Definition definition;
    private final Map<String, String> storedNames = new HashMap<>();

    /** The declared names of the former stores whose remaining entries belong to a current one. */
    private final Set<String> migratedStores = new TreeSet<>();

    private final Set<String> droppedStoredNames = new TreeSet<>();

    private final SortedMap<String, StoreDefinition> storedStores = new TreeMap<>();

    /**
     * Derives the agreement.
     *
     * @param epochs the definition of each epoch, oldest first; not empty
     * @param history equals {@code epochs}, unless a recovery has replaced their beginning by the definitions of a state
     * @param identities their windows count too, because a worker of 0.1.0 has applied its own at once
     * @param proposed definitions that not all workers have. A longer window needs no new code, so it applies at once
     */
    Agreement(
            List<Logged<Definition>> epochs,
            List<Logged<Definition>> history,
            List<Identity> identities,
            List<Definition> proposed,
            long offset) {
        this.epochs = List.copyOf(epochs);
        this.history = List.copyOf(history);
        this.offset = offset;
        Map<String, Integer> generations = new HashMap<>();
        Map<String, StoreDefinition> previousStores = Map.of();
        for (Logged<Definition> epoch : history) {
            for (StoreDefinition store : epoch.value().stores().values()) {
                StoreDefinition previous = previousStores.get(store.name());
                // A migration back continues with the entries that have not left the store.
                if ((previous == null || previous.kind() != store.kind()) && !migratedStores.remove(store.name())) {
                    int generation = generations.merge(store.name(), 1, Integer::sum);
                    storedNames.put(store.name(), store.name() + (generation == 1 ? "" : "#generation-" + generation));
                }
                addStoredStore(store);
            }
            applyRetirements(previousStores.keySet(), epoch.value());
            previousStores = epoch.value().stores();
        }
        migratedStores.forEach(name -> storedNames.put(Retirements.formatFormerName(name), getStoredName(name)));
        definition = getRecordedDefinition()
                .withWindows(store -> Math.max(
                        store.windowSeconds(),
                        Identities.getPinnedWindowSeconds(identities, getStoredName(store.name()))))
                .withWindows(store -> proposed.stream()
                        .mapToLong(other -> other.getWindowSeconds(store))
                        .reduce(store.windowSeconds(), Math::max));
        definition.stores().values().forEach(this::addStoredStore);
    }

    /** Only a store that was in use until {@code next} can be migrated. Any other has missed records. */
    private void applyRetirements(Set<String> previousNames, Definition next) {
        previousNames.stream()
                .filter(name -> next.retirements().successors().containsKey(name))
                .forEach(migratedStores::add);
        migratedStores.removeIf(name -> next.stores().keySet().stream()
                .map(Retirements::getBaseName)
                .noneMatch(Retirements.getBaseName(name)::equals));
        storedStores.keySet().stream()
                .filter(name -> next.retirements().dropsStore(name.replaceFirst("#generation-\\d+$", "")))
                .forEach(droppedStoredNames::add);
    }

    /** Returns the declared names of the former stores whose entries tasks move to a current one. */
    public List<String> listMigratedStores() {
        return List.copyOf(migratedStores);
    }

    /** Returns the stores whose entries tasks delete, under their stored names. */
    public List<StoreDefinition> listDroppedStores() {
        return droppedStoredNames.stream()
                .map(name -> Objects.requireNonNull(storedStores.get(name)))
                .toList();
    }

    private void addStoredStore(StoreDefinition store) {
        String name = getStoredName(store.name());
        storedStores.put(name, new StoreDefinition(name, store.kind(), store.windowSeconds()));
    }

    /** Returns the definition that tasks apply. */
    public Definition getDefinition() {
        return definition;
    }

    /** Returns the latest definition record's value, without the longer windows of identity and member records. */
    Definition getRecordedDefinition() {
        return history.get(history.size() - 1).value();
    }

    /** Returns the number of definitions so far. */
    public int getEpoch() {
        return epochs.size();
    }

    /** Returns the epoch in which the {@link CandidateSet} began. Under {@link Partitioner#ANY} keys get state unchecked, so a new set follows. */
    public int getCandidateEpoch() {
        int epoch = getEpoch();
        while (epoch > 1 && checksPartitioning(epoch) && checksPartitioning(epoch - 1)) {
            epoch--;
        }
        return epoch;
    }

    private boolean checksPartitioning(int epoch) {
        return epochs.get(epoch - 1).value().partitioner() != Partitioner.ANY;
    }

    /** Returns the offset of the control record that last changed the agreement. */
    public long getOffset() {
        return offset;
    }

    /** Returns the name that the declared store {@code name} has in the state. */
    public String getStoredName(String name) {
        return storedNames.getOrDefault(name, name);
    }

    /** Returns all stores of the state under their stored names, those that a rollback removed included. */
    public List<StoreDefinition> listStoredStores() {
        return List.copyOf(storedStores.values());
    }

    /** Returns the history, with only the last of consecutive definitions that have the same topics, stores and retirements. Only its last one has semantics. */
    List<Definition> listDistinctDefinitions() {
        return IntStream.range(0, history.size())
                .filter(index -> index == history.size() - 1
                        || !isSameVersion(
                                history.get(index).value(),
                                history.get(index + 1).value()))
                .mapToObj(index -> index == history.size() - 1
                        ? history.get(index).value()
                        : history.get(index).value().withSemantics(null))
                .toList();
    }

    static boolean isSameVersion(Definition first, Definition second) {
        return first.hasSameParts(second) && first.retirements().equals(second.retirements());
    }

    /** See {@link DefinitionHistory#isEquivalentTo}. */
    boolean isEquivalentTo(Agreement other) {
        return storedNames.equals(other.storedNames)
                && storedStores.keySet().equals(other.storedStores.keySet())
                && migratedStores.equals(other.migratedStores)
                && droppedStoredNames.equals(other.droppedStoredNames)
                && history.stream()
                        .map(Logged::value)
                        .allMatch(earlier -> earlier.topics().keySet().stream()
                                .filter(earlier::isInput)
                                .allMatch(topic -> other.definition.isInput(topic) || other.hasRemovedTopic(topic)));
    }

    /** Returns whether {@code topic} became an input after {@code commit}, whose claim offset can be of a former control topic. */
    public boolean isInputAddedAfter(String topic, CommitHeader commit) {
        return wasReplacedAfter(earlier -> !earlier.isInput(topic), commit);
    }

    /** Returns whether the declared store {@code name} was added, and so is empty, after {@code commit}. */
    public boolean isStoreAddedAfter(String name, CommitHeader commit) {
        return wasReplacedAfter(earlier -> !earlier.stores().containsKey(name), commit);
    }

    /** Returns whether a definition that matches {@code condition} was replaced after {@code commit}. */
    private boolean wasReplacedAfter(Predicate<Definition> condition, CommitHeader commit) {
        return streamReplacedDefinitions(commit).anyMatch(condition);
    }

    /** Returns the definitions that were replaced after {@code commit}, or all but the present one if that is null. */
    public Stream<Definition> streamReplacedDefinitions(@Nullable CommitHeader commit) {
        int knownCount = commit == null ? 1 : ControlAttributes.countDefinitions(commit);
        if (commit != null && knownCount == 0) {
            return streamReplacedAfterOffset(commit.claimOffset());
        }
        List<Definition> definitions = listDistinctDefinitions();
        return definitions.stream().limit(definitions.size() - 1L).skip(knownCount - 1L);
    }

    /** Returns whether {@code topic} became an input after the control record at {@code controlOffset}. */
    public boolean isInputAddedAfter(String topic, long controlOffset) {
        return streamReplacedAfterOffset(controlOffset).anyMatch(earlier -> !earlier.isInput(topic));
    }

    private Stream<Definition> streamReplacedAfterOffset(long controlOffset) {
        return IntStream.range(1, history.size())
                .filter(index -> history.get(index).offset() > controlOffset)
                .mapToObj(index -> history.get(index - 1).value());
    }

    public boolean hasRemovedTopic(String topic) {
        return !definition.topics().containsKey(topic)
                && history.stream().anyMatch(epoch -> epoch.value().topics().containsKey(topic));
    }

    /** Returns why {@code next} may not follow, or null if it is a rollback to an earlier definition, or retires all that it lacks. */
    @Nullable
    String findConflict(Definition next) {
        String conflict = SemanticsCheck.findConflict(definition, next);
        if (conflict != null) {
            return conflict;
        }
        if (next.listPartsMissingFrom(definition).isEmpty()
                && history.stream().anyMatch(epoch -> epoch.value().hasSameParts(next))) {
            return null;
        }
        for (Map.Entry<String, Definition.TopicRole> topic : definition.topics().entrySet()) {
            Definition.TopicRole role = next.topics().get(topic.getKey());
            if (role != topic.getValue() && !next.retirements().droppedTopics().contains(topic.getKey())) {
                return "it has used topic " + topic.getKey() + " as "
                        + topic.getValue().getLabel() + ", which this worker "
                        + (role == null ? "does not name" : "uses as " + role.getLabel());
            }
        }
        Map<String, StoreDefinition> keptStores = new TreeMap<>(definition.stores());
        keptStores.keySet().removeIf(next.retirements()::retiresStore);
        return Identities.findStoreChange(keptStores, next.stores());
    }
}
