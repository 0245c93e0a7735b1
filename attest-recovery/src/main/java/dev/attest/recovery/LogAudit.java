package dev.attest.recovery;

import dev.attest.audit.ConfirmedPositionCheck;
import dev.attest.audit.EvidenceReader;
import dev.attest.changelog.LogDamageException;
import dev.attest.control.Agreement;
import dev.attest.control.ControlRecord.Halt;
import dev.attest.control.ControlView;
import dev.attest.control.HaltCause;
import dev.attest.execution.TableFreshness;
import dev.attest.log.InputNames;
import dev.attest.log.LogDescription;
import dev.attest.log.LogReader;
import dev.attest.log.PositionLostException;
import dev.attest.protocol.InputTopicIds;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.task.CommitSupplements;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Predicts the halts that a task's next owner would find in the inputs, the outputs and the consumer group. Thread-safe. */
public final class LogAudit implements AutoCloseable {
    private final ChangelogSource source;
    private final ControlView control;
    private final LogDescription description;
    private final LogReader inputReader;

    /** {@code description} has the topics of the identity records. */
    public LogAudit(ChangelogSource source, ControlView control, LogDescription description) {
        this.source = source;
        this.control = control;
        this.description = description;
        inputReader = source.getLog().openReader(LogReader.Purpose.INPUT);
    }

    /** Returns why task {@code partition} would halt, or null. Blocks. */
    public @Nullable String findHaltReason(int partition) {
        Halt halt = findHalt(partition);
        return halt == null ? null : halt.reason();
    }

    @Nullable
    Halt findHalt(int partition) {
        CommitPoint last = source.findLastCommitPoint(partition, 0);
        try {
            if (last != null) {
                checkInputs(partition, last.header());
            }
        } catch (PositionLostException | LogDamageException e) {
            // A running owner can have processed and then deleted those records.
            return Objects.equals(last, source.findLastCommitPoint(partition, 0))
                    ? new Halt(partition, String.valueOf(e.getMessage()))
                    : null;
        }
        String loss = Optional.ofNullable(LostCommits.findEvidence(
                                source, control, description, partition, /* isFenced= */ false, /* format= */ null)
                        .describeLoss())
                .or(() -> EvidenceReader.runCheck(
                                source.getLog(),
                                source.getScheduling(),
                                reader -> ConfirmedPositionCheck.findLoss(
                                        reader,
                                        control.findConfirmedPosition(partition),
                                        last == null
                                                ? InputProgress.INITIAL
                                                : last.header().progress(),
                                        description))
                        .map(LogDamageException::getMessage))
                .orElse(null);
        return loss == null ? null : new Halt(partition, loss, new HaltCause.LostCommits());
    }

    private void checkInputs(int partition, CommitHeader last) {
        Agreement agreement = control.getAgreement();
        InputProgress progress = InputTopicIds.checkIds(
                CommitSupplements.completeProgress(last.progress(), last, partition, control),
                description,
                topic -> agreement != null && agreement.isInputAddedAfter(topic, last));
        progress.positions().forEach((name, position) -> {
            TopicPartition input = InputNames.parseName(name, partition);
            String topic = input.topic();
            // An input that a rollback has removed keeps its position, but no identity record names it.
            LogDescription.Topic described = description.topics().get(topic);
            if (position.offset() >= 0 && described != null) {

                InputProbe.checkPosition(inputReader, input, position, source.getScheduling());
                // A table that was added again can be read from its start.
                if ((agreement == null || !agreement.isInputAddedAfter(topic, last))
                        && TableFreshness.refusesGaps(
                                progress,
                                name,
                                described,
                                source.getScheduling().getEpochMs())) {
                    InputProbe.checkTableGaps(inputReader, input, position, source.getScheduling());
                }
            }
        });
        MoveInput.listUnreadPartitions(agreement, progress, topic -> listPartitions(topic, partition), partition)
                .forEach(input ->
                        InputProbe.checkPosition(inputReader, input, new InputPosition(0, -1), source.getScheduling()));
    }

    private List<TopicPartition> listPartitions(String topic, int task) {
        LogDescription.Topic described = description.topics().get(topic);
        return described == null
                ? List.of()
                : InputNames.listPartitions(topic, task, source.getPartitionCount(), described.getPartitionCount());
    }

    @Override
    public void close() {
        inputReader.close();
    }
}
