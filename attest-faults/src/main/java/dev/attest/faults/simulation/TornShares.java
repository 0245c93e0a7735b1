package dev.attest.faults.simulation;

import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.invariant.HaltNamesTheDamage;
import dev.attest.faults.simulation.invariant.Invariant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Checks that a task's next transaction after a torn one repeats exactly its aborted records. To the other invariants, a torn
 * transaction and its repairs are one transaction, which commits when the commit record does.
 */
final class TornShares {
    /** {@code outputs} are all those of the first transaction, and {@code missing} the records that no repair has committed. */
    private record Share(
            UUID sessionId, List<ConsumerRecord<byte[], byte[]>> outputs, Map<TopicPartition, List<String>> missing) {}

    private final Environment environment;
    private final History history;
    private final Map<Integer, UUID> authors = new HashMap<>();
    private final Map<Integer, Share> tornShares = new HashMap<>();

    TornShares(Environment environment, History history) {
        this.history = history;
        this.environment = environment;
    }

    /** Returns the session that has computed the task's last transaction, which is not the one that has repaired it. */
    UUID getAuthor(int task) {
        return Objects.requireNonNull(authors.get(task));
    }

    boolean isEmpty() {
        return tornShares.isEmpty();
    }

    /** Returns the commit records among a transaction's {@code records} that have committed, with all their outputs. */
    List<ConsumerRecord<byte[], byte[]>> addTransaction(
            UUID sessionId, List<ConsumerRecord<byte[], byte[]>> records, Predicate<TopicPartition> isCommitted) {
        Map<Integer, List<ConsumerRecord<byte[], byte[]>>> recordsByTask = records.stream()
                .filter(record -> isOutput(record) || record.key() == null)
                .collect(Collectors.groupingBy(
                        record -> isOutput(record)
                                ? environment.workload().getSourcePartition(record)
                                : record.partition(),
                        TreeMap::new,
                        Collectors.toList()));
        List<ConsumerRecord<byte[], byte[]>> committed = new ArrayList<>();
        recordsByTask.forEach((task, own) -> committed.addAll(addShare(sessionId, task, own, isCommitted)));
        return committed;
    }

    private List<ConsumerRecord<byte[], byte[]>> addShare(
            UUID sessionId,
            int task,
            List<ConsumerRecord<byte[], byte[]>> records,
            Predicate<TopicPartition> isCommitted) {
        Map<TopicPartition, List<String>> contents = records.stream()
                .collect(Collectors.groupingBy(
                        TornShares::getPartition,
                        HashMap::new,
                        Collectors.mapping(this::describeContent, Collectors.toList())));
        if (contents.keySet().stream().noneMatch(isCommitted)) {
            return List.of();
        } else if (!contents.keySet().stream().allMatch(isCommitted)) {
            environment.recorder().note(HaltNamesTheDamage.TEAR_NOTE, "task " + task);
        }
        Share torn = tornShares.remove(task);
        List<ConsumerRecord<byte[], byte[]>> outputs =
                records.stream().filter(this::isOutput).toList();
        UUID author = sessionId;
        TopicPartition changelog = new TopicPartition(environment.getTopics().getChangelog(), task);
        // Damage can make the repair impossible or larger. The oracle then judges the results. A transaction with
        // another
        // commit record has computed its outputs again.
        if (torn != null
                && (!history.isLogDamaged()
                        || (contents.entrySet().stream().anyMatch(torn.missing().entrySet()::contains)
                                && (!contents.containsKey(changelog)
                                        || contents.get(changelog)
                                                .equals(torn.missing().get(changelog)))))) {
            author = torn.sessionId();
            Invariant.require(
                    history.isLogDamaged() || contents.equals(torn.missing()),
                    () -> "task " + task + " commits other records than those that were aborted in "
                            + torn.missing().keySet());
            contents.keySet()
                    .forEach(partition ->
                            environment.recorder().note("tear repaired in " + partition.topic(), "task " + task));
            outputs = torn.outputs();
        } else {
            history.markTransaction(task, sessionId, !isCommitted.test(changelog));
        }
        authors.put(task, author);
        contents.keySet().removeIf(isCommitted);
        if (!contents.isEmpty()) {
            tornShares.put(task, new Share(author, outputs, contents));
        }
        List<ConsumerRecord<byte[], byte[]>> parts = records.stream()
                .filter(record -> !isOutput(record) && isCommitted.test(getPartition(record)))
                .toList();
        return parts.isEmpty()
                ? parts
                : Stream.concat(outputs.stream(), parts.stream()).toList();
    }

    private boolean isOutput(ConsumerRecord<byte[], byte[]> record) {
        return !record.topic().equals(environment.getTopics().getChangelog());
    }

    static TopicPartition getPartition(ConsumerRecord<byte[], byte[]> record) {
        return new TopicPartition(record.topic(), record.partition());
    }

    private String describeContent(ConsumerRecord<byte[], byte[]> record) {
        return Arrays.hashCode(record.key()) + " " + Arrays.hashCode(record.value())
                + (isOutput(record)
                        ? " " + record.timestamp() + " " + record.headers().hashCode()
                        : "");
    }
}
