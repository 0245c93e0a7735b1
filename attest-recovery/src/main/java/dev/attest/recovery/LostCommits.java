package dev.attest.recovery;

import dev.attest.audit.EvidenceReader;
import dev.attest.audit.LostCommitCheck;
import dev.attest.audit.NamedResultSearch;
import dev.attest.audit.OrphanScope;
import dev.attest.audit.OutputAudit;
import dev.attest.audit.OutputTopics;
import dev.attest.audit.PartitionMonitor;
import dev.attest.audit.TaskHistory;
import dev.attest.audit.Tear;
import dev.attest.changelog.ChainCheck;
import dev.attest.changelog.CommitReader;
import dev.attest.changelog.LogDamageException;
import dev.attest.control.Agreement;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlView;
import dev.attest.control.Definition;
import dev.attest.control.HaltCause;
import dev.attest.control.HaltNote;
import dev.attest.control.OutputOffsets;
import dev.attest.control.PatternResultFormat;
import dev.attest.control.PublishedCommit;
import dev.attest.log.BatchHeader;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.WriteReceipt;
import dev.attest.plan.Loss;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.store.CommitHash;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The evidence outside the changelog that a task has had commits after its last one, for commands.
 *
 * @param inOutput describes a result of such a commit
 * @param inGroup describes such a commit in the consumer group
 * @param isConclusive whether a null {@code inOutput} proves that the outputs have no such result. The search of a shared
 *     output does so only if results name their input. Otherwise it needs the other tasks' changelogs, which their owners truncate
 */
record LostCommits(@Nullable String inOutput, @Nullable String inGroup, boolean isConclusive) {
    static LostCommits findEvidence(DamagedLog log, int partition) {
        return findEvidence(
                log.getSource(),
                log.getControl(),
                log.getDescription(),
                partition,
                log.isFenced(partition),
                TaskResults.findFormat(log));
    }

    /** Blocks. {@code isFenced} states that no session of the task can commit any more. */
    static LostCommits findEvidence(
            ChangelogSource source,
            ControlView control,
            LogDescription description,
            int partition,
            boolean isFenced,
            @Nullable ResultFormat format) {
        Log log = source.getLog();
        BlockingScheduling scheduling = source.getScheduling();
        CommitPoint last = source.findLastCommitPoint(partition, 0);
        EvidenceReader reader = new EvidenceReader(log, scheduling);
        TopicPartition changelog = source.openChangelog(partition).partition();
        LostCommitCheck check = new LostCommitCheck(
                reader,
                changelog,
                last,
                last == null ? OutputOffsets.EMPTY : readOutputOffsets(source, partition, last),
                control.getBaseline(partition));
        List<TopicPartition> candidates = new ArrayList<>(List.of(changelog));
        UUID changelogId = source.getIdentity(partition).changelogTopicId();
        var scope = OrphanScope.fetchScope(
                new TaskHistory(
                        reader,
                        changelog,
                        changelogId,
                        source.getOffsets(partition).end()),
                last,
                control,
                description,
                new PartitionMonitor(log, scheduling::getNowMs),
                format == null || last == null
                        ? null
                        : createInputs(
                                format,
                                source.getApplicationId(),
                                source.openChangelog(partition).partition(),
                                last.header().progress(),
                                control,
                                description),
                /* deadLetters= */ null,
                /* countsHiddenProducers= */ false);
        reader.waitWhileAdvancing(scheduling, () -> reader.poll(scope));

        for (var topic : description.topics().entrySet()) {
            TopicPartition name = new TopicPartition(topic.getKey(), partition);
            UUID id = topic.getValue().id();
            candidates.add(name);
            if (check.getBaseline().outputs().findOffset(id) != null && !control.isOutputShared(id)) {
                long endOffset = scheduling.waitForResult("the end of " + name, log.getHighWatermark(name));
                check.startSearch(scope.join(), new LostCommitCheck.OutputEnd(name.topic(), id, endOffset), isFenced);
            }
        }
        List<String> sharedTopics = listSharedTopics(source, control, description);
        check.startSharedSearch(scope.join(), sharedTopics);
        check.checkFirstStart(control);

        reader.waitWhileAdvancing(scheduling, check::pollSearches);
        var groupOffsets =
                scheduling.waitForResult("the consumer group's offsets", log.fetchPublishedOffsets(candidates));
        scheduling.waitUntil(
                "the write receipt of task " + partition, () -> check.pollReceipt(groupOffsets, changelogId));
        LostCommits evidence = new LostCommits(
                getMessage(
                        check.findOutputEvidence() != null ? check.findOutputEvidence() : check.findIndirectEvidence()),
                getMessage(check.findGroupEvidence(groupOffsets, changelogId)),
                !scope.join().hasElection() || coversAllOutputs(control, check));
        // A running owner can have committed meanwhile.
        return evidence.describeLoss() == null
                        || Objects.equals(
                                last,
                                source.findLastCommitPoint(
                                        partition, source.getOffsets(partition).end()))
                ? evidence
                : new LostCommits(null, null, /* isConclusive= */ true);
    }

    /** Below feature level 4, a search does not report the offsets that Kafka has deleted. */
    private static boolean coversAllOutputs(ControlView control, LostCommitCheck check) {
        Agreement agreement = control.getAgreement();
        return agreement != null
                && control.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_4)
                && agreement.getDefinition().topics().keySet().stream()
                        .allMatch(topic -> agreement.getDefinition().isOnlyInput(topic) || check.isProof(topic));
    }

    private static NamedResultSearch.Inputs createInputs(
            ResultFormat format,
            String applicationId,
            TopicPartition changelog,
            InputProgress progress,
            ControlView control,
            LogDescription description) {
        Agreement agreement = control.getAgreement();
        // A held input has no position.
        List<String> topics = description.topics().keySet().stream()
                .filter(topic -> progress.positions().containsKey(topic)
                        || (agreement != null && agreement.getDefinition().isInput(topic)))
                .toList();
        return NamedResultSearch.Inputs.create(
                new PatternResultFormat(
                        format.resultPattern(),
                        format.idParser(),
                        format.imports().takeoverParser(),
                        /* startOffsets= */ null),
                topics,
                List.of(format.auxiliaryInput().resolveName(applicationId)),
                changelog,
                description,
                progress,
                /* hasHeldInput= */ false);
    }

    /** Returns the outputs that a task's owner would audit. */
    static OutputTopics classifyOutputs(DamagedLog log) {
        List<String> shared = listSharedTopics(log.getSource(), log.getControl(), log.getDescription());
        return new OutputTopics(
                log.getDescription().topics().keySet().stream()
                        .filter(topic -> !shared.contains(topic)
                                && CompleteTransaction.findRole(log, topic) == Definition.TopicRole.OUTPUT)
                        .toList(),
                shared);
    }

    /** The control topic can have lost the records that mark an output as shared. */
    private static List<String> listSharedTopics(
            ChangelogSource source, ControlView control, LogDescription description) {
        Agreement agreement = control.getAgreement();
        Map<String, Definition.TopicRole> roles =
                agreement == null ? Map.of() : agreement.getDefinition().topics();
        return description.topics().entrySet().stream()
                .filter(topic -> control.isOutputShared(topic.getValue().id())
                        || roles.get(topic.getKey()) == Definition.TopicRole.INPUT_AND_OUTPUT
                        || (roles.get(topic.getKey()) == Definition.TopicRole.OUTPUT
                                && topic.getValue().getPartitionCount() != source.getPartitionCount()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns whether only the outputs can exclude a lost commit or a torn transaction after the task's last commit. */
    static boolean mayHaveLaterResults(DamagedLog log, int task) {
        CommitPoint last = log.getSource().findLastCommitPoint(task, 0);
        return (last == null && log.getSource().getOffsets(task).start() > 0)
                || hasLaterElection(log, task)
                || log.streamBatches(
                                        new TopicPartition(log.getTopics().getChangelog(), task),
                                        last == null ? 0 : last.offset())
                                .filter(batch -> batch.kind() == BatchHeader.Kind.TRANSACTIONAL)
                                .map(BatchHeader::getTransactionId)
                                .distinct()
                                .count()
                        > (last == null ? 0 : 1);
    }

    private static boolean hasLaterElection(DamagedLog log, int task) {
        CommitPoint last = log.getSource().findLastCommitPoint(task, 0);
        long commitOffset = last == null ? 0 : last.offset();
        TopicPartition changelog = new TopicPartition(log.getTopics().getChangelog(), task);
        return log
                .waitForResult(
                        "the elections of " + changelog,
                        log.getSource().getLog().findLeaderChanges(changelog, 0, commitOffset))
                .offsets()
                .stream()
                .anyMatch(election -> last == null || election > commitOffset);
    }

    /**
     * Returns false only if no result can follow the task's last commit: the changelog has had no later election, or intact
     * outputs prove it. Only then may a plan bound a loss by that commit.
     */
    static boolean mayHaveLostCommits(DamagedLog log, int partition) {
        if (log.hasNote(partition, HaltNote.DIVERGED)) {
            return true;
        }
        LostCommits evidence = findEvidence(log, partition);
        return evidence.describeLoss() != null
                || (hasLaterElection(log, partition)
                        && (!evidence.isConclusive()
                                || log.findCause(partition) instanceof HaltCause.LostResults
                                || !log.findLostResults(partition).isEmpty()));
    }

    /**
     * After the loss of the control topic, halts each task that can have lost commits, in a job whose results name no input. No worker has searched its shared outputs
     * meanwhile, and the other tasks will truncate the changelogs that such a search needs.
     */
    static void haltAfterElections(DamagedLog log) {
        for (int task = 0; task < log.getSource().getPartitionCount(); task++) {
            if (log.findCause(task) == null && hasLaterElection(log, task) && mayHaveLostCommits(log, task)) {
                log.addHalt(new ControlRecord.Halt(
                        task,
                        "the control topic is lost, and the changelog has had an election that can have lost commits",
                        new HaltCause.LostCommits()));
            }
        }
    }

    /** Precedes an operator's commit, which supersedes the evidence for {@link #mayHaveLostCommits}. */
    static void preserveEvidence(DamagedLog log, int partition) {
        if (mayHaveLostCommits(log, partition)) {
            log.updateNotes(partition, Set.of(HaltNote.DIVERGED), Set.of());
        }
    }

    /** Precedes the repair of a tear, whose commit hides an election after the torn one. It keeps all other evidence. */
    static void preserveElection(DamagedLog log, int partition) {
        if (hasLaterElection(log, partition) && !findEvidence(log, partition).isConclusive()) {
            log.updateNotes(partition, Set.of(HaltNote.DIVERGED), Set.of());
        }
    }

    /** Returns whether the changelog has lost records after {@code tear}, which can include its repair. */
    static boolean mayHaveLostRepair(DamagedLog log, int partition, Tear tear) {
        return tear.needsReceipt()
                && (hasLostReceipt(log, partition)
                        || (hasLaterElection(log, partition)
                                && findEvidence(log, partition).inOutput() != null));
    }

    /** Returns whether the changelog lacks the record of the task's {@link WriteReceipt}, whose results can have committed. */
    private static boolean hasLostReceipt(DamagedLog log, int partition) {
        return findReceiptOrigin(log, partition, /* barrierOffset= */ 0) == null;
    }

    /** Returns the origin of the first receipt after {@code barrierOffset}, or null if {@link #hasLostReceipt}. */
    static WriteReceipt.@Nullable Origin findReceiptOrigin(DamagedLog log, int partition, long barrierOffset) {
        ChangelogSource source = log.getSource();
        var changelog = source.openChangelog(partition);
        var offsets = log.waitForResult(
                "the consumer group's offsets", source.getLog().fetchPublishedOffsets(List.of(changelog.partition())));
        UUID changelogId = source.getIdentity(partition).changelogTopicId();
        var check = new LostCommitCheck(
                new EvidenceReader(source.getLog(), source.getScheduling()),
                changelog.partition(),
                null,
                OutputOffsets.EMPTY,
                log.getControl().getBaseline(partition));
        log.waitUntil("the write receipt of task " + partition, () -> check.pollReceipt(offsets, changelogId));
        return check.findGroupEvidence(offsets, changelogId) == null
                ? check.createReceiptOrigin(changelogId, barrierOffset)
                : null;
    }

    /** Returns the reason with which the next owner would halt, or null. */
    @Nullable
    String describeLoss() {
        return inOutput != null ? inOutput : inGroup;
    }

    /** Adds a loss if an output has results of a later commit than the last one. */
    static void checkLaterResults(DamagedLog log, int partition, ResultPolicy policy) {
        String laterResult =
                policy.isMatchConfirmed() ? null : findEvidence(log, partition).inOutput();
        if (laterResult != null) {
            log.addLoss(
                    Loss.Kind.REPEATED_RESULTS,
                    partition,
                    policy.mayRepeat(),
                    "it would repeat results, because " + laterResult
                            + ". Reseed from a disk that has those commits, or pass --repeat-results");
        }
    }

    /** Records that no present evidence counts against the last commit of the halted and fenced task {@code partition}. */
    static void supersedeEvidence(DamagedLog log, int partition) {
        List<TopicPartition> candidates = log.getTopics().listAll().stream()
                .map(topic -> new TopicPartition(topic, partition))
                .toList();
        var groupOffsets = log.waitForResult(
                "the consumer group's offsets", log.getSource().getLog().fetchPublishedOffsets(candidates));
        ControlRecord.Baseline previous = log.getControl().getBaseline(partition);
        // The group's generation is the higher one after a loss of the control topic.
        long generation = Stream.concat(
                        PublishedCommit.streamCommits(groupOffsets).map(PublishedCommit::generation),
                        groupOffsets.values().stream()
                                .flatMap(offset -> WriteReceipt.decodeOffset(offset).stream())
                                .map(receipt -> receipt.origin().generation()))
                .mapToLong(Long::longValue)
                .reduce(previous == null ? 0 : previous.generation(), Math::max);
        OutputTopics outputs = log.getOutputTopics();
        if (log.getControl().getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_4)) {
            var unused = log.auditHistory(
                    partition,
                    log.getSource().getOffsets(partition).end(),
                    history -> OutputAudit.acceptOrphans(log.getWritingLog(), history, log.getDescription(), outputs));
        }
        CommitHeader last = log.findLastCommit(partition);
        log.readBack(log.getControlWriter()
                .append(new ControlRecord.Baseline(
                        partition,
                        generation + 1,
                        last == null ? CommitHash.NONE : last.hash(),
                        fetchOutputEnds(log, partition))));
    }

    /** Returns the offsets from which the fenced task's later results in its exclusive outputs show the loss of their commits. */
    static OutputOffsets fetchOutputEnds(DamagedLog log, int partition) {
        Agreement agreement = log.getControl().getAgreement();
        OutputOffsets offsets = OutputOffsets.EMPTY;
        for (var topic : log.getDescription().topics().entrySet()) {
            TopicPartition output = new TopicPartition(topic.getKey(), partition);
            if (agreement != null
                    && agreement.getDefinition().topics().get(output.topic()) == Definition.TopicRole.OUTPUT
                    && partition < topic.getValue().getPartitionCount()
                    && !log.getControl().isOutputShared(topic.getValue().id())) {
                offsets = offsets.withOffset(
                        topic.getValue().id(),
                        log.waitForResult(
                                "the end of " + output, log.getSource().getLog().getHighWatermark(output)));
            }
        }
        return offsets;
    }

    private static OutputOffsets readOutputOffsets(ChangelogSource source, int partition, CommitPoint commit) {
        try (CommitReader reader = new CommitReader(source.openChangelog(partition), commit.offset())) {
            reader.useSchemaOf(commit.header());
            source.getScheduling().waitUntil(ChainCheck.describe(commit), () -> reader.poll() != null);
            return reader.getOutputOffsets();
        }
    }

    private static @Nullable String getMessage(@Nullable LogDamageException finding) {
        return finding == null ? null : finding.getMessage();
    }
}
