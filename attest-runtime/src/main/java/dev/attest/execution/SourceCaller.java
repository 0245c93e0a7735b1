package dev.attest.execution;

import dev.attest.api.InputMode;
import dev.attest.log.Cursor;
import dev.attest.program.EventTimeState;
import dev.attest.program.LogicalTime;
import dev.attest.runtime.Request;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An input that is no stage. A record's time is the largest valid timestamp of its partition so far, or the partition's
 * <em>floor</em> if that is higher. The floor lets time pass a partition without records. If the task has several partitions
 * of the input, they are merged by timestamp and then count as one. A record then also waits for a floor of each empty one.
 * If only emitted timestamps count, the partitions have {@link PartitionTimes} instead.
 */
final class SourceCaller extends InputCaller {
    /** {@code floor} was computed before {@code endOffsets} and the {@code probe} for further partitions were requested, and applies from those offsets on. */
    private record FloorRequest(LogicalTime floor, List<Request<Long>> endOffsets, Request<Boolean> probe) {}

    /** A smaller lead delays the successors of an outlier by too little to be worth a second call. */
    private static final long MIN_TRIAL_LEAD_MS = 1_000;

    private final List<InputRunner<?, ?>> partitions;

    /** Null for one partition. */
    private final @Nullable MergeGroup merge;

    private final boolean mayBeTried;

    /** For each of the {@link #partitions}, a floor that it has received while another one had a record. */
    private final LogicalTime[] partitionFloors;

    /** The timestamp of the record that waits for an empty partition, or -1. */
    private long blockedTimestampMs = -1;

    private final Map<String, EventTimeState.Source> committedStates;

    /** If this is not null, {@link #maxTimestampMs} and {@link #floor} are those of the selected partition. */
    private @Nullable PartitionTimes partitionTimes;

    private long maxTimestampMs;
    private long headTimestampMs;
    private LogicalTime floor;
    private @Nullable FloorRequest floorRequest;
    private boolean isTimedByEmission;
    private boolean hasUncommittedFloor;
    private boolean isStopping;
    private LogicalTime stopTime = LogicalTime.MAX;
    private boolean isTrial;
    private final Map<InputRunner<?, ?>, Long> failedTrialOffsets = new HashMap<>();

    SourceCaller(
            InputRunner<?, ?> input,
            int index,
            List<InputRunner<?, ?>> inputs,
            NodeClock clock,
            Map<String, EventTimeState.Source> committedStates) {
        super(input, index, inputs, clock);
        this.committedStates = committedStates;
        EventTimeState.Source committed = committedStates.get(input.getTopic());
        partitions = MergeGroup.listPartitions(input, inputs);
        merge = partitions.size() == 1 ? null : new MergeGroup(partitions, partitions);
        mayBeTried = input.getMode() == InputMode.UNTIMED && input.getBinding().findMaterializedStore() == null;
        partitionFloors = new LogicalTime[partitions.size()];
        Arrays.fill(partitionFloors, LogicalTime.MIN);
        maxTimestampMs = committed == null ? 0 : committed.maxTimestampMs();
        floor = committed == null ? LogicalTime.MIN : committed.floor();
    }

    @Override
    boolean findHead() {
        if (partitionTimes != null) {
            return findHeadOfPartitions(partitionTimes);
        }
        blockedTimestampMs = -1;
        boolean hasRecord = merge == null ? getQueue().fill() : selectPartition(merge);
        if (floorRequest != null
                && (!hasRecord || isStopping)
                && hasReachedOffsets(floorRequest.endOffsets())
                && floorRequest.probe().poll()) {
            raiseFloor(floorRequest.floor());
            floorRequest = null;
        }
        headTimestampMs = hasRecord && !isTimedByEmission && !isWaiting()
                ? Math.max(maxTimestampMs, getRunner().getChecks().getUndisputedMergeTimeMs())
                : maxTimestampMs;
        isTrial = headTimestampMs - maxTimestampMs > MIN_TRIAL_LEAD_MS
                && mayBeTried
                && getQueue().getFirstOffset() != failedTrialOffsets.getOrDefault(getRunner(), -1L);
        if (isTrial) {
            headTimestampMs = maxTimestampMs;
        }
        if (merge != null) {
            if (headTimestampMs > maxTimestampMs && isBlockedByEmptyPartition(merge)) {
                blockedTimestampMs = headTimestampMs;
                headTimestampMs = maxTimestampMs;
                hasRecord = false;
            }
            // The head is a promise, which must also hold for an earlier record that another partition receives later.
            recordTimestamp(headTimestampMs);
        }
        setHead(LogicalTime.max(LogicalTime.fromTimestamp(headTimestampMs), floor));
        return hasRecord;
    }

    private boolean findHeadOfPartitions(PartitionTimes times) {
        boolean hasRecord = selectPartition(Objects.requireNonNull(merge));
        if (floorRequest != null && floorRequest.probe().poll() && applyToPartitions(floorRequest, times)) {
            floorRequest = null;
        }
        if (hasRecord) {
            times.selectPartition(getRunner());
        }
        maxTimestampMs = times.getSelected().maxTimestampMs;
        floor = times.getSelected().floor;
        setHead(LogicalTime.min(times.findMinTime(/* hasRecord= */ true), times.findMinTime(/* hasRecord= */ false)));
        return hasRecord;
    }

    /** Gives the floor of {@code request} to the partitions that have reached their offsets, and returns whether no other can use it. */
    private boolean applyToPartitions(FloorRequest request, PartitionTimes times) {
        boolean isComplete = true;
        for (int index = 0; index < partitions.size(); index++) {
            PartitionTimes.Partition partition = times.getPartition(index);
            if ((partition.isEmpty() || isStopping) && partition.getTime().isBefore(request.floor())) {
                if (hasReachedOffset(index, request.endOffsets())) {
                    partition.floor = request.floor();
                    hasUncommittedFloor = true;
                } else {
                    isComplete = false;
                }
            }
        }
        return isComplete;
    }

    /** Returns the time at which the records of this source count for its {@link SendWindow}s, or null if each has its own. */
    @Nullable
    LogicalTime findSendTime() {
        return partitionTimes == null ? null : partitionTimes.findMinTime(/* hasRecord= */ true);
    }

    /** Returns whether an empty partition can still receive a record before the selected one, and raises the floor to that time. */
    private boolean isBlockedByEmptyPartition(MergeGroup group) {
        if (getRunner().getMode() == InputMode.PRIORITY || group.isReplayActive() || isHandoverPending()) {
            return false;
        }
        LogicalTime time = LogicalTime.fromTimestamp(headTimestampMs);
        LogicalTime minFloor = findMinFloorOfEmptyPartitions();
        if (minFloor.isBefore(time) && floorRequest != null && applyToEmptyPartitions(floorRequest)) {
            floorRequest = null;
            minFloor = findMinFloorOfEmptyPartitions();
        }
        if (!minFloor.isBefore(time)) {
            return false;
        }
        raiseFloor(minFloor);
        return true;
    }

    private LogicalTime findMinFloorOfEmptyPartitions() {
        LogicalTime minFloor = LogicalTime.MAX;
        for (int index = 0; index < partitions.size(); index++) {
            if (partitions.get(index).getQueue().isEmpty()) {
                minFloor = LogicalTime.min(minFloor, partitionFloors[index]);
            }
        }
        return LogicalTime.max(minFloor, floor);
    }

    /** Returns whether each empty partition has reached its offset in {@code request}, and so has received that floor. */
    private boolean applyToEmptyPartitions(FloorRequest request) {
        if (!request.probe().poll()) {
            return false;
        }
        boolean isComplete = true;
        for (int index = 0; index < partitions.size(); index++) {
            if (hasReachedOffset(index, request.endOffsets())) {
                partitionFloors[index] = LogicalTime.max(partitionFloors[index], request.floor());
            } else {
                isComplete &= !partitions.get(index).getQueue().isEmpty();
            }
        }
        return isComplete;
    }

    /** Returns the timestamp of the record that waits for a floor of an empty partition of this source, or -1. */
    long getBlockedTimestampMs() {
        return blockedTimestampMs;
    }

    private boolean selectPartition(MergeGroup group) {
        InputRunner<?, ?> selected = isWaiting() ? null : group.selectInput();
        if (selected != null) {
            selectRunner(selected);
        }
        return selected != null;
    }

    private boolean hasReachedOffsets(List<Request<Long>> offsets) {
        for (int index = 0; index < offsets.size(); index++) {
            if (!hasReachedOffset(index, offsets)) {
                return false;
            }
        }
        return true;
    }

    private boolean hasReachedOffset(int index, List<Request<Long>> offsets) {
        return offsets.get(index).poll()
                && partitions
                        .get(index)
                        .getQueue()
                        .hasReached(offsets.get(index).getResult());
    }

    private InputQueue getQueue() {
        return getRunner().getQueue();
    }

    private boolean isCaughtUp() {
        for (int index = 0; index < partitions.size(); index++) {
            if (!partitions.get(index).getQueue().isCaughtUp()) {
                return false;
            }
        }
        return true;
    }

    /** Returns the runners of all partitions. */
    List<InputRunner<?, ?>> listRunners() {
        return partitions;
    }

    @Override
    void completeCall() {
        if (partitionTimes != null) {
            partitionTimes.completeCall();
        } else {
            recordTimestamp(headTimestampMs);
        }
    }

    @Override
    boolean isAwaitingHandover() {
        return isHandoverPending() && isCaughtUp();
    }

    @Override
    boolean hasBacklog() {
        return !isStopping && !isCaughtUp();
    }

    /**
     * Returns whether the head is an untimed record far ahead of its partition, which is first called at the partition's time.
     * If that call uses no state, stage or time, the record's timestamp does not count ({@code journal/declared-uses.md}).
     */
    boolean isTrial() {
        return isTrial;
    }

    /** Makes the next attempt of the head run at its own timestamp. */
    void failTrial() {
        failedTrialOffsets.put(getRunner(), getQueue().getFirstOffset());
    }

    /** Returns a time that the fetched records will reach. It omits those from the next trial on, whose timestamp may not count. */
    long findLatestFetchedTimeMs() {
        return getRunner()
                .getChecks()
                .findLatestFetchedTimeMs(
                        Math.max(headTimestampMs, blockedTimestampMs), mayBeTried ? MIN_TRIAL_LEAD_MS : Long.MAX_VALUE);
    }

    /** Reads a further batch, and returns a time that its records will reach, or -1 if there is none or a trial could discard them. */
    long readAhead(long maxBytes) {
        Cursor.Batch batch = mayBeTried ? null : getQueue().readAhead(maxBytes / partitions.size());
        return batch == null ? -1 : getRunner().getChecks().findLatestTimeMs(batch.records(), 0, 0, Long.MAX_VALUE);
    }

    boolean isHandoverPending() {
        for (int index = 0; index < partitions.size(); index++) {
            if (!partitions.get(index).getQueue().hasReached(0)) {
                return true;
            }
        }
        return false;
    }

    boolean hasStartedHandover() {
        return getRunner().getMode() == InputMode.HELD
                && partitions.get(0).getQueue().getPosition().offset() >= 0;
    }

    /** Returns whether only the timestamps that this source emits to stages count, and not those of its records. */
    boolean isTimedByEmission() {
        return isTimedByEmission;
    }

    void setTimedByEmission(boolean value) {
        isTimedByEmission = value;
        if (value && merge != null) {
            PartitionTimes times =
                    new PartitionTimes(partitions, new EventTimeState.Source(maxTimestampMs, floor), committedStates);
            merge.setHold(partition -> isStopping && times.hasReached(partition, stopTime));
            partitionTimes = times;
        }
    }

    /** While the stages drain, a partition with a backlog gets floors too, because its timestamps can stand still. */
    void setStopTime(LogicalTime time) {
        stopTime = time;
        isStopping = time.isBefore(LogicalTime.MAX);
    }

    /** Holds the head, whose call has emitted a timestamp beyond the stop time. */
    void stopAtHead() {
        if (partitionTimes != null) {
            partitionTimes.stopSelected(stopTime);
            hasUncommittedFloor = true;
        } else {
            raiseFloor(stopTime);
        }
    }

    /** Returns the timestamp that all partitions have reached, without their floors. */
    long getCommonTimestampMs() {
        return partitionTimes == null ? maxTimestampMs : partitionTimes.findMinTimestampMs();
    }

    long getMaxTimestampMs() {
        return maxTimestampMs;
    }

    void recordTimestamp(long timestampMs) {
        maxTimestampMs = Math.max(maxTimestampMs, timestampMs);
        if (partitionTimes != null) {
            partitionTimes.getSelected().maxTimestampMs = maxTimestampMs;
        }
    }

    @Override
    boolean isHeadDelayed() {
        return !isTimedByEmission && !isTrial && isBelowFloor(headTimestampMs);
    }

    boolean isBelowFloor(long timestampMs) {
        return timestampMs <= floor.ms()
                && LogicalTime.fromTimestamp(timestampMs).isBefore(floor);
    }

    @Override
    LogicalTime getPassedTime() {
        return floor;
    }

    /** Returns whether {@link #requestFloor} could advance the head towards {@code time}. */
    boolean needsFloor(LogicalTime time) {
        if (partitionTimes != null && !isStopping) {
            return floorRequest == null
                    && partitionTimes.findMinTime(/* hasRecord= */ false).isBefore(time);
        }
        return floorRequest == null
                && (isStopping || !(isReady() || isWaiting()))
                && getHead().time().isBefore(time);
    }

    void requestFloor(LogicalTime time) {
        floorRequest = new FloorRequest(
                time,
                partitions.stream()
                        .map(partition -> partition.getQueue().requestEndOffset(null))
                        .toList(),
                getRunner().getChecks().getLayout().requestProbe());
    }

    void raiseFloor(LogicalTime time) {
        hasUncommittedFloor |= floor.isBefore(time);
        floor = LogicalTime.max(floor, time);
        if (partitionTimes != null) {
            partitionTimes.raiseFloors(time);
        }
    }

    /** Returns whether the floor has risen since the last call of this method. */
    boolean pollRaisedFloor() {
        boolean isRaised = hasUncommittedFloor;
        hasUncommittedFloor = false;
        return isRaised;
    }

    void saveStates(Map<String, EventTimeState.Source> states) {
        if (partitionTimes != null) {
            partitionTimes.saveStates(getTopic(), states);
        } else {
            states.put(getTopic(), new EventTimeState.Source(maxTimestampMs, floor));
        }
    }
}
