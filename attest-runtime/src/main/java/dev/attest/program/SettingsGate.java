package dev.attest.program;

import org.jspecify.annotations.Nullable;

/**
 * Keeps a task's stream time below a setting's start until every task has accepted that setting. Otherwise one task could pass
 * the start with it and another without, and no version of the application could run both.
 */
public interface SettingsGate {
    /** Limits nothing. */
    SettingsGate OPEN = new SettingsGate() {};

    /** Stream time must stay below {@code timeMs}, because {@code task} has not accepted this task's settings. */
    record Limit(long timeMs, int task) {}

    /** Tells the other tasks that the state of task {@code partition} permits {@code settings}. Precedes each slice. */
    default void publishSettings(int partition, AppliedSettings settings) {}

    /** Returns the first limit after {@code streamTimeMs}, or null. */
    default @Nullable Limit findLimit(long streamTimeMs) {
        return null;
    }
}
