import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Commits with one append, and publishes with a second. All owners of a task share one producer ID, and an output's
 * sequence is its index, so the broker drops a repeated batch for as long as it has that producer's state.
 */
final class DirectOwner implements Owner {
    private final CommitLog log;
    private final KafkaConsumer<byte[], byte[]> offsetReader;
    private final List<TopicPartition> outputPartitions;
    private final long initialProducerId;
    private Map<Integer, Long> claimOffsets;
    private Map<Integer, Long> lastOffsets;
    /** The timestamp of the last claim or commit. Outputs carry it, so that a broker can refuse a delayed batch by its age. */
    private long timestampMs;

    DirectOwner(CommitLog log) throws IOException, InterruptedException {
        this.log = log;
        initialProducerId = log.writer.allocateProducerId();
        outputPartitions = Run.listPartitions(log.run.outputTopic(), log.tasks);
        offsetReader = log.run.openReader(log.run.outputTopic(), log.tasks);
    }

    @Override
    public void acquireTasks() throws IOException {
        timestampMs = System.currentTimeMillis();
        claimOffsets = log.claimTasks(timestampMs);
        lastOffsets = claimOffsets;
        // An owner publishes before it commits again, so only the last commit can be unpublished.
        Map<Integer, Commit> unpublished = new HashMap<>();
        offsetReader.endOffsets(outputPartitions).forEach((partition, endOffset) -> {
            Commit last = log.lastCommits.get(partition.partition());
            if (last.equals(Commit.INITIAL)) {
                log.lastCommits.put(partition.partition(), new Commit(-1, initialProducerId, endOffset, 0, 0, List.of()));
            } else if (endOffset <= last.outputOffset()) {
                unpublished.put(partition.partition(), last);
            }
        });
        publishOutputs(unpublished);
    }

    @Override
    public void commitEvents(int endIndex) throws IOException {
        publishOutputs(appendCommits(endIndex));
    }

    Map<Integer, Commit> appendCommits(int endIndex) throws IOException {
        Map<Integer, Commit> commits = log.processEvents(endIndex, claimOffsets);
        timestampMs = System.currentTimeMillis();
        Map<Integer, Long> offsets = log.appendRecords(timestampMs, task -> commits.get(task).encodeRecord(true));
        // Consecutive offsets prove that no claim lies between, without a read. A gap can also be a replaced owner's record.
        offsets.forEach((task, offset) -> {
            if (offset != lastOffsets.get(task) + 1 && log.readLastClaimOffset(task, offset) != claimOffsets.get(task)) {
                throw new KafkaException("task " + task + " has a newer claim than the one at offset " + claimOffsets.get(task));
            }
        });
        lastOffsets = offsets;
        log.lastCommits.putAll(commits);
        return commits;
    }

    void publishOutputs(Map<Integer, Commit> commits) throws IOException {
        Map<Integer, MemoryRecords> batches = new HashMap<>();
        commits.forEach((task, commit) -> {
            SimpleRecord[] records = commit.outputs().stream()
                    .map(output -> new SimpleRecord(timestampMs, log.run.getKey(), output)).toArray(SimpleRecord[]::new);
            if (records.length > 0) {
                int baseSequence = commit.nextEventIndex() - records.length;
                batches.put(task, MemoryRecords.withIdempotentRecords(Compression.NONE, commit.producerId(), (short) 0, baseSequence, records));
            }
        });
        log.writer.appendBatches(log.run.outputTopic(), batches);
    }
}
