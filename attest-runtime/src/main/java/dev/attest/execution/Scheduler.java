package dev.attest.execution;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.api.Application;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.StoreSpec;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerHandler;
import dev.attest.api.TimerSpec;
import dev.attest.api.TransientException;
import dev.attest.api.WindowHandler;
import dev.attest.api.WindowSpec;
import dev.attest.program.EventTimeState;
import dev.attest.program.FailurePolicy;
import dev.attest.program.FailurePolicy.Removal;
import dev.attest.program.ProcessingException;
import dev.attest.program.RecordId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fires timers, closes windows and expires entries, one at a time and in the order of their times. */
final class Scheduler {
    private static final Logger LOGGER = LoggerFactory.getLogger(Scheduler.class);

    private interface KeySource {
        byte @Nullable [] peekKey();
    }

    private interface Action {
        void run(byte[] queueKey) throws Exception;

        /** Follows the deletion of an entry that an operator skips. */
        @SuppressWarnings("UnusedVariable") // The action of timers reads it.
        default void skip(byte[] queueKey) throws Exception {}
    }

    /** One queue of entries that become due. */
    static final class Schedule {
        private final String node;
        private final String storeName;
        private final KeySource queue;
        private final LongSupplier timeMs;

        /** What is added to an entry's due time to give the timestamp of its outputs. */
        private final long timestampOffsetMs;

        private final Supplier<Action> factory;
        private @Nullable Action action;
        private LongUnaryOperator deferral = LongUnaryOperator.identity();

        private Schedule(
                StoreSpec spec,
                String storeName,
                KeySource queue,
                LongSupplier timeMs,
                long timestampOffsetMs,
                Supplier<Action> factory) {
            node = EventTimeState.nameStore(spec.name());
            this.storeName = storeName;
            this.queue = queue;
            this.timeMs = timeMs;
            this.timestampOffsetMs = timestampOffsetMs;
            this.factory = factory;
        }

        String getNode() {
            return node;
        }

        /** Returns {@link Long#MAX_VALUE} if the queue is empty. */
        long peekDueMs() {
            byte[] key = queue.peekKey();
            return key == null ? Long.MAX_VALUE : deferral.applyAsLong(TimePrefix.getTimeMs(key));
        }

        private Action getAction() {
            if (action == null) {
                action = factory.get();
            }
            return action;
        }
    }

    private final TaskScope scope;
    private final TableGate tables;

    /** The purges, and then the handlers. Of equal due times, the lower index runs first. */
    private final List<Schedule> schedules = new ArrayList<>();

    private final int purgeCount;
    private @Nullable Schedule currentSchedule;
    private byte @Nullable [] currentKey;

    /** Opens the queues, and calls no factory. */
    Scheduler(Application application, TaskScope scope, TableGate tables) {
        this.scope = scope;
        this.tables = tables;
        for (StoreSpec store : application.stores()) {
            if (store instanceof KeyValueSpec<?, ?> spec && spec.timeToLive() != null) {
                schedules.add(prepareExpiry(spec, spec.timeToLive()));
            }
        }
        purgeCount = schedules.size();
        application.timers().forEach(binding -> schedules.add(prepareTimers(binding)));
        int windowIndex = application.hasOrderedStages() ? purgeCount : schedules.size();
        for (Application.WindowBinding<?, ?> binding : application.windows()) {
            schedules.add(windowIndex++, prepareWindows(binding));
        }
    }

    List<Schedule> listHandlers() {
        return schedules.subList(purgeCount, schedules.size());
    }

    /** Calls the factories of the handlers that do not exist yet. */
    void createHandlers() {
        for (int index = 0; index < schedules.size(); index++) {
            var unused = schedules.get(index).getAction();
        }
        scope.getLateRecords().createHandlers();
    }

    /** Runs the earliest entry that is due at the task's stream time, and returns whether there was one. */
    boolean runNextDue() {
        createHandlers();
        return runEarliest(schedules.size());
    }

    /** Like {@link #runNextDue}, but calls no handler. */
    boolean runNextPurge() {
        return runEarliest(purgeCount);
    }

    private boolean runEarliest(int scheduleCount) {
        int earliestIndex = -1;
        long earliestMs = Long.MAX_VALUE;
        for (int index = 0; index < scheduleCount; index++) {
            long dueMs = schedules.get(index).peekDueMs();
            if (dueMs < earliestMs && dueMs <= schedules.get(index).timeMs.getAsLong()) {
                earliestIndex = index;
                earliestMs = dueMs;
            }
        }
        if (earliestIndex < 0) {
            return false;
        }
        if (earliestIndex >= purgeCount) {
            tables.admitHandler(scope.getTime().getStreamTimeMs());
        }
        runFirst(schedules.get(earliestIndex));
        return true;
    }

    /**
     * Sets stream time to {@code targetMs}, or to the time of an earlier timer or window, whose handler must see that time.
     * No handler is due before the call. Returns the result of {@link #runNextDue}.
     */
    boolean advanceTime(long targetMs) {
        scope.getTime().setStreamTimeMs(Math.min(targetMs, findNextHandlerTimeMs()));
        return runNextDue();
    }

    /** Returns the time of the first timer or window, or {@link Long#MAX_VALUE}. */
    long findNextHandlerTimeMs() {
        long timeMs = Long.MAX_VALUE;
        for (int index = purgeCount; index < schedules.size(); index++) {
            timeMs = Math.min(timeMs, schedules.get(index).peekDueMs());
        }
        return timeMs;
    }

    /** Runs the first entry of {@code schedule}. */
    void runFirst(Schedule schedule) {
        Action action = schedule.getAction();
        scope.getLateRecords().createHandlers();
        byte[] queueKey = Objects.requireNonNull(schedule.queue.peekKey());
        long dueMs = TimePrefix.getTimeMs(queueKey);
        RecordTransaction transaction = scope.getTransaction();
        scope.getOutputs().setDefaults(dueMs + schedule.timestampOffsetMs, null);
        transaction.begin();
        Removal removal = scope.getFailurePolicy().getRemoval();
        try {
            if (removal != null
                    && removal.outcome() == FailurePolicy.Outcome.SKIPPED
                    && removal.record().position() == dueMs
                    && removal.record().equals(createId(schedule, queueKey))) {
                currentSchedule = schedule;
                currentKey = queueKey;
                skipEntry(schedule, queueKey);
                scope.getFailurePolicy().onRemoved(removal);
                scope.setRemovalApplied(true);
            } else {
                RecordId held = scope.getFailurePolicy().getHeldRecord();
                if (held != null && held.position() == dueMs && held.equals(createId(schedule, queueKey))) {
                    throw new TransientException(FailurePolicy.HOLD_REASON);
                }
                currentSchedule = schedule;
                currentKey = queueKey;
                action.run(queueKey);
                transaction.rethrowStoreInterruption();
            }
        } catch (Throwable cause) {
            // A handler's fields can reflect the writes that are discarded.
            schedule.action = null;
            throw new ProcessingException(createId(schedule, queueKey), transaction.abort(cause));
        } finally {
            currentKey = null;
        }
        transaction.commit();
    }

    private void skipEntry(Schedule schedule, byte[] queueKey) {
        RecordTransaction transaction = scope.getTransaction();
        scope.getEntries(schedule.storeName).delete(queueKey);
        try {
            schedule.getAction().skip(queueKey);
        } catch (Exception e) {
            transaction.rethrowStoreInterruption();
            LOGGER.warn("onSkip() failed for {}", createId(schedule, queueKey), transaction.abort(e));
            schedule.action = null;
            transaction.begin();
            scope.getEntries(schedule.storeName).delete(queueKey);
        }
        transaction.rethrowStoreInterruption();
    }

    /** See {@link dev.attest.program.Execution#findCurrentRecord}. */
    @Nullable
    RecordId findCurrentEntry() {
        Schedule schedule = currentSchedule;
        byte[] key = currentKey;
        return schedule == null || key == null ? null : createId(schedule, key);
    }

    /** Returns whether {@code entry} was due and is not first in its queue. */
    boolean hasPassed(RecordId entry) {
        return schedules.stream()
                .filter(schedule -> entry.source().startsWith(schedule.storeName + ":"))
                .allMatch(schedule -> {
                    byte[] key = schedule.queue.peekKey();
                    return schedule.timeMs.getAsLong() >= schedule.deferral.applyAsLong(entry.position())
                            && (key == null || !entry.equals(createId(schedule, key)));
                });
    }

    private RecordId createId(Schedule schedule, byte[] queueKey) {
        String keyHash = Long.toHexString(Hashing.xxh3_64().hashBytesToLong(queueKey));
        return new RecordId(schedule.storeName + ":" + keyHash, scope.getPartition(), TimePrefix.getTimeMs(queueKey));
    }

    private Schedule prepareExpiry(KeyValueSpec<?, ?> spec, Duration timeToLive) {
        String name = StoreLayout.getExpiryIndexName(spec);
        DueQueue queue = scope.openQueue(name);
        TaskTime.StoreTime time = scope.getTime().getStoreTime(spec.name());
        ExpiryPurge purge = scope.getStores().openPurge(spec, timeToLive);
        Supplier<byte[]> first = () -> Objects.requireNonNullElse(queue.peekKey(), ExpiryPurge.INITIAL_CURSOR);
        return new Schedule(
                spec,
                name,
                first::get,
                () -> purge.isScheduledTooLate(first.get(), time.getDeletionTimeMs(purge.getTimeToLiveMs()))
                        ? Long.MAX_VALUE
                        : time.getDeletionTimeMs(purge.getTimeToLiveMs()),
                0,
                () -> cursor -> purge.runStep(cursor, time.getDeletionTimeMs(purge.getTimeToLiveMs())));
    }

    private <K> Schedule prepareTimers(Application.TimerBinding<K> binding) {
        TimerSpec<K> spec = binding.spec();
        return prepareHandler(spec, StoreLayout.getName(spec), 0, () -> {
            TypedTimers<K> timers = scope.getStores().openTimers(spec);
            TimerHandler<K> handler = callFactory(binding.factory(), "handler of timers ", spec);
            return new Action() {
                @Override
                public void run(byte[] queueKey) throws Exception {
                    timers.fireTimer(queueKey, handler);
                }

                @Override
                public void skip(byte[] queueKey) throws Exception {
                    timers.fireTimer(queueKey, (key, timeMs) -> handler.onSkip(key, timeMs));
                }
            };
        });
    }

    private <K, V> Schedule prepareWindows(Application.WindowBinding<K, V> binding) {
        WindowSpec<K, V> spec = binding.spec();
        var lateFactory = binding.lateFactory();
        if (lateFactory != null) {
            scope.getLateRecords()
                    .addFactory(spec, () -> callFactory(lateFactory, "late-record handler of windows ", spec));
        }
        return prepareHandler(spec, StoreLayout.getName(spec), -spec.grace().toMillis() - 1, () -> {
            TypedWindowStore<K, V> windows = scope.getStores().openWindowStore(spec, scope.getLateRecords());
            WindowHandler<K, V> handler = callFactory(binding.factory(), "handler of windows ", spec);
            return key -> windows.closeWindow(key, handler);
        });
    }

    private Schedule prepareHandler(
            StoreSpec spec, String storeName, long timestampOffsetMs, Supplier<Action> factory) {
        DueQueue queue = scope.openQueue(storeName);
        Schedule schedule = new Schedule(
                spec,
                storeName,
                queue::peekKey,
                scope.getTime().getStoreTime(spec.name())::getPurgeTimeMs,
                timestampOffsetMs,
                factory);
        schedule.deferral = timeMs -> scope.getTime().getHandlerDelays().toDueMs(spec.name(), timeMs);
        return schedule;
    }

    private <T> T callFactory(Function<TaskContext, T> factory, String subjectPrefix, StoreSpec spec) {
        return scope.callFactory(factory, subjectPrefix + spec.name(), EventTimeState.nameStore(spec.name()));
    }
}
