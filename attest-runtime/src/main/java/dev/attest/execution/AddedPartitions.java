package dev.attest.execution;

import dev.attest.log.InputNames;
import dev.attest.store.InputProgress;
import java.util.Map;

/** Decides where a task starts in an added input partition that has no position yet. */
public final class AddedPartitions {
    /** Marks a partition that existed before the task began to read its topic, and so starts at its log start. */
    private static final String UNREAD_PREFIX = "unread:";

    private AddedPartitions() {}

    /**
     * Returns whether the partition {@code name} was added after the task with {@code progress} began to read its topic, and has
     * no position. The task then needs all its records, so a deleted one halts it.
     */
    public static boolean startsAtZero(InputProgress progress, String name) {
        String topic = InputNames.getTopic(name);
        return !progress.positions().containsKey(name)
                && progress.positions().containsKey(topic)
                && getHandover(progress, name).equals(HandoverState.NONE)
                && !progress.attributes().containsKey(UNREAD_PREFIX.concat(name));
    }

    /** Returns the handover of the partition {@code name}. Until the task has taken over its own, the other system can also read an added one. */
    public static HandoverState getHandover(InputProgress progress, String name) {
        HandoverState state = HandoverState.fromProgress(progress, name);
        return state.equals(HandoverState.NONE)
                        && !progress.positions().containsKey(name)
                        && !HandoverState.fromProgress(progress, InputNames.getTopic(name))
                                .isFinal()
                ? HandoverState.HELD
                : state;
    }

    static void saveAttribute(String name, boolean isUnread, Map<String, String> attributes) {
        attributes.compute(UNREAD_PREFIX + name, (key, value) -> isUnread ? "1" : null);
    }
}
