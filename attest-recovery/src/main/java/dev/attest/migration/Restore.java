package dev.attest.migration;

import dev.attest.api.Partitioner;
import dev.attest.config.ConfigurationException;
import dev.attest.execution.HandoverState;
import dev.attest.payments.ImportBatch;
import dev.attest.payments.InputFormats;
import dev.attest.store.InputProgress;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The steps that an import adds for a {@link Backup}. */
final class Restore {
    private final Backup backup;
    private final ImportSession session;
    private final RestoreState state;
    private final Map<String, String> openingProperties;
    private final List<HandoverState> handovers;

    /** The properties of the backup's {@link ErasedMerchants}. */
    private final Map<String, String> erasedMerchants = new TreeMap<>();

    /** Whether the replay after the backup must reject unusual JSON, as the backup's application has. */
    private final boolean isStrict;

    /** The former input that the backup's application has checked, unless this one has started or checks its own. */
    private final Optional<RetiredInput> retiredInput;

    /** Refuses an application in which the backup would not give the exact state. It sends no row. */
    Restore(Backup backup, ApplicationTasks tasks, TopicView input, Partitioner partitioner) throws IOException {
        this.backup = backup;
        session = tasks.getSession();
        state = new RestoreState(tasks.readProperties());
        checkApplication(backup, tasks.readMetadata());
        backup.positions().forEach(state::addTask);
        backup.positions()
                .forEach(position -> erasedMerchants.putAll(
                        ErasedMerchants.decodeText(position.getNotes().erasedMerchants())
                                .getProperties()));
        if (backup.positions().isEmpty()) {
            // This entry still tells a backup of export version 1 from a later one.
            state.addTask(new SnapshotPosition(-1, 0, 0, "", null));
        }
        if (backup.partitionCount() != session.getPartitionCount()) {
            state.addPartitioner(partitioner);
        }
        state.requireSingleBackup();
        openingProperties = state.takeAdditions();
        backup.checksums().forEach(state::addFile);
        List<InputProgress> commits = tasks.readProgress();
        handovers = new TaskPhases(input, commits).streamHandovers().toList();
        for (SnapshotPosition position : backup.positions()) {
            if (position.topicId().equals(input.id().toString())) {
                checkStart(position, handovers.get(position.partition()));
            }
        }
        boolean isHeld = handovers.stream().allMatch(HandoverState.HELD::equals);
        if (!isHeld
                && !openingProperties.isEmpty()
                && commits.stream().anyMatch(progress -> progress.streamTimeMs() > 0)
                && backup.positions().stream()
                        .flatMap(position -> Stream.ofNullable(position.content()))
                        .allMatch(content -> content.applicationId().equals(tasks.getApplicationId()))) {
            throw new ConfigurationException("Application " + tasks.getApplicationId()
                    + " has state, and the backup can be its own, whose payments would count twice."
                    + " Restore into a new application with --await-cutover");
        }
        boolean inheritsCheck =
                isHeld && RetiredInput.findInProperties(state.getProperties()).isEmpty();
        retiredInput = backup.positions().stream()
                .map(position -> position.getNotes().retiredInput())
                .filter(text -> inheritsCheck && !text.isEmpty())
                .findFirst()
                .map(RetiredInput::decodeText)
                .filter(retired -> !retired.topicId().equals(input.id().toString()));
        isStrict = isHeld
                && (backup.positions().isEmpty()
                        || !backup.positions().stream()
                                .allMatch(position -> position.getNotes().acceptsUnusualJson()));
        long[] timesMs = backup.computeStreamTimes(commits.size());
        if (isHeld
                && !openingProperties.isEmpty()
                && IntStream.range(0, timesMs.length)
                        .anyMatch(task -> timesMs[task] > 0 && commits.get(task).streamTimeMs() > timesMs[task])) {
            throw new ConfigurationException(
                    "An earlier import has advanced stream time past the backup's, so its IDs would expire"
                            + " before the payments that follow it. Import the backup first, into a new application");
        }
        String missing = state.describeMissingParts();
        if (missing != null && !isHeld) {
            throw new ConfigurationException("The files lack " + missing
                    + ". Only an application that waits with --await-cutover can import a backup in parts");
        }
        if (!isHeld && !openingProperties.isEmpty()) {
            new LaterErasures(tasks, state, new TaskPhases(input, commits), /* startsNewInput= */ false)
                    .describeUnrepeated()
                    .ifPresent(cause -> {
                        throw new ConfigurationException(cause);
                    });
        }
        if (!isHeld && !openingProperties.isEmpty() && state.isOtherTopic(input)) {
            checkExportedInput(tasks, input);
        }
    }

    /** An application that has started without this backup gets no cut-over, so its import runs the checks of the input. */
    private void checkExportedInput(ApplicationTasks tasks, TopicView input) {
        long[] startOffsets = handovers.stream()
                .mapToLong(handover -> Math.max(0, handover.startOffset()))
                .toArray();
        InputCopy copy = new InputCopy(input, state);
        copy.describeWrongStart(startOffsets)
                .or(() -> copy.describeEarlierRecord(
                        startOffsets, findLatestStreamTimeMs().orElse(0)))
                .or(new ExportedInput(tasks, input, state, tasks.observeApplications())::describeUnreadRecords)
                .ifPresent(cause -> {
                    throw new ConfigurationException(cause + ". Restore into a new application with --await-cutover");
                });
    }

    private OptionalLong findLatestStreamTimeMs() {
        return backup.positions().stream()
                .mapToLong(SnapshotPosition::streamTimeMs)
                .max();
    }

    /** Call it before the first row. */
    void sendPreamble() {
        Map<String, String> properties = new TreeMap<>(openingProperties);
        if (!properties.isEmpty() && backup.partitionCount() != session.getPartitionCount()) {
            findLatestStreamTimeMs()
                    .ifPresent(timeMs -> properties.put(RestoreState.STREAM_TIME_PREFIX + timeMs, RestoreState.TRUE));
        }
        properties.putAll(erasedMerchants);
        session.sendProperties(properties);
        retiredInput.ifPresent(retired -> session.sendRequest(0, retired.createRequest()));
        long[] timesMs = backup.computeStreamTimes(session.getPartitionCount());
        for (int partition = 0; partition < timesMs.length; partition++) {
            ImportBatch batch = new ImportBatch();
            batch.advanceStreamTime(timesMs[partition]);
            if (isStrict) {
                batch.addProperty(InputFormats.STRICT_PROPERTY, RestoreState.TRUE);
            }
            session.sendBatch(partition, batch);
        }
        session.flushBatches();
    }

    /** Call it once the tasks have applied every row. */
    void sendReceipts(PrintWriter output) {
        session.sendProperties(state.takeAdditions());
        String missing = state.describeMissingParts();
        if (missing != null) {
            output.println("'attest cutover' also needs " + missing);
        }
    }

    private static void checkApplication(Backup backup, ApplicationMetadata metadata) throws IOException {

        long windowSeconds = metadata.getWindowSeconds();
        backup.requireIdsInWindow(windowSeconds);
        for (SnapshotPosition position : backup.positions()) {
            TaskContent content = position.content();
            if (content != null && content.windowSeconds() > windowSeconds) {
                throw new ConfigurationException("The application's window of " + windowSeconds
                        + " s would drop IDs of the backup; start the workers with --window " + content.windowSeconds()
                        + "s");
            }
        }
    }

    private static void checkStart(SnapshotPosition position, HandoverState handover) {
        if (!handover.equals(HandoverState.HELD) && Math.max(0, handover.startOffset()) != position.nextOffset()) {
            throw new ConfigurationException("Task " + position.partition()
                    + " reads the backup's input, but did not start at offset " + position.nextOffset()
                    + ", so its totals would be wrong. Restore into a new application with --await-cutover");
        }
    }
}
