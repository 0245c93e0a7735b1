package dev.attest.faults.simulation;

import dev.attest.faults.simulation.history.History;
import dev.attest.log.Topics;
import dev.attest.store.CommitChain;
import dev.attest.store.CommitPoint;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.SimulatedTransaction;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * The ways in which the log can lose or change confirmed data. Each is applied after every worker has a checkpoint of
 * every task's last commit, since a loss of which no disk knows cannot be detected.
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
    ADDED_INPUT_PARTITION;

    /** Returns whether running workers must notice the damage too, and not only those that start after it. */
    boolean isDetectedWhileRunning() {
        return switch (this) {
            case LOST_CHANGELOG_TAIL, RECREATED_CHANGELOG, RECREATED_CONTROL_TOPIC, ADDED_INPUT_PARTITION -> true;
            default -> false;
        };
    }

    /** Returns whether the input may continue. Otherwise its offsets would repeat, which the model cannot follow. */
    boolean permitsFurtherInput() {
        return this != LOST_INPUT_TAIL && this != RECREATED_INPUT;
    }

    /** Damages the log and returns the tasks that must halt. */
    List<Integer> apply(Environment environment, History history) {
        Scheduler scheduler = environment.scheduler();
        Scenario scenario = environment.scenario();
        Topics topics = environment.getTopics();
        int partition = environment.drawPartition();
        CommitPoint last = Objects.requireNonNull(history.getLastCommit(partition));
        String inputTopic = topics.inputs().stream()
                .filter(topic -> !topics.managed().contains(topic))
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
            case TRIMMED_CHANGELOG ->
                changelog.deleteBefore(scheduler
                                .getRandom()
                                .nextLong(
                                        last.header().rebuildStart().offset(),
                                        changelog.getOffsets().end())
                        + 1);
            case LOST_INPUT_TAIL -> input.loseTail(input.getOffsets().end() - 1);
            case TRIMMED_INPUT -> {
                environment.cluster().append(new ProducerRecord<>(inputTopic, partition, null, null));
                input.deleteBefore(input.getOffsets().end());
            }
            case RECREATED_CHANGELOG ->
                environment
                        .cluster()
                        .createTopic(topics.getChangelog(), scenario.taskCount(), scenario.maxRecordBytes());
            case RECREATED_CONTROL_TOPIC ->
                environment.cluster().createTopic(topics.getControl().topic(), 1, 1 << 20);
            case RECREATED_INPUT -> recreateInput(environment, inputTopic);
            case ADDED_INPUT_PARTITION -> environment.cluster().addPartition(inputTopic);
        }
        return switch (this) {
            case LOST_CHANGELOG_TAIL,
                    REPLACED_LAST_COMMIT,
                    FORKED_CHANGELOG,
                    TRIMMED_CHANGELOG,
                    LOST_INPUT_TAIL,
                    TRIMMED_INPUT -> List.of(partition);
            default -> IntStream.range(0, scenario.taskCount()).boxed().toList();
        };
    }

    /** Refills each partition with aborted records, so that the old positions are in range and only the ID differs. */
    private static void recreateInput(Environment environment, String topic) {
        List<Long> endOffsets = IntStream.range(0, environment.scenario().taskCount())
                .mapToObj(partition ->
                        environment.getPartition(topic, partition).getOffsets().end())
                .toList();
        environment
                .cluster()
                .createTopic(topic, endOffsets.size(), environment.scenario().maxRecordBytes());
        SimulatedTransaction transaction = environment.cluster().beginTransaction();
        for (int partition = 0; partition < endOffsets.size(); partition++) {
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
