package dev.attest.faults.simulation.life;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.faults.simulation.history.Coverage;
import dev.attest.faults.simulation.invariant.Invariant;
import dev.attest.plan.Loss;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * The {@link CounterJob}. A result is {@code <record number> <deployment> <index in its task> <count> <extra count>}. An index
 * that goes back shows a task that continues from an earlier state. A printed loss must name each result that it discards.
 */
public final class CounterLifeModel extends LifeModel {
    private record Excuse(Loss.Kind kind, int task, IntPredicate isNamed, int endNumber) {}

    private final List<CounterVersion> versions = new ArrayList<>();
    private final List<Excuse> excuses = new ArrayList<>();

    /** The excuses that have ended, by the index of the result that has ended them. */
    private final List<Map.Entry<Integer, Excuse>> endedExcuses = new ArrayList<>();

    public CounterLifeModel(int taskCount, Coverage coverage) {
        super(taskCount, coverage);
    }

    public void addVersion(CounterVersion version) {
        versions.add(version);
    }

    @Override
    int getVersion() {
        return versions.size() - 1;
    }

    @Override
    int readNumber(ConsumerRecord<byte[], byte[]> result) {
        return parseField(new String(result.value(), UTF_8), 0);
    }

    private static int parseField(String value, int index) {
        return Integer.parseInt(value.split(" ", -1)[index]);
    }

    @Override
    public boolean acceptLoss(Loss.Kind kind, int task, IntPredicate isNamed) {
        excuses.add(new Excuse(kind, task, isNamed, getRecords().size()));
        return switch (kind) {
            case REPEATED_RESULTS, UNVERIFIED_RESULTS -> true;
            case INCOMPLETE_STATE -> hasRemovedInput();
            default -> false;
        };
    }

    /** A mirror that ends before a task has continued can lack the repeats that an earlier plan has printed. */
    @Override
    public void truncateResults(int task, int mirroredCount) {
        super.truncateResults(task, mirroredCount);
        for (var ended : List.copyOf(endedExcuses)) {
            if (ended.getValue().task == task && ended.getKey() >= mirroredCount) {
                endedExcuses.remove(ended);
                excuses.add(ended.getValue());
            }
        }
    }

    /** Returns whether a plan has let {@code task} repeat results, so that a disk can be of a discarded history. */
    public boolean hasRepeated(int task) {
        return endedExcuses.stream().anyMatch(ended -> ended.getValue().task == task);
    }

    boolean hasRemovedInput() {
        return versions.stream()
                .anyMatch(version -> !versions.get(getVersion()).inputs().containsAll(version.inputs()));
    }

    @Override
    List<Result> checkValues(int task, List<Result> results, int firstNewIndex) {
        List<Result> effective = new ArrayList<>();
        TaskState state = new TaskState();
        for (int index = 0; index < results.size(); index++) {
            Result result = results.get(index);
            int stateIndex = parseField(result.value(), 2);
            if (stateIndex < effective.size()) {
                List<Result> discarded = effective.subList(stateIndex, effective.size());
                if (index >= firstNewIndex) {
                    discarded.forEach(earlier -> requireExcuse(task, earlier, result));
                }
                discarded.clear();
                state = new TaskState();
                effective.forEach(state::checkResult);
            }
            if (index >= firstNewIndex) {
                // A task that processes a later record has continued, so the loss excuses nothing further.
                for (Excuse excuse : List.copyOf(excuses)) {
                    if (excuse.task == task && result.record().number() >= excuse.endNumber) {
                        excuses.remove(excuse);
                        endedExcuses.add(Map.entry(index, excuse));
                    }
                }
            }
            state.checkResult(result);
            effective.add(result);
        }
        return effective;
    }

    private void requireExcuse(int task, Result discarded, Result next) {
        boolean isRead = versions.get(parseField(next.value(), 1))
                .inputs()
                .contains(discarded.record().topic());
        Invariant.require(
                excuses.stream()
                        .anyMatch(excuse -> excuse.task == task
                                && isRead != (excuse.kind == Loss.Kind.INCOMPLETE_STATE)
                                && excuse.isNamed.test(discarded.record().number())),
                () -> "the state of result '" + next.value() + "' lacks " + discarded + ", which no plan has printed");
        coverage.add(isRead ? "life: excused repeats" : "life: excused records of a removed input", 1);
    }

    private final class TaskState {
        private final Map<String, Long> counts = new HashMap<>();
        private final Map<String, Long> extraCounts = new HashMap<>();
        private final Map<String, Integer> erasureCounts = new HashMap<>();
        private int version;
        private int resultCount;

        void checkResult(Result result) {
            SentRecord record = result.record();
            int nextVersion = parseField(result.value(), 1);
            Invariant.require(nextVersion >= version, () -> result + " follows one of deployment " + version);
            while (version < nextVersion) {
                switchVersion(versions.get(version), versions.get(++version));
            }
            if (applyErasures(erasureCounts, record)) {
                counts.remove(record.key());
                extraCounts.remove(record.key());
            }
            long extraCount =
                    versions.get(version).hasExtraStore() ? extraCounts.merge(record.key(), 1L, Long::sum) : 0;
            String expected = record.number() + " " + version + " " + resultCount++ + " "
                    + counts.merge(record.key(), 1L, Long::sum) + " " + extraCount;
            Invariant.require(
                    result.value().equals(expected),
                    () -> record + " must give '" + expected + "', not '" + result.value() + "'");
        }

        private void switchVersion(CounterVersion former, CounterVersion next) {
            if (next.countsVersion() > former.countsVersion()) {
                counts.replaceAll((key, count) -> 2 * count + 1_000);
            }
            if (!next.hasExtraStore()) {
                extraCounts.clear();
            }
        }
    }
}
