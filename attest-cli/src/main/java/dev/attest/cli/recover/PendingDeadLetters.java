package dev.attest.cli.recover;

import dev.attest.cli.common.ConnectionOptions;
import dev.attest.control.ControlRecord.PendingDeadLetter;
import dev.attest.control.ControlRecord.RecordDecision;
import dev.attest.control.ControlView;
import dev.attest.control.ControlWriter;
import dev.attest.control.UsedDecision;
import dev.attest.log.FetchedRecords;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.program.RecordId;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputProgress;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Dead-letters records to a topic that the application does not write. A record is copied only after a commit shows that
 * it was skipped. Until then a control record holds the request, so that a later command completes an interrupted one.
 */
final class PendingDeadLetters {
    enum Outcome {
        WAITING,
        COPIED,
        DROPPED
    }

    private final ConnectionOptions connection;
    private final Log log;
    private final InputRecords inputs;
    private final ControlView control;
    private final ControlWriter writer;

    /** This command's changes to the requests in {@link #control}, by partition. Null is a removal. */
    private final Map<Integer, @Nullable PendingDeadLetter> changes = new HashMap<>();

    PendingDeadLetters(ConnectionOptions connection, InputRecords inputs, ControlView control, ControlWriter writer) {
        this.connection = connection;
        this.inputs = inputs;
        this.control = control;
        this.writer = writer;
        log = writer.log();
    }

    @Nullable
    PendingDeadLetter findRequest(int partition) {
        return changes.containsKey(partition) ? changes.get(partition) : control.findPendingDeadLetter(partition);
    }

    /** Returns the partition count of {@code topic}, or throws if it cannot take copies. */
    int checkTopic(String topic) {
        if (Stream.concat(
                        control.getIdentities().stream()
                                .map(identity -> identity.topics().keySet()),
                        control.getRoster().listMembers().stream()
                                .flatMap(member -> Stream.ofNullable(member.definition()))
                                .map(definition -> definition.topics().keySet()))
                .anyMatch(topics -> topics.contains(topic))) {
            throw new IllegalArgumentException(
                    "--dead-letter-topic " + topic
                            + " is a topic that the application reads or writes. Name another, or omit the option to use the application's own dead-letter topic");
        }
        LogDescription.Topic description = inputs.findTopic(topic);
        if (description == null) {
            throw new IllegalArgumentException("--dead-letter-topic " + topic + " does not exist");
        }
        if (!control.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_3)
                && control.getRoster().hasWorkerBelow(FeatureLevel.LEVEL_3)) {
            throw new IllegalStateException(
                    "--dead-letter-topic needs workers that all support feature level 3, because others do not confirm a skip: see 'attest upgrade show', or use skip");
        }
        return description.getPartitionCount();
    }

    /** Precedes the append of {@code decision}. A repeated request keeps its first offsets. */
    void addRequest(RecordDecision decision, String topic) {
        int partition = decision.record().partition();
        PendingDeadLetter earlier = findRequest(partition);
        if (earlier != null && !earlier.decision().equals(decision)) {
            earlier = null;
        }
        if (earlier != null && earlier.target().topic().equals(topic)) {
            return;
        }
        TopicPartition target = new TopicPartition(topic, partition % checkTopic(topic));
        PendingDeadLetter request = new PendingDeadLetter(
                decision,
                earlier == null ? control.getPosition() : earlier.controlOffset(),
                target,
                log.getOffsets(target).join().end());
        // A copy follows the skip, so this proves that none precedes the request's target offset.
        if (earlier == null && InputRecords.hasPassed(inputs.readProgress(partition), decision)) {
            throw new IllegalArgumentException(decision.record() + " was already processed");
        }
        writer.append(request).join();
        changes.put(partition, request);
    }

    /** Copies the record if its task has skipped it, and removes {@code request} once the task has passed the record. */
    Outcome completeRequest(PendingDeadLetter request) {
        RecordDecision decision = request.decision();
        RecordId record = decision.record();
        InputProgress progress = inputs.readProgress(record.partition());
        UsedDecision used = UsedDecision.findInProgress(progress, record.partition());
        boolean isSkipped = used != null
                && used.isRemoved()
                && used.record().equals(record)
                && used.controlOffset() >= request.controlOffset();
        if (!isSkipped && !InputRecords.hasPassed(progress, decision)) {
            return Outcome.WAITING;
        }
        FetchedRecords source = isSkipped ? inputs.findRecord(decision) : null;
        if (source == null) {
            System.out.println("Not copied: " + record
                    + (isSkipped
                            ? " was skipped, but the input no longer has it."
                            : " was processed before the skip."));
        } else {
            DeadLetterCopy.copyRecord(connection, log, source, request);
            System.out.println(
                    "Copied " + record + " to topic " + request.target().topic() + ".");
        }
        writer.appendTombstone(request).join();
        changes.put(record.partition(), null);
        return source == null ? Outcome.DROPPED : Outcome.COPIED;
    }

    static String describeRequest(PendingDeadLetter request) {
        RecordId record = request.decision().record();
        return "Not copied yet: " + record + ". Once its task runs, run 'attest recover dead-letter --partition "
                + record.partition() + " --dead-letter-topic "
                + request.target().topic() + "'.";
    }
}
