package dev.attest.control;

import dev.attest.api.Partitioner;
import dev.attest.control.ControlRecord.Identity;
import dev.attest.log.Topics;
import dev.attest.runtime.Scheduling;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Derives the first definition of an application that has only identity records. */
final class DefinitionMigration implements AutoCloseable {
    /** How long the search delays the worker's start, and the pause before it is repeated. */
    private static final long SEARCH_INTERVAL_MS = 5_000;

    private final Supplier<InputSearch> searches;
    private final Topics topics;
    private final Definition own;
    private final Scheduling scheduling;
    private final long startMs;
    private @Nullable InputSearch search;
    private long nextSearchMs;

    DefinitionMigration(Topics topics, Definition own, Supplier<InputSearch> searches, Scheduling scheduling) {
        this.searches = searches;
        this.topics = topics;
        this.own = own;
        this.scheduling = scheduling;
        startMs = scheduling.getNowMs();
        nextSearchMs = startMs;
    }

    /** Returns whether the worker should join without an agreement, because no commit has confirmed its inputs. */
    boolean isInconclusive() {
        return nextSearchMs > startMs || scheduling.hasReached(startMs + SEARCH_INTERVAL_MS);
    }

    /**
     * Returns the pinned topics and stores, with this worker's roles once the changelog has confirmed them; else null.
     *
     * @throws dev.attest.config.ConfigurationException if the changelog contradicts these roles
     */
    @Nullable
    Definition poll(List<Identity> identities) {
        if (search == null && scheduling.hasReached(nextSearchMs)) {
            search = searches.get();
        }
        if (search == null) {
            return null;
        }
        Definition pinned = selectPinnedParts(identities);
        boolean wasControlTopicLost = pinned.topics().keySet().stream().noneMatch(own::isInput);
        // A canary must not name the partitioner for all workers.
        Definition candidate = wasControlTopicLost
                ? own
                : own.partitioner() == Partitioner.LEARNED ? pinned : pinned.withPartitioner(Partitioner.ANY);
        List<String> expectedInputs = candidate.topics().keySet().stream()
                .filter(topic -> own.isInput(topic) && !topics.managed().contains(topic))
                .toList();
        Set<String> inputs = search.poll(
                found -> found.containsAll(expectedInputs) || found.stream().anyMatch(own::isOnlyOutput));
        if (inputs == null) {
            return null;
        }
        close();
        for (String input : inputs) {
            if (own.isOnlyOutput(input)) {
                throw IdentityRegistration.createRefusal(
                        topics, "it has used topic " + input + " as input, which this worker uses as output");
            }
        }
        if (wasControlTopicLost || expectedInputs.stream().anyMatch(inputs::contains)) {
            return candidate;
        }
        nextSearchMs = scheduling.getNowMs() + SEARCH_INTERVAL_MS;
        return null;
    }

    private Definition selectPinnedParts(List<Identity> identities) {
        Set<String> topicNames = new TreeSet<>();
        Set<String> storeNames = new TreeSet<>();
        for (Identity identity : identities) {
            topicNames.addAll(identity.topics().keySet());
            storeNames.addAll(identity.stores().keySet());
        }
        // The coordinator records the semantics once all workers have the same.
        return own.withSemantics(null).retainParts(topicNames, storeNames).withWindows(store -> {
            long pinnedSeconds = Identities.getPinnedWindowSeconds(identities, store.name());
            return pinnedSeconds > 0 ? pinnedSeconds : store.windowSeconds();
        });
    }

    @Override
    public void close() {
        if (search != null) {
            search.close();
            search = null;
        }
    }
}
