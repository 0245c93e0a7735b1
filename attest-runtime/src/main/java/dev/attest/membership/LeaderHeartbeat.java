package dev.attest.membership;

import dev.attest.control.ControlRecord;
import dev.attest.control.WireReader;
import dev.attest.control.WireWriter;
import dev.attest.control.WorkerId;
import dev.attest.store.FeatureLevel;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.UnsupportedFormatException;
import dev.attest.store.io.TaggedFields.Tag;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * The payload of a {@link ControlRecord.LeaderHeartbeatRecord}: a format version and the components in
 * declaration order, as {@link WireWriter} writes them.
 * The term and the request ID are the upper and lower 32 bits of one integer, which a release without terms passes on.
 *
 * @param succession the coordinator, which wrote it, and then its backups
 * @param epochMs the coordinator's wall clock, from which a starting worker estimates its age
 * @param term grows with each takeover
 * @param reportRequestId changes when every worker should send its details
 * @param probedTasks stalled tasks whose standbys should run their {@link BrokerProbe}; a tagged field of version 2 has
 *     their partitions, and another their brokers
 * @param majorityEpochMs the wall clock on which most workers agree, or 0; a tagged field too
 * @param comparedTasks tasks of slow workers, whose standbys should measure their speed; a tagged field too
 */
public record LeaderHeartbeat(
        List<WorkerId> succession,
        int workerCount,
        long epochMs,
        int term,
        int reportRequestId,
        List<ProbedTask> probedTasks,
        long majorityEpochMs,
        List<Integer> comparedTasks) {
    private static final Tag PROBED_TASKS = Tag.createOptional(1);
    private static final Tag MAJORITY_CLOCK = Tag.createOptional(2);
    private static final Tag COMPARED_TASKS = Tag.createOptional(3);
    private static final Tag PROBED_BROKERS = Tag.createOptional(4);

    /** Returns whether this one counts after {@code earlier}, which precedes it in the log. */
    public boolean supersedes(LeaderHeartbeat earlier) {
        return term >= earlier.term;
    }

    ControlRecord.LeaderHeartbeatRecord encode() {
        WireWriter writer = new WireWriter(FeatureLevel.LATEST.getFormatVersion());
        writeTasks(
                writer,
                PROBED_TASKS,
                probedTasks.stream().map(ProbedTask::partition).toList());
        if (!probedTasks.isEmpty()) {
            writer.writeTagged(
                    PROBED_BROKERS,
                    field -> field.writeList(
                            probedTasks,
                            task -> field.writeList(task.missedBrokers(), id -> field.writeLong(id))
                                    .writeList(task.leaders(), id -> field.writeLong(id))));
        }
        writeTasks(writer, COMPARED_TASKS, comparedTasks);
        if (majorityEpochMs != 0) {
            writer.writeTagged(MAJORITY_CLOCK, field -> field.writeLong(majorityEpochMs));
        }
        return new ControlRecord.LeaderHeartbeatRecord(writer.writeList(succession, writer::writeWorker)
                .writeLong(workerCount)
                .writeLong(epochMs)
                .writeLong(((long) term << Integer.SIZE) | Integer.toUnsignedLong(reportRequestId))
                .toByteArray());
    }

    private static void writeTasks(WireWriter writer, Tag tag, List<Integer> partitions) {
        if (!partitions.isEmpty()) {
            writer.writeTagged(tag, field -> field.writeList(partitions, partition -> field.writeLong(partition)));
        }
    }

    private static List<Integer> readTasks(WireReader reader, Tag tag) {
        return reader.readTagged(tag, field -> field.readList(field::readCount)).orElse(List.of());
    }

    private static List<ProbedTask> readProbedTasks(WireReader reader) {
        Iterator<List<List<Integer>>> brokers = reader.readTagged(
                        PROBED_BROKERS,
                        field -> field.readList(
                                () -> List.of(field.readList(field::readCount), field.readList(field::readCount))))
                .orElse(List.of())
                .iterator();
        List<ProbedTask> tasks = new ArrayList<>();
        for (int partition : readTasks(reader, PROBED_TASKS)) {
            List<List<Integer>> lists = brokers.hasNext() ? brokers.next() : List.of(List.of(), List.of());
            tasks.add(new ProbedTask(partition, lists.get(0), lists.get(1)));
        }
        return tasks;
    }

    /**
     * Decodes a payload.
     *
     * @throws CorruptionException if it is malformed
     * @throws UnsupportedFormatException if it has a newer format version or an unknown required field
     */
    public static LeaderHeartbeat decode(ControlRecord.LeaderHeartbeatRecord leaderHeartbeat) {
        WireReader reader =
                new WireReader("leader heartbeat", leaderHeartbeat.payload(), FeatureLevel.LATEST.getFormatVersion());
        List<WorkerId> succession = reader.readList(reader::readWorker);
        int workerCount = reader.readCount();
        long epochMs = reader.readLong();
        long counters = reader.readLong();
        reader.checkEnd(PROBED_TASKS, MAJORITY_CLOCK, COMPARED_TASKS, PROBED_BROKERS);
        return new LeaderHeartbeat(
                succession,
                workerCount,
                epochMs,
                (int) (counters >> Integer.SIZE),
                (int) counters,
                readProbedTasks(reader),
                reader.readTagged(MAJORITY_CLOCK, WireReader::readLong).orElse(0L),
                readTasks(reader, COMPARED_TASKS));
    }
}
