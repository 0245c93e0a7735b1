package dev.attest.control;

import dev.attest.control.ControlRecord.Identity;
import dev.attest.control.ControlRecord.PinnedTopic;
import dev.attest.log.LogDescription;
import dev.attest.log.Topics;
import dev.attest.store.StoreDefinition;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares identity records with the log and with an application. */
public final class Identities {
    private Identities() {}

    /** Returns the identity of the described topics. The heartbeat topic holds nothing that lasts and is left out. */
    public static Identity createIdentity(Topics topics, LogDescription description, List<StoreDefinition> stores) {
        SortedMap<String, PinnedTopic> pinnedTopics = new TreeMap<>();
        description
                .topics()
                .forEach((name, topic) ->
                        pinnedTopics.put(name, new PinnedTopic(topic.id(), topic.getPartitionCount())));
        pinnedTopics.remove(topics.getHeartbeat().topic());
        SortedMap<String, StoreDefinition> definitions = new TreeMap<>();
        stores.forEach(store -> definitions.put(store.name(), store));
        return new Identity(description.clusterId(), pinnedTopics, definitions);
    }

    /**
     * Returns {@code actual} with the pinned partition count of each output that has grown since. Results keep going to
     * the partitions that it had, so a key's results stay in order.
     */
    public static Identity ignoreOutputGrowth(Identity actual, List<Identity> identities, Predicate<String> isOutput) {
        SortedMap<String, PinnedTopic> topics = new TreeMap<>(actual.topics());
        for (Identity identity : identities) {
            topics.replaceAll((name, topic) -> {
                PinnedTopic pinned = identity.topics().getOrDefault(name, topic);
                return isOutput.test(name)
                                && pinned.id().equals(topic.id())
                                && pinned.partitionCount() < topic.partitionCount()
                        ? pinned
                        : topic;
            });
        }
        return new Identity(actual.clusterId(), topics, actual.stores());
    }

    /**
     * Returns {@code actual} with the count that an operator has accepted for each input that has a multiple of the task count,
     * or else with the task count. {@link InputGrowth} judges the further partitions.
     */
    static Identity ignoreInputGrowth(
            Identity actual, List<Identity> identities, String changelog, Predicate<String> isSourceInput) {
        PinnedTopic tasks = actual.topics().get(changelog);
        SortedMap<String, PinnedTopic> topics = new TreeMap<>(actual.topics());
        topics.replaceAll((name, topic) -> {
            if (tasks == null || !isSourceInput.test(name)) {
                return topic;
            }
            Optional<PinnedTopic> lowest = identities.stream()
                    .flatMap(identity -> Stream.ofNullable(identity.topics().get(name)))
                    .filter(pinned -> pinned.id().equals(topic.id()))
                    .min(Comparator.comparingInt(PinnedTopic::partitionCount));
            if (topic.partitionCount() % tasks.partitionCount() == 0) {
                return lowest.orElse(new PinnedTopic(topic.id(), tasks.partitionCount()));
            }
            // Only an input that can have any count is pinned with one that is no multiple.
            return lowest.filter(pinned -> pinned.partitionCount() % tasks.partitionCount() != 0)
                    .orElse(topic);
        });
        return new Identity(actual.clusterId(), topics, actual.stores());
    }

    /** Returns the identity of the described topics without stores, for a tool that takes the roles from {@code control}. */
    public static Identity createLogIdentity(Topics topics, LogDescription description, ControlView control) {
        Agreement agreement = control.getAgreement();
        Identity described = ignoreOutputGrowth(
                createIdentity(topics, description, List.of()),
                control.getIdentities(),
                topic -> agreement != null && agreement.getDefinition().isOnlyOutput(topic));
        return ignoreInputGrowth(
                described,
                control.getIdentities(),
                topics.getChangelog(),
                topic -> agreement != null && agreement.getDefinition().isOnlyInput(topic));
    }

    /** Returns how the log differs from {@code pinned} in the topics that both name, or null. */
    public static @Nullable String findLogChange(Identity pinned, Identity actual) {
        if (!pinned.clusterId().equals(actual.clusterId())) {
            return "the cluster ID is " + actual.clusterId() + ", but the identity record pins " + pinned.clusterId();
        }
        for (Map.Entry<String, PinnedTopic> entry : actual.topics().entrySet()) {
            PinnedTopic topic = entry.getValue();
            PinnedTopic expected = pinned.topics().getOrDefault(entry.getKey(), topic);
            if (!expected.id().equals(topic.id())) {
                return "topic " + entry.getKey() + " was recreated: its ID is " + topic.id()
                        + ", but the identity record pins " + expected.id();
            }
            if (expected.partitionCount() < topic.partitionCount()) {
                return "topic " + entry.getKey() + " has " + topic.partitionCount()
                        + " partitions, but the identity record pins " + expected.partitionCount();
            }
        }
        return null;
    }

    /** Returns the topic or store of {@code pinned} that {@code actual} dropped or changed, or null. It may add some. */
    public static @Nullable String findApplicationChange(Identity pinned, Identity actual) {
        for (String topic : pinned.topics().keySet()) {
            if (!actual.topics().containsKey(topic)) {
                return "it has used topic " + topic + ", which this worker does not name";
            }
        }
        return findStoreChange(pinned.stores(), actual.stores());
    }

    static @Nullable String findStoreChange(Map<String, StoreDefinition> pinned, Map<String, StoreDefinition> actual) {
        for (StoreDefinition store : pinned.values()) {
            StoreDefinition defined = actual.get(store.name());
            if (defined == null || defined.kind() != store.kind()) {
                return "its state has the " + store.kind() + " store '" + store.name() + "', which this worker "
                        + (defined == null ? "does not define" : "defines as " + defined.kind());
            }
        }
        return null;
    }

    /** Returns the longest window that {@code identities} give the store, or 0. */
    static long getPinnedWindowSeconds(List<Identity> identities, String storedName) {
        return identities.stream()
                .flatMap(identity -> Stream.ofNullable(identity.stores().get(storedName)))
                .mapToLong(StoreDefinition::windowSeconds)
                .max()
                .orElse(0);
    }
}
