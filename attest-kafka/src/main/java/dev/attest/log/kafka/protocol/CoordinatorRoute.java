package dev.attest.log.kafka.protocol;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.jspecify.annotations.Nullable;

/** The coordinator of a group or of a transactional ID, looked up again when it fails or is unreachable. */
public final class CoordinatorRoute implements Route {
    private static final long LOOKUP_INTERVAL_MS = 200;

    private final RequestLoop loop;
    private final CoordinatorType type;
    private final String key;
    private @Nullable CompletableFuture<Node> lookup;
    private long foundMs;

    /** Stays in use during a lookup that only a delay has caused, so that its calls keep their turn on a busy connection. */
    private @Nullable Node coordinator;

    public CoordinatorRoute(RequestLoop loop, CoordinatorType type, String key) {
        this.loop = loop;
        this.type = type;
        this.key = key;
    }

    static FindCoordinatorRequest.Builder createRequest(CoordinatorType type, String key) {
        return new FindCoordinatorRequest.Builder(
                new FindCoordinatorRequestData().setKeyType(type.id()).setCoordinatorKeys(List.of(key)));
    }

    static Node readCoordinator(AbstractResponse response) {
        FindCoordinatorResponseData.Coordinator found =
                ((FindCoordinatorResponse) response).coordinators().get(0);
        Errors.forCode(found.errorCode()).maybeThrow();
        return new Node(found.nodeId(), found.host(), found.port());
    }

    @Override
    public @Nullable Node findBroker(BrokerConnections connections) {
        if (lookup == null) {
            lookup = loop.call(ANY_BROKER, loop.getDefaultPolicy(), createRequest(type, key), response -> {
                foundMs = BrokerConnections.getNowMs();
                return readCoordinator(response);
            });
        }
        coordinator = lookup.getNow(coordinator);
        return coordinator;
    }

    @Override
    public void handleDelay() {
        if (lookup != null && lookup.isDone() && BrokerConnections.getNowMs() - foundMs >= LOOKUP_INTERVAL_MS) {
            lookup = null;
        }
    }

    @Override
    public void handleFailure() {
        lookup = null;
        coordinator = null;
    }
}
