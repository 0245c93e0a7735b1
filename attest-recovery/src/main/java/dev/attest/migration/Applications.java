package dev.attest.migration;

import dev.attest.changelog.LogDamageException;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.payments.Payments;
import dev.attest.recovery.ChangelogSource;
import dev.attest.store.InputProgress;
import dev.attest.store.error.StoreException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.AuthorizationException;

/** One observation of the payments applications of a cluster. It reads each fact once, at its first use. */
final class Applications {
    private final Cluster cluster;
    private final Log log;
    private final SortedMap<String, Uuid> topics;
    private final Map<String, ApplicationMetadata> metadataById = new HashMap<>();
    private final Map<String, ImportHistory> historyById = new HashMap<>();
    private final Map<String, List<InputProgress>> progressById = new HashMap<>();

    Applications(Cluster cluster, Log log) {
        this.cluster = cluster;
        this.log = log;
        topics = new TreeMap<>(cluster.listTopics());
    }

    /** Returns the topic IDs, sorted by name. */
    Map<String, Uuid> getTopics() {
        return topics;
    }

    static boolean isApplication(String id, Set<String> topicNames) {
        return topicNames.contains(Payments.IMPORTS.resolveName(id))
                && Topics.createInternal(id).listAll().stream().anyMatch(topicNames::contains);
    }

    boolean isApplication(String id) {
        return isApplication(id, topics.keySet());
    }

    static boolean isImportTopic(String name) {
        return name.endsWith(Payments.IMPORTS.resolveName(""));
    }

    /**
     * Returns the applications other than {@code ownId} that satisfy {@code condition}, in order. It omits those of other Kafka
     * users, and those that a concurrent reset deletes.
     */
    List<String> listOthers(String ownId, Predicate<String> condition) {
        List<String> ids = new ArrayList<>();
        for (String name :
                topics.keySet().stream().filter(Applications::isImportTopic).toList()) {
            String id = name.substring(
                    0, name.length() - Payments.IMPORTS.resolveName("").length());
            if (!id.equals(ownId) && testApplication(id, condition)) {
                ids.add(id);
            }
        }
        return ids;
    }

    /** Repeats {@code condition} if it fails and a listed topic was deleted. */
    private boolean testApplication(String id, Predicate<String> condition) {
        try {
            return isApplication(id) && condition.test(id);
        } catch (AuthorizationException expected) {
            // The application belongs to another Kafka user.
            return false;
        } catch (RuntimeException e) {
            if (!topics.keySet().retainAll(cluster.listTopics().keySet())) {
                throw e;
            }
            return testApplication(id, condition);
        }
    }

    boolean hasControlTopic(String id) {
        return topics.containsKey(Topics.createInternal(id).getControl().topic());
    }

    /** Returns nothing if the control topic is absent or has no identity record. */
    Optional<ApplicationMetadata> findMetadata(String id) {
        return Optional.of(id)
                .filter(this::hasControlTopic)
                .map(this::getMetadata)
                .filter(metadata -> !metadata.control().getIdentities().isEmpty());
    }

    ApplicationMetadata getMetadata(String id) {
        // Unlike the reader of the metadata, that of the history reports a missing ACL at once.
        var unused = getHistory(id);
        return metadataById.computeIfAbsent(id, absent -> ApplicationMetadata.readControlTopic(cluster, log, id));
    }

    ImportHistory getHistory(String id) {
        return historyById.computeIfAbsent(id, absent -> ImportHistory.readHistory(cluster, id));
    }

    /** Returns the applications that have replaced {@code id}, transitively, oldest first. */
    Set<String> listSuccessors(String id) {
        Set<String> successors = new LinkedHashSet<>();
        Optional<String> next = getHistory(id).findSuccessor();
        while (next.isPresent() && successors.add(next.get())) {
            next = getHistory(next.get()).findSuccessor();
        }
        return successors;
    }

    /** Returns each task's last progress, or an empty list if the changelog is absent or damaged. */
    List<InputProgress> getProgress(String id) {
        return topics.containsKey(Topics.createInternal(id).getChangelog())
                ? progressById.computeIfAbsent(id, this::readProgress)
                : List.of();
    }

    private List<InputProgress> readProgress(String id) {
        try (ChangelogSource changelog = cluster.openChangelog(id)) {
            return IntStream.range(0, changelog.getPartitionCount())
                    .mapToObj(task -> ApplicationTasks.readLastProgress(changelog, task))
                    .toList();
        } catch (LogDamageException | StoreException e) {
            return List.of();
        }
    }
}
