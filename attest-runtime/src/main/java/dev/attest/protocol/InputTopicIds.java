package dev.attest.protocol;

import dev.attest.changelog.LogDamageException;
import dev.attest.log.LogDescription;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;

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

    /** Throws {@link LogDamageException} if a position of {@code progress} belongs to another topic ID. */
    public static void checkIds(InputProgress progress, LogDescription description) {
        progress.topicIds().forEach((input, id) -> {
            LogDescription.Topic topic = description.topics().get(input);
            InputPosition position = progress.positions().get(input);
            if (topic != null
                    && position != null
                    && position.offset() >= 0
                    && !topic.id().equals(id)) {
                throw new LogDamageException("input " + input + " was recreated: its ID is " + topic.id()
                        + ", but the committed position belongs to ID " + id);
            }
        });
    }
}
