package dev.attest.recovery;

import dev.attest.control.Agreement;
import dev.attest.execution.HandoverState;
import dev.attest.execution.ReplayDigest;
import dev.attest.execution.ReplayExpectation;
import dev.attest.execution.SkippedInput;
import dev.attest.log.AppendResult;
import dev.attest.log.OffsetRange;
import dev.attest.plan.Loss;
import dev.attest.snapshot.StoredErasure;
import dev.attest.snapshot.StoredSnapshot;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.StoreDefinition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The plan of one task in a {@link MirrorRestore}: its snapshot, where it continues, and what that loses. */
final class MirroredTask {
    private static final int MAX_PENDING_APPEND_COUNT = 1_000;

    private final int partition;
    private final StoredSnapshot snapshot;
    private final List<TopicPartition> managedInputs;
    private final Map<TopicPartition, OffsetRange> inputRanges;
    private final boolean isLocated;
    private final Map<TopicPartition, Long> outputEnds = new HashMap<>();
    private final List<Loss> losses = new ArrayList<>();
    private final MirroredErasures erasures;
    private MirroredResults.@Nullable Pairing pairing;

    /** With a {@link #pairing}, the offset in the output that follows the snapshot. */
    private long outputStartOffset;

    /**
     * Selects the newest of {@code snapshots} that the mirror has reached in every topic. Blocks.
     *
     * @param snapshots of one changelog, newest first. At least one {@link MirroredSnapshot#isLive is live}
     * @param erasures the stored tombstones of the application
     * @param latestProgress gives the last progress of a snapshot's task that the store shows, even in an incomplete snapshot
     * @param isIntact reads a snapshot's objects if that is due
     */
    static Optional<MirroredTask> planTask(
            DamagedLog log,
            List<MirroredSnapshot> snapshots,
            List<StoredErasure> erasures,
            Function<StoredSnapshot, Optional<InputProgress>> latestProgress,
            Predicate<StoredSnapshot> isIntact) {
        List<MirroredSnapshot> live =
                snapshots.stream().filter(MirroredSnapshot::isLive).toList();
        List<MirroredSnapshot> oldestFirst = new ArrayList<>(live);
        Collections.reverse(oldestFirst);
        // One read of a tail can have failed, so the outputs to compare are those of any snapshot.
        List<TopicPartition> outputs = live.stream()
                .flatMap(candidate -> candidate.listOwnOutputs().stream())
                .distinct()
                .toList();
        Predicate<MirroredSnapshot> isUsable = candidate -> isIntact.test(candidate.getSnapshot());
        Predicate<MirroredSnapshot> hasInputs = candidate -> {
            candidate.checkMirrorStart(live.subList(0, live.indexOf(candidate)));
            return candidate.isLocated(candidate.listInputs());
        };
        // The oldest state leaves the fewest results missing. Without any mirrored result, the newest repeats the
        // fewest.
        return live.stream()
                .filter(candidate -> candidate.isLocated(outputs))
                .filter(hasInputs.and(isUsable))
                .findFirst()
                .or(() -> (outputs.stream().anyMatch(output -> SummaryReader.hasRecords(log, output, 0, Long.MAX_VALUE))
                                ? oldestFirst
                                : live)
                        .stream().filter(hasInputs.and(isUsable)).findFirst())
                .or(() -> live.stream().filter(isUsable).findFirst())
                .map(selected -> new MirroredTask(
                        log, selected, erasures, latestProgress.apply(selected.getSnapshot()), outputs));
    }

    private MirroredTask(
            DamagedLog log,
            MirroredSnapshot selected,
            List<StoredErasure> stored,
            Optional<InputProgress> newest,
            List<TopicPartition> outputs) {
        selected.requireRestorable();
        snapshot = selected.getSnapshot();
        partition = snapshot.task().partition();
        managedInputs = selected.listManagedInputs();
        inputRanges = selected.listInputRanges();
        isLocated = selected.isLocated(selected.listInputs());
        // The move of an input that is not located gives the tombstones their positions.
        erasures = new MirroredErasures(partition, isLocated ? stored : List.of(), selected.getProgress(), inputRanges);
        checkImports(log, selected.getProgress(), newest);
        if (!isLocated) {
            addLoss(
                    Loss.Kind.UNVERIFIED_RESULTS,
                    "no snapshot's last records occur exactly once in " + selected.listInputs()
                            + ". The mirror is behind every snapshot, or is no"
                            + " exact copy. The task gets its latest state, and stays halted until 'attest recover move-input' gives its position");
        } else if (!selected.isLocated(outputs)) {
            addLoss(
                    Loss.Kind.MISSING_RESULTS,
                    "no snapshot's last results occur exactly once in " + outputs + ". Any results up to snapshot "
                            + snapshot.entry().number() + " that the mirror lacks stay missing");
            addLoss(
                    Loss.Kind.REPEATED_RESULTS,
                    "it writes the results of all input after that snapshot, even if some are mirrored");
        } else {
            compareResults(log, selected, outputs);
        }
        losses.addAll(erasures.locateRemaining(
                log, selected.getWriters(), pairing == null ? Map.of() : pairing.skippedRanges()));
        checkWindows(log);
        selected.getInitialGaps().forEach(this::addInitialGap);
        List<TopicPartition> expired = Stream.concat(selected.listInputs().stream(), outputs.stream())
                .filter(selected::mayLackLaterRecords)
                .toList();
        if (!expired.isEmpty()) {
            addLoss(
                    Loss.Kind.INCOMPLETE_STATE,
                    "snapshot " + snapshot.entry().number() + " is older than the retention of " + expired
                            + ", which lack its last records. The state lacks any later records that have expired."
                            + " Pass a current copy of the store if there is one");
        }
        inputRanges.forEach((input, range) -> checkWriters(selected, input, range.start()));
    }

    private void addInitialGap(TopicPartition input, OffsetRange gap) {
        addLoss(
                Loss.Kind.INCOMPLETE_STATE,
                "the first mirrored result of " + input + " names offset " + gap.end()
                        + " of the other cluster, and no snapshot has a record from offset " + gap.start()
                        + " on. If those between were aborted, nothing is lost. Otherwise the mirror has skipped them,"
                        + " and the state and the output lack them");
    }

    /** Nothing shows which results since the snapshot have had its shorter window.  */
    private void checkWindows(DamagedLog log) {
        if (pairing != null && pairing.digest().count() + pairing.importedCount() > 0) {
            for (StoreDefinition store : listLengthenedStores(log)) {
                addLoss(
                        Loss.Kind.LATE_EXPIRY,
                        "snapshot " + snapshot.entry().number() + " has a window of " + store.windowSeconds()
                                + " s, and the workers a longer one. IDs that have expired since then count again");
            }
        }
    }

    /** Returns the snapshot's stores to which the workers give a longer window. */
    private List<StoreDefinition> listLengthenedStores(DamagedLog log) {
        Agreement agreement = Objects.requireNonNull(log.getControl().getAgreement());
        return CopySource.Copy.fromSnapshot(snapshot).listOwnStores().stream()
                .filter(store -> store.windowSeconds() > 0
                        && agreement.getDefinition().getWindowSeconds(store) > store.windowSeconds())
                .toList();
    }

    /** Checks the records that get no new result: those before {@code position}, the replayed and the skipped ones. */
    private void checkWriters(MirroredSnapshot selected, TopicPartition input, long position) {
        List<OffsetRange> ranges = new ArrayList<>();
        if (pairing != null) {
            if (inputRanges.size() == 1 && pairing.replayEndOffset() > position) {
                ranges.add(new OffsetRange(position, pairing.replayEndOffset()));
            }
            ranges.addAll(pairing.skippedRanges().getOrDefault(input, List.of()));
        }
        if (!selected.getWriters().isWrittenByMirror(input, position, ranges)) {
            addLoss(
                    Loss.Kind.MISSING_RESULTS,
                    "nothing proves that each producer ID of the processed records in " + input
                            + " is the mirror's. "
                            + (selected.getWriters().isMirrorFirst()
                                    ? "A producer that has sent the first unmirrored records again, with their timestamps, or has"
                                            + " written before the mirror had stopped, looks the same. Its records would get no result of their own"
                                    : "Records of another producer among them would get no result."
                                            + " If the producers waited for the mirror to stop, pass --mirror-first"));
        }
    }

    private void checkImports(DamagedLog log, InputProgress selected, Optional<InputProgress> newest) {
        for (TopicPartition input : managedInputs) {
            if (newest.isEmpty()) {
                addLoss(
                        Loss.Kind.MISSING_IMPORTS,
                        "the store lacks a later snapshot than "
                                + snapshot.entry().number() + ", which can have further records of " + input
                                + ". Import any such rows again");
            } else if (FormerPositions.getOffset(newest.get(), input.topic())
                    > FormerPositions.getOffset(selected, input.topic())) {
                addLoss(
                        Loss.Kind.MISSING_IMPORTS,
                        "only a later snapshot than " + snapshot.entry().number() + " has the last records of " + input
                                + ", and it is incomplete or the mirror has not reached it. Import those rows again");
            }
        }
        TaskImports imports = TaskImports.findImports(log, partition, InputProgress.INITIAL);
        if (imports != null
                && (imports.hasUnreadRows()
                        || InputProbe.getOffsets(log, imports.partition()).start() > 0)) {
            addLoss(
                    Loss.Kind.MISSING_IMPORTS,
                    "the rows in " + imports.partition()
                            + " on this cluster are not applied to the snapshot. Import them again");
        }
    }

    private void compareResults(DamagedLog log, MirroredSnapshot selected, List<TopicPartition> outputs) {
        Map<TopicPartition, OffsetRange> ranges = new HashMap<>();
        outputs.forEach(
                output -> ranges.put(output, selected.findLaterRange(output).orElseThrow()));
        ranges.forEach((output, range) -> outputEnds.put(output, range.end()));
        ResultFormat format = TaskResults.findFormat(log);
        if (format != null && outputs.size() == 1) {
            var results = new MirroredResults(
                    log,
                    format,
                    selected.getWriters(),
                    selected.getProgress(),
                    outputs.get(0),
                    Objects.requireNonNull(ranges.get(outputs.get(0))),
                    inputRanges);
            pairing = results.getPairing();
            outputStartOffset =
                    Objects.requireNonNull(ranges.get(outputs.get(0))).start();
            erasures.visitResults(log, format, outputs.get(0), outputStartOffset, pairing);
            losses.addAll(results.listLosses());
        } else if (outputs.size() < selected.listOutputs().size()) {
            addLoss(
                    Loss.Kind.UNVERIFIED_RESULTS,
                    "tasks share the partitions of an output, so its results cannot be located. Those of all input after snapshot "
                            + snapshot.entry().number()
                            + " repeat, and earlier ones that the mirror lacks stay missing");
        } else if (ranges.entrySet().stream()
                .anyMatch(entry -> SummaryReader.hasRecords(
                        log,
                        entry.getKey(),
                        entry.getValue().start(),
                        entry.getValue().end()))) {
            addLoss(
                    Loss.Kind.REPEATED_RESULTS,
                    "its results cannot be compared with its input, so it writes those after snapshot "
                            + snapshot.entry().number() + " again");
        }
    }

    private void addLoss(Loss.Kind kind, String description) {
        losses.add(new Loss(kind, partition, List.of(), description));
    }

    int getPartition() {
        return partition;
    }

    StoredSnapshot getSnapshot() {
        return snapshot;
    }

    List<Loss> listLosses() {
        return losses;
    }

    /** Returns whether the task has a position in each input, and so can run. */
    boolean isLocated() {
        return isLocated;
    }

    String describePlan() {
        return "Task " + partition + ": snapshot " + snapshot.entry().number() + " of "
                + snapshot.task().objects().prefix()
                + (pairing == null
                        ? ""
                        : ", then a replay of " + pairing.digest().count() + " records, and " + pairing.importedCount()
                                + " further mirrored results");
    }

    /** Returns an output partition that has got records since the plan. Blocks. */
    Optional<TopicPartition> findGrownOutput(DamagedLog log) {
        return outputEnds.entrySet().stream()
                .filter(end -> SummaryReader.hasRecords(log, end.getKey(), end.getValue(), Long.MAX_VALUE))
                .map(Map.Entry::getKey)
                .findFirst();
    }

    /** Appends the results to import and the tombstones among them, and returns the progress with which the halted task continues. Blocks. */
    InputProgress prepareProgress(DamagedLog log) {
        InputProgress progress = FormerPositions.markPositions(
                log, snapshot.getCommit().progress(), topic -> null, /* isSameCluster= */ false);
        for (TopicPartition input : managedInputs) {
            // This also passes the imports of an interrupted command.
            progress = movePosition(
                    log, progress, input, InputProbe.getOffsets(log, input).end());
        }
        for (var range : inputRanges.entrySet()) {
            progress =
                    movePosition(log, progress, range.getKey(), range.getValue().start());
        }
        if (pairing == null) {
            erasures.writeTombstones(log, snapshot.task().objects().store(), progress, null, 0);
            return progress;
        }
        return addResults(log, progress, pairing);
    }

    private static InputProgress movePosition(
            DamagedLog log, InputProgress progress, TopicPartition input, long offset) {
        InputPosition target = new InputPosition(offset, -1);
        SortedMap<String, InputPosition> positions = new TreeMap<>(progress.positions());
        positions.putIfAbsent(log.getName(input), target);
        SortedMap<String, UUID> topicIds = new TreeMap<>(progress.topicIds());
        topicIds.put(input.topic(), log.getTopicId(input.topic()));
        return InputMoves.movePosition(
                progress.withPositions(positions).withTopicIds(topicIds),
                log.getName(input),
                log.getTask(input),
                target,
                /* keepsOffsets= */ false,
                ResultPolicy.EXACT);
    }

    private InputProgress addResults(DamagedLog log, InputProgress located, MirroredResults.Pairing results) {
        ResultFormat format = Objects.requireNonNull(TaskResults.findFormat(log));
        TopicPartition output = outputEnds.keySet().iterator().next();
        TopicPartition imports = Objects.requireNonNull(TaskImports.findImports(log, partition, located))
                .partition();
        long importStart = FormerPositions.getOffset(located, imports.topic());
        long importEnd = Math.max(importStart, appendImports(log, format, output, results, imports, erasures));
        erasures.writeTombstones(log, snapshot.task().objects().store(), located, imports, importEnd);

        TopicPartition input = inputRanges.keySet().iterator().next();
        long startOffset = FormerPositions.getOffset(located, input.topic());
        InputProgress progress = ReplayExpectation.replaceAttribute(
                new HandoverState(startOffset, results.replayEndOffset(), /* isFinal= */ true)
                        .replaceAttribute(located, input.topic()),
                input.topic(),
                new ReplayExpectation(
                        startOffset,
                        results.replayEndOffset(),
                        new ReplayExpectation.PriorityOrder(
                                importStart, importEnd, /* comparesValues= */ true, ReplayExpectation.TimeBounds.NONE),
                        results.digest(),
                        ReplayDigest.EMPTY));
        SortedMap<String, SkippedInput.Ranges> skipped = new TreeMap<>();
        for (var entry : results.skippedRanges().entrySet()) {
            String name = log.getName(entry.getKey());
            List<OffsetRange> ranges = entry.getValue();
            skipped.put(name, new SkippedInput.Ranges(log.getTopicId(input.topic()), ranges));
            progress = FormerResults.recordSkippedRange(progress, name, ranges.get(ranges.size() - 1));
        }
        RecordSummary lastResult = new SummaryReader(log, output, record -> TaskResults.parseResult(format, record))
                .openTail(results.importedRange().end())
                .findRecord(0);
        progress = FormerResults.recordLastResult(
                new SkippedInput(skipped).replaceField(progress), lastResult, results.replayEndOffset());
        return inputRanges.size() == 1
                ? progress
                : recordPartitionResults(
                        log, format, output, results.importedRange().end(), progress);
    }

    /** Each input partition's last result names an offset of the other cluster until the task has written a later one. */
    private InputProgress recordPartitionResults(
            DamagedLog log, ResultFormat format, TopicPartition output, long outputEndOffset, InputProgress located) {
        InputProgress progress = located;
        long logStartOffset = InputProbe.getOffsets(log, output).start();
        for (var range : inputRanges.entrySet()) {
            String name = log.getName(range.getKey());
            boolean hasEarlierResults =
                    FormerPositions.getOffset(snapshot.getCommit().progress(), name) > 0;
            RecordSummary last = new SummaryReader(
                            log,
                            output,
                            new OffsetRange(hasEarlierResults ? logStartOffset : outputStartOffset, outputEndOffset),
                            record -> TaskResults.parseResult(
                                    format, record, range.getKey().partition()))
                    .openTail(outputEndOffset)
                    .findRecord(0);
            if (last != null) {
                progress = FormerResults.recordPartitionResult(
                        progress, name, last, range.getValue().start());
            } else if (range.getKey().partition() != partition && hasEarlierResults) {
                // The earlier records precede the start position, or their results have expired.
                long offset = range.getValue().start();
                progress = new HandoverState(offset, offset, /* isFinal= */ true).replaceAttribute(progress, name);
            }
        }
        return progress;
    }

    /** Returns the offset after the last import, or 0. */
    private static long appendImports(
            DamagedLog log,
            ResultFormat format,
            TopicPartition output,
            MirroredResults.Pairing pairing,
            TopicPartition imports,
            MirroredErasures erasures) {
        OffsetRange range = pairing.importedRange();
        Deque<CompletableFuture<AppendResult>> appends = new ArrayDeque<>();
        try (RecordScanner results = new RecordScanner(log, output, range.start(), range.end());
                SkippedRecords inputs = new SkippedRecords(log, format, pairing)) {
            long importIndex = 0;
            while (results.advance()) {
                ConsumerRecord<byte[], byte[]> result = results.copyRecord();
                RecordSummary summary = TaskResults.parseResult(format, result);
                if (summary == null) {
                    continue;
                }
                appends.add(log.getWritingLog()
                        .appendRecord(
                                imports,
                                Math.max(0, result.timestamp()),
                                null,
                                format.imports()
                                        .resultEncoder()
                                        .encodeResult(result.key(), result.value(), inputs.takeValue(summary))));
                if (erasures.precedesImport(importIndex)) {
                    erasures.setImportOffset(
                            importIndex,
                            log.waitForResult("an append to " + imports, appends.getLast())
                                    .offset());
                }
                importIndex++;
                if (appends.size() > MAX_PENDING_APPEND_COUNT) {
                    var unused = log.waitForResult("an append to " + imports, appends.remove());
                }
            }
        }
        long endOffset = 0;
        for (CompletableFuture<AppendResult> append : appends) {
            endOffset = log.waitForResult("an append to " + imports, append).offset() + 1;
        }
        return endOffset;
    }
}
