package dev.attest.config;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.ConfigDef;

/** What a Kafka setting applies to. Its key prefix is the name in lower case and a dot. */
public enum KafkaScope {
    CONSUMER,
    PRODUCER,
    ADMIN,
    /** The internal topics, when they are created. */
    TOPIC;

    String getPrefix() {
        return name().toLowerCase(Locale.ROOT) + ".";
    }

    ConfigDef getDefinition() {
        return switch (this) {
            case CONSUMER -> ConsumerConfig.configDef();
            case PRODUCER -> ProducerConfig.configDef();
            case ADMIN -> AdminClientConfig.configDef();
            case TOPIC -> defineTopicKeys();
        };
    }

    /**
     * Returns the keys that exactly-once processing depends on, each with the only value that a user can give, or with
     * an empty string if the runtime chooses the value.
     */
    Map<String, String> getReservedKeys() {
        return switch (this) {
            case CONSUMER ->
                Map.of(
                        "isolation.level", "read_committed",
                        "enable.auto.commit", "false",
                        "auto.offset.reset", "none",
                        "allow.auto.create.topics", "false",
                        "check.crcs", "true",
                        "group.id", "",
                        "group.instance.id", "",
                        "key.deserializer", "",
                        "value.deserializer", "",
                        "interceptor.classes", "");
            case PRODUCER ->
                Map.of(
                        "acks", "all",
                        "enable.idempotence", "true",
                        "retries", "",
                        "transactional.id", "",
                        "transaction.two.phase.commit.enable", "false",
                        "key.serializer", "",
                        "value.serializer", "",
                        "interceptor.classes", "");
            case ADMIN -> Map.of("bootstrap.controllers", "");
            case TOPIC ->
                Map.of(
                        "cleanup.policy", "",
                        "retention.ms", "",
                        "retention.bytes", "",
                        "delete.retention.ms", "",
                        "message.timestamp.type", "",
                        "message.timestamp.before.max.ms", "",
                        "message.timestamp.after.max.ms", "",
                        "unclean.leader.election.enable", "false");
        };
    }

    /** The client library has the names of topic settings, but no definition of them. */
    private static ConfigDef defineTopicKeys() {
        ConfigDef definition = new ConfigDef();
        for (String key : List.of(
                "compression.type",
                "compression.gzip.level",
                "compression.lz4.level",
                "compression.zstd.level",
                "file.delete.delay.ms",
                "flush.messages",
                "flush.ms",
                "index.interval.bytes",
                "local.retention.bytes",
                "local.retention.ms",
                "max.message.bytes",
                "min.insync.replicas",
                "preallocate",
                "remote.storage.enable",
                "segment.bytes",
                "segment.index.bytes",
                "segment.jitter.ms",
                "segment.ms")) {
            definition.define(key, ConfigDef.Type.STRING, null, ConfigDef.Importance.LOW, "");
        }
        return definition;
    }
}
