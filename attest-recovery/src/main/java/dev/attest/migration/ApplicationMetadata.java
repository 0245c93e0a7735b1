package dev.attest.migration;

import dev.attest.config.ConfigurationException;
import dev.attest.control.Agreement;
import dev.attest.control.ControlReader;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlView;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.store.StoreDefinition;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** What the control topic states about a payments application. */
record ApplicationMetadata(ControlView control) {
    static ApplicationMetadata readControlTopic(Cluster cluster, Log log, String applicationId) {
        TopicPartition partition = Topics.createInternal(applicationId).getControl();
        if (cluster.findTopic(partition.topic()).isEmpty()) {
            throw new IllegalStateException("Topic " + partition.topic() + " does not exist. Follow docs/runbook.md");
        }
        return new ApplicationMetadata(ControlReader.readToEnd(log, partition, cluster.getScheduling()));
    }

    /** The checks of an import would pass for a topic that the application does not read. */
    void requireInput(String topic) {
        Agreement agreement = control.getAgreement();
        if (agreement != null && !agreement.getDefinition().isInput(topic)) {
            throw new ConfigurationException(
                    "The application does not read topic " + topic + "; check --input and --application-id");
        }
    }

    /** Returns the longest window that the workers have registered. */
    long getWindowSeconds() {
        // After 'attest recover unpin-windows', only the agreement has it.
        return Stream.concat(
                        control.getIdentities().stream().map(ControlRecord.Identity::stores),
                        Stream.ofNullable(control.getAgreement())
                                .map(agreement -> agreement.getDefinition().stores()))
                .flatMap(stores -> stores.values().stream())
                .mapToLong(StoreDefinition::windowSeconds)
                .max()
                .orElse(0);
    }

    /** Returns whether both applications have pinned the same ID of {@code topic}. */
    boolean sharesTopic(ApplicationMetadata other, String topic) {
        return !Collections.disjoint(listPinnedIds(topic), other.listPinnedIds(topic));
    }

    /** Returns whether the application uses the name {@code topic}, even if that topic has been recreated since. */
    boolean usesTopic(String topic) {
        return !listPinnedIds(topic).isEmpty();
    }

    Stream<UUID> streamPinnedIds() {
        return control.getIdentities().stream()
                .flatMap(identity -> identity.topics().values().stream())
                .map(ControlRecord.PinnedTopic::id);
    }

    private List<UUID> listPinnedIds(String topic) {
        return control.getIdentities().stream()
                .flatMap(identity -> Stream.ofNullable(identity.topics().get(topic)))
                .map(ControlRecord.PinnedTopic::id)
                .toList();
    }

    /** Returns the changelog's pinned partition count, or 0 without an identity record. */
    int getTaskCount(String applicationId) {
        String changelog = Topics.createInternal(applicationId).getChangelog();
        return control.getIdentities().stream()
                .flatMap(identity -> Stream.ofNullable(identity.topics().get(changelog)))
                .mapToInt(ControlRecord.PinnedTopic::partitionCount)
                .min()
                .orElse(0);
    }

    Stream<String> streamInputTopics() {
        return Stream.ofNullable(control.getAgreement())
                .map(Agreement::getDefinition)
                .flatMap(definition -> definition.topics().keySet().stream().filter(definition::isInput));
    }

    /** Returns nothing for workers of 0.1.0, which agree on no definition. */
    Optional<String> findOutputTopic() {
        return Optional.ofNullable(control.getAgreement())
                .map(Agreement::getDefinition)
                .flatMap(definition -> definition.topics().keySet().stream()
                        .filter(topic -> !definition.isInput(topic))
                        .findFirst());
    }

    /** Returns {@code <output topic ID>/<the partition count that the tasks use>}, or an empty string. */
    String describeOutput() {
        return findOutputTopic().stream()
                .flatMap(name -> control.getIdentities().stream()
                        .flatMap(identity -> Stream.ofNullable(identity.topics().get(name))))
                .min(Comparator.comparingInt(ControlRecord.PinnedTopic::partitionCount))
                .map(topic -> topic.id() + "/" + topic.partitionCount())
                .orElse("");
    }
}
