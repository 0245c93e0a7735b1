package dev.attest.task;

import dev.attest.api.CounterSpec;
import dev.attest.audit.ChainMonitor;
import dev.attest.audit.TaskAudit;
import dev.attest.changelog.ChainCheck;
import dev.attest.changelog.Changelog;
import dev.attest.commit.Participant;
import dev.attest.control.Agreement;
import dev.attest.control.ControlAttributes;
import dev.attest.control.ControlRecord;
import dev.attest.control.HaltCause;
import dev.attest.execution.Lookback;
import dev.attest.log.GapCheck;
import dev.attest.log.LogReader;
import dev.attest.log.TransactionWriter;
import dev.attest.log.WriteReceipt;
import dev.attest.program.Execution;
import dev.attest.program.ExecutionContext;
import dev.attest.program.ProcessingException;
import dev.attest.program.Program;
import dev.attest.program.RecordCounts;
import dev.attest.protocol.AcquisitionTrace;
import dev.attest.protocol.Backpressure;
import dev.attest.protocol.EvidenceWriter;
import dev.attest.protocol.InputTopicIds;
import dev.attest.protocol.MigrationReader;
import dev.attest.protocol.SessionClaim;
import dev.attest.protocol.VerifiedState;
import dev.attest.runtime.Request;
import dev.attest.runtime.Stall;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputProgress;
import dev.attest.store.StoreDefinition;
import dev.attest.store.TaskStore;
import dev.attest.store.WriteBuffer;
import dev.attest.store.error.StoreException;
import dev.attest.watermark.TaskWatermarks;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** A task that runs on verified state: processes input into the write buffer and hands it to the committer. */
final class ActiveTask implements Participant {
    private static final long FULL_BUFFER_POLL_INTERVAL_MS = 50;

    /** A commit whose offset shows that the changelog has lost its tail, and the halt that reports it. */
    private record LostTail(CommittedRecord record, Request<Long> publication) {}

    private static final long MIN_BUSY_RECORD_COUNT = 1_000;

    private final VerifiedState state;
    private final SessionClaim claim;
    private final TaskStore store;
    private final WriteBuffer buffer;
    private final Execution execution;
    private final TaskWatermarks watermarks;
    private final FailedRecords failures;
    private final TopicPartition changelog;
    private final ChangelogRepair repair;
    private final ChangelogGrowth growth;
    private final MigrationReader migration;
    private final ChainMonitor chainMonitor;
    private final TaskAudit audit;
    private final TaskSnapshots snapshots;
    private final TaskErasures erasures;
    private final RetiredStores retiredStores;
    private final int maxPartBytes;
    private final SortedMap<String, UUID> inputIds;
    private final ControlAttributes controlAttributes;
    private final ProducerIdPublisher producerIds;
    private final TaskHost host;
    private final Agreement agreement;
    private final WorkerContext context;
    private final List<StoreDefinition> internalStores;
    private FeatureLevel level;
    private boolean lacksInternalStore;
    private @Nullable StoreException storeFailure;
    private @Nullable LostTail lostTail;
    private boolean isAbandoned;
    private boolean isStoreUsable = true;
    private boolean isEnlisted;
    private boolean isEnlistedForRepair;

    /** A rewrite repeats the last commit's positions under this claim, after which no owner would rewind a table. */
    private boolean hasUnsealedRewind;

    private boolean hasUnsealedStart;
    private boolean hasSealedTimeline;

    private boolean isInFlight;
    private boolean hasCaughtUp;
    private boolean hasDelayedAudit;
    private boolean isWaitingForThread;
    private long enlistedBytes;
    private long sealedBytes;
    private RecordCounts committedCounts;
    private Map<CounterSpec, Long> sealedIncreases = Map.of();

    ActiveTask(
            VerifiedState state,
            Agreement agreement,
            TopicPartition changelog,
            LogReader input,
            FailedRecords failures,
            WorkerContext context,
            TaskHost host) {
        this.failures = failures;
        this.changelog = changelog;
        this.host = host;
        this.agreement = agreement;
        this.context = context;
        claim = state.getClaim();
        this.state = state;
        store = state.getStore();
        CommitPoint last = store.getLastCommit();
        InputProgress committed = last == null
                ? InputProgress.INITIAL
                : InputTopicIds.checkIds(
                        CommitSupplements.completeProgress(
                                new AddedParts(last.header(), context.program(), agreement).adaptProgress(),
                                last.header(),
                                changelog.partition(),
                                context.ownership().control()),
                        state.getDescription(),
                        topic -> agreement.isInputAddedAfter(topic, last.header()));
        InputProgress progress = applyInputStarts(committed);
        hasUnsealedStart = !progress.positions().equals(committed.positions());
        InputTopicIds.requireKnownIds(
                committed,
                context.program().getTopics().inputs().stream()
                        .filter(topic -> last != null && agreement.isInputAddedAfter(topic, last.header()))
                        .toList());
        controlAttributes = new ControlAttributes(
                agreement, context.monitor().getChangelog().getPartitionCount());

        level = context.ownership().control().getFeatureLevel();
        internalStores = Stream.concat(
                        context.program().listInternalStores(level, progress).stream(),
                        TaskErasures.listStores(changelog.partition(), store, context).stream())
                .toList();
        WriteBuffer stored = state.takeBuffer(internalStores);
        retiredStores = new RetiredStores(stored, agreement, context.program().getRetirements());
        buffer = AgreedStores.mapNames(stored, agreement);
        buffer.setSweepBudget(host.getCommitCycle().getSweepBudget());

        Changelog source =
                new Changelog(changelog, context.log(), host.getChangelogReader(), host, host::getCommitMemory);
        repair = new ChangelogRepair(state, source, context, host);
        growth = new ChangelogGrowth(changelog.partition(), store, context);
        migration = MigrationReader.createForMigration(store, source, host);
        chainMonitor = new ChainMonitor(source, context.settings().logCheckIntervalMs());
        audit = state.getAudit();
        snapshots = new TaskSnapshots(store, source, audit, context, host);
        maxPartBytes = context.monitor().getChangelog().maxRecordBytes();
        hasUnsealedRewind = last != null
                && !progress.positions().equals(last.header().progress().positions());
        Program program = context.program()
                .retainDeadLetterTopic(agreement.getDefinition().topics().keySet());
        inputIds = InputTopicIds.getIds(program.getTopics().inputs(), progress, state.getDescription());
        watermarks = context.queries().openWatermarks(changelog.partition(), claim.getClaimOffset(), host);
        execution = program.withStores(Stream.of(
                                agreement.getDefinition().stores().values().stream(),
                                internalStores.stream(),
                                RetiredStores.streamFormerStores(agreement))
                        .flatMap(stores -> stores)
                        .toList())
                .startExecution(new ExecutionContext(
                        changelog.partition(),
                        buffer,
                        progress,
                        input,
                        context.monitor().getDescription(),
                        context.clock(),
                        host::wake,
                        context.queries()
                                .bind(
                                        host,
                                        /* isDryRun= */ false,
                                        new CandidateSetClient(changelog.partition(), agreement, context, host),
                                        watermarks)));
        producerIds = new ProducerIdPublisher(
                changelog.partition(),
                context.monitor().getChangelog().id(),
                audit.getBarrierOffset(),
                context.ownership());
        erasures = new TaskErasures(changelog.partition(), progress, store, execution.getErasures(), context, host);
        committedCounts = RecordCounts.fromProgress(progress);
        failures.prepareExecution(progress);
        execution.setFailurePolicy(failures);
    }

    private InputProgress applyInputStarts(InputProgress committed) {
        InputProgress progress = committed;
        for (String topic : context.program().getTopics().inputs()) {
            ControlRecord.InputStart start =
                    context.ownership().control().getInputStarts().findAgreedStart(topic);
            if (start != null
                    && start.topicId()
                            .equals(Objects.requireNonNull(
                                            state.getDescription().topics().get(topic))
                                    .id())) {
                progress = Lookback.applyStart(
                        progress,
                        start,
                        changelog.partition(),
                        context.monitor().getChangelog().getPartitionCount());
            }
        }
        return progress;
    }

    SessionClaim getClaim() {
        return claim;
    }

    Agreement getAgreement() {
        return agreement;
    }

    EvidenceWriter getEvidenceWriter() {
        return state.getEvidenceWriter();
    }

    TaskAudit getAudit() {
        return audit;
    }

    Execution getExecution() {
        return execution;
    }

    /** Returns whether the task has processed the input that waited for its acquisition. */
    boolean hasCaughtUp() {
        return hasCaughtUp;
    }

    /** Processes a few slices of input, unless memory is short. Returns false if the store held it back. */
    boolean processInput() {
        checkStore();
        delayAuditIfBusy();
        audit.advanceRounds(store.getLastCommit(), chainMonitor.getCheckedEpoch());
        if (growth.isRewriteDue() || snapshots.needsRewrite() || erasures.needsRewrite()) {
            repair.requestRewrite();
        }
        if (repair.pollTruncation()) {
            chainMonitor.close();
            migration.close();
            snapshots.abandonRead();
            enlistForRepair();
            return !repair.isAwaitingCheckpoint();
        }
        readChangelog();
        store.setInputLag(execution.getInputLag());
        if (!Backpressure.admitWrite(store, host)) {
            return false;
        }
        if (!isEnlisted && !isInFlight) {
            failures.markCommitted();
        }
        erasures.advance();
        processGrantedSlices();
        enlistStagedWork();
        if (!hasCaughtUp && execution.isCaughtUp()) {
            // The input that waited for the acquisition sets the stall.
            hasCaughtUp = true;
            claim.getTrace().recordStep(AcquisitionTrace.Step.INPUT_PROCESSED);
            if (!isEnlisted && !isInFlight) {
                claim.getTrace().logSteps();
            }
            host.getCommitCycle().markCaughtUp(changelog.partition(), this);
        }
        return true;
    }

    /** The first round reads the changelog since the last one, for which a new owner with much input has no CPU time. */
    private void delayAuditIfBusy() {
        if (!hasDelayedAudit
                && execution.getProcessedCount() >= MIN_BUSY_RECORD_COUNT
                && host.getCommitCycle().isBusy()) {
            hasDelayedAudit = true;
            audit.delayFirstRound();
        }
    }

    private void readChangelog() {
        snapshots.advance(!chainMonitor.isReading() && !migration.isReading(), hasCaughtUp, repair.getLogStart());
        if (snapshots.isReading()) {
            return;
        }
        if (!chainMonitor.isReading()) {
            migration.advance(repair.getLogStart());
        }
        if (!migration.isReading()) {
            chainMonitor.advanceChecks(store.getLastCommit());
        }
    }

    private void processGrantedSlices() {
        while (true) {
            if (host.getCommitCycle().isFullFor(this)) {
                isWaitingForThread = true;
                host.scheduleStep(FULL_BUFFER_POLL_INTERVAL_MS);
                return;
            }
            long previousCount = execution.getProcessedCount();
            isWaitingForThread = !host.mayProcess(execution.getInputLag());
            if (isWaitingForThread || !processSlice()) {
                return;
            }
            host.recordProcessing(execution.getProcessedCount() - previousCount);
            enlistStagedWork();
        }
    }

    private void enlistForRepair() {
        if (!isEnlisted && !isInFlight && !host.getCommitCycle().isFull() && repair.pollReady()) {
            host.getCommitCycle().enlist(this, repair.getRecordBytes());
            host.getCommitCycle().requestCommit();
            isEnlisted = true;
            isEnlistedForRepair = true;
        }
    }

    /** Returns whether a new feature level adds a store, or the execution has ended. */
    boolean needsVerification() {
        FeatureLevel latest = context.ownership().control().getFeatureLevel();
        if (latest != level) {
            level = latest;
            lacksInternalStore =
                    !internalStores.containsAll(context.program().listInternalStores(level, InputProgress.INITIAL));
        }
        return lacksInternalStore || (execution.needsRestart() && pollLastCommit());
    }

    private boolean processSlice() {
        if (!failures.pollAttempt(host)) {
            return false;
        }
        try {
            boolean hasDeleted = retiredStores.runSlice();
            boolean hasWorked = execution.processInput();
            failures.checkRecovery(execution, hasWorked);
            return hasWorked || hasDeleted;
        } catch (ProcessingException e) {
            if (!failures.scheduleRetry(e)) {
                throw e;
            }
            host.scheduleStep(0);
            return false;
        }
    }

    /** Returns what the task waits for, or null. */
    @Nullable
    Stall findBlocker() {
        if (repair.isActive()) {
            return Blockers.REWRITE;
        }
        if (erasures.isScanning()) {
            return Blockers.ERASURE;
        }
        Stall upgrade = context.monitor().getInputCounts().findUpgradeStall();
        if (upgrade != null) {
            return upgrade;
        }
        Stall input = execution.findInputStall(host.getNowMs());
        if (input != null && input.cause() == Stall.Cause.INPUT_UNREACHABLE) {
            return input;
        }
        if (isEnlisted || isInFlight) {
            return Blockers.COMMIT;
        }
        if (execution.getInputLag() == 0) {
            if (!execution.isCaughtUp()) {
                return Blockers.FIRST_FETCH;
            }
            return input != null ? input : context.monitor().getInputCounts().findStall(host.getNowMs());
        }
        if (isStoreUsable && store.isBackpressured()) {
            return Blockers.DISK;
        }
        if (!isWaitingForThread) {
            return input;
        }
        return host.getCommitCycle().isFull() || host.getCommitCycle().isFullFor(this)
                ? Blockers.COMMIT
                : Blockers.BACKLOG;
    }

    /** Asks for a commit of what is staged, and returns whether a transaction has taken it. */
    boolean pollSeal() {
        if (!host.getCommitCycle().pollDeferredInput()) {
            return false;
        }
        if (isEnlisted) {
            host.getCommitCycle().requestCommit();
        }
        return !isEnlisted;
    }

    private boolean needsCommit() {
        return hasUnsealedStart
                || retiredStores.hasUnsealedWrites()
                || execution.hasStagedProgress()
                || buffer.isPurging()
                || watermarks.hasUnreportedProbe()
                || snapshots.getCommitter().needsCommit();
    }

    private void enlistStagedWork() {
        if (!isAbandoned && needsCommit()) {
            long stagedBytes = buffer.getOpenBytes() + execution.getStagedOutputBytes();
            host.getCommitCycle().enlist(this, stagedBytes - enlistedBytes);
            enlistedBytes = stagedBytes;
            isEnlisted = true;
        }
    }

    /** Commits what is staged, and returns whether this task has no undecided transaction in a live session. */
    boolean pollLastCommit() {
        checkStore();
        if (claim.poll() == SessionClaim.Status.FAILED) {
            return true;
        }
        enlistStagedWork();
        if (!isAbandoned && !pollSeal()) {
            return false;
        }
        return !isInFlight;
    }

    /** Drops what is staged. A transaction in flight can still commit. */
    void abandonStagedWork() {
        isAbandoned = true;
    }

    /** Stops all use of the store, which has failed. */
    void abandonStore() {
        isAbandoned = true;
        isStoreUsable = false;
    }

    private void checkStore() {
        if (lostTail != null && lostTail.publication().poll()) {
            applyCommit(lostTail.record());
            lostTail = null;
        }
        StoreException failure = storeFailure;
        storeFailure = null;
        if (failure != null) {
            throw failure;
        }
    }

    @Override
    public @Nullable Share seal() {
        isEnlisted = false;
        enlistedBytes = 0;
        boolean isForRepair = isEnlistedForRepair;
        isEnlistedForRepair = false;
        if (isAbandoned || claim.getSession().hasEnded() || !(isForRepair || needsCommit())) {
            return null;
        }
        try {
            CommitRecord record =
                    isForRepair && !hasUnsealedRewind && !lacksTimeline() && !execution.hasStagedProgress()
                            ? repair.sealNextRecord()
                            : null;
            Collection<ProducerRecord<byte[], byte[]>> outputs = List.of();
            if (record == null) {
                store.setFeatureLevel(context.ownership().control().getFeatureLevel());
                Execution.Staged staged = execution.drain();
                hasUnsealedRewind = false;
                hasUnsealedStart = false;
                retiredStores.recordSeal();
                FeatureLevel sealLevel = context.ownership().control().getFeatureLevel();
                hasSealedTimeline = sealLevel.isAtLeast(FeatureLevel.LEVEL_4);
                outputs = staged.outputs();
                sealedIncreases = staged.counterIncreases();
                watermarks.sealReport(staged.report());
                record = buffer.seal(
                        claim.getSession().getId(),
                        claim.getClaimOffset(),
                        controlAttributes.saveAttributes(
                                growth.saveAttributes(failures.saveSignatures(state.addTimeline(
                                                snapshots
                                                        .getCommitter()
                                                        .saveCatalog(erasures.saveField(staged.progress())),
                                                sealLevel)))
                                        .withTopicIds(inputIds),
                                sealLevel,
                                claim.getClaimOffset()));
            }
            List<ProducerRecord<byte[], byte[]>> parts =
                    state.getEvidenceWriter().encodeRecord(record, maxPartBytes, audit.getCommitHeader());
            isInFlight = true;
            sealedBytes = parts.stream().mapToLong(part -> part.value().length).sum();
            claim.getTrace().recordStep(AcquisitionTrace.Step.COMMIT_STARTED);
            if (!outputs.isEmpty()) {
                producerIds.publishIds(claim.getSession());
            }
            return new Share(outputs, record, parts);
        } catch (StoreException e) {
            failStore(e);
            return null;
        }
    }

    /** A rewrite repeats the last commit's timeline, which must be this claim's. No commit can interrupt one. */
    private boolean lacksTimeline() {
        return !hasSealedTimeline && !repair.isRewriteOpen() && level.isAtLeast(FeatureLevel.LEVEL_4);
    }

    @Override
    public WriteReceipt.@Nullable Origin findReceiptOrigin(Set<TopicPartition> outputs) {
        return state.getEvidenceWriter().findReceiptOrigin(outputs);
    }

    @Override
    public GapCheck.@Nullable Start findGapStart() {
        return state.getEvidenceWriter().getGapStart();
    }

    @Override
    public Map<TopicPartition, Long> beginWrites(Set<TopicPartition> outputs) {
        return audit.beginWrites(outputs);
    }

    @Override
    public void onOutputsCommitted(TransactionWriter writer) {
        state.getEvidenceWriter().updateOutputOffsets(writer);
        audit.recordCommit(writer);
    }

    @Override
    public void onCommitted(CommittedRecord record) {
        claim.getTrace().recordStep(AcquisitionTrace.Step.COMMITTED);
        claim.getTrace().logSteps();
        CommitPoint parent = isStoreUsable ? store.getLastCommit() : null;
        if (parent == null || record.offset() > parent.offset()) {
            applyCommit(record);
            watermarks.publishReport();
            erasures.recordCommit();
            reportRecordCounts(
                    RecordCounts.fromProgress(record.record().getHeader().progress()));
            return;
        }
        // The record waits for the publication: a checkpoint of it would hide the gap from the next verification.
        isAbandoned = true;
        Fault fault = Fault.createLogDamage(
                new HaltCause.LostCommits(),
                changelog + " has lost " + ChainCheck.describe(parent) + ": its child was written at offset "
                        + record.offset());
        lostTail = new LostTail(record, Halt.publish(changelog.partition(), fault, context, host));
        host.scheduleStep(0);
    }

    private void reportRecordCounts(RecordCounts counts) {
        if (!sealedIncreases.isEmpty()) {
            context.listener().onCounterIncreases(sealedIncreases);
            sealedIncreases = Map.of();
        }
        if (!counts.equals(committedCounts)) {
            context.listener()
                    .onRecordCounts(new RecordCounts(
                            counts.lateCount() - committedCounts.lateCount(),
                            counts.delayedCount() - committedCounts.delayedCount()));
            committedCounts = counts;
        }
    }

    private void applyCommit(CommittedRecord record) {
        isInFlight = false;
        try {
            if (isStoreUsable) {
                state.applyCommit(record);
                repair.onApplied(record.record());
                growth.recordCommit(sealedBytes);
                snapshots.recordCommit(
                        record.record().getHeader().sequence(),
                        sealedBytes,
                        state.getEvidenceWriter().getOutputOffsets());
                if (record.record().getHeader().sequence() == 1) {
                    store.requestCheckpoint();
                    store.runMaintenance(host.getNowMs());
                }
            }
        } catch (StoreException e) {
            failStore(e);
        }
    }

    /** The committer serves other tasks too, so the failure surfaces in this task's next step. */
    private void failStore(StoreException failure) {
        abandonStore();
        storeFailure = failure;
        host.scheduleStep(0);
    }

    /** Ends the permission to run. */
    void close() {
        isAbandoned = true;
        repair.close();
        snapshots.close();
        erasures.close();
        migration.close();
        chainMonitor.close();
        execution.close();
        watermarks.close();
        if (isStoreUsable) {
            buffer.discardOpenLayer();
        }
    }
}
