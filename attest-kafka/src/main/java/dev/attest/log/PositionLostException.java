package dev.attest.log;

import dev.attest.store.InputPosition;
import org.jspecify.annotations.Nullable;

/** A cursor's position is outside its partition's offset range, or the log diverged before that position. */
public final class PositionLostException extends LogException {
    /**
     * The end of what the log has in common with the records that were read before the lost position.
     *
     * @param position a valid start for a cursor; no record that the log now holds from there on was read
     * @param isExact false if the log lacks the whole leader epoch of the lost position. {@code position} is then only
     *     an upper bound: earlier records can be unread too
     */
    public record Divergence(InputPosition position, boolean isExact) {}

    private final transient @Nullable Divergence divergence;
    private @Nullable String inputTopic;

    public PositionLostException(String message) {
        this(message, null);
    }

    public PositionLostException(String message, @Nullable Divergence divergence) {
        super(message, null);
        this.divergence = divergence;
    }

    /** Names the task's input whose position is lost, and returns this exception. */
    public PositionLostException setInputTopic(String topic) {
        inputTopic = topic;
        return this;
    }

    /** Returns null unless the position is that of a task's input. */
    public @Nullable String getInputTopic() {
        return inputTopic;
    }

    /** Returns null if the position is before the log start, has no known leader epoch, or is from another topic ID. */
    public @Nullable Divergence getDivergence() {
        return divergence;
    }
}
