package dev.attest.cli.importer;

import dev.attest.config.ConfigurationException;
import dev.attest.execution.HandoverState;
import dev.attest.recovery.ChangelogSource;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.store.CommittedRecord;
import dev.attest.store.InputProgress;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Starts the tasks of an application at a snapshot's positions, and takes the input over. Every step can be repeated. */
final class Cutover {
    private static final long POLL_INTERVAL_MS = 500;

    /** The tasks have caught up if they are where the old system was this many polls ago. Their published offsets lag. */
    private static final int MAX_LAG_POLLS = 6;

    /** Per partition. A committed offset can be past markers and aborted records that a task has not passed. */
    private static final long MAX_LAG_OFFSETS = 1_000;

    private static final int READER_COUNT = 32;

    private final ImportSession session;
    private final ChangelogSource changelog;
    private final InputOffsets input;
    private final List<SnapshotPosition> positions;
    private final PrintWriter output;
    private final long[] startOffsets;
    private final long[] logStarts;

    Cutover(
            ImportSession session,
            ChangelogSource changelog,
            InputOffsets input,
            List<SnapshotPosition> positions,
            PrintWriter output) {
        this.session = session;
        this.changelog = changelog;
        this.input = input;
        this.positions = positions;
        this.output = output;
        startOffsets =
                positions.stream().mapToLong(SnapshotPosition::nextOffset).toArray();
        logStarts = input.fetchOffsets(OffsetSpec.earliest());
    }

    /** Returns once every task has committed its start offset. */
    void startTasks() throws IOException, InterruptedException {
        session.waitForAllTasks();
        InputProgress[] progress = readProgress();
        long[] logEnds = input.fetchOffsets(OffsetSpec.latest());
        positions.forEach(position ->
                checkTask(position, getState(progress[position.partition()]), logEnds[position.partition()]));
        if (Stream.of(progress).allMatch(task -> task.streamTimeMs() == 0) && !Arrays.equals(startOffsets, logStarts)) {
            throw new ConfigurationException(
                    "The application has no payment IDs; run 'attest import' on the snapshot first");
        }
        sendHandover(startOffsets, /* isFinal= */ false);
        session.waitForAllTasks();
        if (Stream.of(readProgress()).anyMatch(task -> getState(task).equals(HandoverState.HELD))) {
            throw new IllegalStateException(
                    "An import is running or was killed. Let it finish or run it again, then repeat this command");
        }
    }

    /** Refuses a group whose offsets are before the snapshot or past the end of the input. */
    void checkGroup(String groupId) {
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

    /** Returns the group's committed offsets, which must not be before the snapshot. */
    private long[] checkGroupOffsets(String groupId, Map<TopicPartition, OffsetAndMetadata> committed) {
        if (committed.isEmpty()) {
            throw input.createMissingGroupError(groupId);
        }
        long[] offsets = input.toArray(committed, logStarts);
        for (int partition = 0; partition < offsets.length; partition++) {
            if (offsets[partition] < startOffsets[partition]) {
                throw new ConfigurationException("The snapshot reflects partition " + partition + " up to offset "
                        + startOffsets[partition] + ", but consumer group " + groupId + " has committed only "
                        + offsets[partition] + ", so results would be lost");
            }
        }
        return offsets;
    }

    /**
     * Lets the tasks replay what the group commits, until they have caught up and it has stopped. Returns its final offsets.
     *
     * @param isKnownStopped whether a group may be fenced although no member was ever seen in it
     */
    long[] followGroup(String groupId, GroupFence fence, String applicationId, boolean isKnownStopped)
            throws InterruptedException {
        List<long[]> history = new ArrayList<>();
        boolean isStopDetectable = isKnownStopped;
        for (long pollCount = 0; ; pollCount++) {
            long[] offsets = checkGroupOffsets(groupId, input.fetchCommitted(groupId));
            sendHandover(offsets, /* isFinal= */ false);
            history.add(offsets);
            long[] expected = history.size() > MAX_LAG_POLLS ? history.remove(0) : history.get(0);
            long[] actual = input.toArray(input.fetchCommitted(applicationId), startOffsets);
            long lag = IntStream.range(0, actual.length)
                    .mapToLong(index -> expected[index] - actual[index])
                    .filter(count -> count > MAX_LAG_OFFSETS)
                    .sum();
            GroupFence.State state = fence.fetchState();
            isStopDetectable |= state != GroupFence.State.EMPTY;
            if (lag == 0 && isStopDetectable) {
                var committed = fence.pollFinalOffsets(input.listPartitions());
                if (committed.isPresent()) {
                    return checkGroupOffsets(groupId, committed.get());
                }
            }
            if (pollCount % MAX_LAG_POLLS == 0) {
                output.println(
                        lag > 0
                                ? String.format(
                                        Locale.ROOT, "Catching up: %,d offsets behind consumer group %s", lag, groupId)
                                : "Caught up. " + describeWait(groupId, state));
            }
            Thread.sleep(POLL_INTERVAL_MS);
        }
    }

    /** Returns once every task has committed that it writes the results from its element of {@code offsets} on. */
    void takeOver(long[] offsets) {
        sendHandover(offsets, /* isFinal= */ true);
        session.waitForAllTasks();
    }

    long[] getStartOffsets() {
        return startOffsets;
    }

    private static String describeWait(String groupId, GroupFence.State state) {
        return switch (state) {
            case HAS_OLD_MEMBERS ->
                "Stop the old system now; waiting until consumer group " + groupId + " has no member";
            case EMPTY ->
                "Consumer group " + groupId
                        + " has no member that could show a stop. Stop the old system, then repeat this command with --old-system-stopped";
            case JOINING, FENCED -> "Waiting for the open transactions of consumer group " + groupId;
        };
    }

    private void checkTask(SnapshotPosition position, HandoverState state, long logEnd) {
        int partition = position.partition();
        String topic = input.description().name();
        if (state.equals(HandoverState.NONE)) {
            throw new ConfigurationException(
                    "Task " + partition + " does not wait for a cut-over of topic " + topic
                            + "; check --input, or start a new application at feature level 2 with --await-cutover on every worker");
        }
        if (!position.topicId().isEmpty()
                && !position.topicId().equals(input.description().topicId().toString())) {
            throw new ConfigurationException("The positions refer to topic ID " + position.topicId() + ", but topic "
                    + topic + " has ID " + input.description().topicId());
        }
        if (!state.equals(HandoverState.HELD) && state.startOffset() != position.nextOffset()) {
            throw new ConfigurationException("Task " + partition + " has already started at offset "
                    + state.startOffset() + ", not at " + position.nextOffset());
        }
        if (state.equals(HandoverState.HELD)
                && (position.nextOffset() < logStarts[partition] || position.nextOffset() > logEnd)) {
            throw new ConfigurationException("The snapshot continues at offset " + position.nextOffset() + " of "
                    + topic + "-" + partition + ", which has the offsets " + logStarts[partition] + " to " + logEnd);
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

    private InputProgress[] readProgress() throws IOException, InterruptedException {
        InputProgress[] progress = new InputProgress[positions.size()];
        Jobs.runJobs(
                IntStream.range(0, progress.length)
                        .<Jobs.Job>mapToObj(partition ->
                                () -> new BlockingScheduling().waitUntil("the last commit of task " + partition, () -> {
                                    CommittedRecord last = changelog.findLastCommit(partition);
                                    progress[partition] = last == null
                                            ? InputProgress.INITIAL
                                            : last.record().getHeader().progress();
                                    return session.isAppliedBy(partition, progress[partition]);
                                }))
                        .toList(),
                READER_COUNT);
        return progress;
    }
}
