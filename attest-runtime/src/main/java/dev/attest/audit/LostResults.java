package dev.attest.audit;

import dev.attest.changelog.LogDamageException;
import dev.attest.control.HaltCause;
import dev.attest.control.InputRange;
import dev.attest.program.EventTimeState;
import dev.attest.program.StageOffsets;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/**
 * Committed results of one task that readers of {@code output} cannot get.
 *
 * @param outputOffset the offset from which that partition has lost records or markers
 * @param changelogOffset the commits below this offset have lost no result there
 * @param start the progress of the last commit before them. It has no positions if the changelog lacks that commit
 * @param end the progress of the last commit with such a result
 * @param isProven false if Kafka has deleted unaudited results or their commits, so that only an election suggests the loss
 */
public record LostResults(
        TopicPartition output,
        long outputOffset,
        long changelogOffset,
        InputProgress start,
        InputProgress end,
        boolean isProven) {
    /** Returns the input of {@code task} whose results can be missing. */
    public List<InputRange> listInputRanges(int task) {
        return end.positions().entrySet().stream()
                .map(position -> InputRange.fromName(
                        position.getKey(),
                        task,
                        Math.max(0, StageOffsets.getProcessedOffset(start, position.getKey())),
                        Math.max(position.getValue().offset(), getReadEnd(end, position.getKey()))))
                .filter(range -> range.startOffset() < range.endOffset())
                .toList();
    }

    /** A task processes the records of a stage beyond its position, which is that of the oldest waiting one. */
    public static long getReadEnd(InputProgress progress, String topic) {
        EventTimeState state = EventTimeState.findInProgress(progress);
        EventTimeState.Stage stage = state == null ? null : state.stages().get(topic);
        return stage == null ? 0 : stage.readRange().endOffset();
    }

    /** Returns the exception that halts {@code task}. */
    public LogDamageException createException(int task) {
        List<InputRange> inputs = listInputRanges(task);
        return new LogDamageException(
                new HaltCause.LostResults(output.topic(), output.partition(), outputOffset, inputs, isProven),
                output
                        + (isProven
                                ? " has lost committed results from offset " + outputOffset
                                : " has had a leader election, and Kafka has deleted results or their commits before they were audited, so they can have been lost")
                        + ". They are those of "
                        + (inputs.isEmpty()
                                ? "timers or windows"
                                : inputs.stream().map(InputRange::toString).collect(Collectors.joining(", and of "))));
    }
}
