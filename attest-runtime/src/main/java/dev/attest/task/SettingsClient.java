package dev.attest.task;

import dev.attest.control.AcceptedSettings;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlView;
import dev.attest.control.ControlWriter;
import dev.attest.control.Reconciler;
import dev.attest.program.AppliedSettings;
import dev.attest.program.SettingsGate;
import dev.attest.runtime.Scheduling;
import dev.attest.store.FeatureLevel;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads and updates the {@link AcceptedSettings} for one execution of one task. Workers below feature level 5 publish none. */
final class SettingsClient implements SettingsGate {
    private final ControlView control;
    private final Reconciler reconciler;
    private final int taskCount;

    /** For each start of a setting on which the tasks differ, a task that differs from this one. */
    private final NavigableMap<Long, Integer> differingTasks = new TreeMap<>();

    private AppliedSettings own = AppliedSettings.NONE;
    private long comparedVersion = -1;

    SettingsClient(ControlView control, ControlWriter writer, int taskCount, Scheduling scheduling) {
        this.control = control;
        this.taskCount = taskCount;
        reconciler = new Reconciler(writer, control, scheduling);
    }

    @Override
    public void publishSettings(int partition, AppliedSettings settings) {
        if (!own.equals(settings)) {
            own = settings;
            comparedVersion = -1;
        }
        if (isEnabled()
                && !control.getAcceptedSettings().getSettings(partition).equals(own)
                && reconciler.pollReady()) {
            reconciler.append(new ControlRecord.TaskSettings(partition, own));
        }
    }

    @Override
    public @Nullable Limit findLimit(long streamTimeMs) {
        if (!isEnabled()) {
            return null;
        }
        AcceptedSettings accepted = control.getAcceptedSettings();
        if (comparedVersion != accepted.getVersion()) {
            comparedVersion = accepted.getVersion();
            differingTasks.clear();
            for (int task = 0; task < taskCount; task++) {
                if (!own.equals(accepted.getSettings(task))) {
                    for (long startMs : own.listChangedStartTimesMs(accepted.getSettings(task))) {
                        differingTasks.putIfAbsent(startMs, task);
                    }
                }
            }
        }
        Map.Entry<Long, Integer> first = differingTasks.isEmpty() ? null : differingTasks.higherEntry(streamTimeMs);
        return first == null ? null : new Limit(first.getKey(), first.getValue());
    }

    private boolean isEnabled() {
        return control.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_5);
    }
}
