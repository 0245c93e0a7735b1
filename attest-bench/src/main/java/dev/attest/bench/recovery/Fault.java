package dev.attest.bench.recovery;

import dev.attest.bench.system.SystemUnderTest;
import java.util.Arrays;
import java.util.Locale;

/** The scenarios of the recovery benchmark. {@link FaultInjector} says what each one does. */
enum Fault {
    KILL(Layout.STANDBY),
    PAUSE(Layout.STANDBY),
    BRIEF_PAUSE(Layout.STANDBY),
    CUT_OFF(Layout.STANDBY),
    CUT_OFF_ONE_BROKER(Layout.STANDBY),
    KILL_COORDINATOR(Layout.STANDBY),
    DESTROY(Layout.STANDBY),
    DESTROY_TWO(Layout.STANDBY),
    SLOW_CPU(Layout.STANDBY),
    SLOW_DISK(Layout.STANDBY),
    SLOW_DISKS(Layout.STANDBY),
    OVERLOAD(Layout.STANDBY),
    ROLLING_RESTART(Layout.STANDBY),
    SCALE(Layout.STANDBY),
    KILL_BROKER(Layout.STANDBY),
    STOP_BROKER(Layout.STANDBY),
    KILL_ZONE(Layout.STANDBY),
    PAUSE_ZONE(Layout.STANDBY),
    RESTART_ALL(Layout.STANDBY),
    SOAK(Layout.STANDBY),
    RESTART(Layout.SINGLE),
    RESTART_UNCACHED(Layout.SINGLE),
    RESTART_4X(Layout.SINGLE_4X),
    DISK_LOST(Layout.SMALL_COMMITS);

    final Layout layout;

    Fault(Layout layout) {
        this.layout = layout;
    }

    static Fault parse(String name) {
        return Arrays.stream(values())
                .filter(fault -> fault.toString().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "--faults has '" + name + "'; expected any of " + Arrays.toString(values())));
    }

    boolean needsProxy() {
        return this == CUT_OFF || this == CUT_OFF_ONE_BROKER;
    }

    boolean delaysReads() {
        return this == SLOW_DISK || this == SLOW_DISKS;
    }

    boolean needsSeveralBrokers() {
        return this == KILL_BROKER
                || this == STOP_BROKER
                || this == KILL_ZONE
                || this == PAUSE_ZONE
                || this == CUT_OFF_ONE_BROKER;
    }

    boolean isApplicableTo(SystemUnderTest system) {
        return system.isDistributed() || layout == Layout.SINGLE || layout == Layout.SINGLE_4X;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
