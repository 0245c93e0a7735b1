package dev.attest.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.log.CoordinatorMap;
import dev.attest.log.SessionIds;
import dev.attest.log.TransactionWriter;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One of four brokers is slow, and has only partitions of the transaction log. */
class SlowCoordinatorTest {
    private static final CoordinatorMap COORDINATORS = new CoordinatorMap(
            IntStream.range(0, 50).map(index -> index % 4).boxed().toList());

    private static final TransactionWriter.Timings SLOW_TIMINGS = new TransactionWriter.Timings(0, 1, 500, 5, 500);

    private final Map<UUID, Set<Integer>> leaderIdsBySession = new HashMap<>();
    private final CoordinatorBalancer balancer = new CoordinatorBalancer(
            () -> leaderIdsBySession, sessionId -> List.of(), UUID::toString, new SplittableRandom(1));

    @Test
    void sessionLeavesASlowCoordinator() {
        UUID sessionId = balancer.createSessionId();
        int slowId = findCoordinatorId(sessionId);
        leaderIdsBySession.put(sessionId, Set.of((slowId + 1) % 4));
        TransactionWriter writer = (TransactionWriter) Proxy.newProxyInstance(
                TransactionWriter.class.getClassLoader(),
                new Class<?>[] {TransactionWriter.class},
                (proxy, method, arguments) -> method.getName().equals("getLastTimings") ? SLOW_TIMINGS : COORDINATORS);

        boolean hasRotated = IntStream.range(0, 120)
                .anyMatch(second -> balancer.recordCommit(sessionId, 0, writer, 1_000L * second));

        assertThat(hasRotated)
                .withFailMessage("the session has kept its slow coordinator for 120 s")
                .isTrue();
        assertThat(findCoordinatorId(balancer.createSessionId())).isNotEqualTo(slowId);
    }

    private static int findCoordinatorId(UUID sessionId) {
        return COORDINATORS.findBrokerId(
                SessionIds.listProducerIds(sessionId).get(0).toString());
    }
}
