package dev.attest.cli.importer;

import dev.attest.config.AttestConfig;
import dev.attest.config.ConfigurationException;
import dev.attest.execution.HandoverState;
import dev.attest.execution.ReplayDigest;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.store.InputProgress;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Starts the tasks of an application at a snapshot's positions, and takes the input over. Every step can be repeated. */
final class Cutover {
    static final String ACCEPT_DIFFERENT_RESULTS = "--accept-different-results";
    static final String ACCEPT_PROVISIONAL_RESULTS = "--accept-provisional-results";
    static final String ACCEPT_SHORTER_WINDOW = "--accept-shorter-window";
    static final String SKIP_RESULTS = "--skip-results";

    private static final long POLL_INTERVAL_MS = 500;

    /** The tasks have caught up if they are where the old system was this many polls ago. Their published offsets lag. */
    private static final int MAX_LAG_POLLS = 6;

    /** The ledger property that records a group in which a member was seen, so that its stop is detectable. */
    private static final String MEMBER_SEEN_PREFIX = "member-seen/";

    private final AttestConfig config;
    private final ImportSession session;
    private final TaskReports tasks;
    private final InputOffsets input;
    private final List<SnapshotPosition> positions;
    private final RangeReader reader;
    private final Options options;
    private final PrintWriter output;
    private final long[] startOffsets;
    private final long[] logStarts;
    private SortedMap<String, String> properties = new TreeMap<>();
    private List<HandoverState> handovers = List.of();
    private boolean isSourceGroup;

    /** Whether the group is that of an attest application, which need not be the exported one. */
    private boolean isApplicationGroup;

    /** Whether the input has another topic ID than the backup states. */
    private boolean isOtherInput;

    private RestoreState restore = new RestoreState(new TreeMap<>());

    /**
     * What the operator has named and confirmed.
     *
     * @param isOldSystemStopped whether the takeover needs neither a visible stop nor a complete {@link ProducerFence}
     */
    record Options(
            @Nullable String groupId,
            boolean isOldSystemStopped,
            boolean acceptsMissingImports,
            boolean acceptsDifferentResults,
            boolean acceptsProvisionalResults,
            boolean acceptsShorterWindow,
            boolean maySkipResults) {}

    Cutover(
            AttestConfig config,
            TaskReports tasks,
            InputOffsets input,
            List<SnapshotPosition> positions,
            RangeReader reader,
            Options options,
            PrintWriter output) {
        this.config = config;
        this.reader = reader;
        this.options = options;
        session = tasks.session();
        this.tasks = tasks;
        this.input = input;
        this.positions = positions;
        this.output = output;
        startOffsets =
                positions.stream().mapToLong(SnapshotPosition::nextOffset).toArray();
        logStarts = input.fetchOffsets(OffsetSpec.earliest());
    }

    /** Returns once every task has taken over, and has committed each payment that the old system can have processed. */
    void runCutover(@Nullable GroupFence fence, ReplayCheck replay)
            throws IOException, InterruptedException, ExecutionException {
        String groupId = options.groupId();
        if (groupId != null) {
            checkGroup(groupId);
        }
        startTasks();
        long[] offsets = groupId == null || fence == null ? startOffsets : followGroup(groupId, fence, replay);
        if (!listPendingPositions().isEmpty()) {
            Predecessors predecessors = findPredecessors();
            predecessors.fenceApplications(output);
            // They could import rows until the fence.
            requireRepeatedImports(predecessors);
            requireEarlierResults(predecessors);
            if (groupId != null && !predecessors.listOutputTopics().isEmpty()) {
                offsets = replayResults(predecessors, offsets, replay);
            } else if (groupId == null) {
                offsets = replayWithoutGroup(predecessors, replay);
            }
            // A concurrent run can have extended the replay.
            session.waitForAllTasks();
            handovers = tasks.readProgress().stream().map(this::getState).toList();
            requireNoSkippedResults(offsets);
            predecessors.recordSuccessor();
        }
        finishHandover(offsets, replay);
        if (groupId == null && needsAllResults()) {
            compareOtherOutput(replay);
        }
    }

    /**
     * Takes over at {@code offsets}, and waits for the rest of the replay. An import or a longer window that overtook it
     * would turn accepted payments into duplicates.
     */
    private void finishHandover(long[] offsets, ReplayCheck replay) throws InterruptedException {
        long[] replayEnds = fetchReplayEnds(offsets);
        boolean hasLag = replay.measureLag(fetchReplayedOffsets(), replayEnds) > 0;
        String topicId = input.description().topicId().toString();
        boolean recordsReplayEnds = hasLag && tasks.readMetadata().hasLevel3();
        List<SnapshotPosition> recorded = recordsReplayEnds ? listPendingPositions() : List.of();
        for (SnapshotPosition position : recorded) {
            int task = position.partition();
            session.sendProperties(RestoreState.createReplayEnd(topicId, task, replayEnds[task]));
        }
        // The properties are in other partitions than their tasks' handovers, and must be durable first.
        session.flushBatches();
        sendHandover(offsets, /* isFinal= */ true);
        session.waitForAllTasks();
        if (hasLag) {
            waitForOffsets(replayEnds, replay);
        }
        for (SnapshotPosition position : positions) {
            if (recorded.contains(position) || restore.getReplayEnd(topicId, position.partition()) > 0) {
                session.sendProperties(RestoreState.createReplayEnd(topicId, position.partition(), 0));
            }
        }
        session.waitForAllTasks();
    }

    /** Returns an upper bound of the old system's offsets. Its results can have expired, and a mirror of them can lag. */
    private long[] fetchReplayEnds(long[] finalOffsets) {
        boolean isNewInput = Arrays.stream(finalOffsets).allMatch(offset -> offset == 0);
        // The new input of a restore can have copies of the payments since the backup.
        boolean areOffsetsExact = !restore.hasBackup() && (options.groupId() != null || isNewInput);
        return areOffsetsExact ? finalOffsets : input.fetchOffsets(OffsetSpec.latest(), IsolationLevel.READ_COMMITTED);
    }

    /**
     * Refuses a backup that is ahead of both the group and the results of the exported application. Kafka has then lost
     * results that the restored state cannot give again. Without either, its changelog must reach the backup.
     */
    private void requireEarlierResults(Predecessors predecessors) throws InterruptedException, ExecutionException {
        String sourceId = predecessors.findReplacedSource().orElse(null);
        if (sourceId == null || options.maySkipResults()) {
            return;
        }
        long[] absent = new long[startOffsets.length];
        Arrays.fill(absent, -1);
        boolean isMirrored = isMirrored(predecessors, sourceId);
        long[] groupOffsets = isMirrored ? absent : predecessors.fetchGroupOffsets(sourceId);
        List<SnapshotPosition> unconfirmed = listPendingPositions().stream()
                .filter(position -> Math.max(groupOffsets[position.partition()], logStarts[position.partition()])
                        < position.nextOffset())
                .toList();
        if (unconfirmed.isEmpty()) {
            return;
        }
        ResultScan scan = new ResultScan(reader, input, unconfirmed, groupOffsets);
        String oldOutput = predecessors.findOutputTopic(sourceId);
        scan.scanTopic(oldOutput);
        for (SnapshotPosition position : unconfirmed) {
            int task = position.partition();
            long endOffset = scan.getEndOffsets()[task];
            TopicPartition partition = new TopicPartition(input.description().name(), task);
            if (reader.findLastRecord(partition, Math.max(endOffset, logStarts[task]), position.nextOffset())
                    .isEmpty()) {
                continue;
            }
            if (endOffset >= 0) {
                throw new ConfigurationException("The backup reflects " + partition + " up to offset "
                        + position.nextOffset() + ", but the results " + (isMirrored ? "" : "and the consumer group ")
                        + "of application " + sourceId
                        + " end at offset " + endOffset
                        + ", so results would be lost. Restore an earlier backup, or pass "
                        + SKIP_RESULTS);
            }
            if (isMirrored || predecessors.readChangelogOffset(sourceId, task) < position.nextOffset()) {
                throw new ConfigurationException("The backup reflects " + partition + " up to offset "
                        + position.nextOffset() + ", but topic " + oldOutput + " has no result of task " + task
                        + ", so results can be lost. Let a mirror of that topic catch up, or restore an earlier backup."
                        + " If those results were deleted after their readers had them, pass " + SKIP_RESULTS);
            }
        }
    }

    /** A mirror copies each topic and group of application {@code id} with another lag, so none is evidence for another. */
    private boolean isMirrored(Predecessors predecessors, String id) {
        return isOtherInput && !predecessors.hasPinnedInput(id);
    }

    /** An earlier run can have followed another group. Returns null unless a pending task replays past {@code offsets}. */
    private @Nullable String describeSkippedResults(long[] offsets) {
        return listPendingPositions().stream()
                .map(SnapshotPosition::partition)
                .filter(task -> !options.maySkipResults() && handovers.get(task).endOffset() > offsets[task])
                .findFirst()
                .map(task -> "an earlier run has let task " + task + " replay without results up to offset "
                        + handovers.get(task).endOffset() + ", but the old system is only known to have reached "
                        + offsets[task])
                .orElse(null);
    }

    private void requireNoSkippedResults(long[] offsets) {
        String cause = describeSkippedResults(offsets);
        if (cause != null) {
            throw new ConfigurationException("Results would be lost: " + cause
                    + ". Let the old system run past the replay, and name its group in --start-from-group; or import the"
                    + " snapshot into a new application. If those results exist, pass " + SKIP_RESULTS);
        }
    }

    /** Returns once every task has committed its start offset. */
    private void startTasks() throws IOException, InterruptedException, ExecutionException {
        properties = tasks.readProperties();
        List<InputProgress> progress = tasks.readProgress();
        long[] logEnds = input.fetchOffsets(OffsetSpec.latest());
        positions.forEach(position ->
                checkTask(position, getState(progress.get(position.partition())), logEnds[position.partition()]));
        restore = new RestoreState(properties);
        restore.checkCutover(positions, input.description().topicId().toString());
        if (progress.stream().map(this::getState).anyMatch(HandoverState.HELD::equals)) {
            ImportReceipts.requireFinishedImports(properties);
        }
        Optional.ofNullable(positions.get(0).content()).ifPresent(this::checkOutput);
        if (!properties.containsKey(RestoreState.IMPORTED)
                && positions.get(0).content() == null
                && progress.stream().allMatch(task -> task.streamTimeMs() == 0)
                && !Arrays.equals(startOffsets, logStarts)) {
            throw new ConfigurationException(
                    "The application has no imported rows; run 'attest import' on the snapshot first");
        }
        ExportedInput exported = new ExportedInput(restore, tasks, input, reader);
        isOtherInput = exported.isOtherTopic();
        if (isOtherInput) {
            exported.registerCopy(startOffsets);
            if (progress.stream().map(this::getState).noneMatch(HandoverState::isFinal)) {
                exported.checkCutover(config, startOffsets, options);
                exported.requireVerifiableCopy(positions, startOffsets, options);
            }
            // A replay advances the stream time.
            if (!options.acceptsDifferentResults()
                    && progress.stream().map(this::getState).allMatch(HandoverState.HELD::equals)) {
                exported.requireLaterRecords(
                        startOffsets,
                        progress.stream()
                                .mapToLong(InputProgress::streamTimeMs)
                                .max()
                                .orElse(0));
            }
        }
        // A replay refuses imports, and the results need not show one, so this check precedes the replay.
        if (progress.stream().map(this::getState).noneMatch(HandoverState::isFinal)) {
            Predecessors predecessors = findPredecessors();
            requireWindow(predecessors);
            requireRepeatedImports(predecessors);
        }
        sendHandover(startOffsets, /* isFinal= */ false);
        session.waitForAllTasks();
        handovers = tasks.readProgress().stream().map(this::getState).toList();
        if (handovers.contains(HandoverState.HELD)) {
            throw new IllegalStateException(
                    "An import is running or was killed. Let it finish or run it again, then repeat this command");
        }
    }

    /** Refuses a group whose offsets are before the snapshot or past the end of the input. */
    private void checkGroup(String groupId) {
        TaskContent content = positions.get(0).content();
        boolean isExportedGroup = content != null && content.applicationId().equals(groupId);
        isApplicationGroup = isExportedGroup
                || Predecessors.isApplication(
                        groupId,
                        ClusterAdmin.getResult(input.admin().listTopics().names()));
        isSourceGroup = content == null ? isApplicationGroup : isExportedGroup;
        long[] offsets = checkGroupOffsets(groupId, input.fetchCommitted(groupId));
        long[] logEnds = input.fetchOffsets(OffsetSpec.latest());
        for (int partition = 0; partition < offsets.length; partition++) {
            if (offsets[partition] > logEnds[partition]) {
                throw new ConfigurationException("Consumer group " + groupId + " has committed offset "
                        + offsets[partition] + " of partition " + partition + ", which ends at offset "
                        + logEnds[partition] + ", so results would be lost");
            }
        }
    }

    /**
     * Returns the group's committed offsets, which must not be before the snapshot. Those of the exported application
     * trail its commits; see {@link #requireEarlierResults}.
     */
    private long[] checkGroupOffsets(String groupId, Map<TopicPartition, OffsetAndMetadata> committed) {
        if (committed.isEmpty()) {
            throw input.createMissingGroupError(groupId);
        }
        long[] offsets = input.toArray(committed, logStarts);
        for (int partition = 0; partition < offsets.length; partition++) {
            if (isSourceGroup) {
                offsets[partition] = Math.max(offsets[partition], startOffsets[partition]);
            } else if (offsets[partition] < startOffsets[partition]) {
                throw new ConfigurationException("The snapshot reflects partition " + partition + " up to offset "
                        + startOffsets[partition] + ", but consumer group " + groupId + " has committed only "
                        + offsets[partition] + ", so results would be lost");
            }
        }
        return offsets;
    }

    /** Lets the tasks replay what the group commits, until they have caught up and it has stopped. Returns its last offsets. */
    private long[] followGroup(String groupId, GroupFence fence, ReplayCheck replay) throws InterruptedException {
        boolean isKnownStopped = options.isOldSystemStopped();
        ApplicationMetadata metadata = tasks.readMetadata();
        String outputTopic = metadata.findOutputTopic().orElseThrow();

        List<long[]> history = new ArrayList<>();
        String memberSeen = MEMBER_SEEN_PREFIX + DigestUtils.sha256Hex(groupId);
        boolean hasTakenOver = handovers.stream().anyMatch(HandoverState::isFinal);
        boolean isStopDetectable = isKnownStopped || hasTakenOver || properties.containsKey(memberSeen);
        ProducerFence producers = new ProducerFence(
                config, input.admin(), groupId, outputTopic, isKnownStopped || hasTakenOver, output::println);
        if (!isApplicationGroup) {
            producers.reportGap();
        }
        String stalledTask = null;
        for (long pollCount = 0; ; pollCount++) {
            long[] offsets = checkGroupOffsets(groupId, input.fetchCommitted(groupId));
            requireNoOverlap(groupId, offsets);
            sendHandover(offsets, /* isFinal= */ false);
            history.add(offsets);
            long[] expected = history.size() > MAX_LAG_POLLS ? history.remove(0) : history.get(0);
            long[] actual = fetchReplayedOffsets();
            long lag = replay.measureLag(actual, isApplicationGroup && isKnownStopped ? offsets : expected);
            boolean isReportDue = pollCount % MAX_LAG_POLLS == 0;
            if (isReportDue) {
                stalledTask = replay.findStalledTask();
            }
            GroupFence.State state = fence.fetchState();
            if (!isStopDetectable && state != GroupFence.State.EMPTY) {
                isStopDetectable = true;
                if (metadata.hasLevel3()) {
                    session.sendProperties(Map.of(memberSeen, RestoreState.TRUE));
                    session.flushBatches();
                }
            }
            // The fence would keep the old system from catching up. An application's results can follow its offsets.
            String skippedResults = isApplicationGroup ? null : describeSkippedResults(offsets);
            if (skippedResults != null && state != GroupFence.State.HAS_OLD_MEMBERS) {
                requireNoSkippedResults(offsets);
            }
            String waitCause = skippedResults != null ? skippedResults : stalledTask;
            if (hasTakenOver || (lag == 0 && waitCause == null)) {
                if (!isStopDetectable) {
                    throw new ConfigurationException(
                            "Caught up, but consumer group " + groupId
                                    + " has no member that could show a stop. Stop the old system, then repeat this command with --old-system-stopped");
                }

                var committed = fence.pollFinalOffsets(
                        input.listPartitions(), () -> isApplicationGroup || producers.pollFence());
                if (committed.isPresent()) {
                    long[] finalOffsets = checkGroupOffsets(groupId, committed.get());
                    requireNoOverlap(groupId, finalOffsets);

                    return finalOffsets;
                }
            }
            if (isReportDue && waitCause != null) {
                output.println("Keep the old system running: " + waitCause);
            } else if (isReportDue) {
                output.println(
                        lag > 0
                                ? String.format(
                                        Locale.ROOT, "Catching up: %,d offsets behind consumer group %s", lag, groupId)
                                : "Caught up. " + describeWait(groupId, state));
            }
            Thread.sleep(POLL_INTERVAL_MS);
        }
    }

    /**
     * Lets the tasks that have not taken over replay up to their last results in the old outputs, which {@code
     * groupOffsets} can trail. Returns the offsets after those results, or throws if the replay differs from them.
     */
    private long[] replayResults(Predecessors predecessors, long[] groupOffsets, ReplayCheck replay)
            throws IOException, InterruptedException, ExecutionException {
        Set<String> outputTopics = predecessors.listOutputTopics();
        output.println("Comparing the replay with the results in " + String.join(" and ", outputTopics));
        ResultScan scan = new ResultScan(reader, input, listPendingPositions(), groupOffsets);
        for (String topic : outputTopics) {
            scan.scanTopic(topic);
        }
        long[] offsets = scan.getEndOffsets();
        if (needsAllResults()) {
            requireAllResults(predecessors, scan, offsets, outputTopics);
        }
        compareReplay(scan, listPendingPositions(), offsets, replay);
        return offsets;
    }

    /**
     * Returns the offsets from which the tasks write results. A task whose results since the snapshot are all in its output
     * continues after them, once its replay equals them. Any other task writes them again.
     */
    private long[] replayWithoutGroup(Predecessors predecessors, ReplayCheck replay)
            throws IOException, InterruptedException, ExecutionException {
        String oldOutput = findOldOutput(predecessors).orElse(null);
        if (oldOutput == null) {
            return replayWithoutKnownOutput(replay);
        }
        ResultScan scan = new ResultScan(reader, input, listPendingPositions(), startOffsets);
        boolean isSameOutput = oldOutput.equals(readOutputTopic());
        boolean needsAllResults = needsAllResults();
        if (isSameOutput || needsAllResults) {
            output.println("Comparing the replay with the results in " + oldOutput);
            scan.scanTopic(oldOutput);
        }
        List<SnapshotPosition> comparable = listComparablePositions(scan, listPendingPositions());
        long[] offsets = selectEndOffsets(scan, comparable);
        if (needsAllResults) {
            requireAllResults(predecessors, scan, offsets, Set.of(oldOutput));
            if (!isSameOutput && !comparable.isEmpty() && !options.acceptsProvisionalResults()) {
                throw new ConfigurationException("A repeated import or a longer window can turn accepted payments into"
                        + " duplicates, and the results in " + readOutputTopic() + " can be compared with those in "
                        + oldOutput
                        + " only after they are committed. To compare first and continue after the old results,"
                        + " name the old application in --start-from-group. To write the results since the backup again,"
                        + " pass " + ACCEPT_PROVISIONAL_RESULTS
                        + ", and start no reader until this command has exited with 0");
            }
        }
        if (!isSameOutput || comparable.isEmpty()) {
            return startOffsets;
        }
        compareReplay(scan, comparable, offsets, replay);
        return offsets;
    }

    /** A backup of 0.2.0 names no application, whose results can be in this one's output even after its reset. */
    private long[] replayWithoutKnownOutput(ReplayCheck replay)
            throws IOException, InterruptedException, ExecutionException {
        if (!isOtherInput && needsAllResults()) {
            requireNoPayments(startOffsets, input.fetchOffsets(OffsetSpec.latest()), "No known output has the");
        }
        if (!restore.mayReflectTopic(input.description().topicId().toString())) {
            return startOffsets;
        }
        ResultScan scan = new ResultScan(reader, input, listPendingPositions(), startOffsets);
        scan.scanTopic(readOutputTopic());
        List<SnapshotPosition> comparable = listComparablePositions(scan, listPendingPositions());
        long[] offsets = selectEndOffsets(scan, comparable);
        if (!comparable.isEmpty()) {
            compareReplay(scan, comparable, offsets, replay);
        }
        return offsets;
    }

    private boolean needsAllResults() {
        return !options.acceptsDifferentResults() && restore.hasBackup() && mayReplayDiffer();
    }

    /**
     * Refuses a payment from {@code comparedOffsets} on, unless no predecessor has processed it. Only its changelog or the end
     * of its results shows that, and neither does on a mirror.
     */
    private void requireAllResults(
            Predecessors predecessors, ResultScan scan, long[] comparedOffsets, Set<String> oldOutputs) {
        String subject = "Topic " + String.join(" or ", oldOutputs);
        requireNoPayments(comparedOffsets, scan.getEndOffsets(), subject + " lacks");
        boolean isOutputComplete = predecessors.includesCompleteOutput(oldOutputs);
        long[] logEnds = input.fetchOffsets(OffsetSpec.latest());
        for (String id : listPredecessorIds(predecessors)) {
            requireNoPayments(comparedOffsets, predecessors.fetchGroupOffsets(id), subject + " lacks");
            boolean isMirrored = isMirrored(predecessors, id);
            long[] maxOffsets = comparedOffsets.clone();
            for (SnapshotPosition position : listPendingPositions()) {
                int task = position.partition();
                if (isMirrored) {
                    maxOffsets[task] = logEnds[task];
                } else if (!isOutputComplete && !scan.hasAnyResult(task) && logEnds[task] > comparedOffsets[task]) {
                    // It is read last, because a restore can follow an outage of that changelog.
                    long offset = predecessors.readChangelogOffset(id, task);
                    maxOffsets[task] = offset >= position.nextOffset() ? offset : logEnds[task];
                }
            }
            requireNoPayments(
                    comparedOffsets,
                    maxOffsets,
                    (isMirrored ? "The mirror does not show the last input offsets of application " + id + ". " : "")
                            + subject + " can lack");
        }
    }

    /** Refuses a payment from {@code comparedOffsets} to below {@code processedOffsets}, whose old result cannot be compared. */
    private void requireNoPayments(long[] comparedOffsets, long[] processedOffsets, String messagePrefix) {
        long[] logEnds = input.fetchOffsets(OffsetSpec.latest());
        for (SnapshotPosition position : listPendingPositions()) {
            int task = position.partition();
            TopicPartition partition = new TopicPartition(input.description().name(), task);
            if (reader.findLastRecord(partition, comparedOffsets[task], Math.min(processedOffsets[task], logEnds[task]))
                    .isPresent()) {
                throw new ConfigurationException(messagePrefix + " results of task " + task
                        + " since the backup, so the replay cannot be verified, and a repeated import or a longer window can turn"
                        + " accepted payments into duplicates. If the old application is running, stop it and repeat this command."
                        + " Otherwise restore a later backup, or restore into a new application and apply the import or the window after"
                        + " its cut-over. To take over without the check, pass " + ACCEPT_DIFFERENT_RESULTS);
            }
        }
    }

    /** A new output needs the results since the backup, so they are compared with the old ones after they are written. */
    private void compareOtherOutput(ReplayCheck replay) throws InterruptedException, ExecutionException {
        String newOutput = readOutputTopic();
        String oldOutput = findOldOutput(findPredecessors()).orElse(newOutput);
        if (oldOutput.equals(newOutput)) {
            return;
        }
        ResultScan expected = new ResultScan(reader, input, positions, startOffsets);
        expected.scanTopic(oldOutput);
        // An earlier run with a group has compared the results that it suppressed.
        List<SnapshotPosition> comparable = listComparablePositions(
                expected,
                positions.stream()
                        .filter(position -> handovers.get(position.partition()).endOffset() == position.nextOffset())
                        .toList());
        long[] offsets = selectEndOffsets(expected, comparable);
        waitForOffsets(offsets, replay);
        ResultScan actual = new ResultScan(reader, input, positions, startOffsets);
        actual.scanTopicBelow(newOutput, offsets);
        for (SnapshotPosition position : comparable) {
            int task = position.partition();
            requireEqualResults(
                    task,
                    expected.getDigest(task),
                    actual.getDigest(task),
                    "This application has written its results to " + newOutput
                            + "; stop it and discard them. To keep them");
        }
    }

    /** Returns those of {@code candidates} that have results since the snapshot, without a gap. */
    private static List<SnapshotPosition> listComparablePositions(ResultScan scan, List<SnapshotPosition> candidates) {
        return candidates.stream()
                .filter(position ->
                        scan.getDigest(position.partition()).count() > 0 && scan.hasAllResults(position.partition()))
                .toList();
    }

    /** Returns the end offsets of {@code scan} for the tasks of {@code selected}, and the start offsets for the others. */
    private long[] selectEndOffsets(ResultScan scan, List<SnapshotPosition> selected) {
        long[] offsets = startOffsets.clone();
        selected.forEach(position -> offsets[position.partition()] = scan.getEndOffsets()[position.partition()]);
        return offsets;
    }

    /** Returns the topic to which an application has written the results since the snapshot. */
    private Optional<String> findOldOutput(Predecessors predecessors) {
        return predecessors.listOutputTopics().stream()
                .findFirst()
                .or(() -> restore.findExportedApplication(
                                input.description().topicId().toString())
                        .map(predecessors::findOutputTopic));
    }

    private String readOutputTopic() {
        return tasks.readMetadata().findOutputTopic().orElseThrow();
    }

    /** Returns whether the replay starts with imports or a window that the exported application lacked at the backup. */
    private boolean mayReplayDiffer() {
        long windowSeconds = tasks.readMetadata().getWindowSeconds();
        return restore.listTasks().stream()
                        .anyMatch(task -> task.windowSeconds() > 0 && task.windowSeconds() != windowSeconds)
                // The rows that a failed or killed run has sent remain imported.
                || ImportHistory.readHistory(reader, tasks.applicationId()).listRuns().stream()
                        .anyMatch(run -> !run.files().isEmpty());
    }

    private List<String> listPredecessorIds(Predecessors predecessors) {
        return predecessors.listImporters(Arrays.stream(startOffsets).boxed().toList()).stream()
                .map(ImportLineage.Importer::id)
                .toList();
    }

    /** The backup states only the window at its export, which can have grown since. */
    private void requireWindow(Predecessors predecessors) {
        if (options.acceptsShorterWindow() || !restore.hasBackup()) {
            return;
        }
        long actualSeconds = tasks.readMetadata().getWindowSeconds();
        Set<String> topicNames =
                ClusterAdmin.getResult(input.admin().listTopics().names());
        Set<String> ids = new TreeSet<>(listPredecessorIds(predecessors));
        restore.findApplicationId().ifPresent(ids::add);
        ids.addAll(new ExportedInput(restore, tasks, input, reader).listPossibleSources());
        for (String id : ids) {
            long expectedSeconds = ExportedInput.findMetadata(tasks, id, topicNames)
                    .map(ApplicationMetadata::getWindowSeconds)
                    .orElse(0L);
            if (expectedSeconds > actualSeconds) {
                throw new ConfigurationException(
                        "The window of " + actualSeconds + " s is shorter than that of application " + id
                                + ", so duplicates would be accepted. Restore into a new application with --window "
                                + expectedSeconds
                                + "s, or pass " + ACCEPT_SHORTER_WINDOW);
            }
        }
    }

    /** Replays up to {@code offsets}, and throws if a task of {@code compared} differs from its results in {@code scan}. */
    private void compareReplay(ResultScan scan, List<SnapshotPosition> compared, long[] offsets, ReplayCheck replay)
            throws IOException, InterruptedException {
        for (SnapshotPosition position : compared) {
            int task = position.partition();
            if (scan.mayHaveLostPayments(task) && !options.acceptsDifferentResults()) {
                throw new IllegalStateException("In task " + task + ", the output ends with results from offset "
                        + scan.getEndOffsets()[task]
                        + " on whose payments the input lacks. They are another application's,"
                        + " or the input has lost payments, which the restored totals would lack. To continue at that offset, pass "
                        + ACCEPT_DIFFERENT_RESULTS);
            }
        }
        waitForReplay(offsets, replay);
        List<InputProgress> progress = tasks.readProgress();
        for (SnapshotPosition position : compared) {
            int task = position.partition();
            requireEqualResults(
                    task,
                    scan.getDigest(task),
                    ReplayDigest.fromProgress(
                            progress.get(task), input.description().name()),
                    "To continue after the last results with the replayed state");
        }
    }

    private void requireEqualResults(int task, ReplayDigest expected, ReplayDigest actual, String overrideDescription) {
        // A repeated import precedes the replay, so it changes the totals of earlier results.
        String difference = expected.describeDifference(
                actual, /* comparesValues= */ !properties.containsKey(RestoreState.IMPORTED_ROWS));
        if (difference != null && !options.acceptsDifferentResults()) {
            throw new IllegalStateException("In task " + task + ", " + difference
                    + ". Restore a later backup, or into a new application with the window, the partitioner and the imports"
                    + " that the old one had at those payments. Apply a later import or window after the cut-over, which then needs "
                    + RepeatedImportCheck.OPTION + " or " + ACCEPT_SHORTER_WINDOW + ". " + overrideDescription
                    + ", pass "
                    + ACCEPT_DIFFERENT_RESULTS);
        }
    }

    /** Returns once the session's last record follows the replay of all payments below {@code offsets}. */
    private void waitForReplay(long[] offsets, ReplayCheck replay) throws InterruptedException {
        sendHandover(offsets, /* isFinal= */ false);
        waitForOffsets(offsets, replay);
        sendHandover(offsets, /* isFinal= */ false);
        session.waitForAllTasks();
    }

    private void waitForOffsets(long[] offsets, ReplayCheck replay) throws InterruptedException {
        for (long pollCount = 1; replay.measureLag(fetchReplayedOffsets(), offsets) > 0; pollCount++) {
            if (pollCount % MAX_LAG_POLLS == 0) {
                output.println(Objects.requireNonNullElse(replay.findStalledTask(), "Replaying the last payments"));
            }
            Thread.sleep(POLL_INTERVAL_MS);
        }
    }

    private long[] fetchReplayedOffsets() {
        return input.toArray(input.fetchCommitted(tasks.applicationId()), startOffsets);
    }

    /** Returns the positions of the tasks that have not taken over. */
    private List<SnapshotPosition> listPendingPositions() {
        return positions.stream()
                .filter(position -> !handovers.get(position.partition()).isFinal())
                .toList();
    }

    private Predecessors findPredecessors() {
        return new Predecessors(config, input, reader, tasks, restore, options.groupId());
    }

    private void requireRepeatedImports(Predecessors predecessors) {
        if (!options.acceptsMissingImports()) {
            if (restore.hasBackup()
                    && restore.findApplicationId().isEmpty()
                    && listPredecessorIds(predecessors).isEmpty()) {
                new ExportedInput(restore, tasks, input, reader).requireRemoteSource();
            }
            new RepeatedImportCheck(input.admin(), reader, tasks.applicationId(), positions.size())
                    .requireImports(
                            predecessors,
                            restore.listImportOffsets(positions.size()),
                            Arrays.stream(startOffsets).boxed().toList());
        }
    }

    private static String describeWait(String groupId, GroupFence.State state) {
        return switch (state) {
            case HAS_OLD_MEMBERS ->
                "Stop the old system now; waiting until consumer group " + groupId + " has no member";
            case EMPTY, JOINING, FENCED ->
                "Waiting for the open transactions of consumer group " + groupId + " and of the output";
        };
    }

    /** An application ignores partitions that were added to its output, but a new one uses them. */
    private void checkOutput(TaskContent content) {
        String actual = tasks.readMetadata().describeOutput();
        if (!actual.equals(content.output()) && content.output().startsWith(actual.split("/", -1)[0] + "/")) {
            throw new ConfigurationException(
                    "The exported application used fewer partitions of the output, so a merchant's results"
                            + " could be read out of order. Let every reader reach the end of the output, then pass a copy of "
                            + SnapshotPosition.FILE_NAME + " with only its first four columns");
        }
    }

    private void requireNoOverlap(String groupId, long[] offsets) {
        for (int partition = 0; partition < offsets.length; partition++) {
            String overlap =
                    OldGroupMonitor.describeOverlap(groupId, partition, offsets[partition], handovers.get(partition));
            if (overlap != null) {
                throw new IllegalStateException(overlap);
            }
        }
    }

    private void checkTask(SnapshotPosition position, HandoverState state, long logEnd) {
        int partition = position.partition();
        String topic = input.description().name();
        if (state.equals(HandoverState.NONE)) {
            throw new ConfigurationException(
                    "Task " + partition + " does not wait for a cut-over of topic " + topic
                            + "; check --input, or start a new application at feature level 2 with --await-cutover on every worker");
        }
        if (!state.equals(HandoverState.HELD) && state.startOffset() != position.nextOffset()) {
            throw new ConfigurationException("Task " + partition + " has already started at offset "
                    + state.startOffset() + ", not at " + position.nextOffset());
        }
        if (state.equals(HandoverState.HELD)
                && (position.nextOffset() < logStarts[partition] || position.nextOffset() > logEnd)) {
            throw new ConfigurationException("The snapshot continues at offset " + position.nextOffset() + " of "
                    + topic + "-" + partition + ", which has the offsets " + logStarts[partition] + " to " + logEnd
                    + (position.nextOffset() == 0 && position.content() == null
                            ? ". To do without the deleted records, pass --old-system-stopped, and --positions with a CSV file of each partition and its next_offset"
                            : ""));
        }
        if (state.equals(HandoverState.HELD)
                && !options.maySkipResults()
                && InputFingerprint.hasDiverged(reader, topic, position)) {
            throw new ConfigurationException("The backup reflects other records below offset " + position.nextOffset()
                    + " than " + topic + "-" + partition
                    + " has, so Kafka has lost or compacted some, and other payments can have their offsets."
                    + " Restore an earlier backup, or copy the payments that this one lacks to a new input topic. To skip all records below that offset, pass "
                    + SKIP_RESULTS);
        }
    }

    private void sendHandover(long[] endOffsets, boolean isFinal) {
        for (SnapshotPosition position : positions) {
            session.sendHandover(
                    position.partition(),
                    new HandoverState(position.nextOffset(), endOffsets[position.partition()], isFinal),
                    position.streamTimeMs());
        }
        session.flushBatches();
    }

    private HandoverState getState(InputProgress progress) {
        return HandoverState.fromProgress(progress, input.description().name());
    }
}
