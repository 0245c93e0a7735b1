package dev.attest.cli.recover;

import dev.attest.changelog.Barrier;
import dev.attest.changelog.CommitReader;
import dev.attest.commit.Participant;
import dev.attest.commit.Session;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlRecord.Placement;
import dev.attest.control.ControlView;
import dev.attest.control.Logged;
import dev.attest.control.TaskControl;
import dev.attest.control.WorkerId;
import dev.attest.log.Log;
import dev.attest.protocol.Fencer;
import dev.attest.protocol.OwnershipContext;
import dev.attest.protocol.SessionClaim;
import dev.attest.store.CommitChain;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitRecord;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Holds a halted task by the workers' own protocol (claim, fence, barrier), so that the operator can commit for it. */
final class OperatorSession implements AutoCloseable {
    private final DamagedLog log;
    private final TopicPartition changelog;
    private final Session session;
    private final SessionClaim claim;
    private final CommitChain chain;

    OperatorSession(DamagedLog log, int partition) {
        this.log = log;
        changelog = new TopicPartition(log.getTopics().getChangelog(), partition);
        Log writingLog = log.getWritingLog();
        session = new Session(UUID.randomUUID(), writingLog, log.getScheduling());
        log.waitUntil("a transactional producer", session::isReady);
        HaltedTasks view = new HaltedTasks(log.getControl(), new WorkerId(UUID.randomUUID(), UUID.randomUUID()));
        OwnershipContext context =
                new OwnershipContext(view.operator(), view, log.getControlWriter(), new Fencer(writingLog));
        claim = new SessionClaim(
                view.createPlacement(partition), session, UUID.randomUUID(), context, log.getScheduling());
        log.waitUntil("the claim on task " + partition, () -> claim.poll() != SessionClaim.Status.PENDING);
        if (claim.poll() == SessionClaim.Status.FAILED) {
            close();
            throw new IllegalStateException(
                    "could not claim task " + partition + ", which must stay halted; run the command again");
        }
        Barrier barrier = new Barrier(UUID.randomUUID(), claim.getClaimOffset());
        long barrierOffset = writingLog
                .append(changelog, barrier.encodeKey(), barrier.encodeValue())
                .join();
        try (CommitReader reader = new CommitReader(log.getSource().openChangelog(partition), barrierOffset)) {
            reader.expectBarrier(barrier);
            log.waitUntil("the barrier of task " + partition, () -> reader.poll() == null && reader.hasPassed(barrier));
        }
        chain = new CommitChain(log.findLastCommit(partition), barrierOffset, session.getId(), claim.getClaimOffset());
    }

    CommitChain getChain() {
        return chain;
    }

    /** Checks that the commit on which the action was planned, without a barrier, is the last one. */
    void requireLastCommit(@Nullable CommitHeader expected) {
        if (!Objects.equals(chain.parent(), expected)) {
            throw new IllegalStateException(
                    changelog + " has a newer commit than the action assumed; run the command again");
        }
    }

    /** Commits {@code records} in one transaction. */
    void commit(List<CommitRecord> records) {
        int maxPartBytes = Objects.requireNonNull(log.getDescription().topics().get(changelog.topic()))
                .maxRecordBytes();
        try {
            session.commit(
                            List.of(),
                            records.stream()
                                    .flatMap(record ->
                                            Participant.encodeRecord(record, changelog, maxPartBytes).stream())
                                    .toList())
                    .join();
        } catch (RuntimeException e) {
            session.end("the transaction failed");
            throw e;
        }
    }

    /** Deletes the changelog before this session's barrier. Requires a committed rebuild start at that offset. */
    void deleteEarlierRecords() {
        log.getWritingLog().deleteRecords(changelog, chain.nextOffset()).join();
    }

    @Override
    public void close() {
        log.waitUntil("the release of task " + changelog.partition(), claim::release);
        session.end("the action is complete");
    }

    /** The control topic, in which a published halt places its task with the operator and revokes every claim. */
    private record HaltedTasks(ControlView control, WorkerId operator) implements ControlView {
        Logged<Placement> createPlacement(int partition) {
            List<Long> claims = control.getTask(partition).claims().stream()
                    .map(Logged::offset)
                    .toList();
            return new Logged<>(new Placement(partition, operator, List.of(), claims), -1);
        }

        @Override
        public TaskControl getTask(int partition) {
            TaskControl task = control.getTask(partition);
            return task.halt() == null ? task : new TaskControl(createPlacement(partition), task.claims(), task.halt());
        }

        @Override
        public long getPosition() {
            return control.getPosition();
        }

        @Override
        public long getTaskChangePosition() {
            return control.getTaskChangePosition();
        }

        @Override
        public List<Logged<ControlRecord.Beacon>> getRecentBeacons() {
            return control.getRecentBeacons();
        }

        @Override
        public List<ControlRecord.Identity> getIdentities() {
            return control.getIdentities();
        }
    }
}
