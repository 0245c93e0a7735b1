package dev.attest.execution;

import dev.attest.program.EventTimeState;
import dev.attest.program.LogicalTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The times of the partitions of a source that {@link SourceCaller#isTimedByEmission}. A task can merge them only by Kafka's timestamps,
 * so each has a time of its own, and the stage merges their records ({@code journal/extracted-times-of-partitions.md}).
 */
final class PartitionTimes {
    /** A partition that still receives keys from before a growth has one at least this often. */
    private static final int MOVED_KEY_INTERVAL = 64;

    /** No later record of the partition has a time below {@code maxTimestampMs} or {@code floor}. */
    static final class Partition {
        final InputRunner<?, ?> runner;
        long maxTimestampMs;
        LogicalTime floor;

        /** While this is positive, a higher partition can have later records of this one's keys. */
        private int remainingMovedCount;

        private Partition(InputRunner<?, ?> runner, EventTimeState.Source committed) {
            this.runner = runner;
            maxTimestampMs = committed.maxTimestampMs();
            floor = committed.floor();
        }

        LogicalTime getTime() {
            return LogicalTime.max(LogicalTime.fromTimestamp(maxTimestampMs), floor);
        }

        boolean isEmpty() {
            return runner.getQueue().isEmpty();
        }

        private String getName() {
            return EventTimeState.namePartition(runner.getQueue().getPartition());
        }
    }

    private final List<Partition> partitions = new ArrayList<>();

    /** The highest floor at which a record has run. */
    private LogicalTime usedFloor;

    private int selectedIndex;
    private boolean isSelectedKeyMoved;

    /** A partition that {@code committed} lacks starts at {@code sourceState}, which no earlier record's time exceeds. */
    PartitionTimes(
            List<InputRunner<?, ?>> runners,
            EventTimeState.Source sourceState,
            Map<String, EventTimeState.Source> committed) {
        usedFloor = sourceState.floor();
        for (InputRunner<?, ?> runner : runners) {
            partitions.add(new Partition(
                    runner,
                    committed.getOrDefault(
                            EventTimeState.namePartition(runner.getQueue().getPartition()), sourceState)));
        }
    }

    Partition getPartition(int index) {
        return partitions.get(index);
    }

    Partition getSelected() {
        return partitions.get(selectedIndex);
    }

    /** Precedes the call of the first record of {@code runner}. */
    void selectPartition(InputRunner<?, ?> runner) {
        selectedIndex = findIndex(runner);
        isSelectedKeyMoved =
                selectedIndex < partitions.size() - 1 && runner.getChecks().mayFirstKeyHaveMoved();
    }

    private int findIndex(InputRunner<?, ?> runner) {
        int index = 0;
        while (!partitions.get(index).runner.equals(runner)) {
            index++;
        }
        return index;
    }

    boolean hasReached(InputRunner<?, ?> runner, LogicalTime time) {
        return !partitions.get(findIndex(runner)).getTime().isBefore(time);
    }

    /** Follows the call of the selected record. A growth moves a key to a higher partition, whose records must not overtake this one. */
    void completeCall() {
        Partition selected = getSelected();
        usedFloor = LogicalTime.max(usedFloor, selected.floor);
        selected.remainingMovedCount =
                isSelectedKeyMoved ? MOVED_KEY_INTERVAL : Math.max(0, selected.remainingMovedCount - 1);
        for (int index = selectedIndex + 1; isSelectedKeyMoved && index < partitions.size(); index++) {
            Partition later = partitions.get(index);
            later.maxTimestampMs = Math.max(later.maxTimestampMs, selected.maxTimestampMs);
            later.floor = LogicalTime.max(later.floor, selected.floor);
        }
    }

    /** Holds the selected partition at {@code stopTime}, and those that can have later records of its keys. */
    void stopSelected(LogicalTime stopTime) {
        int endIndex =
                isSelectedKeyMoved || getSelected().remainingMovedCount > 0 ? partitions.size() : selectedIndex + 1;
        partitions
                .subList(selectedIndex, endIndex)
                .forEach(partition -> partition.floor = LogicalTime.max(partition.floor, stopTime));
    }

    void raiseFloors(LogicalTime time) {
        partitions.forEach(partition -> partition.floor = LogicalTime.max(partition.floor, time));
    }

    /** Returns the lowest time of the partitions that have a record, or of the others. It is {@link LogicalTime#MAX} if there is none. */
    LogicalTime findMinTime(boolean hasRecord) {
        LogicalTime time = LogicalTime.MAX;
        for (int index = 0; index < partitions.size(); index++) {
            if (partitions.get(index).isEmpty() != hasRecord) {
                time = LogicalTime.min(time, partitions.get(index).getTime());
            }
        }
        return time;
    }

    long findMinTimestampMs() {
        long timestampMs = Long.MAX_VALUE;
        for (int index = 0; index < partitions.size(); index++) {
            timestampMs = Math.min(timestampMs, partitions.get(index).maxTimestampMs);
        }
        return timestampMs;
    }

    /**
     * The source's own entry has the highest times of any record, with which a version that ignores the others keeps each key's order.
     * The floor of only an empty partition would make that version's backlog late.
     */
    void saveStates(String topic, Map<String, EventTimeState.Source> states) {
        long maxTimestampMs = 0;
        LogicalTime floor = LogicalTime.MAX;
        for (Partition partition : partitions) {
            states.put(partition.getName(), new EventTimeState.Source(partition.maxTimestampMs, partition.floor));
            maxTimestampMs = Math.max(maxTimestampMs, partition.maxTimestampMs);
            floor = LogicalTime.min(floor, partition.floor);
        }
        states.put(topic, new EventTimeState.Source(maxTimestampMs, LogicalTime.max(floor, usedFloor)));
    }
}
