package dev.attest.migration;

import dev.attest.execution.HandoverState;
import dev.attest.execution.InputPhase;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The committed state of every task in the application's {@code input}. */
record TaskPhases(TopicView input, List<InputProgress> commits) {
    HandoverState getHandover(int task) {
        return HandoverState.fromProgress(commits.get(task), input.name());
    }

    InputPhase getPhase(int task) {
        return InputPhase.fromProgress(commits.get(task), input.name());
    }

    IntStream streamTasks() {
        return IntStream.range(0, commits.size());
    }

    Stream<HandoverState> streamHandovers() {
        return streamTasks().mapToObj(this::getHandover);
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

    /** Returns the tasks that have not taken over. */
    List<Integer> listPendingTasks() {
        return streamTasks()
                .filter(task -> !getHandover(task).isFinal())
                .boxed()
                .toList();
    }

    long getMaxStreamTimeMs() {
        return commits.stream().mapToLong(InputProgress::streamTimeMs).max().orElse(0);
    }

    /** Describes the first task that has taken over, and reads no import before the end of its replay. */
    Optional<String> describeDeferringTask() {
        return streamTasks()
                .filter(task -> getHandover(task).isFinal() && getPhase(task).isPlannedReplay())
                .mapToObj(task -> describeReplay(task, getPhase(task).endOffset()))
                .findFirst();
    }

    /** Describes the first task below the end of a replay without a plan. Release 0.3.0 recorded that end in {@code ledger}. */
    Optional<String> describeUnplannedReplay(RestoreState ledger) {
        return streamTasks()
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

    private long getOffset(int task) {
        return getOffset(commits.get(task), input.name());
    }

    /** Returns 0 if {@code progress} has no position in {@code topic}. */
    static long getOffset(InputProgress progress, String topic) {
        InputPosition position = progress.positions().get(topic);
        return position == null ? 0 : Math.max(0, position.offset());
    }

    private String describeReplay(int task, long endOffset) {
        return "Task " + task + " is at offset " + getOffset(task) + " of a cut-over's replay, which ends at offset "
                + endOffset;
    }
}
