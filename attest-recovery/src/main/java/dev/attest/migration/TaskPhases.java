package dev.attest.migration;

import dev.attest.execution.AddedPartitions;
import dev.attest.execution.HandoverState;
import dev.attest.execution.InputPhase;
import dev.attest.log.InputNames;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The committed state of every partition of the application's {@code input}. {@code commits} is by task. */
record TaskPhases(TopicView input, List<InputProgress> commits) {
    InputProgress getCommit(int partition) {
        return commits.get(partition % commits.size());
    }

    /** Returns the {@linkplain InputNames name} of {@code partition} in the commits of its task. */
    String getName(int partition) {
        return InputNames.formatName(input.getPartition(partition), partition % commits.size());
    }

    HandoverState getHandover(int partition) {
        return AddedPartitions.getHandover(getCommit(partition), getName(partition));
    }

    InputPhase getPhase(int partition) {
        return InputPhase.fromProgress(getCommit(partition), getName(partition));
    }

    IntStream streamPartitions() {
        return IntStream.range(0, input.partitionCount());
    }

    Stream<HandoverState> streamHandovers() {
        return streamPartitions().mapToObj(this::getHandover);
    }

    boolean areAllHeld() {
        return streamHandovers().allMatch(HandoverState.HELD::equals);
    }

    boolean isAnyHeld() {
        return streamHandovers().anyMatch(HandoverState.HELD::equals);
    }

    /** Returns whether any task has begun a replay, or has finished one. */
    boolean hasAnyStarted() {
        return streamHandovers().anyMatch(handover -> handover.startOffset() >= 0);
    }

    boolean hasAnyTakenOver() {
        return streamHandovers().anyMatch(HandoverState::isFinal);
    }

    /** Returns the partitions that their tasks have not taken over. */
    List<Integer> listPendingPartitions() {
        return streamPartitions()
                .filter(partition -> !getHandover(partition).isFinal())
                .boxed()
                .toList();
    }

    long getMaxStreamTimeMs() {
        return commits.stream().mapToLong(InputProgress::streamTimeMs).max().orElse(0);
    }

    /** Describes the first task that has taken over, and reads no import before the end of its replay. */
    Optional<String> describeDeferringTask() {
        return streamPartitions()
                .filter(partition ->
                        getHandover(partition).isFinal() && getPhase(partition).isPlannedReplay())
                .mapToObj(partition ->
                        describeReplay(partition, getPhase(partition).endOffset()))
                .findFirst();
    }

    /** Describes the first task below the end of a replay without a plan. Release 0.3.0 recorded that end in {@code ledger}. */
    Optional<String> describeUnplannedReplay(RestoreState ledger) {
        return streamPartitions()
                .boxed()
                .flatMap(task -> {
                    long endOffset = ledger.getReplayEnd(input.id().toString(), task);
                    boolean isReplaying = getHandover(task).isFinal()
                            && getOffset(task) < endOffset
                            && input.hasRecord(
                                    task,
                                    getOffset(task),
                                    Math.min(endOffset, input.fetchRange(task).end()));
                    return isReplaying ? Stream.of(describeReplay(task, endOffset)) : Stream.empty();
                })
                .findFirst();
    }

    long getOffset(int partition) {
        return getOffset(getCommit(partition), getName(partition));
    }

    /** Returns 0 if {@code progress} has no position in {@code topic}. */
    static long getOffset(InputProgress progress, String topic) {
        InputPosition position = progress.positions().get(topic);
        return position == null ? 0 : Math.max(0, position.offset());
    }

    private String describeReplay(int partition, long endOffset) {
        return "Task " + partition % commits.size() + " is at offset " + getOffset(partition)
                + " of a cut-over's replay, which ends at offset " + endOffset;
    }
}
