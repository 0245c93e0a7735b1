package dev.attest.execution;

import dev.attest.api.TransientException;
import dev.attest.program.EventTimeState;
import dev.attest.program.LogicalTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A caller whose calls are those of an input's processor. */
abstract class InputCaller extends Caller {
    private final Map<InputRunner<?, ?>, MergeGroup> gatesByRunner = new HashMap<>();
    private final List<InputRunner<?, ?>> inputs;

    private InputRunner<?, ?> runner;
    private MergeGroup gates;

    InputCaller(InputRunner<?, ?> runner, int index, List<InputRunner<?, ?>> inputs, NodeClock clock) {
        super(EventTimeState.nameTopic(runner.getTopic()), index, clock);
        this.runner = runner;
        this.inputs = inputs;
        gates = new MergeGroup(List.of(runner), inputs);
        gatesByRunner.put(runner, gates);
    }

    /** Makes the first record of {@code partition}, which belongs to the same input, the head. */
    final void selectRunner(InputRunner<?, ?> partition) {
        if (!partition.equals(runner)) {
            runner = partition;
            gates = gatesByRunner.computeIfAbsent(partition, absent -> new MergeGroup(List.of(absent), inputs));
        }
    }

    /** Returns whether the admitted head has arrived after the input's time had passed it. */
    abstract boolean isHeadDelayed();

    /** Returns the time up to which the input has counted as complete. */
    abstract LogicalTime getPassedTime();

    /** Returns the failure of a delayed record in an application that requires determinism. */
    final TransientException createDelayFailure() {
        return new TransientException("the record arrived after the time of its idle partition had advanced to "
                + getPassedTime().ms()
                + " ms, so later than the maxDelay of requireDeterminism(). Skip it, or process it out of"
                + " order with a version that calls setMaxDelay() instead");
    }

    /** Follows the call of the head. */
    abstract void completeCall();

    /** Makes the head the first record of the runner's queue, and returns whether no priority input or replay precedes it. */
    boolean admitHead() {
        return gates.selectInput() != null;
    }

    final boolean isReplayActive() {
        return gates.isReplayActive();
    }

    /** Returns the runner of the partition that has the head, or had the latest one. */
    final InputRunner<?, ?> getRunner() {
        return runner;
    }

    final String getTopic() {
        return runner.getTopic();
    }
}
