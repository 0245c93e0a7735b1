package dev.attest.execution;

import dev.attest.control.ControlAttributes;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputProgress;
import java.util.Map;

/** Whether a task's state can depend on a worker of feature level 4 or lower. That never changes once it has a commit. */
public final class TaskOrigin {
    private static final String ATTRIBUTE_NAME = "before-level-5";

    private final boolean predatesLevel5;

    TaskOrigin(InputProgress committed, FeatureLevel level) {
        predatesLevel5 = predatesLevel5(committed)
                || (!committed.attributes().containsKey(ControlAttributes.LEVEL_ATTRIBUTE)
                        && !level.isAtLeast(FeatureLevel.LEVEL_5));
    }

    /** Older releases write no attribute, but their commits have a lower level, or none. */
    public static boolean predatesLevel5(InputProgress committed) {
        String level = committed.attributes().get(ControlAttributes.LEVEL_ATTRIBUTE);
        return committed.attributes().containsKey(ATTRIBUTE_NAME)
                || (level == null
                        ? committed.streamTimeMs() > 0
                        : Integer.parseInt(level) < FeatureLevel.LEVEL_5.getNumber());
    }

    boolean predatesLevel5() {
        return predatesLevel5;
    }

    void saveAttribute(Map<String, String> attributes) {
        if (predatesLevel5) {
            attributes.put(ATTRIBUTE_NAME, "1");
        }
    }
}
