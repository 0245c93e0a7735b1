package dev.attest.faults.simulation;

import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.log.OffsetRange;
import dev.attest.log.PublishedOffset;
import dev.attest.log.Topics;
import dev.attest.payments.PaymentResults;
import dev.attest.store.CommitChain;
import dev.attest.store.CommitPoint;
import dev.attest.store.InputPosition;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.SimulatedTransaction;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * The ways in which the log can lose or change confirmed data. Each is applied after every worker has a checkpoint of
 * every task's last commit.
 */
enum LogDamage {
    LOST_CHANGELOG_TAIL,
    REPLACED_LAST_COMMIT,
    FORKED_CHANGELOG,
    TRIMMED_CHANGELOG,
    RECREATED_CHANGELOG,
    RECREATED_CONTROL_TOPIC,
    LOST_INPUT_TAIL,
    TRIMMED_INPUT,
    RECREATED_INPUT,
    ADDED_INPUT_PARTITION,
    /** The changelog's tail is lost together with the results of its commits. */
    LOST_COMMITS_AND_RESULTS,
    FOREIGN_CHANGELOG_RECORD,
    RECREATED_CHANGELOG_AND_INPUT,
    /** Another cluster has the control records and the committed input, at lower offsets, and an empty changelog. */
    MIRRORED_CLUSTER,
    /** As {@link #TRIMMED_CHANGELOG}, while the owner runs. It needs no operator unless further faults interrupt the repair. */
    CHANGELOG_TRIMMED_UNDER_OWNER,
    /** Each task keeps only one copy, so the first worker to start can lack any of them. */
    RECREATED_CHANGELOG_AND_CONTROL_TOPIC,
    /** Every copy of the task is lost too. If an output shows the loss, the consumer group can lack its offsets. */
    LOST_TAIL_WITHOUT_CHECKPOINT;

    static final String FOREIGN_TEXT = "text from another producer";

    /** Returns whether running workers must notice the damage too, and not only those that start after it. */
    boolean isDetectedWhileRunning() {
        return switch (this) {
            case LOST_CHANGELOG_TAIL, RECREATED_CHANGELOG, RECREATED_CONTROL_TOPIC, ADDED_INPUT_PARTITION -> true;
            default -> false;
        };
    }

    /** Returns whether the simulation continues with the runbook. Its model cannot follow a replay without results. */
    boolean isFollowedByRunbook() {
        return this != ADDED_INPUT_PARTITION && this != LOST_TAIL_WITHOUT_CHECKPOINT;
    }

    /** Deletes the copies of the damaged {@code partitions} that are lost together with the log's data. No worker runs. */
    void deleteCopies(Environment environment, Fleet fleet, List<Integer> partitions) {
        if (this != RECREATED_CHANGELOG_AND_CONTROL_TOPIC && this != LOST_TAIL_WITHOUT_CHECKPOINT) {
            return;
        }
        for (int partition : partitions) {
            List<Machine> machines = new ArrayList<>(fleet.machines());
            if (this == RECREATED_CHANGELOG_AND_CONTROL_TOPIC) {
                machines.remove(environment.scheduler().drawElement(fleet.listEnabled()));
            }
            for (Machine machine : machines) {
                machine.getDisk().device().remove(StateDisk.DIRECTORY.resolve(Integer.toString(partition)));
                machine.getDisk().durableSequences().remove(partition);
            }
        }
    }

    /** Damages the log and returns the tasks that must halt. */
    List<Integer> apply(Environment environment, History history) {
        Scheduler scheduler = environment.scheduler();
        Scenario scenario = environment.scenario();
        Topics topics = environment.getTopics();
        int partition = environment.drawPartition();
        CommitPoint last = Objects.requireNonNull(history.getLastCommit(partition));
        String inputTopic = environment.listExternalInputs().stream()
                .max(Comparator.comparingLong(topic ->
                        environment.getPartition(topic, partition).getOffsets().end()))
                .orElseThrow();
        SimulatedPartition input = environment.getPartition(inputTopic, partition);
        SimulatedPartition changelog = environment.getPartition(topics.getChangelog(), partition);
        switch (this) {
            case LOST_CHANGELOG_TAIL -> changelog.loseTail(last.offset() - scheduler.drawLogUniform(last.offset()));
            case REPLACED_LAST_COMMIT -> {
                changelog.loseTail(last.offset());
                appendSibling(environment, history, partition, last);
            }
            case FORKED_CHANGELOG -> appendSibling(environment, history, partition, last);
            case TRIMMED_CHANGELOG, CHANGELOG_TRIMMED_UNDER_OWNER ->
                changelog.deleteBefore(scheduler
                                .getRandom()
                                .nextLong(
                                        last.header().rebuildStart().offset(),
                                        changelog.getOffsets().end())
                        + 1);
            case LOST_COMMITS_AND_RESULTS -> loseCommitsAndResults(environment, history, partition, last);
            case FOREIGN_CHANGELOG_RECORD ->
                environment
                        .cluster()
                        .append(new ProducerRecord<>(
                                topics.getChangelog(), partition, null, FOREIGN_TEXT.getBytes(StandardCharsets.UTF_8)));
            case LOST_INPUT_TAIL ->
                input.loseTail(input.getOffsets().end()
                        - 1
                        - scheduler.drawLogUniform(input.getOffsets().end() - 1));
            case RECREATED_CHANGELOG_AND_INPUT -> {
                recreateChangelog(environment);
                recreateInput(environment, history, inputTopic);
            }
            case MIRRORED_CLUSTER -> mirrorCluster(environment, history);
            case RECREATED_CHANGELOG_AND_CONTROL_TOPIC -> {
                recreateChangelog(environment);
                environment.cluster().createTopic(topics.getControl().topic(), 1, 1 << 20);
                if (scheduler.drawChance(0.5)) {
                    // Earlier releases publish offsets without metadata.
                    environment
                            .cluster()
                            .getGroupOffsets()
                            .replaceAll((name, published) -> new PublishedOffset(published.offset(), ""));
                }
            }
            case LOST_TAIL_WITHOUT_CHECKPOINT -> loseTailWithoutCheckpoint(environment, history, input, last);
            case TRIMMED_INPUT -> {
                environment.cluster().append(new ProducerRecord<>(inputTopic, partition, null, null));
                input.deleteBefore(input.getOffsets().end());
            }
            case RECREATED_CHANGELOG -> recreateChangelog(environment);
            case RECREATED_CONTROL_TOPIC ->
                environment.cluster().createTopic(topics.getControl().topic(), 1, 1 << 20);
            case RECREATED_INPUT -> recreateInput(environment, history, inputTopic);
            case ADDED_INPUT_PARTITION -> environment.cluster().addPartition(inputTopic);
        }
        history.retainInput(
                inputTopic,
                partition,
                environment.getPartition(inputTopic, partition).getOffsets());
        return switch (this) {
            case LOST_CHANGELOG_TAIL,
                    LOST_COMMITS_AND_RESULTS,
                    LOST_TAIL_WITHOUT_CHECKPOINT,
                    FOREIGN_CHANGELOG_RECORD,
                    REPLACED_LAST_COMMIT,
                    FORKED_CHANGELOG,
                    TRIMMED_CHANGELOG,
                    LOST_INPUT_TAIL,
                    CHANGELOG_TRIMMED_UNDER_OWNER,
                    TRIMMED_INPUT -> List.of(partition);
            default -> IntStream.range(0, scenario.taskCount()).boxed().toList();
        };
    }

    private static void loseTailWithoutCheckpoint(
            Environment environment, History history, SimulatedPartition input, CommitPoint last) {
        int partition = input.getName().partition();
        long earlierCount = last.header().sequence() - 1;
        CommitPoint kept = history.getCommit(
                partition, earlierCount - environment.scheduler().drawLogUniform(earlierCount));
        environment
                .getPartition(environment.getTopics().getChangelog(), partition)
                .loseTail(Objects.requireNonNull(history.getNextCommit(partition, kept))
                        .offset());
        InputPosition position = kept == null
                ? null
                : kept.header().progress().positions().get(input.getName().topic());
        if (environment.workload() instanceof PaymentsWorkload
                && position != null
                && !input.readCommitted(position.offset()).isEmpty()
                && environment.scheduler().drawChance(0.7)) {
            environment.cluster().getGroupOffsets().clear();
        }
    }

    private static void recreateChangelog(Environment environment) {
        environment
                .cluster()
                .createTopic(
                        environment.getTopics().getChangelog(),
                        environment.scenario().taskCount(),
                        environment.scenario().maxRecordBytes());
    }

    /** Results that other tasks have read stay, and so do those without which the log could not rebuild the task. */
    private static void loseCommitsAndResults(
            Environment environment, History history, int partition, CommitPoint last) {
        SimulatedPartition changelog =
                environment.getPartition(environment.getTopics().getChangelog(), partition);
        long keptCount = last.header().sequence()
                - 1
                - environment.scheduler().drawLogUniform(last.header().sequence() - 1);
        CommitPoint kept = history.getCommit(partition, keptCount);
        changelog.loseTail(
                Objects.requireNonNull(history.getNextCommit(partition, kept)).offset());
        if (environment.getTopics().outputs().stream()
                        .noneMatch(environment.getTopics().inputs()::contains)
                && kept != null
                && kept.header().rebuildStart().offset()
                        >= changelog.getOffsets().start()
                && environment.getTopics().managed().stream()
                        .allMatch(topic -> environment
                                        .getPartition(topic, partition)
                                        .getOffsets()
                                        .start()
                                == 0)) {
            history.loseCommits(partition, (int) keptCount);
            if (environment.workload() instanceof PaymentsWorkload) {
                truncateResults(environment, partition, kept);
            }
        }
    }

    /** Removes the results after {@code kept} from the output, where {@code attest recover} would find them. */
    private static void truncateResults(Environment environment, int partition, CommitPoint kept) {
        InputPosition position = kept.header()
                .progress()
                .positions()
                .get(environment.listExternalInputs().get(0));
        SimulatedPartition output =
                environment.getPartition(environment.getTopics().outputs().get(0), partition);
        for (var result : output.readCommitted(0)) {
            Matcher matcher = PaymentResults.RESULT_PATTERN.matcher(new String(result.value(), StandardCharsets.UTF_8));
            if (position == null
                    || (matcher.matches() && Long.parseLong(matcher.group("offset")) >= position.offset())) {
                output.loseTail(result.offset());
                environment.recorder().record(new Event.OutputTruncated(result.topic(), partition, result.offset()));
                return;
            }
        }
    }

    /** Requires that all input has been processed. */
    private static void mirrorCluster(Environment environment, History history) {
        environment.cluster().setClusterId("mirror");
        recreateChangelog(environment);
        int taskCount = environment.scenario().taskCount();
        for (String topic : environment.listExternalInputs()) {
            var partitions = IntStream.range(0, taskCount)
                    .mapToObj(partition ->
                            environment.getPartition(topic, partition).readCommitted(0))
                    .toList();
            environment.cluster().createTopic(topic, taskCount, 1 << 20);
            for (int partition = 0; partition < taskCount; partition++) {
                history.retainInput(topic, partition, new OffsetRange(0, 0));
                for (var record : partitions.get(partition)) {
                    environment
                            .cluster()
                            .append(new ProducerRecord<>(
                                    topic,
                                    partition,
                                    Math.max(0, record.timestamp()),
                                    record.key(),
                                    record.value(),
                                    record.headers()));
                }
                history.markProcessed(
                        topic, partition, partitions.get(partition).size());
            }
        }
    }

    /** Refills each partition with aborted records, so that the old positions are in range and only the ID differs. */
    private static void recreateInput(Environment environment, History history, String topic) {
        List<Long> endOffsets = IntStream.range(0, environment.scenario().taskCount())
                .mapToObj(partition ->
                        environment.getPartition(topic, partition).getOffsets().end())
                .toList();
        environment
                .cluster()
                .createTopic(topic, endOffsets.size(), environment.scenario().maxRecordBytes());
        SimulatedTransaction transaction = environment.cluster().beginTransaction();
        for (int partition = 0; partition < endOffsets.size(); partition++) {
            history.retainInput(topic, partition, new OffsetRange(0, 0));
            for (long offset = 0; offset < endOffsets.get(partition); offset++) {
                transaction.append(new ProducerRecord<>(topic, partition, null, null));
            }
        }
        transaction.abort();
    }

    /** Appends another child of the parent of {@code last}, as an owner that had not seen {@code last} would. */
    private static void appendSibling(Environment environment, History history, int partition, CommitPoint last) {
        CommitPoint parent = history.getCommit(partition, last.header().sequence() - 1);
        new CommitChain(parent == null ? null : parent.header(), 0, new UUID(0, 0), 0)
                .createProgressCommit(last.header().progress())
                .encodeParts(environment.scenario().maxRecordBytes())
                .forEach(part -> environment
                        .cluster()
                        .append(new ProducerRecord<>(environment.getTopics().getChangelog(), partition, null, part)));
    }
}
