package dev.attest.cli.recover;

import dev.attest.cli.ConnectionOptions;
import dev.attest.cli.status.StatusSource;
import dev.attest.cli.status.StatusView;
import dev.attest.cli.status.TaskRow;
import dev.attest.config.AttestConfig;
import dev.attest.control.ControlRecord.RecordDecision;
import dev.attest.control.ControlRecord.RecordDecision.Action;
import dev.attest.control.ControlWriter;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.LogException;
import dev.attest.log.OffsetRange;
import dev.attest.log.Topics;
import dev.attest.log.kafka.KafkaLog;
import dev.attest.program.RecordId;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.Stall;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Retries, skips or dead-letters the records that block tasks. The workers carry the decision out. */
final class RecordActions implements AutoCloseable {
    static final List<String> NAMES = List.of("retry", "skip", "dead-letter");

    private static final long OUTCOME_TIMEOUT_MS = 15_000;
    private static final UUID NO_TOPIC = new UUID(0, 0);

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

    /** Prints the records that block tasks, and returns whether there is one. */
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
        return !blocked.isEmpty();
    }

    /** Returns false if a task is still blocked by its record afterwards. */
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
        List<RecordDecision> decisions = new ArrayList<>();
        for (RecordId record : selectRecords(status, partitions, named)) {
            if (action == Action.DEAD_LETTER && !record.isInputRecord()) {
                throw new IllegalArgumentException(
                        record + " is a timer or a window, which can only be retried or skipped");
            }
            decisions.add(new RecordDecision(
                    record,
                    record.isInputRecord() ? readTopicId(record) : NO_TOPIC,
                    deadLetterTopic == null ? action : Action.SKIP));
        }
        for (RecordDecision decision : decisions) {
            if (!isDryRun) {
                if (deadLetterTopic != null) {
                    DeadLetterCopy.copyRecord(connection, log, decision.record(), deadLetterTopic);
                }
                new ControlWriter(
                                log,
                                Topics.createInternal(config.getApplicationId()).getControl())
                        .append(decision)
                        .join();
            }
            System.out.println((isDryRun ? "Would " : "Requested: ") + name + " " + decision.record() + ".");
        }
        return isDryRun
                || waitForOutcome(decisions.stream().map(RecordDecision::record).toList());
    }

    private static List<RecordId> selectRecords(StatusView status, List<Integer> partitions, @Nullable RecordId named) {
        if (partitions.isEmpty()) {
            return status.tasks().stream()
                    .flatMap(task -> findBlockingRecord(task).stream())
                    .toList();
        }
        List<RecordId> records = new ArrayList<>();
        for (int partition : partitions) {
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
                throw new IllegalArgumentException(
                        "task " + partition + " is blocked by " + record + ", not by " + named);
            }
            records.add(record);
        }
        return records;
    }

    private UUID readTopicId(RecordId record) {
        LogDescription.Topic topic =
                log.describeTopics(List.of(record.source())).join().topics().get(record.source());
        if (topic == null) {
            throw new IllegalArgumentException("topic " + record.source() + " does not exist");
        }
        OffsetRange range = log.getOffsets(new TopicPartition(record.source(), record.partition()))
                .join();
        if (record.position() < range.start() || record.position() >= range.end()) {
            throw new IllegalArgumentException(record + " does not exist: the partition starts at offset "
                    + range.start() + " and ends before " + range.end());
        }
        return topic.id();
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
