package dev.attest.execution;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.api.Application;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.StoreSpec;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerHandler;
import dev.attest.api.TransientException;
import dev.attest.api.WindowHandler;
import dev.attest.program.FailurePolicy;
import dev.attest.program.FailurePolicy.Outcome;
import dev.attest.program.FailurePolicy.Removal;
import dev.attest.program.ProcessingException;
import dev.attest.program.RecordId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Fires timers, closes windows and expires entries, one at a time and in the order of their times. */
final class Scheduler {
    private interface KeySource {
        byte @Nullable [] peekKey();
    }

    private interface Action {
        void run(byte[] queueKey) throws Exception;
    }

    /** @param timestampOffsetMs what is added to an entry's due time to give the timestamp of its outputs */
    private record Schedule(
            String storeName,
            boolean isHandler,
            KeySource queue,
            Runnable beginCall,
            LongSupplier timeMs,
            long timestampOffsetMs,
            Action action) {}

    /** @param lookups the stores that the handler's factory has looked up, until {@link SharedStores} has them */
    private record HandlerQueue(DueQueue entries, StreamClocks.HandlerClock clock, Set<String> lookups) {}

    private final TaskScope scope;
    private final TableGate tables;
    private final StreamClocks clocks;
    private final List<Schedule> schedules = new ArrayList<>();
    private final List<Supplier<Schedule>> factories = new ArrayList<>();

    private final List<HandlerQueue> handlerQueues = new ArrayList<>();
    private @Nullable Schedule currentSchedule;
    private byte @Nullable [] currentKey;

    /** Opens the queues. */
    Scheduler(Application application, TaskScope scope, TableGate tables) {
        this.scope = scope;
        this.tables = tables;
        clocks = scope.getTime().getClocks();
        // A factory can look up any store, so all queues are opened first.
        for (StoreSpec store : application.stores()) {
            if (store instanceof KeyValueSpec<?, ?> spec && spec.timeToLive() != null) {
                factories.add(prepareExpiry(spec, spec.timeToLive()));
            }
        }
        int firstTimerIndex = factories.size();
        application.timers().forEach(binding -> factories.add(prepareTimers(binding)));
        // Of equal due times, the lower index runs first. A StageBuffer keeps the order of emission, and needs a
        // window's backdated records before a timer's.
        int windowIndex = clocks.getMaxDepth() > 0 ? firstTimerIndex : factories.size();
        for (Application.WindowBinding<?, ?> binding : application.windows()) {
            factories.add(windowIndex++, prepareWindows(binding));
        }
    }

    /** Calls the factories of the handlers that do not exist yet. */
    void createHandlers() {
        while (schedules.size() < factories.size()) {
            schedules.add(factories.get(schedules.size()).get());
        }
    }

    /** Runs the earliest entry that is due, and returns whether there was one. */
    boolean runNextDue() {
        createHandlers();
        recordLookupsOfDepth0();
        Schedule earliest = null;
        byte[] earliestKey = null;
        long limitMs = Long.MAX_VALUE;
        for (int index = 0; index < schedules.size(); index++) {
            Schedule schedule = schedules.get(index);
            byte[] key = schedule.queue().peekKey();
            if (key != null
                    && TimePrefix.getTimeMs(key)
                            <= Math.min(limitMs, schedule.timeMs().getAsLong())) {
                earliest = schedule;
                earliestKey = key;
                limitMs = TimePrefix.getTimeMs(key) - 1;
            }
        }
        if (earliest == null || earliestKey == null) {
            return false;
        }
        if (earliest.isHandler()) {
            tables.admitHandler(earliest.timeMs().getAsLong());
        }
        runAction(earliest, earliestKey);
        return true;
    }

    private <T> T createHandler(
            Function<TaskContext, T> factory, String subject, LookupGraph.Caller caller, Set<String> lookups) {
        scope.setHandlerLookups(lookups);
        try {
            return scope.callFactory(factory, subject, caller);
        } finally {
            scope.setHandlerLookups(null);
        }
    }

    /** A handler's depth is known only after the first write of its timers or windows. */
    private void recordLookupsOfDepth0() {
        for (int index = 0; index < handlerQueues.size(); index++) {
            HandlerQueue queue = handlerQueues.get(index);
            if (!queue.lookups().isEmpty()
                    && !queue.clock().isUnwritten()
                    && queue.clock().getHandlerDepth() == 0) {
                scope.recordHandlerLookups(queue.lookups());
                queue.lookups().clear();
            }
        }
    }

    /**
     * Sets stream time to {@code targetMs}, or to the time of an earlier timer or window, whose handler must see that time.
     * No handler is due before the call. Returns the result of {@link #runNextDue}.
     */
    boolean advanceTime(long targetMs) {
        TaskTime time = scope.getTime();
        long timeMs = Math.min(targetMs, findNextHandlerTimeMs());
        time.setRevertTimeMs(clocks.getDepth() == 0 ? Math.min(time.getStreamTimeMs(), timeMs - 1) : -1);
        time.setStreamTimeMs(timeMs);
        time.setTieIndex(0);
        try {
            return runNextDue();
        } finally {
            time.setRevertTimeMs(-1);
        }
    }

    /** Returns the time of the first timer or window of the depths up to the current one, or {@link Long#MAX_VALUE}. */
    long findNextHandlerTimeMs() {
        return findNextHandlerTimeMs(clocks.getDepth());
    }

    long findNextHandlerTimeMs(int maxDepth) {
        long timeMs = Long.MAX_VALUE;
        for (HandlerQueue queue : handlerQueues) {
            byte[] key = queue.clock().getHandlerDepth() > maxDepth
                    ? null
                    : queue.entries().peekKey();
            timeMs = key == null ? timeMs : Math.min(timeMs, TimePrefix.getTimeMs(key));
        }
        return timeMs;
    }

    /**
     * Gives depth 0 to a store of unknown depth that has a timer or window up to {@code timeMs}, and returns whether there
     * was one. See {@link StreamClocks#setUnwrittenDepth}.
     */
    boolean moveUnwrittenStoreToDepth0(long timeMs) {
        for (HandlerQueue queue : handlerQueues) {
            byte[] key = queue.clock().isUnwritten() && queue.clock().getHandlerDepth() > 0
                    ? queue.entries().peekKey()
                    : null;
            if (key != null && TimePrefix.getTimeMs(key) <= timeMs) {
                queue.clock().followSources();
                return true;
            }
        }
        return false;
    }

    /** Returns whether the store of {@code clock} has a timer or a window. */
    boolean hasEntries(StreamClocks.HandlerClock clock) {
        return handlerQueues.stream()
                .anyMatch(
                        queue -> queue.clock().equals(clock) && queue.entries().peekKey() != null);
    }

    private void beginHandlerCall(StreamClocks.HandlerClock clock, LookupGraph.Caller caller) {
        clock.beginCall();
        scope.getLookups().replaceCaller(caller);
    }

    /** Sets the {@link StageOrigin#dueTimeMs} of the current step's records. */
    void setDueTimeMs(long timeMs) {
        scope.getTime().setDueTimeMs(timeMs);
    }

    private void runAction(Schedule schedule, byte[] queueKey) {
        long dueMs = TimePrefix.getTimeMs(queueKey);
        schedule.beginCall().run();
        setDueTimeMs(dueMs);
        RecordTransaction transaction = scope.getTransaction();
        scope.getOutputs().setDefaults(dueMs + schedule.timestampOffsetMs(), null);
        transaction.begin();
        Removal removal = scope.getFailurePolicy().getRemoval();
        try {
            if (removal != null
                    && removal.outcome() == Outcome.SKIPPED
                    && removal.record().position() == dueMs
                    && removal.record().equals(createId(schedule, queueKey))) {
                scope.getEntries(schedule.storeName()).delete(queueKey);
                scope.getFailurePolicy().onRemoved(removal);
                scope.setRemovalApplied(true);
            } else {
                RecordId held = scope.getFailurePolicy().getHeldRecord();
                if (held != null && held.position() == dueMs && held.equals(createId(schedule, queueKey))) {
                    throw new TransientException(FailurePolicy.HOLD_REASON);
                }
                currentSchedule = schedule;
                currentKey = queueKey;
                schedule.action().run(queueKey);
                transaction.rethrowStoreInterruption();
            }
        } catch (Throwable cause) {
            // A handler's fields can reflect the writes that are discarded.
            schedules.clear();
            throw new ProcessingException(createId(schedule, queueKey), transaction.abort(cause));
        } finally {
            currentKey = null;
        }
        transaction.commit();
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
        return scope.getTime().getStreamTimeMs() >= entry.position()
                && schedules.stream().noneMatch(schedule -> {
                    byte[] key = schedule.queue().peekKey();
                    return key != null && entry.equals(createId(schedule, key));
                });
    }

    private RecordId createId(Schedule schedule, byte[] queueKey) {
        String keyHash = Long.toHexString(Hashing.xxh3_64().hashBytesToLong(queueKey));
        return new RecordId(schedule.storeName() + ":" + keyHash, scope.getPartition(), TimePrefix.getTimeMs(queueKey));
    }

    private Supplier<Schedule> prepareExpiry(KeyValueSpec<?, ?> spec, Duration timeToLive) {
        DueQueue queue = scope.openQueue(StoreLayout.getExpiryIndexName(spec));
        TaskTime.StoreTime time = scope.getTime().getStoreTime(spec.name());
        return () -> {
            ExpiryPurge purge = scope.getStores().openPurge(spec, timeToLive);
            Supplier<byte[]> first = () -> Objects.requireNonNullElse(queue.peekKey(), ExpiryPurge.INITIAL_CURSOR);
            return new Schedule(
                    StoreLayout.getExpiryIndexName(spec),
                    /* isHandler= */ false,
                    first::get,
                    () -> clocks.setDepth(clocks.getMaxDepth()),
                    () -> purge.isScheduledTooLate(first.get(), time.getPurgeTimeMs())
                            ? Long.MAX_VALUE
                            : time.getPurgeTimeMs(),
                    0,
                    cursor -> purge.runStep(cursor, time.getPurgeTimeMs()));
        };
    }

    private <K> Supplier<Schedule> prepareTimers(Application.TimerBinding<K> binding) {
        DueQueue queue = scope.openQueue(StoreLayout.getName(binding.spec()));
        StreamClocks.HandlerClock clock = clocks.getHandlerClock(binding.spec().name());
        Set<String> lookups = new HashSet<>();
        handlerQueues.add(new HandlerQueue(queue, clock, lookups));
        String subject = "handler of timers " + binding.spec().name();
        LookupGraph.Caller caller = scope.getLookups().getHandler(binding.spec().name());
        return () -> {
            TypedTimers<K> timers = scope.getStores().openTimers(binding.spec());
            TimerHandler<K> handler = createHandler(binding.factory(), subject, caller, lookups);
            return new Schedule(
                    StoreLayout.getName(binding.spec()),
                    /* isHandler= */ true,
                    queue::peekKey,
                    () -> beginHandlerCall(clock, caller),
                    clock::getHandlerTimeMs,
                    0,
                    key -> timers.fireTimer(key, handler));
        };
    }

    private <K, V> Supplier<Schedule> prepareWindows(Application.WindowBinding<K, V> binding) {
        DueQueue queue = scope.openQueue(StoreLayout.getName(binding.spec()));
        StreamClocks.HandlerClock clock = clocks.getHandlerClock(binding.spec().name());
        Set<String> lookups = new HashSet<>();
        handlerQueues.add(new HandlerQueue(queue, clock, lookups));
        String subject = "handler of windows " + binding.spec().name();
        LookupGraph.Caller caller = scope.getLookups().getHandler(binding.spec().name());
        long timestampOffsetMs = -binding.spec().grace().toMillis() - 1;
        return () -> {
            TypedWindowStore<K, V> windows = scope.getStores().openWindowStore(binding.spec());
            WindowHandler<K, V> handler = createHandler(binding.factory(), subject, caller, lookups);
            return new Schedule(
                    StoreLayout.getName(binding.spec()),
                    /* isHandler= */ true,
                    queue::peekKey,
                    () -> beginHandlerCall(clock, caller),
                    clock::getHandlerTimeMs,
                    timestampOffsetMs,
                    key -> windows.closeWindow(key, handler));
        };
    }
}
