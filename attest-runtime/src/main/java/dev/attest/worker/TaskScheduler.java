package dev.attest.worker;

import dev.attest.log.Cursor;
import dev.attest.runtime.Scheduling;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides one thread among its tasks by deficit round robin ({@code journal/task-scheduler.md}). Each step of the loop
 * is a round, in which each {@link Role} earns its quantum. The tasks of a role spend it in FIFO order, each until it has
 * no work or its turn ends. Any other task is stepped only for its own wakeups and deadlines.
 *
 * <p>Work costs its estimate or its measured time, whichever is more: a new JVM is some 30 times slower than a warm one.
 */
final class TaskScheduler {
    private static final long RECORD_MICROS = 2;
    private static final long MIN_SLICE_MICROS = 20;
    private static final long CHANGELOG_BYTES_PER_MICRO = 128;

    /** Without a running task to delay, longer turns keep a task's keys in the CPU cache (journal/rebuild.md). */
    private static final int UNSHARED_QUANTUM_FACTOR = 16;

    /** The changelog that an owner reads after its claim as {@link Role#REPLAYING_OWNER}. */
    private static final long MAX_REPLAY_BYTES = 1 << 20;

    /** A pause of the process must not exclude a role for long. */
    private static final long MAX_DEBT_MICROS = 50_000;

    /** The steps without an event run the stores' maintenance and refresh the reports. */
    private static final int IDLE_STEPS_PER_MS = 2;

    /** Up to this many tasks, an idle step of all is too cheap to be worth skipping. */
    private static final int MAX_POLLED_TASK_COUNT = 32;

    private static final long MAX_IDLE_INTERVAL_MS = 1_000;

    /** During a backlog rounds are frequent, and a step that only waits for its turn finds nothing in the CPU cache. */
    private static final long BACKLOG_IDLE_INTERVAL_MS = 50;

    /** The input that a new owner processes as {@link Role#ARRIVING}. */
    private static final long MAX_ARRIVAL_RECORDS = 4_096;

    /** A slice that only starts lookups counts as one record. */
    private static final long FIRST_RESULT_RECORDS = 16;

    private enum Role {
        /** Precedes each step of another task: a new owner's input has already waited for a failover. */
        ARRIVING(64_000, 2_000),
        /** A turn is in proportion to the input lag, so that tasks with different rates catch up together. */
        RUNNING(16_000, 2_000),
        /** Long turns keep a task's keys in the CPU cache, and give a commit fewer parts (journal/backlog.md). */
        BACKLOG(8_000, 128_000),
        /** A short replay ends a stall, which small commits of the running tasks would prolong (journal/restart.md). */
        REPLAYING_OWNER(64_000, 2_000),
        RESTORING_OWNER(4_000, 2_000),
        STANDBY(2_000, 2_000);

        final long quantumMicros;
        final long turnMicros;

        Role(long quantumMicros, long turnMicros) {
            this.quantumMicros = quantumMicros;
            this.turnMicros = turnMicros;
        }

        boolean isProcessing() {
            return this == ARRIVING || this == RUNNING || this == BACKLOG;
        }
    }

    private final Scheduling loop;
    private final LongSupplier clockMs;
    private final BooleanSupplier isBufferFull;
    private final List<Entry> entries = new ArrayList<>();
    private final Map<Role, RoleQueue> queuesByRole = new EnumMap<>(Role.class);
    private final List<Entry> arrivals = new ArrayList<>();
    private final RoleQueue[] queues;
    private int restoreFactor = 1;

    /** {@code clockMs} reads the monotonic time. No task processes input while {@code isBufferFull}. */
    TaskScheduler(Scheduling loop, LongSupplier clockMs, BooleanSupplier isBufferFull) {
        this.loop = loop;
        this.clockMs = clockMs;
        this.isBufferFull = isBufferFull;
        for (Role role : Role.values()) {
            queuesByRole.put(role, new RoleQueue(role));
        }
        queues = queuesByRole.values().toArray(RoleQueue[]::new);
    }

    void addEntry(Entry entry) {
        entries.add(entry);
    }

    void removeEntry(Entry entry) {
        entries.remove(entry);
        arrivals.remove(entry);
        for (RoleQueue queue : queues) {
            queue.waiting.remove(entry);
        }
    }

    /** Returns whether a task waits to process input that is a backlog. */
    boolean hasBacklog() {
        return !Objects.requireNonNull(queuesByRole.get(Role.BACKLOG)).waiting.isEmpty();
    }

    /** Runs one round, and returns whether a task still waits to process input. */
    boolean runRound(boolean areAllDue, boolean hasRunningTask) {
        restoreFactor = hasRunningTask ? 1 : UNSHARED_QUANTUM_FACTOR;
        for (RoleQueue queue : queues) {
            queue.addQuantum();
        }
        for (Entry entry : entries) {
            if (areAllDue || entry.isDue()) {
                stepEntry(entry);
                stepArrivals();
            }
        }
        boolean hasWaitingInput = false;
        for (RoleQueue queue : queues) {
            while (queue.isRunnable() && queue.deficitMicros > 0) {
                stepEntry(queue.waiting.getFirst());
                stepArrivals();
            }
        }
        for (RoleQueue queue : queues) {
            if (queue.isRunnable()) {
                hasWaitingInput |= queue.role.isProcessing();
                loop.scheduleStep(0);
            }
        }
        return hasWaitingInput;
    }

    /** An acquisition is a series of short steps, each of which would otherwise wait for the end of a round. */
    private void stepArrivals() {
        RoleQueue queue = queues[0];
        while (true) {
            // A step can remove its entry.
            for (int index = arrivals.size() - 1; index >= 0; index--) {
                if (arrivals.get(index).isWoken) {
                    stepEntry(arrivals.get(index));
                }
            }
            if (!queue.isRunnable() || queue.deficitMicros <= 0) {
                return;
            }
            stepEntry(queue.waiting.getFirst());
        }
    }

    private void stepEntry(Entry entry) {
        entry.isWoken = false;
        entry.nextStepMs = loop.getNowMs()
                + Math.min(MAX_IDLE_INTERVAL_MS, (entries.size() - MAX_POLLED_TASK_COUNT) / IDLE_STEPS_PER_MS);
        if (entry.queuedRoles.contains(Role.BACKLOG)) {
            entry.nextStepMs = Math.max(entry.nextStepMs, loop.getNowMs() + BACKLOG_IDLE_INTERVAL_MS);
        }
        entry.stepTask();
        for (RoleQueue queue : queues) {
            if (entry.equals(queue.waiting.peekFirst())) {
                queue.finishStep();
            }
        }
    }

    /** The tasks that wait for one role's time. The first has the turn. */
    private final class RoleQueue {
        private static final double LAG_SMOOTHING_FACTOR = 1.0 / 16;

        final Role role;
        final ArrayDeque<Entry> waiting = new ArrayDeque<>();
        long deficitMicros;
        private double meanLag;
        private long turnMicros;
        private long turnUsedMicros;
        private boolean isDenied;
        private boolean isTurnOver;
        private boolean isGranted;
        private long grantMs;
        private long estimatedMicros;
        private long chargedMicros;

        RoleQueue(Role role) {
            this.role = role;
        }

        boolean isRunnable() {
            return !waiting.isEmpty() && !(role.isProcessing() && isBufferFull.getAsBoolean());
        }

        void addQuantum() {
            long quantumMicros = role.quantumMicros * (role.compareTo(Role.RESTORING_OWNER) < 0 ? 1 : restoreFactor);
            if (role == Role.ARRIVING
                    && Objects.requireNonNull(queuesByRole.get(Role.REPLAYING_OWNER))
                            .isRunnable()) {
                // The input of those tasks has waited as long, and they have no result yet.
                quantumMicros = Role.RUNNING.quantumMicros;
            }
            deficitMicros = Math.max(-MAX_DEBT_MICROS, Math.min(0, deficitMicros)) + quantumMicros;
        }

        boolean requestSlice(Entry entry, long lag) {
            if (entry.queuedRoles.add(role)) {
                addEntry(entry);
            }
            if (!entry.equals(waiting.getFirst())) {
                return false;
            }
            if (isGranted) {
                // A task applies a commit after it has charged its bytes.
                chargeSlice(0);
            }
            turnMicros = computeTurnMicros(lag);
            isTurnOver = turnUsedMicros >= turnMicros;
            isDenied = isTurnOver || deficitMicros <= 0 || !isRunnable();
            if (isTurnOver) {
                meanLag += LAG_SMOOTHING_FACTOR * (lag - meanLag);
            } else if (!isDenied && !isGranted) {
                isGranted = true;
                grantMs = loop.getNowMs();
            }
            return !isDenied;
        }

        /** A task without a result has the next turn, because in a new JVM a turn of each other task takes seconds. */
        private void addEntry(Entry entry) {
            if (role == Role.ARRIVING && entry.arrivalRecordCount < FIRST_RESULT_RECORDS && !waiting.isEmpty()) {
                Entry current = waiting.removeFirst();
                waiting.addFirst(entry);
                waiting.addFirst(current);
            } else {
                waiting.addLast(entry);
            }
        }

        private long computeTurnMicros(long lag) {
            double factor = switch (role) {
                case RUNNING -> Math.max(0.25, Math.min(4, lag / Math.max(1, meanLag)));
                case ARRIVING, BACKLOG -> 1;
                default -> restoreFactor;
            };
            return (long) (factor * role.turnMicros);
        }

        void chargeSlice(long sliceMicros) {
            estimatedMicros += sliceMicros;
            long costMicros = Math.max(estimatedMicros, 1_000 * (clockMs.getAsLong() - grantMs)) - chargedMicros;
            chargedMicros += costMicros;
            deficitMicros -= costMicros;
            turnUsedMicros += costMicros;
        }

        /** A slice that waits for the disk exceeds any turn, so a running task repays the excess in its next turns. */
        private Entry endTurn(long excessMicros) {
            Entry entry = waiting.removeFirst();
            turnUsedMicros = 0;
            if (role == Role.RUNNING) {
                entry.debtMicros = waiting.isEmpty() ? 0 : excessMicros;
                turnUsedMicros = waiting.isEmpty() ? 0 : waiting.getFirst().debtMicros;
            }
            return entry;
        }

        /** A first task that was denied nothing has no work left. */
        void finishStep() {
            if (!isDenied) {
                endTurn(0).queuedRoles.remove(role);
            } else if (isTurnOver) {
                waiting.addLast(endTurn(Math.min(MAX_DEBT_MICROS, turnUsedMicros - turnMicros)));
            }
            isDenied = false;
            isGranted = false;
            estimatedMicros = 0;
            chargedMicros = 0;
        }
    }

    /** One task's wakeups, deadlines and requests for time. Wakeups and deadlines also reach the loop. */
    abstract static class Entry implements Scheduling {
        private final TaskScheduler scheduler;
        private final Set<Role> queuedRoles = EnumSet.noneOf(Role.class);
        private @Nullable RoleQueue lastQueue;
        private volatile boolean isWoken;
        private long nextStepMs = Long.MIN_VALUE;
        private boolean isArriving;
        private long arrivalRecordCount;
        private long replayedBytes;
        private long debtMicros;
        private long previousLag;

        /** The lag as of the last fetch. It then falls as that batch is processed, however much input has arrived since. */
        private long fetchedLag;

        Entry(TaskScheduler scheduler) {
            this.scheduler = scheduler;
        }

        /** Does slices of work for as long as it has some and they are granted. A denied task is stepped again. */
        abstract void stepTask();

        final boolean requestProcessing(long inputLag) {
            fetchedLag = inputLag > previousLag ? inputLag : fetchedLag;
            previousLag = inputLag;
            if (inputLag >= Cursor.MIN_BACKLOG_OFFSETS) {
                return requestSlice(Role.BACKLOG, fetchedLag);
            }
            return requestSlice(hasArrivalPriority() ? Role.ARRIVING : Role.RUNNING, fetchedLag);
        }

        /** Declares whether the task is between its claim and the end of the input that waited for it. */
        final void setArriving(boolean value) {
            if (value != isArriving) {
                isArriving = value;
                arrivalRecordCount = 0;
                scheduler.arrivals.remove(this);
                if (value) {
                    scheduler.arrivals.add(this);
                }
            }
        }

        private boolean hasArrivalPriority() {
            return isArriving && arrivalRecordCount < MAX_ARRIVAL_RECORDS;
        }

        final boolean requestRestore(boolean isOwner) {
            if (!isOwner) {
                replayedBytes = 0;
                return requestSlice(Role.STANDBY, 0);
            }
            return requestSlice(replayedBytes < MAX_REPLAY_BYTES ? Role.REPLAYING_OWNER : Role.RESTORING_OWNER, 0);
        }

        /** Charges the slice that was granted last. */
        final void chargeRecords(long recordCount) {
            arrivalRecordCount += Math.max(1, recordCount);
            chargeSlice(Math.max(MIN_SLICE_MICROS, recordCount * RECORD_MICROS));
        }

        /** Charges the slice that was granted last. */
        final void chargeBytes(long byteCount) {
            replayedBytes += byteCount;
            chargeSlice((byteCount + CHANGELOG_BYTES_PER_MICRO - 1) / CHANGELOG_BYTES_PER_MICRO);
        }

        /** Includes the task in the loop's next step, without scheduling one. */
        final void joinNextStep() {
            nextStepMs = Long.MIN_VALUE;
        }

        private boolean requestSlice(Role role, long lag) {
            lastQueue = Objects.requireNonNull(scheduler.queuesByRole.get(role));
            return lastQueue.requestSlice(this, lag);
        }

        private void chargeSlice(long sliceMicros) {
            if (lastQueue != null) {
                lastQueue.chargeSlice(sliceMicros);
            }
        }

        private boolean isDue() {
            return getNowMs() >= nextStepMs || isWoken;
        }

        @Override
        public final long getNowMs() {
            return scheduler.loop.getNowMs();
        }

        @Override
        public final void scheduleStep(long delayMs) {
            nextStepMs = Math.min(nextStepMs, getNowMs() + Math.min(delayMs, MAX_IDLE_INTERVAL_MS));
            scheduler.loop.scheduleStep(delayMs);
        }

        @Override
        public final void wake() {
            isWoken = true;
            scheduler.loop.wake();
        }
    }
}
