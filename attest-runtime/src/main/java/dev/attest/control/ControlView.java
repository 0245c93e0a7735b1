package dev.attest.control;

import dev.attest.store.FeatureLevel;
import java.util.List;

/** The control topic, as far as this process has read it. Thread-safe. */
public interface ControlView {
    /** Returns the offset after the last record read. Values read after this call reflect at least that prefix. */
    long getPosition();

    /** Returns the same instance until a record changes the task. */
    TaskControl getTask(int partition);

    /** Returns the position after the last batch that changed a task. */
    long getTaskChangePosition();

    /** Returns the last few beacons, oldest first. */
    List<Logged<ControlRecord.Beacon>> getRecentBeacons();

    List<ControlRecord.Identity> getIdentities();

    /** Returns which formats may be written. It never decreases. */
    default FeatureLevel getFeatureLevel() {
        return FeatureLevel.LEVEL_1;
    }
}
