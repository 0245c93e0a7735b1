package dev.attest.faults.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.commit.CommitCycle;
import dev.attest.commit.CommitListener;
import dev.attest.commit.CommitPhase;
import dev.attest.commit.CoordinatorBalancer;
import dev.attest.commit.Participant;
import dev.attest.commit.Session;
import dev.attest.commit.SessionManager;
import dev.attest.control.ControlReader;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.control.WorkerId;
import dev.attest.log.Log;
import dev.attest.log.LogReader;
import dev.attest.protocol.Fencer;
import dev.attest.protocol.OwnershipContext;
import dev.attest.protocol.SessionClaim;
import dev.attest.runtime.Loop;
import dev.attest.runtime.WorkerSettings;
import dev.attest.store.CommittedRecord;
import dev.attest.store.FeatureLevel;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rotates the producers of a session that holds a claim, by a commit after a day. */
class ClaimRenewalTest {
    private static final TopicPartition CONTROL = new TopicPartition("control", 0);
    private static final String CHANGELOG = "changelog";
    private static final WorkerId WORKER = new WorkerId(new UUID(1, 1), new UUID(1, 2));
    private static final ControlRecord.Claim RIVAL_CLAIM =
            new ControlRecord.Claim(0, new UUID(4, 1), new UUID(5, 1), new WorkerId(new UUID(2, 1), new UUID(2, 2)), 0);

    private final Scheduler scheduler = new Scheduler(1);
    private final Log log = createLog(scheduler);
    private final ControlWriter writer = new ControlWriter(log, CONTROL);
    private final Owner owner = new Owner();
    private SessionClaim claim;
    private Session session;
    private UUID firstId;

    @BeforeEach
    void acquireClaim() {
        waitFor(writer.append(new ControlRecord.Placement(0, WORKER, List.of(), List.of())));
        runOwner();
        session = owner.cycle.getReadySession();
        firstId = session.getId();
        claim = new SessionClaim(
                owner.control.getTask(0).placement(),
                session,
                new UUID(3, 1),
                new OwnershipContext(WORKER, owner.control, writer, new Fencer(log)),
                owner);
        runOwner();
        scheduler.runFor(Duration.ofDays(1).toMillis());
        runOwner();
        owner.cycle.enlist(owner, 1);
        while (!owner.hasCommitted) {
            scheduler.runFor(1);
            owner.step();
        }
    }

    @Test
    void claimStaysExclusiveAndNamesTheNewProducers() {
        long claimOffset = claim.getClaimOffset();
        renewAndCommit();
        assertThat(session.getId()).isNotEqualTo(firstId);
        assertThat(listClaimedSessions()).containsExactly(session.getId());
        assertThat(claim.poll()).isEqualTo(SessionClaim.Status.EXCLUSIVE);
        assertThat(claim.getClaimOffset()).isEqualTo(claimOffset);
    }

    @Test
    void claimBetweenBothRecordsPreventsTheRotationUntilItIsWithdrawn() {
        waitFor(writer.append(RIVAL_CLAIM));
        renewAndCommit();
        assertThat(session.getId()).isEqualTo(firstId);
        waitFor(writer.appendTombstone(RIVAL_CLAIM));
        renewAndCommit();
        assertThat(session.getId()).isNotEqualTo(firstId);
    }

    @Test
    void fenceWhoseTombstoneWasLostPreventsTheRotation() {
        waitFor(writer.append(RIVAL_CLAIM));
        waitFor(log.fence(firstId));
        waitFor(writer.appendTombstone(RIVAL_CLAIM));
        renewAndCommit();
        assertThat(session.hasEnded()).isTrue();
        assertThat(session.getId()).isEqualTo(firstId);
    }

    @Test
    void releaseDuringARotationRemovesBothRecords() {
        runOwner();
        assertThat(listClaimedSessions()).hasSize(2);
        owner.isReleasing = true;
        runOwner();
        assertThat(claim.release()).isTrue();
        assertThat(listClaimedSessions()).isEmpty();
        assertThat(session.getId()).isNotEqualTo(firstId);
    }

    private static Log createLog(Scheduler scheduler) {
        SimulatedCluster cluster = new SimulatedCluster(scheduler);
        cluster.createTopic(CONTROL.topic(), 1, 1_000);
        cluster.createTopic(CHANGELOG, 1, 1_000);
        return cluster.connect();
    }

    private List<UUID> listClaimedSessions() {
        return owner.control.getTask(0).claims().stream()
                .map(other -> other.value().sessionId())
                .toList();
    }

    private void renewAndCommit() {
        runOwner();
        owner.cycle.enlist(owner, 1);
        runOwner();
    }

    private void waitFor(CompletableFuture<?> future) {
        scheduler.runFor(1_000);
        assertThat(future).isCompleted();
    }

    private void runOwner() {
        for (int elapsedMs = 0; elapsedMs < 1_000; elapsedMs++) {
            scheduler.runFor(1);
            owner.step();
        }
    }

    private final class Owner extends Loop implements Participant {
        final ControlReader control = new ControlReader(log, CONTROL, this);
        final CommitCycle cycle = new CommitCycle(
                new SessionManager(
                        log,
                        this,
                        new CoordinatorBalancer(
                                Map::of, sessionId -> List.of(), UUID::toString, scheduler.getRandom())),
                log.openReader(LogReader.Purpose.INPUT),
                new WorkerSettings(
                        "app", "", "", 1, 0, 100, 1 << 20, 200, 1_000, 10_000, 0, 30_000, FeatureLevel.LATEST),
                this,
                scheduler,
                new CommitListener() {
                    @Override
                    public void onCommitPhase(CommitPhase phase, long durationMs) {
                        hasCommitted = true;
                    }
                });
        boolean isReleasing;
        boolean hasCommitted;

        Owner() {
            super(scheduler);
        }

        @Override
        protected void runStep() {
            control.poll(partition -> {});
            if (isReleasing) {
                claim.release();
            } else if (claim != null) {
                claim.poll();
            }
            cycle.poll();
        }

        @Override
        public Share seal() {
            return new Share(List.of(), null, List.of(new ProducerRecord<>(CHANGELOG, 0, null, new byte[1])));
        }

        @Override
        public void onCommitted(CommittedRecord record) {}
    }
}
