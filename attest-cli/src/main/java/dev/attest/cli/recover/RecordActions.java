package dev.attest.cli.recover;

import dev.attest.cli.common.ConnectionOptions;
import dev.attest.cli.common.ControlSnapshot;
import dev.attest.cli.recover.PendingDeadLetters.Outcome;
import dev.attest.cli.status.StatusSource;
import dev.attest.cli.status.StatusView;
import dev.attest.cli.status.TaskRow;
import dev.attest.config.AttestConfig;
import dev.attest.control.ControlRecord.PendingDeadLetter;
import dev.attest.control.ControlRecord.RecordDecision;
import dev.attest.control.ControlRecord.RecordDecision.Action;
import dev.attest.control.ControlView;
import dev.attest.control.ControlWriter;
import dev.attest.log.Log;
import dev.attest.log.LogException;
import dev.attest.log.Topics;
import dev.attest.log.kafka.KafkaLog;
import dev.attest.program.RecordId;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.Stall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Retries, skips or dead-letters the records that block tasks. The workers carry the decision out. */
final class RecordActions implements AutoCloseable {
    static final List<String> NAMES = List.of("retry", "skip", "dead-letter");

    private static final long OUTCOME_TIMEOUT_MS = 15_000;

    private final ConnectionOptions connection;
    private final AttestConfig config;
    private final boolean isDryRun;
    private final StatusSource source;
    private final Log log;

    RecordActions(ConnectionOptions connection, boolean isDryRun) {
        this.connection = connection;
        config = connection.createReachableConfig();
        this.isDryRun = isDryRun;
        source = new StatusSource(config);
        log = KafkaLog.connect(config, config.getApplicationId());
    }

    /** Prints the records that block tasks or await their copy, and returns whether there is one. */
    boolean printFailures() {
        Optional<StatusView> current;
        try {
            current = source.findStatus();
        } catch (LogException e) {
            System.out.println("The failed records are unknown: " + e.getMessage());
            return true;
        }
        List<TaskRow> blocked = current.stream()
                .flatMap(status -> status.tasks().stream())
                .filter(task -> findBlockingRecord(task).isPresent())
                .toList();
        blocked.forEach(task -> System.out.println(describeStall(task)));
        if (!blocked.isEmpty()) {
            System.out.println("Options for a failed record: retry, skip --partition N, or dead-letter --partition N.");
        }
        boolean hasPendingCopy = current.isPresent() && printPendingCopies(current.get());
        return hasPendingCopy || !blocked.isEmpty();
    }

    private boolean printPendingCopies(StatusView status) {
        ControlView control = readControl();
        List<String> lines = status.tasks().stream()
                .flatMap(task -> Stream.ofNullable(control.findPendingDeadLetter(task.partition())))
                .map(PendingDeadLetters::describeRequest)
                .toList();
        lines.forEach(System.out::println);
        return !lines.isEmpty();
    }

    private ControlView readControl() {
        return new ControlSnapshot(log, Topics.createInternal(config.getApplicationId())).getView();
    }

    /** Returns false if a task is still blocked by its record afterwards, or a record was not copied. */
    boolean applyAction(
            String name, List<Integer> partitions, @Nullable RecordId named, @Nullable String deadLetterTopic) {
        Action action = Action.valueOf(name.toUpperCase(Locale.ROOT).replace('-', '_'));
        StatusView status = source.readStatus();
        if (status.upgrade().featureLevel() < 2) {
            throw new IllegalStateException(name + " needs feature level 2, but the application is at level "
                    + status.upgrade().featureLevel() + ": see 'attest upgrade show'");
        }
        if (action != Action.RETRY && partitions.isEmpty()) {
            throw new IllegalArgumentException(name + " needs --partition");
        }
        var writer = new ControlWriter(
                log, Topics.createInternal(config.getApplicationId()).getControl());
        var inputs = new InputRecords(log, config.getApplicationId());
        var copies = new PendingDeadLetters(connection, inputs, readControl(), writer);
        List<RecordDecision> decisions = new ArrayList<>();
        if (deadLetterTopic != null) {
            var unused = copies.checkTopic(deadLetterTopic);
        }
        for (int partition : partitions.isEmpty() ? listBlockedPartitions(status) : partitions) {
            PendingDeadLetter pending = deadLetterTopic == null ? null : copies.findRequest(partition);
            // A repeated command completes the interrupted one, and leaves the task's next failed record alone.
            decisions.add(
                    pending != null
                                    && (named == null
                                            || named.equals(pending.decision().record()))
                            ? pending.decision()
                            : createDecision(inputs, selectRecord(status, partition, named), action, deadLetterTopic));
        }
        for (RecordDecision decision : decisions) {
            if (!isDryRun) {
                PendingDeadLetter pending = copies.findRequest(decision.record().partition());
                if (pending != null
                        && action != Action.RETRY
                        && !pending.decision().equals(decision)) {
                    // A commit shows only the task's last skip.
                    var unused = copies.completeRequest(pending);
                }
                if (deadLetterTopic != null) {
                    copies.addRequest(decision, deadLetterTopic);
                }
                if (pending == null
                        || !InputRecords.hasPassed(
                                inputs.readProgress(decision.record().partition()), decision)) {
                    writer.append(decision).join();
                }
            }
            System.out.println((isDryRun ? "Would " : "Requested: ") + name + " " + decision.record() + ".");
        }
        List<RecordId> records = decisions.stream().map(RecordDecision::record).toList();
        return isDryRun || (deadLetterTopic == null ? waitForOutcome(records) : waitForCopies(copies, partitions));
    }

    private static RecordDecision createDecision(
            InputRecords inputs, RecordId record, Action action, @Nullable String deadLetterTopic) {
        if (action == Action.DEAD_LETTER && !record.isInputRecord()) {
            throw new IllegalArgumentException(
                    record + " is a timer or a window, which can only be retried or skipped");
        }
        RecordDecision decision = inputs.createDecision(record, deadLetterTopic == null ? action : Action.SKIP);
        if (action != Action.RETRY && InputRecords.hasPassed(inputs.readProgress(record.partition()), decision)) {
            throw new IllegalArgumentException(record + " was already processed");
        }
        return decision;
    }

    private static boolean waitForCopies(PendingDeadLetters copies, List<Integer> partitions) {
        BlockingScheduling scheduling = new BlockingScheduling();
        long deadlineMs = scheduling.getNowMs() + OUTCOME_TIMEOUT_MS;
        Map<Integer, Outcome> outcomes = new HashMap<>();
        for (int partition : partitions) {
            PendingDeadLetter request = copies.findRequest(partition);
            if (request != null) {
                scheduling.waitUntil("the skip of " + request.decision().record(), () -> {
                    outcomes.put(partition, copies.completeRequest(request));
                    return outcomes.get(partition) != Outcome.WAITING || scheduling.hasReached(deadlineMs);
                });
                if (outcomes.get(partition) == Outcome.WAITING) {
                    System.out.println(PendingDeadLetters.describeRequest(request));
                }
            }
        }
        return outcomes.values().stream().allMatch(Outcome.COPIED::equals);
    }

    private static List<Integer> listBlockedPartitions(StatusView status) {
        return status.tasks().stream()
                .filter(task -> findBlockingRecord(task).isPresent())
                .map(TaskRow::partition)
                .toList();
    }

    private static RecordId selectRecord(StatusView status, int partition, @Nullable RecordId named) {
        if (partition < 0 || partition >= status.tasks().size()) {
            throw new IllegalArgumentException("--partition is " + partition + "; expected 0 to "
                    + (status.tasks().size() - 1));
        }
        TaskRow task = status.tasks().get(partition);
        // A record that ends its process leaves no worker to name it.
        RecordId record = findBlockingRecord(task)
                .or(() -> Optional.ofNullable(task.stall() == null ? null : named))
                .orElseThrow(() -> new IllegalArgumentException("task " + partition + " reports no failed record"));
        if (named != null && !named.equals(record)) {
            throw new IllegalArgumentException("task " + partition + " is blocked by " + record + ", not by " + named);
        }
        return record;
    }

    private boolean waitForOutcome(List<RecordId> records) {
        BlockingScheduling scheduling = new BlockingScheduling();
        long deadlineMs = scheduling.getNowMs() + OUTCOME_TIMEOUT_MS;
        List<TaskRow> blocked = new ArrayList<>();
        scheduling.waitUntil("the tasks to continue", () -> {
            blocked.clear();
            source.readStatus().tasks().stream()
                    .filter(task ->
                            findBlockingRecord(task).filter(records::contains).isPresent())
                    .forEach(blocked::add);
            return blocked.isEmpty() || scheduling.hasReached(deadlineMs);
        });
        blocked.forEach(task -> System.out.println("Still blocked: " + describeStall(task)));
        System.out.println(
                (records.size() - blocked.size()) + " of " + records.size() + " record(s) no longer block a task.");
        return blocked.isEmpty();
    }

    private static Optional<RecordId> findBlockingRecord(TaskRow task) {
        return Optional.ofNullable(task.stall())
                .filter(stall ->
                        stall.cause() == Stall.Cause.FAILED_RECORD || stall.cause() == Stall.Cause.PROCESSOR_HANGING)
                .flatMap(stall -> RecordId.findInMessage(stall.detail()))
                .filter(record -> record.partition() == task.partition());
    }

    private static String describeStall(TaskRow task) {
        return "Task " + task.partition() + ": "
                + Objects.requireNonNull(task.stall()).detail().replaceAll("\\p{Cntrl}", " ");
    }

    @Override
    public void close() {
        source.close();
        log.close();
    }
}
