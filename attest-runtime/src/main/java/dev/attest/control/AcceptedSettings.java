package dev.attest.control;

import dev.attest.program.AppliedSettings;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The {@link ControlRecord.TaskSettings} of a prefix of the control topic. One thread applies records; any thread reads. */
public final class AcceptedSettings {
    private final Map<Integer, AppliedSettings> byTask = new ConcurrentHashMap<>();
    private final AtomicLong version = new AtomicLong();

    void applyRecord(ControlRecord.TaskSettings record) {
        byTask.put(record.partition(), record.settings());
        version.incrementAndGet();
    }

    /** Returns a number that each record changes. It is 0 before the first. */
    public long getVersion() {
        return version.get();
    }

    /** A task without a record has no settings. */
    public AppliedSettings getSettings(int task) {
        return byTask.getOrDefault(task, AppliedSettings.NONE);
    }
}
