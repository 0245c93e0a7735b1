package dev.attest.protocol;

import dev.attest.changelog.LogDamageException;
import dev.attest.control.HaltCause;
import dev.attest.execution.HandoverState;
import dev.attest.log.InputGaps;
import dev.attest.log.InputNames;
import dev.attest.log.LogDescription;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;

/** Binds input positions to the IDs of their topics, so that an offset is never used in another topic of that name. */
public final class InputTopicIds {
    private InputTopicIds() {}

    /** Returns the IDs that a task's commits carry. An input that a rollback has removed keeps its position and ID. */
    public static SortedMap<String, UUID> getIds(
            List<String> inputs, InputProgress progress, LogDescription description) {
        SortedMap<String, UUID> ids = new TreeMap<>(progress.topicIds());
        inputs.forEach(input -> ids.put(
                input, Objects.requireNonNull(description.topics().get(input)).id()));
        return ids;
    }

    /**
     * Throws {@link LogDamageException} if one of {@code addedInputs} has a position from before a rollback, without a topic
     * ID. The consumer group cannot tell whether the topic was recreated since, because 0.2.0 keeps publishing that position.
     */
    public static void requireKnownIds(InputProgress progress, List<String> addedInputs) {
        for (String input : addedInputs) {
            InputPosition position = progress.positions().get(input);
            if (position != null
                    && position.offset() > 0
                    && !progress.topicIds().containsKey(input)) {
                throw new LogDamageException(
                        new HaltCause.Unspecified(),
                        "input " + input + " was added again, but its position from before the"
                                + " rollback has no topic ID, because an older release committed it at feature level 1. Run"
                                + " 'attest recover move-input' with --keep-offsets if the topic is the same, or with --offset if"
                                + " it was recreated, and then 'attest recover resume'");
            }
        }
    }

    /**
     * Returns {@code progress} without the offsets of each input that was recreated while a rollback had removed it.
     *
     * @throws LogDamageException if another position belongs to a former topic ID
     */
    public static InputProgress checkIds(
            InputProgress progress, LogDescription description, Predicate<String> isAddedAgain) {
        InputProgress checked = progress;
        for (var entry : progress.topicIds().entrySet()) {
            String input = entry.getKey();
            LogDescription.Topic topic = description.topics().get(input);
            InputPosition position = progress.positions().get(input);
            if (topic == null || topic.id().equals(entry.getValue())) {
                continue;
            }
            if (isAddedAgain.test(input)) {

                for (String name : progress.positions().keySet()) {
                    if (InputNames.isAdded(name) && InputNames.getTopic(name).equals(input)) {
                        checked = removeOffsets(checked, name);
                    }
                }
                checked = removeOffsets(checked, input);
            } else if (position != null && position.offset() >= 0) {
                throw new LogDamageException(
                        new HaltCause.Unspecified(),
                        "input " + input + " was recreated: its ID is " + topic.id()
                                + ", but the committed position belongs to ID " + entry.getValue());
            }
        }
        return checked;
    }

    private static InputProgress removeOffsets(InputProgress progress, String name) {
        SortedMap<String, InputPosition> positions = new TreeMap<>(progress.positions());
        positions.remove(name);
        return InputGaps.limitGaps(
                HandoverState.NONE.replaceAttribute(progress.withPositions(positions), name), name, 0);
    }
}
