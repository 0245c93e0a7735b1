package dev.attest.control;

import dev.attest.api.Partitioner;
import dev.attest.log.Topics;
import dev.attest.program.AppliedSettings;
import dev.attest.program.Program;
import dev.attest.program.Retirements;
import dev.attest.program.Semantics;
import dev.attest.store.FeatureLevel;
import dev.attest.store.StoreDefinition;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What an application's workers must agree on: each topic's role, the stores with their windows, the partitioner, the settings, the
 * retirements and the semantics.
 *
 * @param semantics null if they are not recorded, as by a release or in an agreement below feature level 5
 */
public record Definition(
        SortedMap<String, TopicRole> topics,
        SortedMap<String, StoreDefinition> stores,
        Partitioner partitioner,
        AppliedSettings settings,
        Retirements retirements,
        @Nullable Semantics semantics) {
    /** What the tasks do with a topic. A dead-letter topic is an output. */
    public enum TopicRole {
        INPUT("input"),
        OUTPUT("output"),
        INPUT_AND_OUTPUT("input and output");

        private final String label;

        TopicRole(String label) {
            this.label = label;
        }

        String getLabel() {
            return label;
        }
    }

    public static Definition fromProgram(Program program) {
        return create(program.getTopics(), program.getStores())
                .withPartitioner(program.getPartitioner())
                .withSettings(program.getSettings())
                .withRetirements(program.getRetirements())
                .withSemantics(program.getSemantics());
    }

    /** Describes an application that does not check its partitioning, and has no settings. */
    public static Definition create(Topics topics, List<StoreDefinition> stores) {
        SortedMap<String, TopicRole> roles = new TreeMap<>();
        topics.inputs().forEach(topic -> roles.put(topic, TopicRole.INPUT));
        topics.outputs()
                .forEach(topic -> roles.put(
                        topic, topics.inputs().contains(topic) ? TopicRole.INPUT_AND_OUTPUT : TopicRole.OUTPUT));
        SortedMap<String, StoreDefinition> storesByName = new TreeMap<>();
        stores.forEach(store -> storesByName.put(store.name(), store));
        return new Definition(roles, storesByName, Partitioner.ANY, AppliedSettings.NONE, Retirements.NONE, null);
    }

    public Definition withPartitioner(Partitioner value) {
        return new Definition(topics, stores, value, settings, retirements, semantics);
    }

    public Definition withSettings(AppliedSettings value) {
        return new Definition(topics, stores, partitioner, value, retirements, semantics);
    }

    public Definition withRetirements(Retirements value) {
        return new Definition(topics, stores, partitioner, settings, value, semantics);
    }

    public Definition withSemantics(@Nullable Semantics value) {
        return new Definition(topics, stores, partitioner, settings, retirements, value);
    }

    /** Returns what may be agreed at {@code level}. A worker of an earlier release would change the job and not its semantics. */
    public Definition forLevel(FeatureLevel level) {
        return level.isAtLeast(FeatureLevel.LEVEL_5) ? this : withSemantics(null);
    }

    /** Returns whether the two are equal in all that both have recorded. */
    public boolean matches(Definition other) {
        return (semantics == null || other.semantics == null)
                ? withSemantics(null).equals(other.withSemantics(null))
                : equals(other);
    }

    /**
     * Returns whether a worker with this definition can run tasks under {@code agreed}, and leave their state valid for the
     * other workers. It may have other outputs, but waits for the agreement to drop one.
     */
    boolean canRunUnder(Definition agreed) {
        return partitioner == agreed.partitioner
                && settings.equals(agreed.settings)
                && retirements.droppedTopics().stream().noneMatch(topic -> agreed.topics.containsKey(topic))
                && removeOutputs().hasSameParts(agreed.removeOutputs())
                && !hasOtherOrder(agreed)
                && SemanticsCheck.findConflict(agreed, this) == null;
    }

    /** A task that orders a stage waits for the promises of all others, and one that delays handlers for their common time. */
    private boolean hasOtherOrder(Definition other) {
        return semantics != null
                && other.semantics != null
                && (semantics.hasOrderedStages() != other.semantics.hasOrderedStages()
                        || !semantics.handlerDelaysMs().equals(other.semantics.handlerDelaysMs()));
    }

    private Definition removeOutputs() {
        Set<String> names = new TreeSet<>(topics.keySet());
        names.removeIf(this::isOnlyOutput);
        return retainParts(names, stores.keySet());
    }

    public boolean isInput(String topic) {
        return topics.getOrDefault(topic, TopicRole.OUTPUT) != TopicRole.OUTPUT;
    }

    public boolean isOnlyInput(String topic) {
        return topics.get(topic) == TopicRole.INPUT;
    }

    boolean isOnlyOutput(String topic) {
        return topics.get(topic) == TopicRole.OUTPUT;
    }

    /** Returns the window of the store that has the name and kind of {@code store}, or 0. */
    public long getWindowSeconds(StoreDefinition store) {
        StoreDefinition own = stores.get(store.name());
        return own != null && own.kind() == store.kind() ? own.windowSeconds() : 0;
    }

    boolean hasStore(StoreDefinition store) {
        StoreDefinition own = stores.get(store.name());
        return own != null && own.kind() == store.kind();
    }

    /** Returns whether this definition lacks a store that both {@code first} and {@code second} have. */
    boolean lacksCommonStore(Definition first, Definition second) {
        return first.stores.values().stream().anyMatch(store -> second.hasStore(store) && !hasStore(store));
    }

    /** Returns whether the two differ at most in their windows, partitioners and settings. */
    boolean hasSameParts(Definition other) {
        return listParts().equals(other.listParts());
    }

    /** Describes each topic and store that {@code other} lacks, or has with another role or kind. */
    SortedSet<String> listPartsMissingFrom(Definition other) {
        SortedSet<String> parts = listParts();
        parts.removeAll(other.listParts());
        return parts;
    }

    /** Describes what this definition changes in {@code previous}. */
    public String describeChange(Definition previous) {
        SortedSet<String> changes = new TreeSet<>();
        listPartsMissingFrom(previous).forEach(part -> changes.add("adds " + part));
        previous.listPartsMissingFrom(this).forEach(part -> changes.add("removes " + part));
        for (StoreDefinition store : stores.values()) {
            long previousSeconds =
                    previous.stores.getOrDefault(store.name(), store).windowSeconds();
            if (previousSeconds != store.windowSeconds()) {
                changes.add("changes the window of store '%s' from %d s to %d s"
                        .formatted(store.name(), previousSeconds, store.windowSeconds()));
            }
        }
        if (partitioner != previous.partitioner) {
            changes.add("changes the partitioner from " + previous.partitioner + " to " + partitioner);
        }
        changes.addAll(settings.describeChanges(previous.settings).toList());
        if (!retirements.equals(previous.retirements)) {
            changes.add("declares other drops or migrations");
        }
        if (hasOtherOrder(previous)) {
            changes.add("changes whether stages are ordered, or how long handlers are delayed");
        } else if (changes.isEmpty() && !Objects.equals(semantics, previous.semantics)) {
            changes.add("records the formats of the stores");
        }
        return changes.isEmpty() ? "changes nothing" : String.join(", ", changes);
    }

    /** Returns the part of this definition that has the given names. */
    Definition retainParts(Set<String> topicNames, Set<String> storeNames) {
        Definition part = new Definition(
                new TreeMap<>(topics), new TreeMap<>(stores), partitioner, settings, retirements, semantics);
        part.topics.keySet().retainAll(topicNames);
        part.stores.keySet().retainAll(storeNames);
        return part;
    }

    /** Returns this definition with the window that {@code computeSeconds} gives each store. */
    Definition withWindows(ToLongFunction<StoreDefinition> computeSeconds) {
        SortedMap<String, StoreDefinition> changed = new TreeMap<>();
        stores.forEach((name, store) ->
                changed.put(name, new StoreDefinition(name, store.kind(), computeSeconds.applyAsLong(store))));
        return new Definition(topics, changed, partitioner, settings, retirements, semantics);
    }

    private SortedSet<String> listParts() {
        SortedSet<String> parts = new TreeSet<>();
        topics.forEach((name, role) -> parts.add(role.getLabel() + " topic " + name));
        stores.forEach((name, store) -> parts.add(store.kind() + " store '" + name + "'"));
        return parts;
    }
}
