package dev.attest.protocol;

import dev.attest.log.Log;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Fences sessions for one worker. A fenced session is dead for good, so its tasks share one request. Thread-safe. */
public final class Fencer {
    private static final int MAX_REMEMBERED_SESSIONS = 1_024;

    private final Log log;
    private final Map<UUID, CompletableFuture<Void>> requests = new LinkedHashMap<>();

    public Fencer(Log log) {
        this.log = log;
    }

    synchronized CompletableFuture<Void> fence(UUID sessionId) {
        CompletableFuture<Void> request = requests.get(sessionId);
        if (request == null || request.isCompletedExceptionally()) {
            request = log.fence(sessionId);
            requests.put(sessionId, request);
            if (requests.size() > MAX_REMEMBERED_SESSIONS) {
                requests.remove(requests.keySet().iterator().next());
            }
        }
        return request;
    }
}
