package dev.attest.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.log.CoordinatorMap;
import dev.attest.log.SessionIds;
import dev.attest.log.TransactionWriter;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Sessions whose commits take as long as the slowest replica of their tasks and of their coordinator. */
class CoordinatorChoiceTest {
    private static final long PERIOD_MS = 170;
    private static final long REPLICATION_MS = 35;
    private static final long SLOW_REPLICATION_MS = 200;

    private final Map<UUID, Set<Integer>> leaderIdsBySession = new HashMap<>();
    private final List<Member> members = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private final TransactionWriter writer = (TransactionWriter) Proxy.newProxyInstance(
            TransactionWriter.class.getClassLoader(),
            new Class<?>[] {TransactionWriter.class},
            (proxy, method, arguments) -> method.getName().equals("getLastTimings") ? this.timings : this.coordinators);
    private CoordinatorMap coordinators;
    private TransactionWriter.Timings timings;
    private IntToLongFunction replicationMsByBroker = brokerId -> REPLICATION_MS;
    private long nowMs;

    private final class Member {
        final List<Integer> taskReplicas;
        final CoordinatorBalancer balancer;
        UUID sessionId;
        int turnIndex;
        long nextCommitMs;

        Member(List<Integer> taskReplicas) {
            this.taskReplicas = taskReplicas;
            balancer = new CoordinatorBalancer(
                    () -> leaderIdsBySession, unused -> List.of(taskReplicas), UUID::toString, random.split());
            rotate();
        }

        void rotate() {
            leaderIdsBySession.remove(sessionId);
            sessionId = balancer.createSessionId();
            leaderIdsBySession.put(sessionId, Set.of(taskReplicas.get(0)));
        }

        List<Integer> findCoordinatorReplicas(int producerIndex) {
            return coordinators.findReplicas(
                    SessionIds.listProducerIds(sessionId).get(producerIndex).toString());
        }

        /** Returns the brokers of the producers that have turns. */
        List<Integer> listUsedBrokerIds() {
            return IntStream.range(0, 2)
                    .filter(index -> index != balancer.getAvoidedIndex(sessionId))
                    .boxed()
                    .flatMap(index -> findCoordinatorReplicas(index).stream())
                    .toList();
        }

        boolean commitTransaction() {
            turnIndex = 1 - turnIndex == balancer.getAvoidedIndex(sessionId) ? turnIndex : 1 - turnIndex;
            List<Integer> replicas = findCoordinatorReplicas(turnIndex);
            long produceMs = drawReplicationMs(taskReplicas) + drawReplicationMs(replicas.subList(0, 1)) / 2;
            timings = new TransactionWriter.Timings(0, 0, 0, produceMs, drawReplicationMs(replicas));
            // An ID is busy for about twice the time of its commit.
            nextCommitMs = nowMs + produceMs + timings.endTransactionMs();
            return balancer.recordCommit(sessionId, turnIndex, writer, nowMs);
        }
    }

    @Test
    void sessionsOfTheFullShapeUseTheirOwnReplicaGroup() {
        createGroups(18, 44);
        assertThat(runCommits(60_000)).isBetween(25, 2 * 44);
        assertThat(members).allMatch(member -> member.taskReplicas.containsAll(member.listUsedBrokerIds()));
        runCommits(60_000);
        assertThat(runCommits(60_000)).isZero();
    }

    @Test
    void sessionsLeaveTheirReplicaGroupBeforeItsQueuesAreFull() {
        createGroups(9, 90);
        runCommits(120_000);
        Map<List<Integer>, Integer> idCounts = new HashMap<>();
        for (Member member : members) {
            IntStream.range(0, 2)
                    .forEach(index -> idCounts.merge(
                            List.of(member.findCoordinatorReplicas(index).get(0), member.taskReplicas.get(0)),
                            1,
                            Integer::sum));
        }
        assertThat(Collections.max(idCounts.values())).isLessThanOrEqualTo(5);
    }

    @Test
    void sessionsWithoutAReplicaOnASlowBrokerAvoidIt() {
        createStripes(12, 60);
        runCommits(60_000);
        replicationMsByBroker = brokerId -> brokerId == 5 ? SLOW_REPLICATION_MS : REPLICATION_MS;
        assertThat(members).anyMatch(this::isExposedToBroker5);
        assertThat(runCommits(30_000)).isLessThan(60);
        assertThat(members).noneMatch(this::isExposedToBroker5);
    }

    @Test
    void producerOnASlowBrokerLosesItsTurnsIfEveryIdHasOne() {
        createStripes(4, 0);
        Member member = new Member(List.of(0, 1, 2));
        members.add(member);
        replicationMsByBroker = brokerId -> brokerId == 3 ? SLOW_REPLICATION_MS : REPLICATION_MS;
        assertThat(runCommits(60_000)).isLessThanOrEqualTo(2);
        assertThat(member.listUsedBrokerIds()).containsExactlyInAnyOrder(0, 1, 2);
    }

    @Test
    void fastProducerClearsTheBrokersThatWereSuspectedWithTheSlowOne() {
        SlowCoordinators slow = new SlowCoordinators();
        List<List<Integer>> replicas = List.of(List.of(1, 2, 3), List.of(2, 3, 4));
        slow.suspectBrokers(List.of(3, 4), 0);
        for (int interval = 0; interval < 2; interval++) {
            slow.recordCommit(0, new TransactionWriter.Timings(0, 0, 0, REPLICATION_MS, REPLICATION_MS));
            slow.recordCommit(1, new TransactionWriter.Timings(0, 0, 0, REPLICATION_MS, SLOW_REPLICATION_MS));
            slow.checkProducers(replicas, brokerId -> false, 0);
        }
        assertThat(replicas).map(slow::countSuspects).containsExactly(0, 1);
    }

    @Test
    void sessionsLeaveTheirOwnSlowBrokerAndReturnAfterItsRecovery() {
        createGroups(18, 44);
        runCommits(60_000);
        replicationMsByBroker = brokerId -> brokerId == 5 ? SLOW_REPLICATION_MS : REPLICATION_MS;
        assertThat(runCommits(60_000)).isLessThan(12);
        assertThat(members).noneMatch(member -> member.listUsedBrokerIds().contains(5));

        replicationMsByBroker = brokerId -> REPLICATION_MS;
        runCommits(SlowCoordinators.SUSPICION_TIMEOUT_MS + 20_000);
        assertThat(members).allMatch(member -> member.taskReplicas.containsAll(member.listUsedBrokerIds()));
    }

    @Test
    void slownessOfAllBrokersCausesFewRotations() {
        createGroups(18, 44);
        runCommits(120_000);
        replicationMsByBroker = brokerId -> SLOW_REPLICATION_MS;
        assertThat(runCommits(120_000)).isLessThan(44 / 2);
    }

    @Test
    void changingSlowBrokerCausesLessThanOneRotationPerMinute() {
        createStripes(12, 12);
        runCommits(60_000);
        replicationMsByBroker = brokerId -> brokerId == nowMs / 5_000 * 5 % 12 ? SLOW_REPLICATION_MS : REPLICATION_MS;
        assertThat(runCommits(600_000)).isLessThan(10 * 12);
    }

    private boolean isExposedToBroker5(Member member) {
        return !member.taskReplicas.contains(5) && member.listUsedBrokerIds().contains(5);
    }

    /** Brokers form groups of three, and each group has six consecutive partitions of the transaction log. */
    private void createGroups(int brokerCount, int sessionCount) {
        IntFunction<List<Integer>> listReplicas = leaderId -> IntStream.range(0, 3)
                .mapToObj(index -> leaderId / 3 * 3 + (leaderId + index) % 3)
                .toList();
        coordinators = CoordinatorMap.fromReplicas(IntStream.range(0, 2 * brokerCount)
                .mapToObj(partition -> listReplicas.apply(partition / 6 * 3 + partition % 3))
                .toList());
        IntStream.range(0, sessionCount)
                .forEach(index -> members.add(new Member(listReplicas.apply(index % brokerCount))));
    }

    /** Each partition has its replicas on consecutive brokers. */
    private void createStripes(int brokerCount, int sessionCount) {
        IntFunction<List<Integer>> listReplicas = partition -> IntStream.range(0, 3)
                .mapToObj(index -> (partition + index) % brokerCount)
                .toList();
        coordinators = CoordinatorMap.fromReplicas(
                IntStream.range(0, 48).mapToObj(listReplicas).toList());
        IntStream.range(0, sessionCount).forEach(index -> members.add(new Member(listReplicas.apply(index))));
    }

    private long drawReplicationMs(List<Integer> replicas) {
        long medianMs = replicas.stream()
                .mapToLong(replicationMsByBroker::applyAsLong)
                .max()
                .orElseThrow();
        return Math.round(medianMs * Math.exp(0.4 * random.nextGaussian()));
    }

    /** Returns the number of rotations. */
    private int runCommits(long durationMs) {
        int rotationCount = 0;
        for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs += PERIOD_MS) {
            for (Member member : members) {
                if (nowMs >= member.nextCommitMs && member.commitTransaction()) {
                    member.rotate();
                    rotationCount++;
                }
            }
        }
        return rotationCount;
    }
}
