package dev.attest.execution;

import dev.attest.store.InputProgress;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * By how much a task's first timestamp has led the workers' clock, if by over an hour. Either the workers are slow, or the brokers
 * and the producer are fast. In both cases the workers' clock plus this lead measures how much time has passed since.
 */
final class ClockLead {
    static final String ATTRIBUTE_NAME = "clock-lead";

    private boolean hasTaskTime;
    private long leadMs;

    ClockLead(InputProgress progress, long taskTimeMs) {
        hasTaskTime = taskTimeMs > 0;
        leadMs = Long.parseLong(progress.attributes().getOrDefault(ATTRIBUTE_NAME, "0"));
    }

    /** Returns {@code workerTimeMs} plus the lead, which ends once the workers' clock agrees with {@code taskTimeMs}. */
    long correctWorkerTimeMs(long workerTimeMs, long taskTimeMs) {
        if (taskTimeMs <= workerTimeMs + TaskTime.MAX_LEAD_MS) {
            leadMs = 0;
        } else if (!hasTaskTime) {
            leadMs = taskTimeMs - workerTimeMs;
        }
        hasTaskTime = taskTimeMs > 0;
        return workerTimeMs + leadMs;
    }

    InputProgress saveAttribute(InputProgress progress) {
        if (leadMs == 0 && !progress.attributes().containsKey(ATTRIBUTE_NAME)) {
            return progress;
        }
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        attributes.compute(ATTRIBUTE_NAME, (name, former) -> leadMs == 0 ? null : Long.toString(leadMs));
        return progress.withAttributes(attributes);
    }
}
