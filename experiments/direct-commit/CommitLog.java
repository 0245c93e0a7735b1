import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** The commit partitions of some tasks. An empty record is a claim, and a commit counts only if it names the latest claim. */
final class CommitLog {
    final Run run;
    final List<Integer> tasks;
    final BatchWriter writer;
    final Map<Integer, Commit> lastCommits = new HashMap<>();
    private final Map<Integer, Long> lastClaimOffsets = new HashMap<>();
    private final KafkaConsumer<byte[], byte[]> reader;

    CommitLog(Run run, List<Integer> tasks) throws IOException {
        this.run = run;
        this.tasks = tasks;
        writer = new BatchWriter(run, tasks);
        reader = run.openReader(run.commitTopic(), tasks);
        for (int task : tasks) {
            lastCommits.put(task, Commit.INITIAL);
            lastClaimOffsets.put(task, -1L);
        }
    }

    /** Returns whether any record arrived. */
    boolean pollRecords() {
        var records = reader.poll(Duration.ofMillis(10));
        for (var record : records) {
            if (!run.containsRecord(record)) {
                continue;
            }
            if (record.value().length == 0) {
                lastClaimOffsets.put(record.partition(), record.offset());
                continue;
            }
            Commit commit = Commit.decodeRecord(record.value());
            if (commit.claimOffset() == lastClaimOffsets.get(record.partition())) {
                lastCommits.put(record.partition(), commit);
            }
        }
        return !records.isEmpty();
    }

    /** Appends a claim for each task, reads up to it, and returns its offset. */
    Map<Integer, Long> claimTasks(long timestampMs) throws IOException {
        Map<Integer, Long> offsets = appendRecords(timestampMs, task -> new byte[0]);
        offsets.forEach(this::readLastClaimOffset);
        return offsets;
    }

    /** Reads at least through the record at minOffset. */
    long readLastClaimOffset(int task, long minOffset) {
        while (reader.position(new TopicPartition(run.commitTopic(), task)) <= minOffset) {
            pollRecords();
        }
        return lastClaimOffsets.get(task);
    }

    Map<Integer, Long> appendRecords(long timestampMs, IntFunction<byte[]> valueOfTask) throws IOException {
        Map<Integer, MemoryRecords> batches = new HashMap<>();
        for (int task : tasks) {
            batches.put(task, MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(timestampMs, run.getKey(), valueOfTask.apply(task))));
        }
        return writer.appendBatches(run.commitTopic(), batches);
    }

    Map<Integer, Commit> processEvents(int endIndex, Map<Integer, Long> claimOffsets) {
        Map<Integer, Commit> commits = new HashMap<>();
        lastCommits.forEach((task, last) -> commits.put(task, last.processEvents(task, endIndex, claimOffsets.get(task))));
        return commits;
    }

    boolean isComplete() {
        return lastCommits.values().stream().allMatch(commit -> commit.nextEventIndex() == run.countAllEvents());
    }
}
