package dev.attest.log.kafka;

import dev.attest.log.Futures;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.PreflightReport;
import dev.attest.log.Topics;
import dev.attest.log.kafka.protocol.RequestLoop;
import dev.attest.log.kafka.protocol.Route;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.InitProducerIdRequest;

/** Applies the checks of {@link Provisioner} without stopping at the first failure, and writes to no topic of the application. */
public final class Preflight {
    /** The checks that follow those of the cluster. {@code description} has the {@code absentTopics} as a worker would create them. */
    @FunctionalInterface
    public interface ApplicationCheck {
        List<String> findProblems(Log log, LogDescription description, Set<String> absentTopics);
    }

    private final Map<String, Integer> absentPartitionCounts = new HashMap<>();
    private final RequestLoop loop;
    private final KafkaConfig config;
    private final Topics topics;
    private final List<String> problems = new ArrayList<>();
    private final List<String> warnings = new ArrayList<>();

    private Preflight(RequestLoop loop, KafkaConfig config, Topics topics) {
        this.loop = loop;
        this.config = config;
        this.topics = topics;
    }

    /** Blocks. Fails like {@link KafkaLog#open} only if the cluster is unreachable or refuses the credentials. */
    public static PreflightReport checkCluster(KafkaConfig config, Topics topics, ApplicationCheck applicationCheck) {
        try (KafkaLog log = KafkaLog.connect(config, topics.applicationId())) {
            Preflight preflight = new Preflight(log.getRequestLoop(), config, topics);
            preflight.checkSettings(preflight.checkAcls());
            preflight.checkTransactionTimeout();
            if (preflight.problems.isEmpty()) {
                preflight.checkApplication(log, applicationCheck);
            } else {
                preflight.warnings.add("The job is compared with the application only once these problems are solved");
            }
            return new PreflightReport(List.copyOf(preflight.problems), List.copyOf(preflight.warnings));
        } catch (CompletionException e) {
            throw Provisioner.translateFailure(config, "check the Kafka cluster", e);
        }
    }

    private void checkApplication(Log log, ApplicationCheck check) {
        LogDescription existing = log.describeTopics(topics.listAll()).join();
        SortedMap<String, LogDescription.Topic> described = new TreeMap<>(existing.topics());
        absentPartitionCounts.keySet().removeAll(described.keySet());
        absentPartitionCounts.forEach((name, count) ->
                described.put(name, new LogDescription.Topic(UUID.randomUUID(), Collections.nCopies(count, -1), 0)));
        problems.addAll(check.findProblems(
                log, new LogDescription(existing.clusterId(), described), absentPartitionCounts.keySet()));
    }

    /** Any broker validates the timeout before it finds that it does not coordinate the ID. The one that does stores an unused ID. */
    private void checkTransactionTimeout() {
        int timeoutMs = new ClientSettings(config).getTransactionTimeoutMs();
        var request = new InitProducerIdRequestData()
                .setTransactionalId(topics.getTransactionalId(UUID.randomUUID()) + "-preflight")
                .setTransactionTimeoutMs(timeoutMs);
        if (loop.call(
                        Route.ANY_BROKER,
                        loop.getDefaultPolicy(),
                        new InitProducerIdRequest.Builder(request),
                        response -> response.errorCounts().containsKey(Errors.INVALID_TRANSACTION_TIMEOUT))
                .join()) {
            problems.add("producer.transaction.timeout.ms is " + timeoutMs
                    + ", which exceeds the brokers' transaction.max.timeout.ms; lower the former or raise the latter");
        }
    }

    /** Returns the topics whose settings the ACLs hide. */
    private Set<String> checkAcls() {
        AclInspector acls = new AclInspector(loop);
        Map<String, Set<AclOperation>> denied =
                acls.findDeniedOperations(topics).join();
        // Create on the cluster also permits a creation, but is not among a topic's operations.
        boolean mayCreate = acls.mayCreateTopics(topics).join();
        Set<String> hidden = new HashSet<>();
        denied.forEach((topic, operations) -> {
            if (mayCreate) {
                operations.remove(AclOperation.CREATE);
            }
            if (!topic.equals(ClusterState.TRANSACTION_LOG)
                    && (operations.remove(AclOperation.DESCRIBE)
                            || operations.contains(AclOperation.DESCRIBE_CONFIGS))) {
                hidden.add(topic);
                if (acls.mayDescribeSettings(topic).join()) {
                    operations.remove(AclOperation.DESCRIBE_CONFIGS);
                }
            }
            if (!operations.isEmpty()) {
                problems.add(AclInspector.describeMissingAcl(operations, "topic " + topic));
            }
        });
        if (!acls.mayWriteTransactions(topics).join()) {
            problems.add(AclInspector.describeMissingAcl(
                    Set.of(AclOperation.WRITE), "transactional IDs with the prefix " + topics.applicationId() + "-"));
        }
        if (!acls.mayReadGroup(topics.applicationId()).join()) {
            problems.add(AclInspector.describeMissingAcl(Set.of(AclOperation.READ), "group " + topics.applicationId()));
        }
        return hidden;
    }

    private void checkSettings(Set<String> hiddenTopics) {
        List<String> visible = topics.listAll().stream()
                .filter(topic -> !hiddenTopics.contains(topic))
                .toList();
        if (!hiddenTopics.isEmpty()) {
            warnings.add("Topics " + hiddenTopics.stream().sorted().toList()
                    + " are not checked until their ACLs are granted");
        }
        ClusterState cluster =
                new ClusterInspector(loop).describeCluster(visible).join();
        List<String> userTopics = Provisioner.listUserTopics(topics);
        userTopics.stream()
                .filter(topic -> visible.contains(topic) && !cluster.topics().containsKey(topic))
                .forEach(topic -> problems.add(Provisioner.describeAbsence(topics, topic)));
        SafetyRules rules = new SafetyRules(cluster, topics);
        problems.addAll(rules.findViolations());
        warnings.addAll(rules.findWarnings());
        if (cluster.topics().keySet().containsAll(userTopics)) {
            Provisioner.findPartitionCountProblem(config, topics, cluster).ifPresent(problems::add);
            InternalTopics.createForCluster(config, topics, cluster).listAll().stream()
                    .filter(topic ->
                            visible.contains(topic.name()) && !cluster.topics().containsKey(topic.name()))
                    .forEach(this::checkCreation);
        }
    }

    /** The controller applies the cluster's limits and its creation policy. */
    private void checkCreation(NewTopic topic) {
        absentPartitionCounts.put(
                topic.name(),
                topic.replicasAssignments() == null
                        ? topic.numPartitions()
                        : topic.replicasAssignments().size());
        try {
            TopicCreation.validateCreation(loop, topic).join();
        } catch (CompletionException e) {
            // checkAcls has reported a missing ACL.
            if (!(e.getCause() instanceof TopicExistsException || e.getCause() instanceof AuthorizationException)) {
                problems.add("Topic " + topic.name() + " cannot be created: "
                        + Futures.describeError(Futures.unwrapCause(e)));
            }
        }
    }
}
