package dev.attest.log.kafka;

import dev.attest.log.Futures;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.ApiVersionsResponseData;

/** The versions that each broker supports. A check repeats the request to only a few, in turn. Thread-safe. */
final class BrokerVersions {
    static final int MAX_REPEAT_COUNT = 8;

    private final Function<Node, CompletableFuture<Optional<ApiVersionsResponseData>>> request;

    /** The oldest request comes first. */
    private final Map<Node, CompletableFuture<Optional<ApiVersionsResponseData>>> answers = new LinkedHashMap<>();

    /** {@code request} gives empty for a broker that does not respond. */
    BrokerVersions(Function<Node, CompletableFuture<Optional<ApiVersionsResponseData>>> request) {
        this.request = request;
    }

    /** Gives the versions of those of {@code brokers} that have responded, by ID. */
    synchronized CompletableFuture<NavigableMap<Integer, ApiVersionsResponseData>> fetchVersions(List<Node> brokers) {
        answers.keySet().retainAll(Set.copyOf(brokers));
        answers.keySet().stream().limit(MAX_REPEAT_COUNT).toList().forEach(answers::remove);
        // An answer that refuses the cluster must not outlast the broker's upgrade.
        answers.values()
                .removeIf(answer -> answer.isCompletedExceptionally()
                        || answer.getNow(Optional.empty())
                                .map(ClusterInspector::isOutdated)
                                .orElse(true));
        // Each process takes its own order, so that many workers together notice a change at once.
        List<Node> shuffled = new ArrayList<>(brokers);
        Collections.shuffle(shuffled);
        Map<Integer, CompletableFuture<Optional<ApiVersionsResponseData>>> byId = new TreeMap<>();
        shuffled.forEach(broker -> byId.put(broker.id(), answers.computeIfAbsent(broker, request)));
        return Futures.collectValues(byId);
    }
}
