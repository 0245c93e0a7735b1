package dev.attest.log.kafka;

import dev.attest.log.Futures;
import dev.attest.log.PreflightReport;
import dev.attest.log.Topics;
import dev.attest.log.kafka.protocol.RequestLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TopicExistsException;

/** Applies the checks of {@link Provisioner} without stopping at the first failure, and changes nothing. */
public final class Preflight {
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
    public static PreflightReport checkCluster(KafkaConfig config, Topics topics) {
        try (KafkaLog log = KafkaLog.connect(config, topics.applicationId())) {
            Preflight preflight = new Preflight(log.getRequestLoop(), config, topics);
            preflight.checkSettings(preflight.checkAcls());
            return new PreflightReport(List.copyOf(preflight.problems), List.copyOf(preflight.warnings));
        } catch (CompletionException e) {
            throw Provisioner.translateFailure(config, "check the Kafka cluster", e);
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
