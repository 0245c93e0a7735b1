package dev.attest.harness.proxy;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.function.Predicate;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** A fault that a {@link KafkaProxy} applies to the requests that match, until the rule is closed. */
public final class ProxyRule implements AutoCloseable {
    public enum Action {
        /** Closes the connection instead of forwarding the request. */
        DROP_REQUEST,
        /** Closes the connection after the broker has handled the request. */
        DROP_RESPONSE,
        /** Forwards the request when the rule is closed, even if its client has disconnected or died since. */
        HOLD_REQUEST,
        HOLD_RESPONSE;

        boolean isOnRequest() {
            return this == DROP_REQUEST || this == HOLD_REQUEST;
        }
    }

    /** {@code fetchWaitMs} is 0 for a request other than a fetch. */
    public record Request(int brokerId, String clientId, ApiKeys apiKey, int fetchWaitMs) {
        public boolean isFrom(String workerName) {
            return clientId.startsWith(workerName + "-");
        }

        /** Returns whether this is a request of type {@code expected} from the transaction writer of a worker. */
        public boolean isTransactional(ApiKeys expected) {
            return apiKey == expected && clientId.contains("-commit-");
        }
    }

    private final Action action;
    private final Predicate<Request> filter;
    private final int maxMatchCount;
    private final CountDownLatch closed = new CountDownLatch(1);
    private final List<Set<Errors>> responses = new CopyOnWriteArrayList<>();
    private int matchCount;

    ProxyRule(Action action, Predicate<Request> filter, int maxMatchCount) {
        this.action = action;
        this.filter = filter;
        this.maxMatchCount = maxMatchCount;
    }

    public Action getAction() {
        return action;
    }

    public synchronized int getMatchCount() {
        return matchCount;
    }

    /** Returns the error codes in each broker response to a request that this rule has held. */
    public List<Set<Errors>> getResponses() {
        return responses;
    }

    synchronized boolean tryMatch(Request request) {
        boolean matches = !isClosed() && matchCount < maxMatchCount && filter.test(request);
        matchCount += matches ? 1 : 0;
        return matches;
    }

    boolean isClosed() {
        return closed.getCount() == 0;
    }

    void waitUntilClosed() throws InterruptedException {
        closed.await();
    }

    /** Releases what is held. */
    @Override
    public void close() {
        closed.countDown();
    }
}
