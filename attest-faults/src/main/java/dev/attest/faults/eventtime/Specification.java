package dev.attest.faults.eventtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.api.InputMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Runs all calls of a job on one thread, in the order of their logical times. It shares no logic with the product. */
final class Specification {
    record ExpectedResult(int task, CallTime time, CallResult result) {}

    /** {@code rank} is higher than that of every operator whose calls of the same time can cause this one. */
    private record PendingCall(OrderKey key, int rank, Runnable action) {}

    /** An {@code UNTIMED} source that discards a record with a larger lead ignores its timestamp. */
    private static final long MAX_FILTERED_LEAD_MS = 1_000;

    /** A source's partition. {@code maxTimestampMs} omits the timestamps that its source ignores. */
    private static final class SourcePartition {
        CallTime time = CallTime.ZERO;
        long maxTimestampMs;
        long maxEmittedTimestampMs;
    }

    private final RandomJob job;
    private final JobGraph graph;
    private final List<TaskState> states;
    private final Map<Integer, Integer> ranks = new HashMap<>();
    private final PriorityQueue<PendingCall> pendingCalls = new PriorityQueue<>(
            Comparator.comparing((PendingCall call) -> call.key().time())
                    .thenComparingInt(PendingCall::rank)
                    .thenComparing(PendingCall::key));
    private final List<ExpectedResult> results = new ArrayList<>();
    private final Map<Integer, CallTime> batchFloors = new HashMap<>(Map.of(0, CallTime.ZERO));
    private CallTime highestTime = CallTime.ZERO;
    private long sequence;

    /** {@code observedFloors} has, by the ID of an input, a lower bound of its time. */
    Specification(RandomJob job, Map<Integer, CallTime> observedFloors) {
        this.job = job;
        graph = job.getGraph();
        states = Stream.generate(() -> new TaskState(graph))
                .limit(job.getSettings().taskCount())
                .toList();
        readSources(observedFloors);
        while (!pendingCalls.isEmpty()) {
            pendingCalls.remove().action().run();
        }
    }

    /** Returns the results of unlimited time, so also those of the timers and windows beyond {@link #getEndTime}. */
    List<ExpectedResult> getResults() {
        return results;
    }

    /** Returns the time below which all calls run once the input up to {@code batch} has arrived. */
    CallTime getEndTime(int batch) {
        return batchFloors.getOrDefault(batch + 1, highestTime.getNextRound());
    }

    private void readSources(Map<Integer, CallTime> observedFloors) {
        Map<String, SourcePartition> partitions = new HashMap<>();
        for (JobInput input : job.getInputs()) {
            CallTime batchFloor = batchFloors.computeIfAbsent(input.batch(), batch -> highestTime.getNextRound());
            if (!input.isAborted()) {
                SourcePartition partition = partitions.computeIfAbsent(
                        input.source() + "-" + input.partition(), name -> new SourcePartition());
                partition.time = partition
                        .time
                        .raiseTo(batchFloor)
                        .raiseTo(observedFloors.getOrDefault(input.id(), CallTime.ZERO));
                readSourceRecord(input, partition);
            }
        }
    }

    /** Tables and sources that are timed by their emissions depend on no other call, so they run at once. */
    private void readSourceRecord(JobInput input, SourcePartition partition) {
        Caller source = graph.getCaller(input.source());
        long validTimestampMs = CallerLogic.isValidTimestamp(input.timestampMs()) ? input.timestampMs() : 0;
        boolean isFiltered = source.kind() != Caller.Kind.TABLE && CallerLogic.isFiltered(input.message());
        if (graph.isTimedByEmission(source)) {
            if (!isFiltered) {
                partition.maxTimestampMs = Math.max(partition.maxTimestampMs, validTimestampMs);
                new EmissionTimedCall(input, source, partition).run(input.message(), input.timestampMs());
            }
            return;
        }
        if (!isFiltered
                || source.mode() != InputMode.UNTIMED
                || validTimestampMs <= partition.maxTimestampMs + MAX_FILTERED_LEAD_MS) {
            partition.maxTimestampMs = Math.max(partition.maxTimestampMs, validTimestampMs);
        }
        partition.time = partition.time.raiseTo(CallTime.ofTimestamp(partition.maxTimestampMs));
        highestTime = highestTime.raiseTo(partition.time);
        OrderKey key = createKey(partition.time, source);
        Call call = new Call(input.partition(), source, key);
        if (source.kind() == Caller.Kind.TABLE) {
            call.putValue(
                    source.stores().get(0),
                    input.getRowKey(),
                    input.isTombstone() ? null : input.message().digest());
        } else if (!isFiltered) {
            enqueueCall(source, key, () -> call.run(input.message(), input.timestampMs()));
        }
    }

    private OrderKey createKey(CallTime time, Caller caller) {
        return new OrderKey(time, graph.getIndex(caller.name()), 0, 0, sequence++);
    }

    private void enqueueCall(Caller caller, OrderKey key, Runnable action) {
        int rank = ranks.computeIfAbsent(
                graph.getOperator(caller.name()),
                operator -> graph.findAncestors(operator).size());
        pendingCalls.add(new PendingCall(key, rank, action));
    }

    /** Runs the operator's first timer or window if it is due at {@code currentKey}. An overdue one keeps that key. */
    private void runDueEntry(int task, int operator, OrderKey currentKey) {
        Map<TaskState.DueEntry, Integer> entries = states.get(task).getDueEntries(operator);
        Map.Entry<TaskState.DueEntry, Integer> first =
                states.get(task).getDueEntries(operator).firstEntry();
        if (first != null && first.getKey().dueMs() <= computeStreamTimeMs(currentKey)) {
            TaskState.DueEntry entry = first.getKey();
            entries.remove(entry);
            Caller handler = graph.getCallers().get(entry.handlerIndex());
            OrderKey key = createKey(CallTime.ofDueTime(entry.dueMs()), handler);
            long timestampMs = handler.kind() == Caller.Kind.TIMER_HANDLER
                    ? entry.dueMs()
                    : entry.dueMs() - handler.stores().get(0).graceMs() - 1;
            new Call(task, handler, key.compareTo(currentKey) > 0 ? key : currentKey)
                    .run(Message.parse(entry.key()).withDigest(first.getValue()), timestampMs);
        }
    }

    /** The direct record of a handler precedes the receiver's handlers of that time. */
    private long computeStreamTimeMs(OrderKey key) {
        boolean isRecord = !graph.getCallers().get(key.callerIndex()).isHandler();
        return key.time().ms()
                - (isRecord && key.time().equals(CallTime.ofDueTime(key.time().ms())) ? 1 : 0);
    }

    private class Call implements CallContext {
        private final int task;
        private final Caller caller;
        private final OrderKey orderKey;
        private final TaskState state;
        private long minWriteTimeMs;

        Call(int task, Caller caller, OrderKey orderKey) {
            this.task = task;
            this.caller = caller;
            this.orderKey = orderKey;
            state = states.get(task);
        }

        void run(Message message, long timestampMs) {
            minWriteTimeMs = caller.mode() == InputMode.UNTIMED && !caller.isHandler() ? timestampMs : 0;
            job.createLogic(caller).runCall(this, message, timestampMs);
            runDueEntry(task, graph.getOperator(caller.name()), orderKey);
        }

        /** Returns the time by which entries have expired. */
        long getStoreTimeMs() {
            return getStreamTimeMs();
        }

        CallTime assignEmissionTime(long timestampMs) {
            return orderKey.time();
        }

        @Override
        public long getStreamTimeMs() {
            return computeStreamTimeMs(orderKey);
        }

        @Override
        public long getWriteTimeMs() {
            return Math.max(getStreamTimeMs(), minWriteTimeMs);
        }

        @Override
        public @Nullable Integer getValue(Store store, String key) {
            return state.getValue(store, key, orderKey, getStoreTimeMs());
        }

        @Override
        public List<Map.Entry<String, Integer>> scanValues(Store store) {
            return state.scanValues(store, orderKey, getStoreTimeMs());
        }

        @Override
        public void putValue(Store store, String key, @Nullable Integer value) {
            state.putValue(store, key, value, orderKey, Math.max(getStoreTimeMs(), getWriteTimeMs()));
        }

        @Override
        public boolean addMember(Store set, String member) {
            return state.addMember(set, member, getStoreTimeMs(), Math.max(getStoreTimeMs(), getWriteTimeMs()));
        }

        @Override
        public void scheduleTimer(Store timers, String key, long dueMs) {
            writeDueEntry(timers, key, dueMs, UnaryOperator.identity());
        }

        @Override
        public void cancelTimer(Store timers, String key, long dueMs) {
            state.updateDueEntry(timers, key, dueMs, value -> null);
        }

        @Override
        public boolean updateWindows(Store windows, String key, long timestampMs, UnaryOperator<Integer> updater) {
            List<Long> closedStartsMs = new ArrayList<>();
            long windowCount = windows.durationMs() / windows.advanceMs();
            for (int index = 0; index < windowCount; index++) {
                long startMs = (timestampMs / windows.advanceMs() - index) * windows.advanceMs();
                long closeMs = startMs + windows.durationMs() + windows.graceMs();
                if (closeMs > getStreamTimeMs()) {
                    writeDueEntry(windows, key, closeMs, updater);
                } else {
                    closedStartsMs.add(startMs);
                }
            }
            if (!closedStartsMs.isEmpty()) {
                writeResult(CallResult.ofLateRecord(windows, getStreamTimeMs(), key, timestampMs, closedStartsMs));
            }
            return closedStartsMs.size() < windowCount;
        }

        private void writeDueEntry(Store store, String key, long dueMs, UnaryOperator<Integer> updater) {
            state.updateDueEntry(store, key, dueMs, updater);
            Caller handler = graph.getCaller(store.name());
            OrderKey dueKey = createKey(CallTime.ofDueTime(dueMs), handler);
            enqueueCall(handler, dueKey, () -> runDueEntry(task, graph.getOperator(handler.name()), dueKey));
        }

        @Override
        public void emitToStage(String stageName, Message message, long timestampMs) {
            Caller stage = graph.getCaller(stageName);
            CallTime time = assignEmissionTime(timestampMs);
            OrderKey key = new OrderKey(
                    stage.feedbackDelayMs() == null ? time : time.addFeedbackDelay(stage.feedbackDelayMs()),
                    graph.getIndex(stageName),
                    task,
                    orderKey.callerIndex(),
                    sequence++);
            int hash = Utils.toPositive(
                    Utils.murmur2(Integer.toString(message.key()).getBytes(UTF_8)));
            enqueueCall(stage, key, () -> new Call(hash % states.size(), stage, key).run(message, timestampMs));
        }

        @Override
        public void writeResult(CallResult result) {
            results.add(new ExpectedResult(task, orderKey.time(), result));
        }
    }

    /** A call of an {@code UNTIMED} source that shares nothing.  */
    private final class EmissionTimedCall extends Call {
        private final SourcePartition partition;
        private final long streamTimeMs;

        EmissionTimedCall(JobInput input, Caller source, SourcePartition partition) {
            super(input.partition(), source, createKey(partition.time, source));
            this.partition = partition;
            streamTimeMs = partition.maxEmittedTimestampMs;
        }

        @Override
        public long getStreamTimeMs() {
            return streamTimeMs;
        }

        @Override
        long getStoreTimeMs() {
            return partition.maxTimestampMs;
        }

        @Override
        CallTime assignEmissionTime(long timestampMs) {
            partition.maxEmittedTimestampMs = Math.max(partition.maxEmittedTimestampMs, timestampMs);
            partition.time = partition.time.raiseTo(CallTime.ofTimestamp(timestampMs));
            highestTime = highestTime.raiseTo(partition.time);
            return partition.time;
        }
    }
}
