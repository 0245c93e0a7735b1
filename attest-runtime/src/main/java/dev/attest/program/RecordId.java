package dev.attest.program;

import dev.attest.log.InputNames;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.TopicPartition;

/**
 * Identifies one call of user code across restarts: an input record, or a due timer or window.
 *
 * @param source the {@linkplain InputNames name} of the input partition; or the store's name, a colon and a hash of the entry's key
 * @param partition the task
 * @param position the offset, or the entry's due time in milliseconds
 */
public record RecordId(String source, int partition, long position) {
    private static final Pattern TEXT =
            Pattern.compile("(?:topic|entry) (\\S+), partition (?:(\\d+) of task )?(\\d+), (?:offset|due at) (\\d+)");

    /** Returns the first ID that {@code message} contains in the form of {@link #toString}. */
    public static Optional<RecordId> findInMessage(String message) {
        Matcher matcher = TEXT.matcher(message);
        // A truncated message can end inside the position.
        return matcher.find() && matcher.end() < message.length()
                ? Optional.of(new RecordId(
                        InputNames.formatName(
                                new TopicPartition(
                                        matcher.group(1),
                                        Integer.parseInt(
                                                Objects.requireNonNullElse(matcher.group(2), matcher.group(3)))),
                                Integer.parseInt(matcher.group(3))),
                        Integer.parseInt(matcher.group(3)),
                        Long.parseLong(matcher.group(4))))
                : Optional.empty();
    }

    public boolean isInputRecord() {
        return !source.contains(":");
    }

    /** Returns the partition of an input record. For an entry, it names no topic. */
    public TopicPartition getInput() {
        return isInputRecord() ? InputNames.parseName(source, partition) : new TopicPartition(source, partition);
    }

    @Override
    public String toString() {
        if (isInputRecord() && InputNames.isAdded(source)) {
            return "topic " + getInput().topic() + ", partition " + getInput().partition() + " of task " + partition
                    + ", offset " + position;
        }
        return (isInputRecord() ? "topic " : "entry ") + source + ", partition " + partition
                + (isInputRecord() ? ", offset " : ", due at ") + position + (isInputRecord() ? "" : " ms");
    }
}
