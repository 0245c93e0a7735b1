package dev.attest.task;

import dev.attest.store.InputProgress;
import java.util.SortedMap;
import java.util.TreeMap;

/** Tells a cut-over how many of the tombstones that it has copied a task knows, so that no replay passes one of them. */
public final class InheritedErasureCount {
    private static final String ATTRIBUTE = "inherited-erasures";

    private InheritedErasureCount() {}

    public static int getCount(InputProgress progress) {
        return Integer.parseInt(progress.attributes().getOrDefault(ATTRIBUTE, "0"));
    }

    static InputProgress saveAttribute(InputProgress progress, int count) {
        if (count == 0) {
            return progress;
        }
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        attributes.put(ATTRIBUTE, Integer.toString(count));
        return progress.withAttributes(attributes);
    }
}
