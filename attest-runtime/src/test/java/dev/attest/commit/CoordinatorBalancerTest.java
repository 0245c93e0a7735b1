package dev.attest.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.log.CoordinatorMap;
import dev.attest.log.SessionIds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CoordinatorBalancerTest {
    private static final int BROKER_COUNT = 12;
    private static final long PERIOD_MS = 200;
    private static final long CLAIM_DELAY_MS = 400;

    /** The default transaction log, with its partitions on the brokers in turn. */
    private static final CoordinatorMap COORDINATORS = new CoordinatorMap(
            IntStream.range(0, 50).map(index -> index % BROKER_COUNT).boxed().toList());

    private final FakeThread thread = new FakeThread();
    private final FakeWriter writer = new FakeWriter(thread);
    private final Map<UUID, Set<Integer>> leaderIdsBySession = new HashMap<>();
    private final List<Member> members = new ArrayList<>();
    private long nowMs;

    private final class Member {
        final CoordinatorBalancer balancer = new CoordinatorBalancer(
                () -> leaderIdsBySession, sessionId -> List.of(), UUID::toString, new SplittableRandom(members.size()));
        UUID sessionId = balancer.createSessionId();
        UUID nextId;
        long claimMs;
    }

    @Test
    void queuesOfTheFullShapeBecomeEvenAndThenNoSessionRotates() {
        addSessions(160);
        thread.produceMs = 80;
        assertThat(countIdsOfFullestQueue()).isGreaterThanOrEqualTo(6);

        assertThat(runCommits(40_000)).isBetween(1, 160);
        assertThat(countIdsOfFullestQueue()).isEqualTo(3);
        runCommits(60_000);
        assertThat(runCommits(100_000)).isZero();
    }

    @Test
    void manySessionsOfOneLeaderDoNotAllMoveToTheSameQueue() {
        for (int index = 0; index < 84; index++) {
            addSession(0);
        }
        thread.produceMs = 80;
        assertThat(countIdsOfFullestQueue()).isGreaterThanOrEqualTo(19);

        assertThat(runCommits(200_000)).isBetween(1, 42);
        assertThat(countIdsOfFullestQueue()).isLessThanOrEqualTo(16);
    }

    @Test
    void fastBrokersCauseNoRotation() {
        addSessions(160);
        thread.produceMs = 8;
        assertThat(runCommits(60_000)).isZero();
    }

    @Test
    void replacementOfAnIdKeepsTheQueuesEven() {
        addSessions(160);
        thread.produceMs = 80;
        runCommits(60_000);
        for (Member member : members) {
            replaceId(member, member.balancer.createSessionId());
            runCommits(1_000);
            assertThat(countIdsOfFullestQueue()).isLessThanOrEqualTo(4);
        }
    }

    @Test
    void sessionRotatesAwayFromAFullQueueOnceItsTasksAreSettled() {
        thread.coordinators = COORDINATORS;
        thread.produceMs = 80;
        thread.runSteps(10);
        UUID firstId = thread.cycle.getReadySession().getId();
        thread.leaderIdsBySession.put(firstId, Set.of(0));
        thread.runSteps(20_000);
        assertThat(thread.cycle.getReadySession().getId()).isEqualTo(firstId);

        SplittableRandom random = new SplittableRandom(2);
        while (thread.leaderIdsBySession.size() < 4) {
            UUID peerId = SessionIds.createSessionId(new UUID(random.nextLong(), 0), Producers.FULL_COUNT);
            if (listCoordinatorIds(peerId).equals(listCoordinatorIds(firstId))) {
                thread.leaderIdsBySession.put(peerId, Set.of(0));
            }
        }
        thread.cycle.expectTask(0);
        thread.runSteps(CoordinatorBalancer.DELAY_AFTER_ACQUISITION_MS - 1_000);
        assertThat(thread.cycle.getReadySession().getId()).isEqualTo(firstId);
        thread.runSteps(6_000);
        assertThat(listCoordinatorIds(thread.cycle.getReadySession().getId()))
                .doesNotContainAnyElementsOf(listCoordinatorIds(firstId));
    }

    private void addSessions(int sessionCount) {
        IntStream.range(0, sessionCount).forEach(index -> addSession(index % BROKER_COUNT));
    }

    private void addSession(int leaderId) {
        thread.coordinators = COORDINATORS;
        Member member = new Member();
        members.add(member);
        leaderIdsBySession.put(member.sessionId, Set.of(leaderId));
    }

    /** Returns the number of rotations. */
    private int runCommits(long durationMs) {
        int rotationCount = 0;
        for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs += PERIOD_MS) {
            for (Member member : members) {
                if (member.nextId == null && member.balancer.recordCommit(member.sessionId, 0, writer, nowMs)) {
                    member.nextId = member.balancer.createSessionId();
                    member.claimMs = nowMs + CLAIM_DELAY_MS;
                    rotationCount++;
                } else if (member.nextId != null && nowMs >= member.claimMs) {
                    replaceId(member, member.nextId);
                }
            }
        }
        return rotationCount;
    }

    private void replaceId(Member member, UUID nextId) {
        leaderIdsBySession.put(nextId, leaderIdsBySession.remove(member.sessionId));
        member.sessionId = nextId;
        member.nextId = null;
    }

    private int countIdsOfFullestQueue() {
        Map<List<Object>, Integer> idCounts = new HashMap<>();
        leaderIdsBySession.forEach((sessionId, leaderIds) -> listCoordinatorIds(sessionId)
                .forEach(coordinatorId -> idCounts.merge(List.of(coordinatorId, leaderIds), 1, Integer::sum)));
        return Collections.max(idCounts.values());
    }

    private static List<Integer> listCoordinatorIds(UUID sessionId) {
        return SessionIds.listProducerIds(sessionId).subList(0, 2).stream()
                .map(producerId -> COORDINATORS.findBrokerId(producerId.toString()))
                .toList();
    }
}
