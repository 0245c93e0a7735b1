package dev.attest.execution;

import dev.attest.api.EventTimeSpec;
import dev.attest.program.ExecutionContext;
import dev.attest.program.LogicalTime;
import dev.attest.program.OrderKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Gives each record that the current call sends to an ordered stage its time, and accounts for it if the call succeeds. */
final class StageSender extends RecordTransaction.Participant implements Destination.HeaderSource {
    private record Emission(SendWindow window, LogicalTime time, long byteCount) {}

    /** A task sends one budget for each watermark, and its receivers spill what exceeds their memory. */
    private static final long MIN_BUDGET_BYTES = 64 << 10;

    private final RecordTransaction transaction;
    private final ExecutionContext context;
    private final TaskProgress progress;
    private final boolean requiresDeterminism;
    private final List<Emission> emissions = new ArrayList<>();
    private Operator operator = new Operator();
    private OrderKey callKey = OrderKey.MIN;

    /** The caller, if it {@link SourceCaller#isTimedByEmission}. */
    private @Nullable SourceCaller untimedSource;

    private long maxTimestampMs;
    private boolean isDelayed;

    /** The highest time of the call's records that no source record has. */
    private LogicalTime newTime = LogicalTime.MIN;

    /** The latest header and its content. Under load, many consecutive records have the same. */
    private @Nullable Header lastHeader;

    private OrderKey lastHeaderKey = OrderKey.MIN;

    StageSender(RecordTransaction transaction, TaskProgress progress, EventTimeSpec spec, ExecutionContext context) {
        this.transaction = transaction;
        this.progress = progress;
        this.context = context;
        requiresDeterminism = spec.requiresDeterminism();
    }

    void beginCall(Operator callOperator, OrderKey key, @Nullable SourceCaller source) {
        operator = callOperator;
        callKey = key;
        untimedSource = source;
    }

    OrderKey getCallKey() {
        return callKey;
    }

    @Override
    public Header createHeader(String topic, long timestampMs, long contentBytes) {
        SendWindow window = Objects.requireNonNull(operator.findOutput(topic), "the use of the stage is checked first");
        LogicalTime callTime = untimedSource == null ? callKey.time() : admitTimestamp(untimedSource, timestampMs);
        LogicalTime time = window.getStage().addDelay(callTime);
        if (time.isBefore(window.getStage().getPromise())) {
            time = window.getStage().getPromise();
            newTime = LogicalTime.max(newTime, time);
        }
        if (emissions.isEmpty()) {
            transaction.enlist(this);
        }
        LogicalTime sendTime = untimedSource == null ? null : untimedSource.findSendTime();
        emissions.add(new Emission(
                window,
                sendTime == null ? time : window.getStage().addDelay(sendTime),
                contentBytes + WaitingRecords.ENTRY_BYTES));
        if (lastHeader == null
                || lastHeaderKey.callerIndex() != callKey.callerIndex()
                || lastHeaderKey.time().compareTo(time) != 0) {
            lastHeader = StageHeader.encodeHeader(time, context.partition(), callKey.callerIndex());
            lastHeaderKey = new OrderKey(time, callKey.callerIndex());
        }
        return lastHeader;
    }

    private LogicalTime admitTimestamp(SourceCaller source, long timestampMs) {
        long validMs = transaction.callInterruptibly(
                () -> source.getRunner().getChecks().toUndisputedTimeMs(timestampMs));
        long timeMs = Math.max(Math.max(source.getMaxTimestampMs(), maxTimestampMs), validMs);
        LogicalTime time = LogicalTime.max(
                LogicalTime.max(callKey.time(), source.getPassedTime()), LogicalTime.fromTimestamp(timeMs));
        // A call that has emitted below the stop time completes, because a floor would delay that record.
        if (emissions.isEmpty() && !time.isBefore(progress.getStopTime())) {
            source.stopAtHead();
            throw transaction.interruptCall(PendingAnswerException.REPETITION);
        }
        if (source.isBelowFloor(timeMs)) {
            if (requiresDeterminism) {
                throw transaction.interruptCall(source.createDelayFailure());
            }
            isDelayed = true;
        }
        maxTimestampMs = timeMs;
        newTime = LogicalTime.max(newTime, time);
        return time;
    }

    @Override
    void applyWrites() {
        long budgetBytes = Math.max(MIN_BUDGET_BYTES, progress.getBufferBytes() / 2);
        for (int index = 0; index < emissions.size(); index++) {
            Emission emission = emissions.get(index);
            emission.window().addRecord(emission.time(), emission.byteCount(), budgetBytes);
        }
        if (untimedSource != null) {
            untimedSource.recordTimestamp(maxTimestampMs);
        }
        if (isDelayed) {
            progress.countDelayedRecord();
        }
        progress.raiseHighestTime(newTime);
        progress.recordCall(newTime);
        discardWrites();
    }

    @Override
    void discardWrites() {
        emissions.clear();
        maxTimestampMs = 0;
        isDelayed = false;
        newTime = LogicalTime.MIN;
    }
}
