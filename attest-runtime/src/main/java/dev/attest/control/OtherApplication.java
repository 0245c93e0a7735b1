package dev.attest.control;

import dev.attest.control.ControlRecord.Identity;
import dev.attest.control.ControlRecord.PinnedTopic;
import dev.attest.log.BatchHeader;
import dev.attest.log.BatchPage;
import dev.attest.log.Cursor;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import dev.attest.store.InputPosition;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The topics of another application on the same cluster, according to its control topic. */
final class OtherApplication {
    private static final Logger LOGGER = LoggerFactory.getLogger(OtherApplication.class);

    private final Log log;
    private final String id;
    private final TopicPartition partition;
    private final Scheduling scheduling;
    private ControlState control = new ControlState();
    private Request<Optional<BatchPage>> read;
    private long endOffset = Long.MAX_VALUE;

    OtherApplication(Log log, String id, Scheduling scheduling) {
        this.log = log;
        this.id = id;
        this.scheduling = scheduling;
        partition = Topics.createInternal(id).getControl();
        read = requestPage(0);
    }

    String getId() {
        return id;
    }

    /** Returns whether the control topic is read. One that is deleted, or that this client may not read, counts as empty. */
    boolean pollControlTopic() {
        while (read.poll()) {
            BatchPage page = read.getResult().orElse(null);
            if (page == null) {
                control = new ControlState();
                return true;
            }
            var records = page.batches().stream()
                    .filter(batch -> batch.kind() == BatchHeader.Kind.PLAIN)
                    .flatMap(batch -> page.decodeRecords(batch).stream())
                    .toList();
            control.apply(new Cursor.Batch(records, new InputPosition(page.nextOffset(), -1)), changed -> {});
            endOffset = Math.min(endOffset, page.highWatermark());
            if (page.nextOffset() >= endOffset) {
                return true;
            }
            read = requestPage(page.nextOffset());
        }
        return false;
    }

    private Request<Optional<BatchPage>> requestPage(long offset) {
        return new Request<>(
                "read the topics of application '" + id + "' before this one's first start",
                scheduling,
                () -> log.readBatches(partition, offset)
                        .thenApply(Optional::of)
                        .exceptionallyCompose(this::handleFailure));
    }

    private CompletableFuture<Optional<BatchPage>> handleFailure(Throwable failure) {
        if (Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(AuthorizationException.class::isInstance)) {
            LOGGER.info(
                    "Application '{}' is not compared with this one, which lacks the ACL Read on {}",
                    id,
                    partition.topic());
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return log.listTopics()
                .thenCompose(names -> names.contains(partition.topic())
                        ? CompletableFuture.failedFuture(failure)
                        : CompletableFuture.completedFuture(Optional.empty()));
    }

    /** Returns false if the application has pinned another ID of {@code topic} than {@code actual}, as on a mirror. */
    boolean readsTopic(String topic, Identity actual) {
        List<UUID> pinnedIds = listPinnedIds(topic);
        return usesTopic(topic, Definition.TopicRole.INPUT)
                && (pinnedIds.isEmpty()
                        || pinnedIds.contains(
                                Objects.requireNonNull(actual.topics().get(topic))
                                        .id()));
    }

    /** Compares the name only, because an application can continue in a recreated output. */
    boolean writesTopic(String topic) {
        return usesTopic(topic, Definition.TopicRole.OUTPUT);
    }

    private boolean usesTopic(String topic, Definition.TopicRole expected) {
        List<Definition> definitions = Stream.concat(
                        Stream.ofNullable(control.getAgreement()).map(Agreement::getDefinition),
                        control.getRoster().listDefinitions().stream())
                .toList();
        // The identity records of 0.1.0 state no roles.
        return definitions.isEmpty()
                ? !listPinnedIds(topic).isEmpty()
                : definitions.stream()
                        .map(definition -> definition.topics().get(topic))
                        .anyMatch(role -> role == expected || role == Definition.TopicRole.INPUT_AND_OUTPUT);
    }

    private List<UUID> listPinnedIds(String topic) {
        return control.getIdentities().stream()
                .flatMap(identity -> Stream.ofNullable(identity.topics().get(topic)))
                .map(PinnedTopic::id)
                .toList();
    }
}
