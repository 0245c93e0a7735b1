package dev.attest.faults.simulation;

import dev.attest.control.ControlRecord;
import dev.attest.control.PublishedCommit;
import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.log.PublishedOffset;
import dev.attest.log.Topics;
import dev.attest.store.CommitPoint;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Finds the states that docs/guarantees.md excludes. A run ends at the first one, and is counted under its name. */
final class Assumptions {
    private final Environment environment;
    private final SimulatedCluster cluster;
    private final Fleet fleet;
    private boolean looksNew;
    private boolean isTruncationPending;

    /** By damage, which is not the owners' truncation. */
    private boolean hasDeletedChangelogRecords;

    private boolean hasStartedAsNew;

    /** By task and by the offset of each of its commits, the ends of all changelogs at that time. */
    private final Map<Integer, NavigableMap<Long, List<Long>>> changelogEnds = new HashMap<>();

    /** By task, those ends at its first lost commit, until it runs or is recovered. The control topic can lose its halt. */
    private final Map<Integer, List<Long>> endsAtLostCommit = new HashMap<>();

    private final Set<Integer> tasksWithUnattributableResults = new HashSet<>();

    Assumptions(Environment environment, Fleet fleet) {
        this.environment = environment;
        this.fleet = fleet;
        cluster = environment.cluster();
    }

    private void inspectCluster() {
        // Applications may share a dead-letter topic, so its records are no evidence.
        Topics topics = environment
                .workload()
                .getProgram()
                .retainDeadLetterTopic(Set.of())
                .getTopics();
        boolean hasResults = topics.outputs().stream()
                .filter(topic -> !topics.managed().contains(topic))
                .anyMatch(this::hasRecords);
        looksNew |= !cluster.isStateFlagSet()
                && cluster.getGroupOffsets().isEmpty()
                && !hasRecords(topics.getChangelog())
                && !hasResults;
    }

    private boolean hasRecords(String topic) {
        return cluster.listPartitions().stream()
                .anyMatch(partition -> partition.getName().topic().equals(topic)
                        && !partition.readCommitted(0).isEmpty());
    }

    private SimulatedPartition getChangelog(int task) {
        return environment.getPartition(environment.getTopics().getChangelog(), task);
    }

    private boolean hasChangelog() {
        return !cluster.describeTopics(List.of(environment.getTopics().getChangelog()))
                .topics()
                .isEmpty();
    }

    private IntStream streamTasks() {
        return IntStream.range(0, environment.scenario().taskCount());
    }

    private void observeLostCommits(Event event) {
        if (event instanceof Event.Committed committed && hasChangelog()) {
            changelogEnds
                    .computeIfAbsent(committed.partition(), task -> new TreeMap<>())
                    .put(
                            committed.commit().offset(),
                            streamTasks()
                                    .mapToObj(task ->
                                            getChangelog(task).getOffsets().end())
                                    .toList());
        } else if (event instanceof Event.LogDamaged damaged && damaged.kind().equals("TRUNCATE_CHANGELOG")) {
            // The event precedes the truncation.
            isTruncationPending = true;
        } else if (event instanceof Event.LogDamaged damaged && damaged.kind().matches("(TRIM|DELETE)_CHANGELOG")) {
            hasDeletedChangelogRecords = true;
        } else if (event instanceof Event.IncidentEnded && isTruncationPending) {
            isTruncationPending = false;
            if (!hasChangelog()) {
                return;
            }
            changelogEnds.forEach((task, ends) -> {
                // A commit whose marker is lost counts too.
                var lost = ends.tailMap(getChangelog(task).getLastStableOffset(), true);
                lost.values().stream().findFirst().ifPresent(first -> endsAtLostCommit.put(task, first));
                lost.clear();
            });
        } else if (event instanceof Event.LogRepaired) {
            endsAtLostCommit.clear();
        } else if (event instanceof Event.Verified verified) {
            int task = verified.copy().partition();
            List<Long> ends = endsAtLostCommit.remove(task);
            if (ends != null
                    && hasChangelog()
                    && hasSharedOutput()
                    && !hasDeletedChangelogRecords
                    && !hasLaterCommit(task, verified.store().getLastCommit())
                    && streamTasks()
                            .anyMatch(other -> other != task && !reachesBack(getChangelog(other), ends.get(other)))) {
                tasksWithUnattributableResults.add(task);
            }
        }
    }

    /** Returns whether the consumer group or a worker's disk has a commit of {@code task} after {@code last}. */
    private boolean hasLaterCommit(int task, @Nullable CommitPoint last) {
        long sequence = last == null ? 0 : last.header().sequence();
        Map<TopicPartition, PublishedOffset> offsets = new HashMap<>(cluster.getGroupOffsets());
        offsets.keySet().removeIf(partition -> partition.partition() != task);
        return PublishedCommit.streamCommits(offsets).anyMatch(commit -> commit.sequence() > sequence)
                || fleet.listEnabled().stream()
                        .map(Machine::getDisk)
                        .anyMatch(disk -> !disk.damagedPartitions().contains(task)
                                && disk.durableSequences().getOrDefault(task, 0L) > sequence);
    }

    private boolean hasSharedOutput() {
        Topics topics = environment.getTopics();
        return !(environment.workload() instanceof PaymentsWorkload payments && payments.getResultFormat() != null)
                && topics.outputs().stream()
                        .anyMatch(topic -> topics.managed().contains(topic)
                                || cluster.listPartitions().stream()
                                                .filter(partition -> partition
                                                        .getName()
                                                        .topic()
                                                        .equals(topic))
                                                .count()
                                        != environment.scenario().taskCount());
    }

    /** Returns whether {@code changelog} has its start, or a whole interval between two audit checkpoints, below {@code offset}. */
    private static boolean reachesBack(SimulatedPartition changelog, long offset) {
        return changelog.getOffsets().start() == 0
                || changelog.readUncommitted(0).stream()
                                .filter(record -> record.offset() < offset
                                        && Arrays.equals(record.key(), "audit".getBytes(StandardCharsets.UTF_8)))
                                .count()
                        >= 2;
    }

    /** Returns the name of a false assumption under which the results of {@code tasks} can repeat, or null. Nothing else is excluded with it. */
    @Nullable
    String findFalseRepeatAssumption(List<Integer> tasks) {
        return !tasks.isEmpty() && tasksWithUnattributableResults.containsAll(tasks)
                ? "a task with lost commits and a shared output was down for longer than the truncation delay"
                : null;
    }

    void observeEvent(Event event) {
        observeLostCommits(event);
        if (event instanceof Event.IncidentEnded) {
            inspectCluster();
        } else if (event instanceof Event.LogRepaired) {
            looksNew = false;
        } else if (event instanceof Event.ControlAppended appended
                && appended.record() instanceof ControlRecord.Identity) {
            hasStartedAsNew |= looksNew
                    && fleet.machines().stream()
                            .anyMatch(machine -> machine.isEnabled()
                                    && machine.getDisk()
                                            .damagedPartitions()
                                            .containsAll(machine.getDisk()
                                                    .durableSequences()
                                                    .keySet()));
        }
    }

    /** Returns the name of an assumption of exact results that is false, or null. */
    @Nullable
    String findFalseSafetyAssumption() {
        return hasStartedAsNew ? "Kafka and the first disk show a new application" : null;
    }
}
