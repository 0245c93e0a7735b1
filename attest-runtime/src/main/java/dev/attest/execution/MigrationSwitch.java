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
record MigrationSwitch(Application application, WindowDeferrals deferrals, ExecutionContext context)
        implements StoreMigrations.SwitchListener {
    @Override
    public long onSwitch(StateLifecycle.Migration migration, long storeTimeMs) {
        if (migration.former() instanceof WindowSpec) {
            boolean isDeferred = context.queries().getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_5)
                    && WindowDeferrals.selectDeferred(application.lifecycle().migrations())
                            .contains(migration);
            deferrals.recordSwitch(migration, isDeferred, context.progress());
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
