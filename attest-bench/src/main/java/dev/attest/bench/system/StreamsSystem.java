package dev.attest.bench.system;

import dev.attest.bench.peer.streams.LagFile;
import dev.attest.bench.peer.streams.StreamsPayments;
import dev.attest.harness.cluster.ClusterAdmin;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.MemberDescription;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.errors.GroupIdNotFoundException;

/** Kafka Streams, with static membership and the shortest timeouts that a default broker accepts. */
public record StreamsSystem(String name, List<String> properties) implements SystemUnderTest {
    /** In changelog offsets: the default of {@code acceptable.recovery.lag}. */
    public static final long MAX_STANDBY_LAG = 10_000;

    public static String getIdChangelogTopic(Job job) {
        return job.applicationId() + "-seen-changelog";
    }

    public static String getTotalsChangelogTopic(Job job) {
        return job.applicationId() + "-totals-changelog";
    }

    @Override
    public List<String> createCommand(WorkerSpec spec) {
        List<String> command = PeerCommand.createCommand("attest-bench", StreamsPayments.class.getName(), spec);
        command.addAll(List.of(
                "application.id=" + spec.job().applicationId(),
                "num.stream.threads=" + spec.threadCount(),
                "num.standby.replicas=" + spec.standbyCount(),
                "group.instance.id=" + spec.getName(),
                "client.id=" + spec.getName(),
                "state.cleanup.delay.ms=" + Job.WINDOW.toMillis(),
                "session.timeout.ms=6000",
                "heartbeat.interval.ms=500",
                "acceptable.recovery.lag=250000",
                "probing.rebalance.interval.ms=60000",
                "max.warmup.replicas=" + spec.job().partitionCount()));
        if (spec.traffic() == WorkerSpec.Traffic.STEADY) {
            command.addAll(List.of(
                    "transaction.timeout.ms=2000",
                    "main.consumer.fetch.min.bytes=16384",
                    "main.consumer.fetch.max.wait.ms=25"));
        } else {
            command.add("transaction.timeout.ms=60000");
        }
        command.addAll(properties);
        return command;
    }

    @Override
    public List<String> createLibraryCommand(Class<?> attestClass, Class<?> streamsClass, Path temporaryDirectory) {
        List<String> command =
                PeerCommand.createPeerCommand("attest-bench", streamsClass.getName(), 1, temporaryDirectory);
        command.addAll(properties);
        return command;
    }

    @Override
    public List<String> listChangelogTopics(Job job) {
        return List.of(getIdChangelogTopic(job), getTotalsChangelogTopic(job));
    }

    @Override
    public AssignmentReader openAssignmentReader(Job job, Admin admin, Path logFile) {
        return () -> readAssignment(job, admin, logFile);
    }

    private static Assignment readAssignment(Job job, Admin admin, Path logFile) {
        ConsumerGroupDescription group;
        try {
            group = ClusterAdmin.getResult(admin.describeConsumerGroups(List.of(job.applicationId()))
                    .describedGroups()
                    .get(job.applicationId()));
        } catch (GroupIdNotFoundException e) {
            return Assignment.UNKNOWN;
        }
        if (group.groupState() != GroupState.STABLE) {
            return Assignment.UNKNOWN;
        }
        Map<Integer, String> owners = new TreeMap<>();
        Map<String, Integer> taskCounts = new TreeMap<>();
        for (MemberDescription member : group.members()) {
            // Kafka Streams appends the thread number to group.instance.id.
            String worker = member.groupInstanceId().orElseThrow().replaceFirst("-\\d+$", "");
            taskCounts.merge(worker, member.assignment().topicPartitions().size(), Integer::sum);
            member.assignment().topicPartitions().forEach(partition -> owners.put(partition.partition(), worker));
        }
        // An unbalanced assignment is temporary: a probing rebalance will move tasks.
        boolean isRestoring = taskCounts.isEmpty()
                || Collections.max(taskCounts.values()) - Collections.min(taskCounts.values()) > 1
                || taskCounts.keySet().stream()
                        .anyMatch(worker -> new LagFile(logFile.resolveSibling(worker)).readLag() > MAX_STANDBY_LAG);
        return new Assignment(owners, Map.of(), Optional.empty(), isRestoring);
    }
}
