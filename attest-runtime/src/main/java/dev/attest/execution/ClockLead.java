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
    private long firstTimeMs;
    private long leadMs;
    private long minLifetimeMs = Long.MAX_VALUE;

    ClockLead(InputProgress progress, long taskTimeMs) {
        hasTaskTime = taskTimeMs > 0;
        String value = progress.attributes().get(ATTRIBUTE_NAME);
        if (value != null) {
            String[] parts = value.split(";", -1);
            firstTimeMs = Long.parseLong(parts[0]);
            leadMs = Long.parseLong(parts[1]);
        }
    }

    /** Notes a store whose entries expire after {@code lifetimeMs}. */
    void addLifetime(long lifetimeMs) {
        minLifetimeMs = Math.min(minLifetimeMs, lifetimeMs);
    }

    /** Takes the lead from the task's first time, and ends it once the workers' clock agrees with {@code taskTimeMs}. */
    void update(long workerTimeMs, long taskTimeMs) {
        if (taskTimeMs <= workerTimeMs + TaskTime.MAX_LEAD_MS) {
            leadMs = 0;
        } else if (!hasTaskTime) {
            firstTimeMs = taskTimeMs;
            leadMs = taskTimeMs - workerTimeMs;
        }
        hasTaskTime = taskTimeMs > 0;
    }

    /** Returns the highest time at which no entry expires over an hour early, or {@link Long#MAX_VALUE} without a lead. */
    long computeLimitMs(long workerTimeMs) {
        return leadMs == 0 || minLifetimeMs > Long.MAX_VALUE - firstTimeMs
                ? Long.MAX_VALUE
                : Math.max(firstTimeMs + minLifetimeMs, workerTimeMs + leadMs + TaskTime.MAX_LEAD_MS);
    }

    InputProgress saveAttribute(InputProgress progress) {
        if (leadMs == 0 && !progress.attributes().containsKey(ATTRIBUTE_NAME)) {
            return progress;
        }
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        attributes.compute(ATTRIBUTE_NAME, (name, former) -> leadMs == 0 ? null : firstTimeMs + ";" + leadMs);
        return progress.withAttributes(attributes);
    }
}
