package dev.attest.faults.simulation.life;

import dev.attest.faults.simulation.history.Coverage;
import dev.attest.faults.simulation.invariant.Invariant;
import dev.attest.plan.Loss;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** The payments job's contract. No loss excuses a missing or a repeated result. */
public final class PaymentsLifeModel extends LifeModel {
    /** An opening balance, or with a nonempty {@code id} a seen ID. A merchant has rows of only one kind, and one balance. */
    public record Row(String merchant, String id, long timestampMs, long totalMinor, long paymentCount) {
        public boolean isTotal() {
            return id.isEmpty();
        }
    }

    /** The row applies from record {@code firstNumber} on, but can be missing before {@code certainNumber}. */
    private record Imported(Row row, int firstNumber, int certainNumber) {}

    private record Total(long amountMinor, long count) {
        static final Total ZERO = new Total(0, 0);

        Total add(long otherAmountMinor, long otherCount) {
            return new Total(amountMinor + otherAmountMinor, count + otherCount);
        }
    }

    /** The state can have another status for {@code id}, and so another total, than the results before {@code resultIndex}. */
    private record ExcusedId(String merchant, String id, int resultIndex) {}

    /** Far above any sum of payments, so that a total shows whether it includes an opening balance. */
    public static final long MIN_OPENING_MINOR = 1_000_000_000;

    private static final Pattern RESULT = Pattern.compile(
            "\\{\"status\":\"(accepted|duplicate)\",\"payment_id\":\"([^\"]*)\",\"currency\":\"EUR\",\"total_minor\":(-?\\d+),\"payment_count\":(\\d+),.*");

    /** By deployment, the longest window that any worker has had. */
    private final List<Long> maxWindowsSeconds = new ArrayList<>();

    /** By record number, the window that all workers had when it was sent. */
    private final NavigableMap<Integer, Long> minWindowsSeconds = new TreeMap<>();

    /** By merchant and ID. */
    private final Map<List<String>, Imported> imports = new HashMap<>();

    private final List<ExcusedId> excusedIds = new ArrayList<>();

    /** By task, the first record whose ID no printed loss lets expire late. */
    private final Map<Integer, Integer> timelyNumbers = new HashMap<>();

    public PaymentsLifeModel(int taskCount, long windowSeconds, Coverage coverage) {
        super(taskCount, coverage);
        maxWindowsSeconds.add(windowSeconds);
        minWindowsSeconds.put(0, windowSeconds);
    }

    /** From now on, any result can be of {@code windowSeconds}. */
    public void beginDeployment(long windowSeconds) {
        maxWindowsSeconds.add(Math.max(windowSeconds, maxWindowsSeconds.get(getVersion())));
    }

    public void endDeployment(long windowSeconds) {
        minWindowsSeconds.put(getRecords().size(), windowSeconds);
    }

    /** Notes a successful import, or its repetition. It follows all records so far. */
    public void addImport(Row row) {
        int number = getRecords().size();
        imports.merge(
                List.of(row.merchant(), row.id()),
                new Imported(row, number, number),
                (old, repeated) -> new Imported(row, old.firstNumber, Math.min(old.certainNumber, number)));
    }

    /** Notes that a failover can have lost {@code row}, until its import is repeated. */
    public void doubtImport(Row row) {
        imports.computeIfPresent(
                List.of(row.merchant(), row.id()), (key, old) -> new Imported(row, old.firstNumber, Integer.MAX_VALUE));
    }

    /** Returns whether the last accepted result of {@code merchant} that is not of {@code mirroredNumbers} includes its opening balance. */
    public boolean hasOpeningInResults(String merchant, Set<Integer> mirroredNumbers) {
        return listResults(getTask(merchant)).stream()
                .filter(result -> result.record().key().equals(merchant)
                        && !mirroredNumbers.contains(result.record().number()))
                .map(result -> RESULT.matcher(result.value()))
                .filter(fields -> fields.matches() && fields.group(1).equals("accepted"))
                .map(fields -> Long.parseLong(fields.group(3)) > MIN_OPENING_MINOR / 2)
                .reduce(false, (earlier, later) -> later);
    }

    @Override
    public boolean mayLackResults() {
        return hasDoubtedImport() || !excusedIds.isEmpty();
    }

    /** The task takes what its accepted replay lacks for an opening balance, which a later import replaces. */
    @Override
    public void excuseSkip(int task) {
        if (excusedIds.stream().anyMatch(excused -> getTask(excused.merchant) == task)) {
            excuseTask(task, "a skip after a differing replay");
        }
    }

    private boolean hasDoubtedImport() {
        return imports.values().stream().anyMatch(imported -> imported.certainNumber == Integer.MAX_VALUE);
    }

    @Override
    int getVersion() {
        return maxWindowsSeconds.size() - 1;
    }

    @Override
    int readNumber(ConsumerRecord<byte[], byte[]> result) {
        return SentRecord.readNumber(result);
    }

    @Override
    public boolean acceptLoss(Loss.Kind kind, int task, IntPredicate isNamed) {
        if (kind == Loss.Kind.LATE_EXPIRY && !imports.isEmpty()) {
            timelyNumbers.put(task, getRecords().size());
            return true;
        }
        if (kind != Loss.Kind.INCOMPLETE_STATE) {
            // The model already permits an expired ID to return under a longer window.
            return kind == Loss.Kind.LATE_EXPIRY
                    ? getVersion() > 0
                    : kind == Loss.Kind.MISSING_IMPORTS && hasDoubtedImport();
        }
        // A replay decides otherwise only for the retry of an ID that was imported, or has had a shorter window,
        // or after a printed late expiry by an import.
        Map<List<String>, Integer> firstNumbers = new HashMap<>();
        imports.forEach((id, imported) -> firstNumbers.put(id, imported.firstNumber));
        for (SentRecord record : getRecords()) {
            List<String> id = List.of(record.key(), record.id());
            Integer firstNumber = firstNumbers.putIfAbsent(id, record.number());
            if (firstNumber != null && getTask(record.key()) == task && isNamed.test(record.number())) {
                boolean hasShorterWindow = getMinWindowSeconds(firstNumber) < maxWindowsSeconds.get(getVersion());
                if (hasShorterWindow || imports.containsKey(id) || timelyNumbers.containsKey(task)) {
                    excusedIds.add(new ExcusedId(
                            record.key(), record.id(), listResults(task).size()));
                }
            }
        }
        return mayLackResults() || getVersion() > 0;
    }

    private long getMinWindowSeconds(int number) {
        return Objects.requireNonNull(minWindowsSeconds.floorEntry(number)).getValue();
    }

    @Override
    public void truncateResults(int task, int mirroredCount) {
        super.truncateResults(task, mirroredCount);
        excusedIds.replaceAll(excused -> getTask(excused.merchant) == task
                ? new ExcusedId(excused.merchant, excused.id, Math.min(excused.resultIndex, mirroredCount))
                : excused);
    }

    @Override
    List<Result> checkValues(int task, List<Result> results, int firstNewIndex) {
        TaskState state = new TaskState(task);
        getRecords().stream()
                .takeWhile(this::precedesStart)
                .filter(record -> getTask(record.key()) == task)
                .forEach(state::readLookback);
        for (int index = 0; index < results.size(); index++) {
            for (ExcusedId excused : excusedIds) {
                if (excused.resultIndex == index && getTask(excused.merchant) == task) {
                    state.excusedMerchants.add(excused.merchant);
                    state.uncertainIds.add(List.of(excused.merchant, excused.id));
                }
            }
            state.isCounting = index >= firstNewIndex;
            state.checkResult(results.get(index));
        }
        return results;
    }

    private final class TaskState {
        private record Stamp(long seconds, int number) {}

        final Set<String> excusedMerchants = new HashSet<>();
        final Set<List<String>> uncertainIds = new HashSet<>();
        boolean isCounting;
        private final int task;
        private final Map<List<String>, Stamp> stamps = new HashMap<>();
        private final Map<String, Total> liveTotals = new HashMap<>();
        private final Map<String, Integer> erasureCounts = new HashMap<>();
        private long timeSeconds;

        /** No ID with at least this stamp has expired under any window. */
        private long retainedSeconds;

        TaskState(int task) {
            this.task = task;
        }

        private void advanceTime(SentRecord record) {
            timeSeconds = Math.max(timeSeconds, record.timestampMs() / 1000);
            retainedSeconds = Math.max(retainedSeconds, timeSeconds - getMinWindowSeconds(record.number()));
        }

        void readLookback(SentRecord record) {
            advanceTime(record);
            stamps.merge(
                    List.of(record.key(), record.id()),
                    new Stamp(timeSeconds, record.number()),
                    (old, next) -> old.seconds < retainedSeconds ? next : old);
        }

        void checkResult(Result result) {
            SentRecord record = result.record();
            Matcher fields = RESULT.matcher(result.value());
            Invariant.require(
                    fields.matches() && fields.group(2).equals(record.id()),
                    () -> record + " has the result " + result.value());
            advanceTime(record);
            if (applyErasures(erasureCounts, record) && liveTotals.remove(record.key()) != null) {
                count("life: results after an erasure");
            }
            boolean isAccepted = fields.group(1).equals("accepted");
            if (uncertainIds.contains(List.of(record.key(), record.id()))) {
                count("life: excused statuses");
            } else {
                checkStatus(result, isAccepted);
            }
            if (isAccepted) {
                uncertainIds.remove(List.of(record.key(), record.id()));
                stamps.put(List.of(record.key(), record.id()), new Stamp(timeSeconds, record.number()));
                liveTotals.put(record.key(), getLiveTotal(record).add(record.amountMinor(), 1));
            }
            checkTotal(result, new Total(Long.parseLong(fields.group(3)), Long.parseLong(fields.group(4))));
        }

        private Total getLiveTotal(SentRecord record) {
            return liveTotals.getOrDefault(record.key(), Total.ZERO);
        }

        private void checkStatus(Result result, boolean isAccepted) {
            SentRecord record = result.record();
            Stamp stamp = stamps.get(List.of(record.key(), record.id()));
            Imported imported = imports.get(List.of(record.key(), record.id()));
            boolean isDoubted = false;
            if (stamp == null && imported != null && record.number() >= imported.firstNumber) {
                stamp = new Stamp(imported.row.timestampMs() / 1000, imported.firstNumber);
                isDoubted = record.number() < imported.certainNumber;
                count("life: retries of an imported ID");
            }
            boolean mayBeAccepted = stamp == null || isDoubted || stamp.seconds < retainedSeconds;
            boolean mayBeDuplicate = stamp != null
                    && (timeSeconds - stamp.seconds <= maxWindowsSeconds.get(result.version())
                            || mayExpireLate(stamp, result));
            if (stamp != null) {
                count(
                        mayBeAccepted && mayBeDuplicate
                                ? "life: retries with either status"
                                : isAccepted ? "life: expired IDs" : "life: duplicates");
            }
            String detail = " at " + timeSeconds + " s with " + stamp + " has the result " + result.value();
            Invariant.require(isAccepted ? mayBeAccepted : mayBeDuplicate, () -> record + detail);
        }

        /** Such an ID has at most the time of the last record before the loss. */
        private boolean mayExpireLate(Stamp stamp, Result result) {
            int timelyNumber = timelyNumbers.getOrDefault(task, 0);
            return stamp.number < timelyNumber
                    && getRecords().subList(0, timelyNumber).stream()
                            .anyMatch(earlier -> timeSeconds - earlier.timestampMs() / 1000
                                    <= maxWindowsSeconds.get(result.version()));
        }

        private void checkTotal(Result result, Total actual) {
            SentRecord record = result.record();
            Imported opening = record.erasureCount() == 0 ? imports.get(List.of(record.key(), "")) : null;
            Total balance = Total.ZERO;
            if (opening != null && record.number() >= opening.firstNumber) {
                if (record.number() >= opening.certainNumber || actual.amountMinor > MIN_OPENING_MINOR / 2) {
                    balance = new Total(opening.row.totalMinor(), opening.row.paymentCount());
                } else {
                    count("life: totals before a lost import is repeated");
                }
            }
            Total expected = getLiveTotal(record).add(balance.amountMinor, balance.count);
            if (excusedMerchants.remove(record.key())
                    && !actual.equals(expected)
                    && Math.abs(actual.amountMinor - expected.amountMinor) < MIN_OPENING_MINOR / 2) {
                count("life: excused totals");
                liveTotals.put(record.key(), actual.add(-balance.amountMinor, -balance.count));
                return;
            }
            Invariant.require(
                    actual.equals(expected), () -> record + " must give " + expected + ", not " + result.value());
        }

        private void count(String name) {
            if (isCounting) {
                coverage.add(name, 1);
            }
        }
    }
}
