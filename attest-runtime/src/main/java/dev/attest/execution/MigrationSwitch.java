package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Resource;
import dev.attest.api.StateLifecycle;
import dev.attest.api.StoreSpec;
import dev.attest.api.WindowSpec;
import dev.attest.program.ExecutionContext;
import dev.attest.store.FeatureLevel;
import java.util.List;

/** Decides the times of a migration when a running task first applies it. */
record MigrationSwitch(Application application, HandlerDelays delays, boolean switchesDelays, ExecutionContext context)
        implements StoreMigrations.SwitchListener {
    MigrationSwitch(Application application, HandlerDelays delays, ExecutionContext context) {
        this(
                application,
                delays,
                context.queries().getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_5)
                        && (delays.isPending()
                                || !selectDeferred(application.lifecycle().migrations())
                                        .isEmpty()),
                context);
    }

    /** Without a change of their delays, windows can only miss the results of others if the grace periods of both shrink. */
    static List<StateLifecycle.Migration> selectDeferred(List<StateLifecycle.Migration> migrations) {
        List<StateLifecycle.Migration> shortening = migrations.stream()
                .filter(migration -> getShiftMs(migration) > 0)
                .toList();
        return shortening.stream()
                                .map(migration -> migration.current().name())
                                .distinct()
                                .count()
                        > 1
                ? shortening
                : List.of();
    }

    private static long getShiftMs(StateLifecycle.Migration migration) {
        return EntryConversion.getGraceMs(migration.former()) - EntryConversion.getGraceMs(migration.current());
    }

    @Override
    public long onSwitch(StateLifecycle.Migration migration, long storeTimeMs) {
        if (migration.former() instanceof WindowSpec) {
            delays.shiftTimes(migration.current().name(), getShiftMs(migration), switchesDelays);
        }
        // Stream time says nothing about the writes of an untimed input, or of records without valid timestamps.
        return migration.former() instanceof KeyValueSpec<?, ?> former
                        && former.timeToLive() == null
                        && (storeTimeMs == 0 || mayBeWrittenUntimed(former.name()))
                ? Math.max(storeTimeMs, readClockMs())
                : storeTimeMs;
    }

    private boolean mayBeWrittenUntimed(String storeName) {
        return application.inputs().stream()
                .filter(input -> input.mode() == InputMode.UNTIMED)
                .anyMatch(input -> {
                    List<Resource> uses = application.eventTime().inputUses().get(input.topic());
                    return uses == null
                            || uses.stream()
                                    .anyMatch(used -> used instanceof StoreSpec store
                                            && store.name().equals(storeName));
                });
    }

    private long readClockMs() {
        return Math.max(context.clock().getEpochMs(), context.queries().getBrokerTimeLowerBoundMs());
    }
}
