package dev.attest.program;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Identifies one call of user code across restarts: an input record, or a due timer or window.
 *
 * @param source the topic; or the store's name, a colon and a hash of the entry's key
 * @param position the offset, or the entry's due time in milliseconds
 */
public record RecordId(String source, int partition, long position) {
    private static final Pattern TEXT =
            Pattern.compile("(?:topic|entry) (\\S+), partition (\\d+), (?:offset|due at) (\\d+)");

    /** Returns the first ID that {@code message} contains in the form of {@link #toString}. */
    public static Optional<RecordId> findInMessage(String message) {
        Matcher matcher = TEXT.matcher(message);
        // A truncated message can end inside the position.
        return matcher.find() && matcher.end() < message.length()
                ? Optional.of(new RecordId(
                        matcher.group(1), Integer.parseInt(matcher.group(2)), Long.parseLong(matcher.group(3))))
                : Optional.empty();
    }

    public boolean isInputRecord() {
        return !source.contains(":");
    }

    @Override
    public String toString() {
        return (isInputRecord() ? "topic " : "entry ") + source + ", partition " + partition
                + (isInputRecord() ? ", offset " : ", due at ") + position + (isInputRecord() ? "" : " ms");
    }
}
