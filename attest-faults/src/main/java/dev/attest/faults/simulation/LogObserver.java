package dev.attest.faults.simulation;

import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.invariant.ExactlyOnce;
import dev.attest.faults.simulation.invariant.Invariant;
import dev.attest.log.OutputIndex;
import dev.attest.log.Topics;
import dev.attest.store.CommitPoint;
import dev.attest.store.FeatureLevel;
import dev.attest.store.SnapshotCatalog;
import dev.attest.store.commit.CommitRecordDecoder;
import dev.attest.store.commit.EncodedCommitRecord;
import dev.attest.testkit.simulation.SimulatedCluster;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Turns what the brokers commit into events and history. */
final class LogObserver implements SimulatedCluster.Listener {
    private record ClaimKey(int task, long controlOffset) {}

    /** A damaged control topic uses an offset again. */
    private final Map<ClaimKey, List<UUID>> sessionsByClaim = new HashMap<>();

    private final Environment environment;
    private final History history;
    private final TornShares tornShares;
    private final ForkDecoder decoder = new ForkDecoder();
    private FeatureLevel featureLevel = FeatureLevel.MINIMUM;
    private boolean hasTransaction;

    LogObserver(Environment environment, History history) {
        this.environment = environment;
        this.history = history;
        tornShares = new TornShares(environment, history);
    }

    @Override
    public void onCommit(@Nullable UUID sessionId, List<ConsumerRecord<byte[], byte[]>> records) {
        onDecision(sessionId, records, partition -> true);
    }

    boolean hasTornTransaction() {
        return !tornShares.isEmpty();
    }

    @Override
    public void onDecision(
            @Nullable UUID sessionId,
            List<ConsumerRecord<byte[], byte[]>> records,
            Predicate<TopicPartition> isCommitted) {
        Topics topics = environment.getTopics();
        try {
            if (sessionId != null) {
                records.stream()
                        .filter(record -> topics.outputs().contains(record.topic()))
                        .forEach(environment.workload()::observeOutput);
                recordTransaction(
                        tornShares.addTransaction(sessionId, records, isCommitted), listRepairedTasks(records));
                hasTransaction = true;
            }
            for (ConsumerRecord<byte[], byte[]> record : records) {
                if (topics.inputs().contains(record.topic()) && isCommitted.test(TornShares.getPartition(record))) {
                    history.addInput(record);
                } else if (record.topic().equals(topics.getControl().topic())) {
                    recordControl(record);
                }
            }
        } catch (AssertionError | RuntimeException e) {
            environment
                    .recorder()
                    .recordViolation(ExactlyOnce.class.getSimpleName(), String.valueOf(e.getMessage()), e);
        }
    }

    private void checkFormat(ConsumerRecord<byte[], byte[]> record, @Nullable String level3Refusal) {
        if (level3Refusal != null && !featureLevel.isAtLeast(FeatureLevel.LEVEL_4)) {
            environment
                    .recorder()
                    .recordViolation(
                            "FormatsFollowFeatureLevel",
                            "at feature level 3 and offset " + record.offset() + " of " + record.topic() + ", "
                                    + level3Refusal,
                            null);
        }
    }

    private void recordControl(ConsumerRecord<byte[], byte[]> record) {
        ControlRecord value = record.value() == null ? null : ControlCodec.decodeValue(record.value());
        if (value instanceof ControlRecord.Level level && !featureLevel.isAtLeast(level.level())) {
            featureLevel = level.level();
            environment
                    .recorder()
                    .note(
                            hasTransaction
                                    ? "feature level raised after commits"
                                    : "feature level raised before any commit",
                            "");
        }
        if (value != null) {
            checkFormat(record, Level3Formats.checkControlRecord(record.value()));
        }
        if (value instanceof ControlRecord.Claim claim) {
            history.addSession(claim.sessionId(), claim.worker());
            sessionsByClaim
                    .computeIfAbsent(new ClaimKey(claim.partition(), record.offset()), key -> new ArrayList<>())
                    .add(claim.sessionId());
        }
        if (!(value instanceof ControlRecord.LeaderHeartbeatRecord)) {
            String key = new String(record.key(), StandardCharsets.UTF_8);
            environment.recorder().record(new Event.ControlAppended(record.offset(), key, value));
        }
    }

    /** Returns the tasks whose output index in {@code records} names a torn transaction. */
    private Set<Integer> listRepairedTasks(List<ConsumerRecord<byte[], byte[]>> records) {
        Set<Integer> tasks = new HashSet<>();
        for (ConsumerRecord<byte[], byte[]> record : records) {
            OutputIndex index = record.topic().equals(environment.getTopics().getChangelog())
                    ? OutputIndex.decodeRecord(TornShares.getPartition(record), record.key(), record.value())
                    : null;
            if (index != null && !index.repairedTransactions().isEmpty()) {
                tasks.add(record.partition());
            }
        }
        return tasks;
    }

    /** An operator's repair commits the record of a worker, also of a transaction that only damage has made look torn. */
    private UUID findAuthor(int task, CommitPoint commit, Set<Integer> repairedTasks) {
        UUID author = tornShares.getAuthor(task);
        return repairedTasks.contains(task) && history.isOperatorSession(author) && history.isLogDamaged()
                ? sessionsByClaim
                        .getOrDefault(new ClaimKey(task, commit.header().claimOffset()), List.of())
                        .stream()
                        .filter(session -> !history.isOperatorSession(session))
                        .reduce(author, (earlier, later) -> later)
                : author;
    }

    private void recordTransaction(List<ConsumerRecord<byte[], byte[]>> records, Set<Integer> repairedTasks) {
        SortedMap<Integer, List<CommitPoint>> operatorCommits = new TreeMap<>();
        Set<Integer> resetPartitions = new HashSet<>();
        Set<Integer> repeatedPartitions = new HashSet<>();
        SortedMap<Integer, CommitPoint> commits = new TreeMap<>();
        Map<Integer, List<ConsumerRecord<byte[], byte[]>>> outputs = new HashMap<>();
        for (ConsumerRecord<byte[], byte[]> record : records) {
            if (record.topic().equals(environment.getTopics().getChangelog())) {
                CommitRecordDecoder.Decoded decoded = decoder.addPart(record);
                if (decoded != null) {
                    checkFormat(
                            record, Level3Formats.checkCommit(decoded.record().getHeader()));
                    CommitPoint commit = new CommitPoint(decoded.record().getHeader(), decoded.offset());
                    if (history.addRepeatedCommit(record.partition(), commit)) {
                        repeatedPartitions.add(record.partition());
                        continue;
                    }
                    if (history.isOperatorSession(findAuthor(record.partition(), commit, repairedTasks))) {
                        operatorCommits
                                .computeIfAbsent(record.partition(), key -> new ArrayList<>())
                                .add(commit);
                        if ((decoded.record() instanceof EncodedCommitRecord encoded && encoded.isReset())
                                || SnapshotCatalog.isAdoption(commit.header())) {
                            resetPartitions.add(record.partition());
                        }
                        continue;
                    }
                    Invariant.require(
                            commits.put(record.partition(), commit) == null,
                            () -> "a transaction has two commit records of task " + record.partition());
                }
            } else {
                outputs.computeIfAbsent(environment.workload().getSourcePartition(record), key -> new ArrayList<>())
                        .add(record);
            }
        }
        outputs.keySet().removeAll(repeatedPartitions);
        operatorCommits.forEach(
                (partition, own) -> history.addOperatorCommits(partition, own, resetPartitions.contains(partition)));
        Invariant.require(
                commits.keySet().containsAll(outputs.keySet()),
                () -> "a transaction has outputs of tasks " + outputs.keySet() + " but commit records of "
                        + commits.keySet());
        commits.forEach((partition, commit) -> environment
                .recorder()
                .record(new Event.Committed(
                        partition,
                        commit,
                        outputs.getOrDefault(partition, List.of()),
                        findAuthor(partition, commit, repairedTasks))));
    }
}
