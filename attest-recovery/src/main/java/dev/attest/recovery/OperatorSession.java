package dev.attest.recovery;

import dev.attest.audit.AuditedEpochs;
import dev.attest.audit.Tear;
import dev.attest.changelog.Changelog;
import dev.attest.changelog.CommitReader;
import dev.attest.changelog.LogDamageException;
import dev.attest.changelog.OutputHeader;
import dev.attest.changelog.RecentWriters;
import dev.attest.commit.Participant;
import dev.attest.commit.Session;
import dev.attest.control.Agreement;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlRecord.Placement;
import dev.attest.control.ControlView;
import dev.attest.control.Logged;
import dev.attest.control.PendingHistory;
import dev.attest.control.Roster;
import dev.attest.control.TaskControl;
import dev.attest.control.WorkerId;
import dev.attest.log.Cursor;
import dev.attest.log.Log;
import dev.attest.log.WriteReceipt;
import dev.attest.plan.RefusalException;
import dev.attest.protocol.ExclusiveClaim;
import dev.attest.protocol.Fencer;
import dev.attest.protocol.OwnershipContext;
import dev.attest.protocol.PassedBarrier;
import dev.attest.protocol.PendingBarrier;
import dev.attest.protocol.SessionClaim;
import dev.attest.protocol.WriterFence;
import dev.attest.runtime.RandomIds;
import dev.attest.snapshot.StoredSnapshot;
import dev.attest.store.CommitChain;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import dev.attest.store.FeatureLevel;
import dev.attest.store.FormatVersion;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.SnapshotCatalog;
import dev.attest.store.Timeline;
import dev.attest.store.commit.MetadataCommits;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Holds a halted task by the workers' own protocol (claim, fence, barrier), so that the operator can commit for it. */
final class OperatorSession implements AutoCloseable {
    /** The default of the brokers' {@code transaction.max.timeout.ms}. One commit can hold a task's whole state. */
    private static final Duration COMMIT_TIMEOUT = Duration.ofMinutes(15);

    private final DamagedLog log;
    private final TopicPartition changelog;
    private final Session session;
    private final SessionClaim claim;
    private final PassedBarrier barrier;
    private final CommitChain chain;

    private boolean hasRepaired;

    /** What a session does with a torn transaction. */
    enum Repair {
        NONE,
        EXACT,
        /** The repair may omit the records that Kafka has deleted, or repeat a lost repair. */
        ACCEPTED
    }

    /** Opens the session for a step, whose plan a repair would outdate. */
    OperatorSession(DamagedLog log, int partition) {
        this(log, partition, Repair.EXACT);
        if (hasRepaired) {
            close();
            throw new IllegalStateException("the action was planned before the repair of a torn transaction of task "
                    + partition + "; run the command again");
        }
    }

    OperatorSession(DamagedLog log, int partition, Repair repair) {
        this.log = log;
        changelog = new TopicPartition(log.getTopics().getChangelog(), partition);
        Log writingLog = log.getWritingLog();
        session = new Session(createId(), writingLog, log.getScheduling());
        log.waitUntil("a transactional producer", () -> session.isReady() || session.pollEndReason() != null);
        if (session.hasEnded()) {
            throw new IllegalStateException("the transactional producer's " + session.pollEndReason()
                    + ". If the brokers refuse its timeout, set producer.transaction.timeout.ms in --config");
        }
        HaltedTasks view = new HaltedTasks(log.getControl(), new WorkerId(createId(), createId()));
        OwnershipContext context =
                new OwnershipContext(view.operator(), view, log.getControlWriter(), new Fencer(writingLog));
        claim = new SessionClaim(view.createPlacement(partition), session, createId(), context, log.getScheduling());
        try {
            barrier = repair == Repair.NONE ? passBarrier() : passBarrierAfterRepair(repair == Repair.ACCEPTED);
            chain = new CommitChain(
                    log.findLastCommit(partition, barrier.getOffset() + 1),
                    barrier.getOffset(),
                    session.getId(),
                    barrier.getClaim().getClaimOffset(),
                    FormatVersion.V2);
        } catch (RuntimeException | Error e) {
            close();
            throw e;
        }
    }

    private UUID createId() {
        return RandomIds.createId(log.getEnvironment().getRandom());
    }

    private PassedBarrier passBarrierAfterRepair(boolean acceptsLoss) {
        PassedBarrier passed = passBarrier();
        int partition = changelog.partition();
        Tear tear = log.findTear(partition, passed.getOffset());
        if (tear == null) {
            return passed;
        }
        if (!acceptsLoss) {
            try {
                tear.requireExactRepair();
            } catch (LogDamageException e) {
                throw new RefusalException(String.valueOf(e.getMessage()));
            }
        }
        if (LostCommits.mayHaveLostRepair(log, partition, tear)) {
            if (!acceptsLoss) {
                throw new RefusalException("task " + partition + ": " + tear.description() + ", and " + changelog
                        + " has lost later records, which can include its repair. 'attest recover complete-transaction'"
                        + " commits its aborted results, which can repeat them");
            }
            tear = LostRepair.removeRepairedOutputs(log, tear);
        }
        LostCommits.preserveElection(log, partition);
        // A receipt whose record is lost is not replaced, because it is the evidence of that loss.
        WriteReceipt.Origin origin =
                tear.needsReceipt() ? LostCommits.findReceiptOrigin(log, partition, passed.getOffset()) : null;
        if (origin != null) {
            tear = tear.withReceiptOrigin(origin);
        }
        try {
            log.waitForResult("the repair of a transaction in " + changelog, session.commitRepair(tear));
        } catch (RuntimeException | Error e) {
            session.end("the repair failed");
            throw e;
        }
        log.printLine("Task " + partition + ": " + tear.description() + ". Committed a repair"
                + (tear.losses().isEmpty()
                        ? "."
                        : ", but Kafka has deleted " + String.join(", and ", tear.losses()) + "."));
        hasRepaired = true;
        return passBarrier();
    }

    private PassedBarrier passBarrier() {
        WriterFence fence = new WriterFence(claim, log.getSource().openChangelog(changelog.partition()));
        PassedBarrier passed;
        do {
            passed = appendAndReadBarrier();
            RecentWriters writers = readRecentWriters(passed.getOffset());
            log.waitUntil(
                    "the fence of the last writers of " + changelog,
                    () -> fence.poll(writers) != WriterFence.Status.PENDING);
        } while (!fence.isComplete());
        return passed;
    }

    /** Decodes no commit, because the changelog can have unreadable ones. */
    private RecentWriters readRecentWriters(long barrierOffset) {
        int partition = changelog.partition();
        CommittedRecord last =
                log.getSource().findLastCommit(partition, barrierOffset + 1, ChangelogSource.UnreadableRecords.SKIP);
        long startOffset = last == null ? log.getSource().getOffsets(partition).start() : last.offset();
        Changelog source = log.getSource().openChangelog(partition);
        RecentWriters writers = new RecentWriters();
        try (Cursor cursor =
                source.reader().openCursor(changelog, new InputPosition(startOffset, -1), source.scheduling()::wake)) {
            log.waitUntil("the last writers of " + changelog, () -> pollWriters(cursor, writers, barrierOffset));
        }
        return writers;
    }

    /** Adds the fetched records to {@code writers}, and returns whether {@code cursor} has passed {@code barrierOffset}. */
    private static boolean pollWriters(Cursor cursor, RecentWriters writers, long barrierOffset) {
        for (Cursor.Batch batch = cursor.poll(); batch != null; batch = cursor.poll()) {
            for (var record : batch.records()) {
                if (record.key() == null && record.value() != null) {
                    writers.addCommit(record.offset(), record.headers());
                } else {
                    writers.addBarrier(record);
                }
            }
            if (batch.next().offset() > barrierOffset) {
                return true;
            }
        }
        return false;
    }

    private PassedBarrier appendAndReadBarrier() {
        int partition = changelog.partition();
        log.waitUntil("the claim on task " + partition, () -> claim.poll() != SessionClaim.Status.PENDING);
        ExclusiveClaim exclusive = claim.pollExclusive();
        if (exclusive == null) {
            throw new IllegalStateException(
                    "could not claim task " + partition + ", which must stay halted; run the command again");
        }
        Changelog target = log.getSource().openChangelog(partition);
        PendingBarrier pending = exclusive.appendBarrier(target, createId());
        log.waitUntil(
                "the barrier of task " + partition, () -> pending.getOffset() >= 0 || pending.getFailure() != null);
        if (pending.getFailure() != null) {
            throw new IllegalStateException("could not append a barrier to " + changelog + ": " + pending.getFailure()
                    + "; run the command again");
        }
        try (CommitReader reader = new CommitReader(target, pending.getOffset())) {
            reader.expectBarrier(pending.getBarrier());
            log.waitUntil(
                    "the barrier of task " + partition,
                    () -> reader.poll() == null && pending.checkPassed(reader) != null);
            return Objects.requireNonNull(pending.checkPassed(reader));
        }
    }

    PassedBarrier getBarrier() {
        return barrier;
    }

    @Nullable
    CommitHeader getLastCommit() {
        return chain.parent();
    }

    /** Returns the chain for commits of a state that continues no earlier one. */
    CommitChain getChain() {
        return chain;
    }

    /**
     * Returns the chain for commits of the state at {@code source}. They keep its claim offset, which tells the next owner
     * the agreement under which that state was computed.
     */
    CommitChain createChain(CommitHeader source) {
        return new CommitChain(
                chain.parent(), chain.nextOffset(), chain.sessionId(), source.claimOffset(), chain.minVersion());
    }

    /** Returns {@code progress} with the timeline of this session's commits, which continue the state at {@code source}. */
    InputProgress addTimeline(InputProgress progress, CommitHeader source) {
        return log.getControl().getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_4)
                        || progress.findField(Timeline.FIELD) != null
                ? PendingHistory.saveField(progress, source, log.getControl())
                        .withField(Timeline.FIELD, barrier.startTimeline(source))
                : progress;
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
        commitRecords(records::forEach);
    }

    /** Commits the records that {@code source} passes to its argument in one transaction. The heap holds two at a time. */
    void commitRecords(Consumer<Consumer<CommitRecord>> source) {
        CommitHeader parent = chain.parent();
        if (parent != null && log.findStateSource(changelog.partition()) == null) {
            LostCommits.preserveEvidence(log, changelog.partition());
            log.setStateSource(
                    changelog.partition(),
                    StateOrder.describeSource(parent, log.getSource().getIdentity(changelog.partition())));
        }
        writeRecords(source);
    }

    /** Commits the state of another changelog's {@code snapshot} by naming it, and deletes all earlier records. See {@link #createChain} for {@code claimOffset}. */
    void adoptSnapshot(StoredSnapshot snapshot, URI storeUri, InputProgress progress, long claimOffset) {
        // At no time may the log appear to have the adoption's rebuild start, which is 0. The barrier can have that
        // offset.
        log.waitForResult(
                "the truncation of " + changelog,
                log.getWritingLog()
                        .deleteRecords(
                                changelog,
                                Math.max(
                                        1,
                                        log.getSource()
                                                .getOffsets(changelog.partition())
                                                .start())));
        long startOffset = chain.nextOffset() + 1;
        var location = new SnapshotCatalog.Location(
                storeUri.toString(),
                log.getTopicId(changelog.topic()),
                /* isShared= */ true,
                Optional.of(snapshot.task().changelogId()));
        CommitRecord adoption = MetadataCommits.createAdoptionCommit(
                new CommitChain(chain.parent(), startOffset, chain.sessionId(), claimOffset, chain.minVersion()),
                addTimeline(progress, snapshot.getCommit()),
                snapshot.getCommit(),
                location,
                snapshot.entry());
        writeRecords(records -> records.accept(adoption));
        deleteRecords(startOffset);
    }

    private void writeRecords(Consumer<Consumer<CommitRecord>> source) {
        int maxPartBytes = Objects.requireNonNull(log.getDescription().topics().get(changelog.topic()))
                .maxRecordBytes();
        List<Header> headers = List.of(
                AuditedEpochs.NONE.encodeHeader(),
                OutputHeader.encodeHeader(LostCommits.fetchOutputEnds(log, changelog.partition())));
        int headerBytes = headers.stream()
                .mapToInt(header -> header.key().length() + header.value().length)
                .sum();
        List<ProducerRecord<byte[], byte[]>> unsentParts = new ArrayList<>();
        try {
            source.accept(record -> {
                if (!unsentParts.isEmpty()) {
                    var unused = waitForWriter(session.appendRecords(List.copyOf(unsentParts)));
                    unsentParts.clear();
                }
                unsentParts.addAll(Participant.encodeRecord(record, changelog, maxPartBytes - headerBytes));
                if (log.getControl().getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_4)) {
                    headers.forEach(unsentParts.get(unsentParts.size() - 1).headers()::add);
                }
            });
            long[] offsets = waitForWriter(session.commit(List.of(), unsentParts));
            // The next command must see it, although its marker follows the confirmation.
            log.findLastCommit(changelog.partition(), offsets[offsets.length - 1] + 1);
        } catch (RuntimeException | Error e) {
            // Otherwise close() would release the claim without a fence, while the transaction is open.
            session.end("the transaction failed");
            throw e;
        }
        HaltCopies.renewCopy(log, changelog.partition());
    }

    private <T> T waitForWriter(CompletableFuture<T> result) {
        return log.getEnvironment().getScheduling().waitForResult("a commit to " + changelog, COMMIT_TIMEOUT, result);
    }

    /** Deletes the changelog before this session's barrier. Requires a committed rebuild start at that offset. */
    void deleteEarlierRecords() {
        deleteRecords(chain.nextOffset());
    }

    private void deleteRecords(long endOffset) {
        ResultRewrite.preserveAudit(log, changelog.partition());
        log.waitForResult("the truncation of " + changelog, log.getWritingLog().deleteRecords(changelog, endOffset));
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
        public int getLeaderEpoch() {
            return control.getLeaderEpoch();
        }

        @Override
        public long getTaskChangePosition() {
            return control.getTaskChangePosition();
        }

        @Override
        public List<Logged<ControlRecord.LeaderHeartbeatRecord>> getRecentLeaderHeartbeats() {
            return control.getRecentLeaderHeartbeats();
        }

        @Override
        public List<ControlRecord.Identity> getIdentities() {
            return control.getIdentities();
        }

        @Override
        public FeatureLevel getFeatureLevel() {
            return control.getFeatureLevel();
        }

        @Override
        public boolean isLevelHeld() {
            return control.isLevelHeld();
        }

        @Override
        public @Nullable Agreement getAgreement() {
            return control.getAgreement();
        }

        @Override
        public Roster getRoster() {
            return control.getRoster();
        }
    }
}
