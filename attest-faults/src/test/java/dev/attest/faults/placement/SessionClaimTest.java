package dev.attest.faults.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.attest.commit.Session;
import dev.attest.control.ControlReader;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlView;
import dev.attest.control.ControlWriter;
import dev.attest.control.WorkerId;
import dev.attest.log.BatchHeader;
import dev.attest.log.Log;
import dev.attest.log.LogException;
import dev.attest.protocol.Fencer;
import dev.attest.protocol.OwnershipContext;
import dev.attest.protocol.SessionClaim;
import dev.attest.runtime.Loop;
import dev.attest.testkit.simulation.Route;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedLog;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Releases the claim of a session that has ended during a transaction. Without a claim, no successor fences it. */
class SessionClaimTest {
    private static final TopicPartition CONTROL = new TopicPartition("control", 0);
    private static final TopicPartition CHANGELOG = new TopicPartition("changelog", 0);
    private static final WorkerId WORKER = new WorkerId(new UUID(1, 1), new UUID(1, 2));
    private static final long TIMEOUT_MS = 10_000;
    private static final int SEED_COUNT = 10;

    private final Scheduler scheduler;
    private final SimulatedCluster cluster;
    private final SimulatedLog log;
    private final SimulatedPartition changelog;
    private final Host host;
    private final Session session;
    private final SessionClaim claim;

    SessionClaimTest(RepetitionInfo repetition) {
        scheduler = new Scheduler(repetition.getCurrentRepetition());
        cluster = createCluster(scheduler);
        log = cluster.connect();
        changelog = cluster.getPartition(CHANGELOG);
        host = new Host(log);
        session = new Session(new UUID(2, 1), log, host);
        claim = acquireClaim();
    }

    @RepeatedTest(SEED_COUNT)
    void openTransactionDoesNotHideTheSuccessorsBarrier() {
        startCommit();
        runUntil(() -> changelog.getOffsets().end() > 0);
        log.getConnection().setRoutesDown(route -> route.kind() == Route.Kind.TRANSACTION_COORDINATOR);
        session.end("the test ends it");
        log.getConnection().setRoutesDown(route -> false);
        runUntil(claim::release);

        long barrierOffset = cluster.append(createRecord());
        scheduler.runFor(TIMEOUT_MS);
        assertThat(changelog.getLastStableOffset()).isGreaterThan(barrierOffset);
    }

    @RepeatedTest(SEED_COUNT)
    void writeThatArrivesAfterTheSuccessorsBarrierIsRefused() {
        // Only the write gets this latency, which is drawn when it is sent. Most seeds draw more than the release
        // takes.
        AtomicBoolean isWriteSent = new AtomicBoolean();
        log.getConnection().setRoutesDown(route -> {
            if (route.equals(new Route(Route.Kind.PRODUCE, CHANGELOG)) && !isWriteSent.getAndSet(true)) {
                log.getConnection().setMaxLatencyMs(Integer.MAX_VALUE);
            }
            return false;
        });
        startCommit();
        runUntil(isWriteSent::get);
        log.getConnection().setMaxLatencyMs(0);
        session.end("the test ends it");
        runUntil(claim::release);

        long barrierOffset = cluster.append(createRecord());
        scheduler.runFor(Integer.MAX_VALUE);
        // The abort's marker can follow the barrier.
        assertThat(changelog.listBatchHeaders(barrierOffset + 1))
                .allMatch(batch -> batch.kind() == BatchHeader.Kind.ABORT);
        assertThat(changelog.getLastStableOffset()).isGreaterThan(barrierOffset);
    }

    @RepeatedTest(SEED_COUNT)
    void claimStaysUntilItsSessionIsFenced() {
        log.getConnection().setRoutesDown(route -> route.kind() == Route.Kind.TRANSACTION_COORDINATOR);
        startCommit();
        session.end("the test ends it");
        long reconnectAtMs = scheduler.getMonotonicMs() + TIMEOUT_MS / 10;
        runUntil(() -> claim.release() || scheduler.getMonotonicMs() >= reconnectAtMs);
        assertThat(host.control.getTask(0).claims()).hasSize(1);

        log.getConnection().setRoutesDown(route -> false);
        runUntil(claim::release);
        runUntil(() -> host.control.getTask(0).claims().isEmpty());
    }

    @RepeatedTest(1)
    void appendThatFailsDuringAPollFailsOnlyTheClaim() {
        CompletableFuture<Long> append = new CompletableFuture<>();
        AtomicBoolean isPolling = new AtomicBoolean();
        ClassLoader loader = getClass().getClassLoader();
        Log pendingLog =
                (Log) Proxy.newProxyInstance(loader, new Class<?>[] {Log.class}, (proxy, method, arguments) -> append);
        ControlView control = (ControlView) Proxy.newProxyInstance(
                loader, new Class<?>[] {ControlView.class}, (proxy, method, arguments) -> {
                    if (isPolling.get()) {
                        append.completeExceptionally(new LogException("the leader has moved", null));
                    }
                    return method.invoke(host.control, arguments);
                });
        SessionClaim failing = new SessionClaim(
                host.control.getTask(0).placement(),
                session,
                new UUID(3, 2),
                new OwnershipContext(WORKER, control, new ControlWriter(pendingLog, CONTROL), new Fencer(log)),
                host);
        isPolling.set(true);

        assertThatCode(failing::poll).doesNotThrowAnyException();
        assertThat(failing.poll()).isEqualTo(SessionClaim.Status.FAILED);
    }

    private static SimulatedCluster createCluster(Scheduler scheduler) {
        SimulatedCluster cluster = new SimulatedCluster(scheduler);
        cluster.createTopic(CONTROL.topic(), 1, 1_000);
        cluster.createTopic(CHANGELOG.topic(), 1, 1_000);
        // Only a fence can end a transaction within a test.
        cluster.setTransactionTimeoutMs(Long.MAX_VALUE / 4);
        return cluster;
    }

    private SessionClaim acquireClaim() {
        ControlWriter writer = new ControlWriter(log, CONTROL);
        var unused = writer.append(new ControlRecord.Placement(0, WORKER, List.of(), List.of()));
        runUntil(() -> session.isReady() && host.control.getTask(0).placement() != null);
        SessionClaim acquired = new SessionClaim(
                host.control.getTask(0).placement(),
                session,
                new UUID(3, 1),
                new OwnershipContext(WORKER, host.control, writer, new Fencer(log)),
                host);
        runUntil(() -> acquired.poll() == SessionClaim.Status.EXCLUSIVE);
        return acquired;
    }

    private void startCommit() {
        var unused = session.commit(List.of(), List.of(createRecord()));
    }

    private static ProducerRecord<byte[], byte[]> createRecord() {
        return new ProducerRecord<>(CHANGELOG.topic(), CHANGELOG.partition(), null, new byte[1]);
    }

    private void runUntil(BooleanSupplier condition) {
        long deadlineMs = scheduler.getMonotonicMs() + TIMEOUT_MS;
        while (!condition.getAsBoolean()) {
            assertThat(scheduler.getMonotonicMs()).isLessThan(deadlineMs);
            scheduler.runFor(1);
            host.step();
        }
    }

    private final class Host extends Loop {
        final ControlReader control;

        Host(Log log) {
            super(scheduler);
            control = new ControlReader(log, CONTROL, this);
        }

        @Override
        protected void runStep() {
            control.poll(partition -> {});
        }
    }
}
