package dev.attest.faults.simulation.life;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.faults.simulation.history.Coverage;
import dev.attest.faults.simulation.invariant.Invariant;
import dev.attest.plan.Loss;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;

/**
 * Judges the output of the region that runs, which begins with the mirrored results of its predecessors. It knows what was sent,
 * deployed, erased and imported, and shares no logic with the product. The output only gives the order between a task's partitions.
 */
public abstract class LifeModel {
    final Coverage coverage;
    private final int taskCount;
    private final List<SentRecord> records = new ArrayList<>();
    private final Map<String, Integer> erasureCounts = new HashMap<>();
    private final Map<String, Integer> startNumbers = new HashMap<>();
    private final Set<Map.Entry<String, Integer>> cancelledStarts = new HashSet<>();
    private final Map<Integer, String> reasonsByTask = new HashMap<>();
    private final List<List<Result>> resultsByTask = new ArrayList<>();

    /** A wrong result of a task whose whole state a printed loss has named. The run cannot continue. */
    public static final class ExcusedFailure extends RuntimeException {
        ExcusedFailure(String reason) {
            super(reason);
        }
    }

    /** {@code version} is the index of the latest deployment when the result was first seen. */
    record Result(SentRecord record, String value, int version) {}

    LifeModel(int taskCount, Coverage coverage) {
        this.taskCount = taskCount;
        this.coverage = coverage;
        IntStream.range(0, taskCount).forEach(task -> resultsByTask.add(new ArrayList<>()));
    }

    /** Returns the index of the latest deployment. */
    abstract int getVersion();

    abstract int readNumber(ConsumerRecord<byte[], byte[]> result);

    /** Checks the {@code results} of {@code task} from {@code firstNewIndex} on, and returns those that its state reflects. */
    abstract List<Result> checkValues(int task, List<Result> results, int firstNewIndex);

    /** Applies an accepted loss of {@code task}. {@code isNamed} tests a record's number. Returns false if nothing justifies it. */
    public abstract boolean acceptLoss(Loss.Kind kind, int task, IntPredicate isNamed);

    /** Returns whether a lost import or a printed loss can have left a state that its results do not continue. */
    public boolean mayLackResults() {
        return false;
    }

    /** Notes that {@code task} takes its totals from the mirrored results. */
    public void excuseSkip(int task) {}

    public SentRecord addRecord(String topic, String key, String id, long amountMinor, long timestampMs) {
        SentRecord record = new SentRecord(
                records.size(), topic, key, id, amountMinor, timestampMs, erasureCounts.getOrDefault(key, 0));
        records.add(record);
        return record;
    }

    public List<SentRecord> getRecords() {
        return records;
    }

    /** The erasure follows all records of {@code key} so far, and precedes all later ones. */
    public void addErasure(String key) {
        erasureCounts.merge(key, 1, Integer::sum);
    }

    public Set<String> getErasedKeys() {
        return erasureCounts.keySet();
    }

    /** The records of {@code topic} so far precede its start position. */
    public void setStart(String topic) {
        startNumbers.put(topic, records.size());
    }

    /** A printed loss lets {@code task} process the records of {@code topic} from before its start. */
    public void cancelStart(String topic, int task) {
        cancelledStarts.add(Map.entry(topic, task));
    }

    /** A printed loss names all of {@code task}. Its results are still checked, but a wrong one only ends the run. */
    public void excuseTask(int task, String reason) {
        reasonsByTask.put(task, reason);
    }

    boolean precedesStart(SentRecord record) {
        return record.number() < startNumbers.getOrDefault(record.topic(), 0)
                && !cancelledStarts.contains(Map.entry(record.topic(), getTask(record.key())));
    }

    public int getTask(String key) {
        return BuiltInPartitioner.partitionForKey(key.getBytes(UTF_8), taskCount);
    }

    List<Result> listResults(int task) {
        return resultsByTask.get(task);
    }

    /** Forgets the results of {@code task} that the mirror has not copied. */
    public void truncateResults(int task, int mirroredCount) {
        List<Result> results = resultsByTask.get(task);
        results.subList(mirroredCount, results.size()).clear();
    }

    /**
     * Throws {@link AssertionError} if a result in {@code output} is wrong, repeated or out of order.
     *
     * @param inputs the records of each input partition that the task must process
     * @return whether each of those has its result
     */
    public boolean checkResults(
            int task, List<ConsumerRecord<byte[], byte[]>> output, List<List<ConsumerRecord<byte[], byte[]>>> inputs) {
        try {
            return compareResults(task, output, inputs);
        } catch (AssertionError e) {
            String reason = reasonsByTask.get(task);
            if (reason == null) {
                throw e;
            }
            throw new ExcusedFailure(reason);
        }
    }

    private boolean compareResults(
            int task, List<ConsumerRecord<byte[], byte[]>> output, List<List<ConsumerRecord<byte[], byte[]>>> inputs) {
        List<Result> results = resultsByTask.get(task);
        int firstNewIndex = results.size();
        for (ConsumerRecord<byte[], byte[]> result : output.subList(firstNewIndex, output.size())) {
            int number = readNumber(result);
            String value = new String(result.value(), UTF_8);
            Invariant.require(number >= 0, () -> "an aborted record has the result " + value);
            SentRecord record = records.get(number);
            Invariant.require(!precedesStart(record), () -> record + " precedes the start, but has a result");
            results.add(new Result(record, value, getVersion()));
            coverage.add("life: results checked", 1);
        }
        Map<Integer, Integer> indexesByNumber = new HashMap<>();
        for (Result result : checkValues(task, results, firstNewIndex)) {
            Invariant.require(
                    indexesByNumber.put(result.record().number(), indexesByNumber.size()) == null,
                    () -> result.record() + " has a second result: " + result.value());
        }
        return inputs.stream()
                        .filter(input -> checkOrder(input, indexesByNumber))
                        .count()
                == inputs.size();
    }

    /** Returns whether each record of one partition has a result. */
    private boolean checkOrder(List<ConsumerRecord<byte[], byte[]>> input, Map<Integer, Integer> indexesByNumber) {
        int lastIndex = -1;
        for (ConsumerRecord<byte[], byte[]> copy : input) {
            SentRecord record = records.get(SentRecord.readNumber(copy));
            if (!precedesStart(record)) {
                int index = indexesByNumber.getOrDefault(record.number(), Integer.MAX_VALUE);
                Invariant.require(
                        index >= lastIndex, () -> record + " has a result, but an earlier record has none before it");
                lastIndex = index;
            }
        }
        return lastIndex < Integer.MAX_VALUE;
    }

    /** Advances {@code appliedCounts} to {@code record}, and returns whether its key was erased since its last result. */
    static boolean applyErasures(Map<String, Integer> appliedCounts, SentRecord record) {
        int appliedCount = appliedCounts.getOrDefault(record.key(), 0);
        Invariant.require(
                appliedCount <= record.erasureCount(),
                () -> record + " precedes an erasure, but its result follows that of a later record");
        appliedCounts.put(record.key(), record.erasureCount());
        return appliedCount < record.erasureCount();
    }
}
